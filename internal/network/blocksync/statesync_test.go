package blocksync

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// pausingLoop has a clock that gains a second after each reading, as if the process were paused within its tasks.
type pausingLoop struct {
	eventloop.Loop
	pausedTime time.Duration
}

func (l *pausingLoop) GetMonotonicTime() time.Duration {
	l.pausedTime += time.Second
	return l.Loop.GetMonotonicTime() + l.pausedTime
}

func TestPauseAtTheStartOfADownloadEndsItOnlyInALaterTask(t *testing.T) {
	cluster := newTestCluster(t, 1, 2, 2)
	server := cluster.startNode(0, nil)
	client := cluster.startNode(1, func(config *Config) { config.Loop = &pausingLoop{Loop: config.Loop} })
	callCount := 0
	client.downloads.startDownload(client.peers.getPeer(server.config.Self), objectKey{kind: blockObject, index: 1}, 1, func([][]byte, error) { callCount++ })
	if callCount > 0 {
		t.Fatal("done ran before startDownload returned")
	}
	if cluster.RunFor(2 * time.Second); callCount != 1 {
		t.Errorf("done ran %d times, expected once", callCount)
	}
}

// leaseFixture has a source without Config.GetAvailableDiskBytes, which keeps only maxServedSnapshots open, as on a full disk.
type leaseFixture struct {
	*testCluster
	nodes          []*testNode
	source, honest *testNode
	faulty         []*testNode
	isServed       bool
}

func newLeaseFixture(t *testing.T, faultyCount int) *leaseFixture {
	f := &leaseFixture{testCluster: newTestCluster(t, 1, 2+faultyCount, 10)}
	f.nodes = f.startNodes(2 + faultyCount)
	f.source, f.honest, f.faulty = f.nodes[0], f.nodes[1], f.nodes[2:]
	f.rewriteMessages(func(_, _ int, original message) message {
		if chunk, isChunk := original.(*chunkResponse); isChunk {
			f.isServed = chunk.objectBytes > 0
			return nil
		}
		return original
	})
	return f
}

// addSnapshot returns the height of a new snapshot, which is below the tip. The store removes all but the two newest.
func (f *leaseFixture) addSnapshot() types.Height {
	f.extendChain(1, f.nodes...)
	f.source.saveSnapshot()
	f.extendChain(1, f.nodes...)
	return f.source.getTip() - 1
}

func (f *leaseFixture) requestSnapshot(client *testNode, height types.Height) bool {
	f.isServed = false
	client.peers.sendMessage(&peer{id: f.source.config.Self}, &chunkRequest{key: objectKey{kind: snapshotObject, index: uint64(height)}})
	f.RunFor(time.Second)
	return f.isServed
}

// holdSnapshots makes the faulty peers request count new snapshots in turn.
func (f *leaseFixture) holdSnapshots(count int) {
	for index := range count {
		if height := f.addSnapshot(); !f.requestSnapshot(f.faulty[index%len(f.faulty)], height) {
			f.t.Fatalf("snapshot %d is not served before its removal", height)
		}
	}
}

func TestPeersCannotEndTheDownloadOfAnOfferedSnapshot(t *testing.T) {
	for _, faultyCount := range []int{1, maxServedSnapshots - 1, maxServedSnapshots, 2 * maxServedSnapshots} {
		for _, heldCount := range []int{0, maxServedSnapshots, 2 * maxServedSnapshots} {
			f := newLeaseFixture(t, faultyCount)
			f.holdSnapshots(heldCount)
			latest := f.addSnapshot()
			offered := f.source.server.getStatus().snapshotHeight
			if !f.requestSnapshot(f.honest, offered) || (faultyCount < maxServedSnapshots && offered != latest) {
				t.Fatalf("the offered snapshot %d is not served, or is not the latest, %d", offered, latest)
			}
			if f.holdSnapshots(2 * maxServedSnapshots); !f.requestSnapshot(f.honest, offered) {
				t.Errorf("a removed snapshot is not served with a faultyCount of %d and a heldCount of %d", faultyCount, heldCount)
			}
		}
	}
}

func TestPeersCannotKeepTheOfferOldForEver(t *testing.T) {
	f := newLeaseFixture(t, maxServedSnapshots)
	f.holdSnapshots(maxServedSnapshots)
	pinned := f.source.getTip() - 1
	latest := f.addSnapshot()
	if offered := f.source.server.getStatus().snapshotHeight; offered != pinned {
		t.Fatalf("snapshot %d is offered, expected %d", offered, pinned)
	}
	for endTime := f.GetTime() + snapshotRotationInterval; f.GetTime() < endTime; f.RunFor(servedSnapshotTimeout / 2) {
		f.requestSnapshot(f.honest, pinned)
		for index, client := range f.faulty {
			f.requestSnapshot(client, types.Height(1+2*index))
		}
	}
	f.extendChain(1, f.nodes...)
	if offered := f.source.server.getStatus().snapshotHeight; offered != latest || !f.requestSnapshot(f.honest, pinned) || f.requestSnapshot(f.faulty[0], 1) {
		t.Fatalf("snapshot %d is offered, expected %d, or another than the oldest was closed", offered, latest)
	}
}

func TestSnapshotThatNeverArrivesLeavesTimeToResumeCommits(t *testing.T) {
	cluster := startSnapshotCluster(t, 1, 10)
	node := cluster.startNode(3, nil)
	cluster.requireNoError(node.applyBlock(cluster.history[0].Block, cluster.history[0].Certificate))
	node.stateSync.beginStateSync()
	// Commits must resume within 5 s.
	cluster.waitUntil(2500*time.Millisecond, "catch-up beside a download that never ends", func() bool { return node.getTip() > 2 })
}
