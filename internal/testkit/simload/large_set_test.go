package simload

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

const (
	largeSetSize = transport.MaxDirectFanout + 4
	// maxLargeSetLinkCount is what the busiest validator may use: the aggregators, its own group and its children.
	maxLargeSetLinkCount = largeSetSize / 2
)

// newLargeCluster charges the 10 transfers a second of runLargeSetLoad as chargedRate.
func newLargeCluster(t *testing.T, chargedRate int) *Cluster {
	if testing.Short() {
		t.Skipf("simulates %d validators", largeSetSize)
	}
	t.Parallel()
	cluster := modelchain.Must(NewCluster(Options{
		Seed: 1, Topology: simnet.NewLocalTopology(), ValidatorCount: largeSetSize, ValidatorsPerMachine: 1, BlockInterval: time.Second,
		CoresPerMachine: 1, PairingTime: 2600 * time.Microsecond, ExtraRowCount: chargedRate/10 - 1,
	}))
	cluster.StartTunnels()
	return cluster
}

func runLargeSetLoad(cluster *Cluster, duration time.Duration) *Report {
	return modelchain.Must(cluster.Run(Load{TransfersPerSecond: 10, TransfersPerBatch: 1, WarmUp: time.Second, Duration: duration}))
}

// The roots delay what they relay, so most validators get each part long after its proposal.
func TestLateRelaysDoNotTurnALargeSetToTheProposer(t *testing.T) {
	const relayDelay = 300 * time.Millisecond
	cluster := newLargeCluster(t, 30_000)
	cluster.Filter = func(message *simnet.Message) bool {
		sender := cluster.Nodes[message.From.Label]
		if message.Channel != transport.Broadcast || sender.Overlay.GetTopology().RootTrees == 0 {
			return true
		}
		cluster.Network.Deliver(*message, relayDelay)
		return false
	}
	if report := runLargeSetLoad(cluster, 4*time.Second); report.GetMaxLinkCount() > maxLargeSetLinkCount || report.LostRoundCount > 0 {
		t.Errorf("expected at most %d links of a validator and no lost round:\n%v", maxLargeSetLinkCount, report)
	}
}

// The tenth includes members of the committee, aggregators, and the proposer of the second height after the cut.
func TestLargeSetPassesOverATenthThatIsCutOff(t *testing.T) {
	cluster := newLargeCluster(t, 30_000)
	cluster.Schedule(2*time.Second, func() {
		view := cluster.Nodes[0].State.GetView()
		indexes := append(view.GetCommittee(2), view.PredictProposer(view.GetHeight()+2, 0))
		cluster.CutOff(func(node *Node) bool {
			return node.Endpoint.Label%10 == 5 || slices.Contains(indexes, node.Endpoint.Label)
		})
	})
	if report := runLargeSetLoad(cluster, 5*time.Second); report.GetLatency(1) > 2*time.Second || report.LostRoundCount == 0 || report.LinkCount > 24*largeSetSize {
		t.Errorf("expected a lost round, no batch above 2 s, and at most 24 links a validator:\n%v", report)
	}
}

func TestLargeSetDemotesACensorAfterItsSecondTurn(t *testing.T) {
	cluster := newLargeCluster(t, 10)
	view := cluster.Nodes[0].State.GetView()
	const censoringFirm = 0
	turnCount, duration := 0, 2*time.Second
	for height := view.GetHeight() + 2; turnCount < 2; height, duration = height+1, duration+time.Second {
		if cluster.Nodes[view.PredictProposer(height, 0)].Firm == censoringFirm {
			turnCount++
		}
	}
	for _, node := range cluster.Nodes {
		if node.Firm == censoringFirm {
			node.Fault = CensoringProposers
		}
	}
	// Only a batch of the first 300 ms of a height is overdue in time for an offer.
	report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 40, TransfersPerBatch: 1, WarmUp: time.Second, Duration: duration}))
	if firms := cluster.Nodes[0].State.GetView().ListPassedOverFirms(); len(firms) != 1 || firms[0].Firm != cluster.Chain.Genesis.Firms[censoringFirm].Name {
		t.Errorf("%+v are passed over, expected firm %d:\n%v", firms, censoringFirm, report)
	}
}

func TestLargeSetUsesFewLinks(t *testing.T) {
	const maxMeanLinkCount = 24
	report := runLargeSetLoad(newLargeCluster(t, 10), 6*time.Second)
	if report.LinkCount > maxMeanLinkCount*largeSetSize || report.LostRoundCount > 0 || report.GetLatency(1) > 1200*time.Millisecond {
		t.Errorf("expected at most %d links a validator, no lost round and 1.2 s:\n%v", maxMeanLinkCount, report)
	}
}
