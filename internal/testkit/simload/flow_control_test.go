package simload

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// repeatEvery runs action every period from the first blocks on.
func (c *Cluster) repeatEvery(period time.Duration, action func()) {
	c.Schedule(period, func() {
		if c.repeatEvery(period, action); len(c.blockHashes) >= startHeight {
			action()
		}
	})
}

// signBatch returns rowCount rows of about 40 bytes of the firm of sender.
func (c *Cluster) signBatch(sender *Node, rowCount int) *types.Batch {
	transfers := make([]types.Transfer, rowCount)
	for index := range transfers {
		c.referenceCount++
		transfers[index] = types.Transfer{
			Debit: types.AccountID(sender.Firm), Credit: types.AccountID(sender.Firm) + types.AccountID(len(c.Chain.Genesis.Firms)), Amount: 1,
			Reference: "reference-of-a-busy-firm-" + strconv.FormatUint(c.referenceCount, 10),
		}
	}
	return c.Chain.SignTransfers(sender.State.GetView().GetHeight()-1, transfers...)
}

func (c *Cluster) checkNobodyIsThrottled(t *testing.T) {
	t.Helper()
	for index, node := range c.Nodes {
		if counts := node.Shares.CountRefusals(); len(counts) > 0 {
			t.Errorf("validator %d has throttled %v", index, counts)
		}
	}
}

// The two firms offer 4 MB a second, and the uplinks carry about half of that to all validators. The first blocks, in the
// warm-up, have no limit yet.
func TestFirmsThatOfferMoreThanTheNetworkCarriesDoNotDelayTheOthers(t *testing.T) {
	topology := simnet.NewLocalTopology()
	topology.UplinkBytesPerSecond = 6 << 20
	cluster := modelchain.Must(NewCluster(Options{Seed: 1, Topology: topology, ValidatorCount: 7, ValidatorsPerMachine: 1, BlockInterval: time.Second}))
	for _, busy := range cluster.Nodes[5:] {
		busy.TakesNoLoad = true
		cluster.repeatEvery(20*time.Millisecond, func() { _ = busy.Mempool.Submit(cluster.signBatch(busy, 1000)) })
	}
	report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 200, TransfersPerBatch: 10, WarmUp: 9 * time.Second, Duration: 6 * time.Second}))
	if t.Log(report); report.GetLatency(0.99) > 2500*time.Millisecond || report.LostRoundCount > 0 {
		t.Errorf("%v", report)
	}
	cluster.checkNobodyIsThrottled(t)
}

func TestBatchesThatOnlyTheProposerIsSentDoNotDelayTheOthers(t *testing.T) {
	cluster := newTestCluster(simnet.NewGlobalTopology())
	faulty := cluster.Nodes[len(cluster.Nodes)-1]
	faulty.TakesNoLoad = true
	cluster.repeatEvery(10*time.Millisecond, func() {
		faulty.Endpoint.Send(cluster.getProposer(faulty), transport.Mempool, codec.AppendBytes([]byte{2, 255}, cluster.signBatch(faulty, 1000).Bytes))
	})
	report := modelchain.Must(cluster.Run(testLoad))
	if t.Log(report); report.GetLatency(0.99) > 1800*time.Millisecond || report.LostRoundCount > 0 {
		t.Errorf("%v", report)
	}
}

func (c *Cluster) relayInvalidBatch(root *Node, tree overlay.Tree) {
	invalid := slices.Clone(c.signBatch(root, 1).Bytes)
	invalid[len(invalid)-40] ^= 1
	for _, peer := range append(slices.Clone(root.Overlay.GetTopology().Children[tree]), c.getProposer(root)) {
		root.Endpoint.Send(peer, transport.Broadcast, codec.AppendBytes([]byte{2, byte(tree), 1}, invalid))
	}
}

func (c *Cluster) getProposer(observer *Node) transport.PeerID {
	return c.Nodes[observer.State.GetView().GetProposer(observer.GetStatus().Position.Round)].Endpoint.ID
}

// The batches of the one entry node exceed its budget for announcements.
func TestRootsThatAddInvalidBatchesDelayNoValidOneByABlock(t *testing.T) {
	cluster := modelchain.Must(NewCluster(Options{Seed: 1, Topology: simnet.NewLocalTopology(), ValidatorCount: 24, ValidatorsPerMachine: 1, BlockInterval: time.Second}))
	cluster.RunFor(time.Second)
	entry := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *Node) bool { return node.Overlay.GetTopology().RootTrees == 0 })]
	for _, node := range cluster.Nodes {
		node.TakesNoLoad = node != entry
	}
	cluster.repeatEvery(50*time.Millisecond, func() {
		for _, root := range cluster.Nodes {
			for tree := range overlay.Tree(overlay.TreeCount / 2) {
				if root.Overlay.GetTopology().RootTrees.Contains(tree) {
					cluster.relayInvalidBatch(root, tree)
				}
			}
		}
	})
	report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 15_000, TransfersPerBatch: 500, WarmUp: 2 * time.Second, Duration: 6 * time.Second}))
	if t.Log(report); report.GetLatency(0.99) > 1500*time.Millisecond || report.LostRoundCount > 0 {
		t.Errorf("%v", report)
	}
}

func TestBlockThatTwoSmallFirmsFillIsNeitherBuiltNorAccepted(t *testing.T) {
	for _, isProposerFaulty := range []bool{false, true} {
		cluster := modelchain.Must(NewCluster(Options{Seed: 1, Topology: simnet.NewLocalTopology(), ValidatorCount: 7, ValidatorsPerMachine: 1, BlockInterval: time.Second}))
		cluster.RunUntil(time.Minute, func() bool { return len(cluster.blockHashes) >= startHeight })
		cluster.RunFor(50 * time.Millisecond)
		view := cluster.Nodes[0].State.GetView()
		proposer := cluster.Nodes[view.GetProposer(0)]
		if isProposerFaulty {
			proposer.Mempool.EnterRound(mempool.Round{Height: view.GetHeight(), Proposer: proposer.Endpoint.ID, IsAboutToPropose: true})
		}
		for _, busy := range cluster.Nodes[5:] {
			for range 130 {
				modelchain.Must(0, busy.Mempool.Submit(cluster.signBatch(busy, 1000)))
			}
		}
		cluster.report = newReport(len(cluster.Nodes), time.Second)
		cluster.RunUntil(time.Minute, func() bool { return len(cluster.blockHashes) > startHeight })
		if takenCount := proposer.Mempool.GetStatistics().TakenBatches; takenCount < 150 || (cluster.report.LostRoundCount > 0) != isProposerFaulty {
			t.Errorf("with isProposerFaulty %v, the proposer took %d batches, and %d rounds were lost", isProposerFaulty, takenCount, cluster.report.LostRoundCount)
		}
	}
}
