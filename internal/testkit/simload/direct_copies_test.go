package simload

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// sendToProposerOnly makes sender forward a batch of about 40 kB to the current proposer, and to no root, every period.
func (c *Cluster) sendToProposerOnly(sender *Node, period time.Duration) {
	c.Schedule(period, func() {
		if c.sendToProposerOnly(sender, period); len(c.blockHashes) < startHeight {
			return
		}
		view, transfers := sender.State.GetView(), make([]types.Transfer, 1000)
		for index := range transfers {
			transfers[index] = types.Transfer{Credit: 1, Amount: 1, Reference: fmt.Sprintf("%024d-%04d", c.GetTime(), index)}
		}
		const messageVersion, noTree = 3, 255
		payload := codec.AppendBytes([]byte{messageVersion, noTree}, c.Chain.SignBundle(0, []*types.Batch{c.Chain.SignTransfers(view.GetHeight()-1, transfers...)}).Bytes)
		sender.Endpoint.Send(view.Validators.GetValidator(view.GetProposer(sender.GetStatus().Position.Round)).NodeKey, transport.Mempool, payload)
	})
}

func TestBatchesThatOnlyTheProposerIsSentDoNotDelayTheOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newTestCluster(simnet.NewGlobalTopology())
	cluster.sendToProposerOnly(cluster.Nodes[len(cluster.Nodes)-1], 40*time.Millisecond)
	if latency := modelchain.Must(cluster.Run(testLoad)).GetLatency(0.99); latency > 1800*time.Millisecond {
		t.Errorf("p99 is %v, expected at most 1.8 s", latency)
	}
}

// sendToProposerSiteOnly makes sender forward a batch of about 40 kB every period, only to the root at the current proposer's site.
func (c *Cluster) sendToProposerSiteOnly(sender *Node, period time.Duration) {
	sender.TakesNoLoad = true
	c.Schedule(period, func() {
		if c.sendToProposerSiteOnly(sender, period); len(c.blockHashes) < startHeight {
			return
		}
		view, transfers, debit := sender.State.GetView(), make([]types.Transfer, 1000), types.AccountID(sender.Firm)
		// The rows settle, because blocks take few of a firm whose rows fail.
		credit := debit + types.AccountID(len(c.Chain.Genesis.Firms))
		for index := range transfers {
			transfers[index] = types.Transfer{Debit: debit, Credit: credit, Amount: 1, Reference: fmt.Sprintf("%024d-%04d", c.GetTime(), index)}
			debit, credit = credit, debit
		}
		const messageVersion = 3
		bundle := c.Chain.SignBundle(sender.Endpoint.Label, []*types.Batch{c.Chain.SignTransfers(view.GetHeight()-1, transfers...)}).Bytes
		site, tree := c.Nodes[view.GetProposer(sender.GetStatus().Position.Round)].Endpoint.Location.Site, broadcast.NewBundle(bundle).Key.GetTree()
		for _, node := range c.Nodes {
			if node.Endpoint.Location.Site == site && node.Overlay.GetTopology().RootTrees.Contains(tree) {
				sender.Endpoint.Send(node.Endpoint.ID, transport.Mempool, codec.AppendBytes([]byte{messageVersion, byte(tree)}, bundle))
			}
		}
	})
}

func TestBatchesThatOnlyTheProposersSiteIsSentDoNotDelayTheOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newTestCluster(simnet.NewGlobalTopology())
	cluster.sendToProposerSiteOnly(cluster.Nodes[len(cluster.Nodes)-1], 40*time.Millisecond)
	var violation error
	if latency := modelchain.Must(cluster.Run(testLoad)).GetLatency(0.99); latency > 1800*time.Millisecond {
		violation = fmt.Errorf("p99 is %v, expected at most 1.8 s", latency)
	}
	knownissue.ExpectFailure(t, "partial-forwarding-delays-blocks", violation)
}
