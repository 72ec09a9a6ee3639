package replica_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

// replaceMachines starts the validators at indexes on new disks with derived keys.
func (c *testCluster) replaceMachines(indexes ...int) {
	for _, index := range indexes {
		c.nodes[index].disk = crashfs.New()
		chaintest.Must(0, replica.MarkKeyAsDerived(c.nodes[index].disk, "data"))
		c.start(index)
	}
}

func TestDerivedKeysSignOnlyIfEveryValidatorIsAtGenesis(t *testing.T) {
	cluster := newTestCluster(t, 4)
	requireNoRecord := func(description string) {
		t.Helper()
		cluster.scheduler.RunFor(10 * time.Second)
		for index, node := range cluster.nodes[:3] {
			if node.replica.GetStatus().HasSignerRecord {
				t.Fatalf("validator %d has a signer record %s", index, description)
			}
		}
	}
	cluster.cutPower(0, 1, 2, 3)
	cluster.replaceMachines(0, 1, 2)
	requireNoRecord("before the last validator's first start")
	cluster.replaceMachines(3)
	cluster.settleTransfer(3, 5*time.Second)

	cluster.cutPower(0, 1, 2, 3)
	cluster.replaceMachines(0, 1, 2)
	requireNoRecord("while the validator that holds the chain is silent")
	cluster.start(3)
	requireNoRecord("although another validator holds a chain")
}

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
