package blocksync

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

// wipeRecoveryTime is the documented time until a wiped node has caught up.
const wipeRecoveryTime = 30 * time.Second

// startBesideFalseOffers returns a wiped node among 12 sources that have pruned its first blocks. Four of them offer a later snapshot, which is 60 MiB
// larger than the real one. Each of those sends a chunk of zeros in every chunkInterval, or none if that is 0.
func startBesideFalseOffers(t *testing.T, seed uint64, chunkInterval time.Duration) *testNode {
	const sourceCount, faultyCount, snapshotHeight, tip = 12, 4, 20, 220
	cluster := newTestCluster(t, seed, sourceCount+1, 100_000)
	cluster.rowCount = 0
	sources := cluster.startNodes(sourceCount)
	cluster.extendChain(snapshotHeight, sources...)
	for _, source := range sources {
		source.saveSnapshot()
	}
	cluster.extendChain(tip-snapshotHeight, sources...)
	falseBytes, sendTimes := sources[0].server.getStatus().snapshotBytes+60<<20, map[int]time.Duration{}
	cluster.network.Intercept = func(sent *simnet.Message) bool {
		switch typed := modelchain.Must(decodeMessage(slices.Clone(sent.Payload))).(type) {
		case *statusResponse:
			if sent.From.Label < faultyCount {
				typed.snapshotHeight, typed.snapshotBytes = tip-1, falseBytes
				sent.Payload = encodeMessage(typed)
			}
		case *chunkRequest:
			if (typed.key.kind == blockObject || typed.key.kind == sharedBlockObject) && typed.key.index <= snapshotHeight {
				typed.key = objectKey{kind: blockObject, index: 1 << 40}
				sent.Payload = encodeMessage(typed)
			} else if source := sent.To.Label; typed.key.kind == snapshotObject && source < faultyCount {
				if chunkInterval > 0 {
					data := make([]byte, min(chunkBytes, falseBytes-int64(typed.chunkIndex)*chunkBytes))
					response := encodeMessage(&chunkResponse{downloadID: typed.downloadID, chunkIndex: typed.chunkIndex, objectBytes: falseBytes, data: data})
					sendTimes[source] = max(sendTimes[source], cluster.GetTime()) + chunkInterval
					cluster.network.Deliver(simnet.Message{From: sent.To, To: sent.From, Channel: sent.Channel, Payload: response}, sendTimes[source]-cluster.GetTime())
				}
				return false
			}
		}
		return true
	}
	return cluster.startNode(sourceCount, func(config *Config) { config.StateSyncLag = 1 })
}

func (n *testNode) hasInstalledSnapshot() bool { return n.installCount > 0 }

func TestSilentSnapshotSourcesDoNotBlockAWipedNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(3) {
		node := startBesideFalseOffers(t, seed, 0)
		node.cluster.waitUntil(wipeRecoveryTime, "state sync", node.hasInstalledSnapshot)
	}
}

// Together the faulty sources exceed minSharedBytesPerSecond, and would take 28 s.
func TestFalseOfferGainsNoTimeByItsSize(t *testing.T) {
	slowtest.SkipIfShort(t)
	node := startBesideFalseOffers(t, 0, 450*time.Millisecond)
	node.cluster.waitUntil(10*time.Second, "the first attempt is abandoned", func() bool { return node.stateSync.failureCount > 0 })
	node.cluster.waitUntil(10*time.Minute, "state sync", node.hasInstalledSnapshot)
}

func TestSlowSnapshotSourcesLeaveTimeToRecoverFromAWipe(t *testing.T) {
	slowtest.SkipIfShort(t)
	var violation error
	for seed := uint64(0); seed < 100 && violation == nil; seed++ {
		if node := startBesideFalseOffers(t, seed, 450*time.Millisecond); !node.cluster.RunUntil(wipeRecoveryTime, node.hasInstalledSnapshot) {
			violation = fmt.Errorf("seed %d: no snapshot is installed after %v", seed, wipeRecoveryTime)
		}
	}
	knownissue.ExpectFailure(t, "slow-snapshot-source-delays-wiped-node", violation)
}
