package blocksync

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestCatchUpWaitsForConsensusOnlyAtASmallLagWithAProposal(t *testing.T) {
	for _, testCase := range []struct {
		lag                    int
		canCommit, isPostponed bool
	}{{1, true, true}, {maxStreamedLag, true, true}, {maxStreamedLag + 1, true, false}, {1, false, false}} {
		cluster := newTestCluster(t, 1, 4, 10)
		cluster.extendChain(testCase.lag, cluster.startNodes(3)...)
		node := cluster.startNode(3, func(config *Config) {
			config.CanCommit = func(height types.Height) bool { return testCase.canCommit && height == 1 }
		})
		cluster.waitUntil(time.Second, "the target is known", func() bool { return node.GetTarget() > 0 })
		cluster.RunFor(consensusGracePeriod * 9 / 10)
		if isPostponed := node.getTip() == 0; isPostponed != testCase.isPostponed {
			t.Errorf("%+v: the tip is %d before the grace period ends", testCase, node.getTip())
		}
		cluster.waitUntil(consensusGracePeriod/2, "catch-up after the grace period", node.isAtTip)
	}
}
