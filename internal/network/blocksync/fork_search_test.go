package blocksync

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestSlowPeersDoNotHoldEveryForkSearchSlot(t *testing.T) {
	const slowPeerCount, heightCount = 2 * maxForkSearches, 25
	cluster, isCompared := newTestCluster(t, 1, slowPeerCount+2, 10), false
	peers := cluster.startNodes(slowPeerCount + 1)
	node := cluster.startNode(slowPeerCount+1, func(config *Config) { config.OnPeerCommit = func(*verify.CommitProof) { isCompared = true } })
	cluster.extendChain(heightCount, append(peers, node)...)
	cluster.rewriteMessages(func(from, _ int, original message) message {
		if from < slowPeerCount {
			return nil
		}
		return original
	})
	for _, other := range peers {
		source := node.peers.getPeer(other.config.Self)
		source.timeoutCount = maxTimeoutDoublings
		node.forks.suspectFork(source, heightCount)
	}
	cluster.waitUntil(5*time.Second, "the search of the only peer that answers", func() bool { return isCompared })
}
