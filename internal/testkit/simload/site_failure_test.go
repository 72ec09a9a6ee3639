package simload

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

func TestSiteThatIsSilentlyCutOffDelaysNoBatchForLong(t *testing.T) {
	slowtest.SkipIfShort(t)
	const cutTime = 8 * time.Second
	cluster := modelchain.Must(NewCluster(Options{
		Seed: 1, Topology: simnet.NewGlobalTopology(), ValidatorCount: 32, ValidatorsPerMachine: 2, SpreadsFirms: true, BlockInterval: time.Second,
	}))
	// That proposer's turn comes soon after the cut.
	failedSite := cluster.Nodes[cluster.Nodes[0].State.GetView().PredictProposer(11, 0)].Endpoint.Location.Site
	cluster.Filter = func(message *simnet.Message) bool {
		return cluster.GetTime() < cutTime || (message.From.Location.Site == failedSite) == (message.To.Location.Site == failedSite)
	}
	for _, node := range cluster.Nodes {
		node.TakesNoLoad = node.Endpoint.Location.Site == failedSite
	}
	load := testLoad
	load.Duration = 15 * time.Second
	if report := modelchain.Must(cluster.Run(load)); report.GetLatency(1) > 4*time.Second || report.LostRoundCount == 0 {
		t.Errorf("%v", report)
	}
}
