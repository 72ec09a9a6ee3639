package replica_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// countingScheme counts the signature checks of one validator. With BLS, each is a pairing.
type countingScheme struct {
	modelscheme.Scheme
	checkCount int
}

func (s *countingScheme) Verify(checks ...types.SignatureCheck) bool {
	s.checkCount += len(checks)
	return s.Scheme.Verify(checks...)
}

// With all-to-all voting, each of 200 validators would check 600 votes a height.
func TestSignatureChecksOfAHeightDoNotGrowWithTheValidatorCount(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 200 validators")
	}
	const firstHeight, heightCount, maxChecksPerHeight = 4, 10, 10
	for _, validatorCount := range []int{20, 200} {
		cluster := newTestCluster(t, validatorCount)
		cluster.waitUntil(time.Minute, "no first heights", func() bool { return len(cluster.blocks) >= firstHeight })
		for _, node := range cluster.nodes {
			node.scheme.checkCount = 0
		}
		cluster.waitUntil(time.Minute, "no further heights", func() bool { return len(cluster.blocks) >= firstHeight+heightCount })
		for index, node := range cluster.nodes {
			if count := node.scheme.checkCount; count < heightCount || count > heightCount*maxChecksPerHeight {
				t.Errorf("validator %d of %d checked %d signatures in %d heights, expected 1 to %d a height", index, validatorCount, count, heightCount, maxChecksPerHeight)
			}
		}
	}
}
