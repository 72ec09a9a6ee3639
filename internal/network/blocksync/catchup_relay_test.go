package blocksync

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// largeBlockRows make a block of two chunks.
	largeBlockRows  = 4500
	missedHeights   = 7
	healthyCount    = 3
	firstChildIndex = healthyCount + 1
)

// startReturningNodes returns the nodes that have missed missedHeights large blocks. The first is the parent of the others.
func startReturningNodes(t *testing.T, childCount int, configure func(*Config)) (*testCluster, []*testNode) {
	cluster := newTestCluster(t, 1, firstChildIndex+childCount, 2)
	cluster.rowCount = largeBlockRows
	healthy, returning := cluster.startNodes(healthyCount), []*testNode{cluster.startNode(healthyCount, configure)}
	for index := range childCount {
		returning = append(returning, cluster.startNode(firstChildIndex+index, func(config *Config) {
			config.GetParent = func(types.Height) transport.PeerID { return modelchain.GetNodeKey(healthyCount).GetPublicKey() }
		}))
	}
	cluster.extendChain(1, slices.Concat(healthy, returning)...)
	for _, node := range returning {
		node.RecordBlockSize(cluster.history[0].Block)
	}
	cluster.extendChain(missedHeights, healthy...)
	return cluster, returning
}

func TestValidatorsThatReturnTogetherDownloadEachBlockOnceFromTheOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster, returning := startReturningNodes(t, 5, nil)
	servedCount := 0
	cluster.rewriteMessages(func(from, _ int, original message) message {
		if chunk, isChunk := original.(*chunkResponse); isChunk && from < healthyCount && chunk.chunkIndex == 1 {
			servedCount++
		}
		return original
	})
	for _, node := range returning {
		cluster.waitUntil(5*time.Second, "a node has not caught up", node.isAtTip)
	}
	if servedCount > 2*missedHeights {
		t.Errorf("the other validators served %d blocks, expected about %d", servedCount, missedHeights)
	}
}

func TestParentThatNeverHasTheBlockDelaysCatchUpOnce(t *testing.T) {
	cluster, returning := startReturningNodes(t, 1, nil)
	cluster.rewriteMessages(func(from, _ int, original message) message {
		if chunk, isChunk := original.(*chunkResponse); isChunk && from == healthyCount {
			chunk.objectBytes, chunk.data = 0, []byte{pendingMarker}
		}
		return original
	})
	cluster.waitUntil(maxRelayWait+3*time.Second, "the child has not caught up", returning[1].isAtTip)
}
