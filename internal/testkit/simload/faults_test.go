package simload

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestFaultsTakeEffectAndEveryBatchIsStillConfirmed(t *testing.T) {
	for _, fault := range []Fault{DroppingRelays, CensoringProposers} {
		cluster := modelchain.Must(NewCluster(Options{
			Seed: 1, Topology: simnet.NewLocalTopology(), ValidatorCount: 16, ValidatorsPerMachine: 2, BlockInterval: time.Second, Fault: fault,
		}))
		cluster.RunFor(time.Second)
		initialCount := len(cluster.listFaultyParents())
		report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 200, TransfersPerBatch: 10, Duration: 20 * time.Second}))
		hasEffect := false
		for index, node := range cluster.Nodes {
			isDemoted := cluster.Nodes[0].State.GetView().Demoted.Contains(index)
			if hasEffect = hasEffect || isDemoted; isDemoted && node.Fault == NoFault {
				t.Errorf("with the fault %q, honest validator %d is demoted", fault, index)
			}
		}
		if fault == DroppingRelays {
			hasEffect = len(cluster.listFaultyParents()) < initialCount/2
		}
		if !hasEffect || report.GetLatency(1) == Unconfirmed {
			t.Errorf("with the fault %q, %d of %d faulty parents remain:\n%v", fault, len(cluster.listFaultyParents()), initialCount, report)
		}
	}
}

// listFaultyParents has one element for each honest validator and tree whose parent is faulty.
func (c *Cluster) listFaultyParents() (parents []*Node) {
	for _, child := range c.Nodes {
		for _, id := range child.Overlay.GetTopology().Parents {
			for _, parent := range c.Nodes {
				if child.Fault == NoFault && parent.Fault != NoFault && parent.Endpoint.ID == id {
					parents = append(parents, parent)
				}
			}
		}
	}
	return parents
}
