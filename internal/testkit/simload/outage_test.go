package simload

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

func TestMachinesThatAreCutOffReturnAndEveryBatchIsConfirmed(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := modelchain.Must(NewCluster(Options{Seed: 1, Topology: simnet.NewRegionalTopology(), ValidatorCount: 16, ValidatorsPerMachine: 2, BlockInterval: time.Second}))
	cluster.Schedule(5*time.Second, func() { cluster.CutOff(func(node *Node) bool { return node.Endpoint.Location.Machine == 1 }) })
	cluster.Schedule(12*time.Second, cluster.Reconnect)
	if report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 50, TransfersPerBatch: 1, Duration: 15 * time.Second})); report.GetLatency(1) == Unconfirmed {
		t.Errorf("a batch is unconfirmed:\n%v", report)
	}
	if height, expected := cluster.Nodes[2].State.GetView().GetHeight(), cluster.Nodes[0].State.GetView().GetHeight(); height+1 < expected {
		t.Errorf("a returned validator is at height %d, expected %d", height, expected)
	}
}
