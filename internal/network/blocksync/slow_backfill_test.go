package blocksync

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

// measureBackfillTime returns the simulated time of a backfill from three peers, one of which delays each chunk by chunkDelay.
func measureBackfillTime(t *testing.T, seed uint64, chunkDelay time.Duration) time.Duration {
	const slowPeerIndex = 2
	cluster := startSnapshotCluster(t, seed, 10)
	cluster.network.MinDelay, cluster.network.MaxDelay = time.Millisecond, 2*time.Millisecond
	node := cluster.startNode(3, func(config *Config) { config.StateSyncLag = 20 })
	cluster.waitUntil(2*time.Second, "state sync", node.isAtTip)
	if len(node.store.GetMissingHeights()) == 0 {
		t.Fatal("state sync left no missing heights")
	}
	cluster.network.Intercept = func(sent *simnet.Message) bool {
		if _, isChunk := modelchain.Must(decodeMessage(sent.Payload)).(*chunkResponse); !isChunk || sent.From.Label != slowPeerIndex {
			return true
		}
		cluster.network.Deliver(*sent, chunkDelay)
		return false
	}
	startTime := cluster.GetTime()
	node.requireCompleteHistory()
	return cluster.GetTime() - startTime
}

// Backfill has one source at a time, and the slow one answers just within responseTimeout.
func TestOneSlowPeerDoesNotSlowABackfill(t *testing.T) {
	// Sources are selected at random, so the times are summed over several seeds.
	const seedCount = 8
	var promptTime, slowTime time.Duration
	for seed := range uint64(seedCount) {
		promptTime += measureBackfillTime(t, seed, time.Millisecond)
		slowTime += measureBackfillTime(t, seed, responseTimeout*9/10)
	}
	if slowTime > 4*promptTime {
		t.Errorf("a backfill takes on average %v with one slow peer of three, and %v without", slowTime/seedCount, promptTime/seedCount)
	}
}

func TestBackfillReturnsToFastPeersAfterTheirTimeouts(t *testing.T) {
	const slowPeerIndex, seedCount = 2, 4
	var totalTime time.Duration
	for seed := range uint64(seedCount) {
		cluster := newTestCluster(t, seed, 4, 10)
		cluster.network.MinDelay, cluster.network.MaxDelay = time.Millisecond, 2*time.Millisecond
		peers := cluster.startNodes(3)
		cluster.extendChain(1000, peers...)
		for _, node := range peers {
			node.saveSnapshot()
		}
		cluster.extendChain(5, peers...)
		node := cluster.startNode(3, func(config *Config) { config.StateSyncLag = 20 })
		cluster.waitUntil(5*time.Second, "state sync", node.isAtTip)
		pauseEnd := cluster.GetTime() + 4*time.Second
		cluster.network.Intercept = func(sent *simnet.Message) bool {
			if _, isChunk := modelchain.Must(decodeMessage(sent.Payload)).(*chunkResponse); !isChunk {
				return true
			} else if sent.From.Label != slowPeerIndex {
				return cluster.GetTime() >= pauseEnd
			}
			cluster.network.Deliver(*sent, 200*time.Millisecond)
			return false
		}
		node.requireCompleteHistory()
		totalTime += cluster.GetTime() - pauseEnd
	}
	if t.Logf("the mean time is %v", totalTime/seedCount); totalTime/seedCount > 25*time.Second {
		t.Error("expected at most 25s")
	}
}
