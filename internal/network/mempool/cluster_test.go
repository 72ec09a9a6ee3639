package mempool

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signatures"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	testWindow       = 20
	testFirmCount    = 16
	unauthorizedFirm = testFirmCount - 1
)

var (
	testChainID     = types.Hash{7}
	testKey         = crypto.NewEd25519PrivateKey(crypto.Seed{1})
	errInadmissible = errors.New("inadmissible bundle")
)

func signBundle(entryIndex int, batches ...*types.Batch) *types.Bundle {
	return chaintest.Must(types.NewBundle(testChainID, chaintest.GetNodeKey(modelscheme.Key(entryIndex)), batches))
}

// newBundles returns count bundles of one batch of rowCount rows. number makes them differ from other bundles.
func newBundles(firm types.FirmID, checkedHeight types.Height, number, count, rowCount int) []*types.Bundle {
	asset, _ := types.NewAsset("USD", 2)
	bundles := make([]*types.Bundle, count)
	for index := range bundles {
		body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: checkedHeight, Signers: []types.Signer{{Firm: firm, Key: testKey.GetPublicKey()}}}
		for row := range rowCount {
			body.Transfers = append(body.Transfers, types.Transfer{Debit: 1, Credit: 2, Amount: 100, Asset: asset, Reference: fmt.Sprintf("%08d-%08d-%08d", number, index, row)})
		}
		bundles[index] = signBundle(0, chaintest.Must(body.Sign(testChainID, testKey)))
	}
	return bundles
}

func newForgedBundle(number int) broadcast.Bundle {
	forged := bytes.Clone(newBundles(2, 0, number, 1, 1)[0].Bytes)
	forged[len(forged)-40] ^= 1
	return broadcast.NewBundle(forged)
}

func encodeBundles(bundles ...*types.Bundle) (encoded []broadcast.Bundle) {
	for _, bundle := range bundles {
		encoded = append(encoded, broadcast.NewBundle(bundle.Bytes))
	}
	return encoded
}

func containsBundle(bundles []*types.Bundle, expected *types.Bundle) bool {
	return slices.ContainsFunc(bundles, func(bundle *types.Bundle) bool { return bundle.ID == expected.ID })
}

func sumFirmWork(bundles []*types.Bundle) map[types.FirmID]types.Work {
	work := map[types.FirmID]types.Work{}
	for _, bundle := range bundles {
		work[bundle.GetFirm()] += bundle.GetWork()
	}
	return work
}

// testNode is a mempool with the overlay, the broadcast service and the Ledger that it uses.
type testNode struct {
	*Mempool
	overlay       *overlay.Overlay
	broadcast     *broadcast.Service
	endpoint      *simnet.Endpoint
	verifier      *signatures.Verifier
	height        types.Height
	commitHeights map[types.Hash]types.Height
	omissionCount int
	partCount     int
	// deadlines and refusedHeights, the height whose block cannot include a bundle, are by bundle id.
	deadlines      map[types.Hash]types.Time
	refusedHeights map[types.Hash]types.Height
}

func (n *testNode) CheckBundle(bundle *types.Bundle) error {
	switch batch := bundle.Batches[0]; {
	case !slices.ContainsFunc(bundle.Batches, func(batch *types.Batch) bool { return n.commitHeights[batch.ID] == 0 }):
		return chain.ErrBatchCommitted
	case batch.CheckedHeight > n.height:
		return chain.ErrBatchEarly
	case !batch.IsInWindow(n.height+1, testWindow) || bundle.GetFirm() == unauthorizedFirm || n.refusedHeights[bundle.ID] == n.height+1:
		return errInadmissible
	}
	return nil
}

func (n *testNode) FindBatch(id types.Hash) (types.Position, bool) {
	return types.Position{Height: n.commitHeights[id]}, n.commitHeights[id] > 0
}

func (n *testNode) FindOpenDeadline(bundle *types.Bundle) types.Time { return n.deadlines[bundle.ID] }
func (n *testNode) GetFirmCount() int                                { return testFirmCount }

type testCluster struct {
	testing.TB
	scheduler  *simnet.Scheduler
	validators *types.ValidatorSet
	nodes      []*testNode
	// dueDelay is the time from the start of a height until its block is due.
	dueDelay time.Duration
	protocol types.ProtocolVersion
	// budget, unless it is 0, replaces what the nodes have measured.
	budget types.Work
	// maxBlockWork, unless it is 0, replaces the default.
	maxBlockWork types.Work
	// isDropped, if set, selects messages to drop.
	isDropped func(*simnet.Message) bool
	// messageCount and sentBytes count the mempool channel.
	messageCount, sentBytes int
}

