package replica_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// countingScheme counts the signature checks of one validator. With BLS, each is a Miller loop, and each call a final exponentiation.
type countingScheme struct {
	modelscheme.Scheme
	checkCount, callCount int
}

func (s *countingScheme) Verify(checks ...types.SignatureCheck) bool {
	s.checkCount += len(checks)
	s.callCount++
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

// A proposal with its participation data, a polka, a commit and a confirm certificate make four calls. Only the first two
// proposers of a height may check the participation data once more, as they build it.
func TestAHeightTakesFourCallsOfTheSignatureScheme(t *testing.T) {
	const validatorCount, firstHeight, heightCount = 10, 4, 10
	cluster := newTestCluster(t, validatorCount)
	countCalls := func(height int) (callCount int) {
		cluster.waitUntil(time.Minute, "no further heights", func() bool { return len(cluster.blocks) >= height })
		for _, node := range cluster.nodes {
			callCount += node.scheme.callCount
		}
		return callCount
	}
	firstCount := countCalls(firstHeight)
	if callCount, maxCallCount := countCalls(firstHeight+heightCount)-firstCount, heightCount*(4*validatorCount+2); callCount > maxCallCount {
		t.Errorf("%d validators made %d calls in %d heights, expected at most %d", validatorCount, callCount, heightCount, maxCallCount)
	}
}
