package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

// Each validator loses its links to the others of its group, and keeps links to a quorum.
func TestChainCommitsWhileEveryValidatorLacksSomeLinks(t *testing.T) {
	const heightCount, maxLostRoundCount = 20, 120
	for _, test := range []struct{ validatorCount, groupSize int }{{4, 2}, {9, 3}, {16, 4}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			cluster := newTestCluster(t, test.validatorCount)
			cluster.settleTransfer(0, 5*time.Second)
			var peers []transport.PeerID
			for index := range test.validatorCount {
				peers = append(peers, chaintest.GetNodeKey(modelscheme.Key(index)).GetPublicKey())
			}
			cluster.network.MinDelay, cluster.network.MaxDelay = 5*time.Millisecond, 6*time.Millisecond
			cluster.network.IsLinkDown = func(from, to *simnet.Endpoint) bool {
				return slices.Index(peers, from.ID)/test.groupSize == slices.Index(peers, to.ID)/test.groupSize
			}
			lastHeight := len(cluster.blocks) + heightCount
			cluster.waitUntil(2*heightCount*time.Second, "too few heights", func() bool { return len(cluster.blocks) >= lastHeight })
			if count := cluster.nodes[0].replica.GetStatus().LostRoundCount; count > maxLostRoundCount {
				t.Errorf("%d heights lost %d rounds, expected at most %d", heightCount, count, maxLostRoundCount)
			}
			cluster.settleTransfer(0, 10*time.Second)
		})
	}
}