func newCluster(t testing.TB, nodeCount, maxBytes int) *testCluster {
	cluster := &testCluster{
		TB: t, scheduler: simnet.NewScheduler(1), dueDelay: time.Second, protocol: types.Protocol4,
		validators: chaintest.NewFixture(chaintest.Options{ValidatorCount: nodeCount}).Genesis.Validators,
	}
	network := cluster.scheduler.NewNetwork()
	network.Intercept = func(message *simnet.Message) bool {
		if message.Channel == transport.Mempool {
			cluster.messageCount, cluster.sentBytes = cluster.messageCount+1, cluster.sentBytes+len(message.Payload)
		}
		return cluster.isDropped == nil || !cluster.isDropped(message)
	}
	for index := range nodeCount {
		process, key := cluster.scheduler.NewProcess(), chaintest.GetNodeKey(modelscheme.Key(index))
		node := &testNode{endpoint: network.Attach(process, key.GetPublicKey()), commitHeights: map[types.Hash]types.Height{}, verifier: signatures.NewVerifier(testChainID)}
		node.overlay = overlay.New(overlay.Config{Loop: process.NewLoop(), Network: node.endpoint, Self: node.endpoint.ID})
		node.broadcast = broadcast.New(broadcast.Config{
			Loop: process.NewLoop(), Network: node.endpoint, Overlay: node.overlay, NodeKey: key, OnPart: func(broadcast.Part) { node.partCount++ },
		})
		node.Mempool = New(Config{
			Loop: process.NewLoop(), Network: node.endpoint, Overlay: node.overlay, Broadcast: node.broadcast, Self: node.endpoint.ID,
			Ledger: node, View: cluster.getView(1), VerifyBundles: node.verifier.VerifyBundles, OnOmission: func(*types.Header) { node.omissionCount++ },
			MaxSubmittedBytes: maxBytes, MaxReceivedBytes: maxBytes,
		})
		handlers := &node.endpoint.Handlers
		handlers[transport.Mempool], handlers[transport.Overlay], handlers[transport.Broadcast] = node.HandleMessage, node.overlay.HandleMessage, node.broadcast.HandleMessage
		cluster.enterHeight(node)
		cluster.nodes = append(cluster.nodes, node)
	}
	cluster.runInterval()
	return cluster
}

func (c *testCluster) getView(height types.Height) *schedule.View {
	parameters := types.NewDefaultParameters()
	parameters.MaxBlockWork = cmp.Or(c.maxBlockWork, types.DefaultMaxBlockWork)
	return &schedule.View{Context: types.Context{Height: height}, Parameters: parameters, Validators: c.validators, Protocol: c.protocol}
}

func (c *testCluster) enterHeight(node *testNode) {
	view := c.getView(node.height + 1)
	if c.budget > 0 {
		const blockCount = 1e6
		node.meter.costSum, node.meter.secondsSum = blockCount*float64(c.budget), blockCount*targetUtilization
	}
	node.overlay.SetView(view)
	node.broadcast.SetView(view)
	node.EnterRound(view, 0, c.scheduler.GetTime()+c.dueDelay)
}

func (c *testCluster) runInterval() { c.scheduler.RunFor(time.Second) }

// getNode returns the node that is offset after the proposer.
func (c *testCluster) getNode(offset int) *testNode {
	return c.nodes[(c.nodes[0].view.GetProposer(0)+offset)%len(c.nodes)]
}

func (c *testCluster) findRoot(tree overlay.Tree) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.overlay.GetTopology().RootTrees.Contains(tree) })]
}

func (c *testCluster) findLeaf() *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.overlay.GetTopology().RootTrees == 0 })]
}

func (c *testCluster) submitBundles(node *testNode, bundles ...*types.Bundle) {
	c.Helper()
	for _, bundle := range bundles {
		if err := node.SubmitBundle(bundle); err != nil {
			c.Fatal(err)
		}
	}
}

// commitBlock commits a block of the proposer, and returns how many validators report it for an omission.
func (c *testCluster) commitBlock(bundles ...*types.Bundle) (reportCount int) {
	view := c.nodes[0].view
	block := &types.Block{Header: types.Header{Context: view.Context}}
	if block.Header.Payload.Proposer = uint16(view.GetProposer(0)); len(bundles) > 0 {
		block.Slices = []*types.Slice{types.NewBundleSlice(bundles)}
	}
	for _, node := range c.nodes {
		node.height, node.omissionCount = node.height+1, 0
		for _, batch := range types.ListBatches(bundles) {
			node.commitHeights[batch.ID] = cmp.Or(node.commitHeights[batch.ID], node.height)
		}
		node.HandleProposal(&block.Header, node.getNow())
		node.HandleCommit(block)
		node.broadcast.HandleCommit(block)
		c.enterHeight(node)
		reportCount += node.omissionCount
	}
	return reportCount
}

// sendToProposer delivers bundles as messages of the node that is offset after the proposer.
func (c *testCluster) sendToProposer(offset int, bundles ...broadcast.Bundle) {
	for _, bundle := range bundles {
		payload, _ := encodeForwardMessage(noTree, []broadcast.Bundle{bundle})
		c.getNode(0).HandleMessage(c.getNode(offset).endpoint.ID, payload)
	}
}

// buildBlock returns what an honest proposer takes in ten cuts of one interval.
func (c *testCluster) buildBlock() (bundles []*types.Bundle) {
	const cutCount = 10
	for index := range cutCount {
		c.scheduler.RunFor(time.Second / cutCount)
		proposer := c.getNode(0)
		bundles = append(bundles, proposer.TakeBundles(CutRequest{Height: proposer.height + 1, Round: proposer.round, BudgetFraction: float64(index+1) / cutCount}).Bundles...)
	}
	return bundles
}

func (c *testCluster) expectBundles(expected ...*types.Bundle) {
	c.Helper()
	taken := c.buildBlock()
	if len(taken) != len(expected) || slices.ContainsFunc(expected, func(bundle *types.Bundle) bool { return !containsBundle(taken, bundle) }) {
		c.Fatalf("the proposer of height %d took %d bundles that differ from the %d expected", c.nodes[0].height+1, len(taken), len(expected))
	}
}
