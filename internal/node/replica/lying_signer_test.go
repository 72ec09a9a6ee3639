package replica_test

import (
	"testing"
	"time"
)

// No node can tell a validator without a disk from an honest one, so the bound is the quorum less the faulty power.
func TestAcknowledgedBlockIsDurableOnOverAThirdWithAFaultySigner(t *testing.T) {
	const faultyIndex, stoppedIndex = 2, 3
	cluster := newTestCluster(t, 4)
	cluster.settleTransfer(0, time.Minute)
	cluster.cutPower(stoppedIndex)
	// From here on, the faulty validator signs as usual and keeps its writes only in memory.
	durableDisk := cluster.nodes[faultyIndex].disk.Clone()
	cluster.settleTransfer(0, time.Minute)
	height := cluster.nodes[0].confirmed
	cluster.cutPower(0, 1, faultyIndex)
	cluster.nodes[faultyIndex].disk = durableDisk

	copyCount := 0
	for index, node := range cluster.nodes {
		cluster.start(index)
		if _, err := node.replica.Store.ReadCommitted(height); err == nil {
			copyCount++
		}
	}
	if 3*copyCount <= len(cluster.nodes) {
		t.Fatalf("height %d has %d honest copies, expected more than a third of %d", height, copyCount, len(cluster.nodes))
	}
}
