package blocksync

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

// isServedAfterRemoval reports whether a download outlasts its snapshot after faultyCount peers have requested heldCount others in turn.
func isServedAfterRemoval(t *testing.T, faultyCount, heldCount int) (isServed bool) {
	cluster := newTestCluster(t, 1, 2+faultyCount, 10)
	nodes := cluster.startNodes(2 + faultyCount)
	source, honest := nodes[0], nodes[1]
	cluster.rewriteMessages(func(_, _ int, original message) message {
		if chunk, isChunk := original.(*chunkResponse); isChunk {
			isServed = chunk.objectBytes > 0
			return nil
		}
		return original
	})
	requestSnapshot := func(client *testNode) bool {
		isServed = false
		client.peers.sendMessage(&peer{id: source.config.Self}, &chunkRequest{key: objectKey{kind: snapshotObject, index: uint64(source.getTip())}})
		cluster.RunFor(time.Second)
		return isServed
	}
	for index := range heldCount + 1 {
		cluster.extendChain(1, nodes...)
		source.saveSnapshot()
		client := nodes[2+index%faultyCount]
		if index == heldCount {
			client = honest
		}
		if !requestSnapshot(client) {
			t.Fatalf("snapshot %d is not served before its removal", source.getTip())
		}
	}
	cluster.requireNoError(source.store.RemoveSnapshot(source.getTip()))
	return requestSnapshot(honest)
}

func TestOnePeerCannotExhaustTheRetainedSnapshots(t *testing.T) {
	for _, heldCount := range []int{0, maxServedSnapshots, 2 * maxServedSnapshots} {
		if !isServedAfterRemoval(t, 1, heldCount) {
			t.Errorf("a removed snapshot is not served with a heldCount of %d", heldCount)
		}
	}
}

// The source has no Config.GetAvailableDiskBytes, so it keeps only maxServedSnapshots open, as on a full disk.
func TestSeveralPeersCannotExhaustTheRetainedSnapshots(t *testing.T) {
	if !isServedAfterRemoval(t, maxServedSnapshots-1, 2*maxServedSnapshots) {
		t.Fatal("a removed snapshot is not served with fewer faulty peers than maxServedSnapshots")
	}
	var violation error
	if !isServedAfterRemoval(t, maxServedSnapshots, maxServedSnapshots) {
		violation = errors.New("a download lost its snapshot while maxServedSnapshots peers each held another open")
	}
	knownissue.ExpectFailure(t, "snapshot-deleted-during-download", violation)
}
