package blocksync

import (
	"testing"
	"time"
)

func TestRetainedSnapshotsAreBoundedInNumberAndTime(t *testing.T) {
	cluster := newTestCluster(t, 1, 1, 10)
	source := cluster.startNode(0, nil)
	for count := range maxServedSnapshots + 1 {
		cluster.extendChain(1, source)
		source.saveSnapshot()
		if isRetained := source.retainSnapshot(source.getTip()) != nil; isRetained != (count < maxServedSnapshots) {
			t.Fatalf("isRetained is %t after %d snapshots", isRetained, count)
		}
	}
	if cluster.RunFor(servedSnapshotTimeout + time.Second); source.retainSnapshot(1) != nil || source.retainSnapshot(source.getTip()) == nil {
		t.Fatal("a removed snapshot is still open after servedSnapshotTimeout")
	}
}
