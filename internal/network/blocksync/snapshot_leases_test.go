package blocksync

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestRetainedSnapshotsAreBoundedInNumberAndTime(t *testing.T) {
	cluster := newTestCluster(t, 1, 1, 10)
	source := cluster.startNode(0, nil)
	for count := range maxServedSnapshots + 1 {
		cluster.extendChain(1, source)
		source.saveSnapshot()
		if isRetained := source.server.leases.retainSnapshot(transport.PeerID{byte(count)}, source.getTip()) != nil; isRetained != (count < maxServedSnapshots) {
			t.Fatalf("isRetained is %t after %d snapshots", isRetained, count)
		}
	}
	if cluster.RunFor(servedSnapshotTimeout + time.Second); source.server.leases.retainSnapshot(transport.PeerID{}, 1) != nil || source.server.leases.retainSnapshot(transport.PeerID{}, source.getTip()) == nil {
		t.Fatal("a removed snapshot is still open after servedSnapshotTimeout")
	}
}

func TestSnapshotStaysOpenUntilItsLastClientRequestsAnother(t *testing.T) {
	cluster := newTestCluster(t, 1, 1, 10)
	source, first, second := cluster.startNode(0, nil), transport.PeerID{1}, transport.PeerID{2}
	cluster.extendChain(1, source)
	source.saveSnapshot()
	file := source.server.leases.retainSnapshot(first, 1)
	source.server.leases.retainSnapshot(second, 1)
	cluster.requireNoError(source.store.RemoveSnapshot(1))
	if source.server.leases.retainSnapshot(first, 2); file == nil || source.server.leases.retainSnapshot(second, 1) != file {
		t.Fatal("the request of one client has closed the snapshot of another")
	}
	if source.server.leases.retainSnapshot(second, 2); source.server.leases.retainSnapshot(second, 1) != nil {
		t.Fatal("a removed snapshot is still open without a client")
	}
}

func TestFurtherSnapshotsStayOpenWhileTheDiskHasSpace(t *testing.T) {
	const peerCount = 3 * maxServedSnapshots
	cluster, availableBytes := newTestCluster(t, 1, 1, 10), uint64(1<<30)
	source := cluster.startNode(0, func(config *Config) { config.GetAvailableDiskBytes = func() uint64 { return availableBytes } })
	isRetained := func(height types.Height) bool {
		return source.server.leases.retainSnapshot(transport.PeerID{byte(height)}, height) != nil
	}
	expectRetainedUpTo := func(lastHeight types.Height) {
		t.Helper()
		for height := types.Height(peerCount); height > 0; height-- {
			if actual := isRetained(height); actual != (height <= lastHeight) {
				t.Fatalf("isRetained is %t for the removed snapshot %d with availableBytes of %d", actual, height, availableBytes)
			}
		}
		if openCount := len(source.server.leases.snapshots); openCount != int(lastHeight) {
			t.Fatalf("%d snapshots are open, expected %d", openCount, lastHeight)
		}
	}
	for range peerCount {
		cluster.extendChain(1, source)
		source.saveSnapshot()
		isRetained(source.getTip())
		cluster.requireNoError(source.store.RemoveSnapshot(source.getTip()))
	}
	expectRetainedUpTo(peerCount)
	availableBytes = diskSpaceDivisor * uint64(source.server.leases.snapshots[maxServedSnapshots].file.Size())
	expectRetainedUpTo(maxServedSnapshots + 1)
	availableBytes = 0
	expectRetainedUpTo(maxServedSnapshots)
}
