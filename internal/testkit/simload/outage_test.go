package simload

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestSiteThatIsSilentlyCutOffDelaysNoBatchForLong(t *testing.T) {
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

func TestLargestMachinesThatAreSilentlyCutOffDelayNoBatchForLong(t *testing.T) {
	for _, cutTime := range []time.Duration{8400 * time.Millisecond, 9900 * time.Millisecond} {
		cluster := modelchain.Must(NewCluster(Options{
			Seed: 1, Topology: simnet.NewLocalTopology(), ValidatorCount: 40, ValidatorsPerMachine: 1, BlockInterval: time.Second,
		}))
		cluster.Schedule(cutTime, func() { cluster.CutOff(func(node *Node) bool { return node.Endpoint.Location.Machine < 4 }) })
		report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 50, TransfersPerBatch: 1, Duration: 13 * time.Second}))
		if report.GetLatency(1) > 2200*time.Millisecond || report.LostRoundCount == 0 {
			t.Errorf("cut at %v: %v", cutTime, report)
		}
	}
}

func TestConfirmCertificateArrivesWithoutItsFirstCollectors(t *testing.T) {
	cluster := modelchain.Must(NewCluster(Options{
		Seed: 1, Topology: simnet.NewLocalTopology(), ValidatorCount: 12, ValidatorsPerMachine: 1, BlockInterval: time.Second,
	}))
	cluster.Filter = func(message *simnet.Message) bool {
		if message.Channel != transport.Consensus {
			return true
		}
		vote, isVote := modelchain.Must(consensus.DecodeMessage(message.Payload)).(*consensus.VoteMessage)
		return !isVote || vote.Vote.Type != types.Confirm || vote.IsRetry
	}
	if report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 50, TransfersPerBatch: 1, Duration: 5 * time.Second})); report.GetLatency(1) > 1500*time.Millisecond {
		t.Errorf("%v", report)
	}
}

func TestRunOfVanishedProposersIsSkippedBeforeTheBlockIsDue(t *testing.T) {
	const height, roundCount = 9, 4
	cluster := modelchain.Must(NewCluster(Options{
		Seed: 1, Topology: simnet.NewLocalTopology(), ValidatorCount: 40, ValidatorsPerMachine: 1, BlockInterval: time.Second,
	}))
	view, isVanished := cluster.Nodes[0].State.GetView(), map[*Node]bool{}
	for round := range types.Round(roundCount) {
		isVanished[cluster.Nodes[view.PredictProposer(height, round)]] = true
	}
	cluster.Schedule(4500*time.Millisecond, func() { cluster.CutOff(func(node *Node) bool { return isVanished[node] }) })
	report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 50, TransfersPerBatch: 1, WarmUp: 4 * time.Second, Duration: 4 * time.Second}))
	if report.GetLatency(1) > 1400*time.Millisecond || report.LostRoundCount < roundCount {
		t.Errorf("%v", report)
	}
}
