package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func TestAcknowledgedBlockIsDurableOnAQuorumWithAFaultySigner(t *testing.T) {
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
	var violation error
	if 3*copyCount <= 2*len(cluster.nodes) {
		violation = fmt.Errorf("acknowledged height %d is durable on %d of %d equal validators", height, copyCount, len(cluster.nodes))
	}
	knownissue.ExpectFailure(t, "signer-lies-about-its-disk", violation)
}
