package blocksync

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const testEpochLength = 10

// testCluster runs syncers beside a minimal replica. The test itself plays consensus.
type testCluster struct {
	*simnet.Scheduler
	t       *testing.T
	chain   *modelchain.Chain
	network *simnet.Network
	keys    []modelscheme.Key
	// reference is the state that produced history.
	reference *chain.State
	history   []*store.Committed
	rowCount  int
}

type testNode struct {
	*Syncer
	cluster      *testCluster
	disk         *crashfs.FS
	process      *simnet.Process
	state        *chain.State
	store        *store.Store
	isRecovered  bool
	installCount int
	confirmed    map[types.Height]bool
}

func newTestCluster(t *testing.T, seed uint64, validatorCount, accountCount int) *testCluster {
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = testEpochLength
	cluster := &testCluster{Scheduler: simnet.NewScheduler(seed), t: t, rowCount: 2}
	powers := make([]types.Power, validatorCount)
	for index := range powers {
		powers[index], cluster.keys = 10, append(cluster.keys, modelscheme.Key(index))
	}
	cluster.chain, cluster.network = modelchain.New(powers, accountCount, parameters), cluster.NewNetwork()
	cluster.reference = cluster.chain.NewState()
	return cluster
}

func (c *testCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// extendChain commits count blocks, and gives each to nodes as consensus would.
func (c *testCluster) extendChain(count int, nodes ...*testNode) {
	for range count {
		view := c.reference.GetView()
		var slices []*types.Slice
		for first := 0; first < c.rowCount; first += types.MaxBatchTransfers {
			transfers := make([]types.Transfer, min(c.rowCount-first, types.MaxBatchTransfers))
			for row := range transfers {
				transfers[row] = types.Transfer{Debit: 0, Credit: 1, Amount: 1, Reference: fmt.Sprintf("%30d-%30d", view.GetHeight(), first+row)}
			}
			slices = append(slices, chaintest.NewLegacySlice([]*types.Batch{c.chain.SignTransfers(view.GetHeight()-1, transfers...)}))
		}
		c.commitBlock(slices, nodes...)
	}
}

func (c *testCluster) commitBlock(slices []*types.Slice, nodes ...*testNode) {
	view := c.reference.GetView()
	block := types.NewBlock(view.Context, view.Context.ParentTime+1000, 0, slices, nil, nil)
	result := modelchain.Must(c.reference.ExecuteBlock(block))
	c.reference.Commit(result)
	certificate := c.chain.SignStatement(block.Header.GetStatement(types.Precommit, 0), view.Validators, c.keys...).GetCertificate()
	confirm := c.chain.SignStatement(view.Context.GetConfirmStatement(&result.NextView.Context), view.Validators, c.keys...).Aggregate
	commit := store.Commit{Header: block.Header, Certificate: certificate, NextContext: result.NextView.Context, Results: result.Results.Encode()}
	c.history = append(c.history, &store.Committed{Commit: commit, Block: block, Confirm: &confirm})
	for _, node := range nodes {
		c.requireNoError(node.applyBlock(block, certificate))
		node.acceptConfirm(block.GetHeight(), confirm)
	}
}

func (c *testCluster) startNodes(count int) []*testNode {
	nodes := make([]*testNode, count)
	for index := range nodes {
		nodes[index] = c.startNode(index, nil)
	}
	return nodes
}

func (c *testCluster) startNode(index int, configure func(*Config)) *testNode {
	node := &testNode{cluster: c, disk: crashfs.New(), process: c.NewProcess(), state: c.chain.NewState(), isRecovered: true, confirmed: map[types.Height]bool{}}
	node.store = modelchain.Must(store.Open(node.disk, "/data", store.Options{LogID: 1}))
	endpoint := c.network.Attach(node.process, modelchain.GetNodeKey(index).GetPublicKey())
	config := Config{
		Loop: node.process.NewLoop(), Network: endpoint, Store: node.store, Genesis: c.chain.Genesis, Scheme: modelscheme.Scheme{},
		LightClient: modelchain.Must(verify.NewLightClient(c.chain.Genesis, modelscheme.Scheme{})),
		Self:        endpoint.ID, Seed: c.Random.Uint64(), GetView: node.state.GetView, DecodeResults: node.state.DecodePeerResults, OnConfirm: node.acceptConfirm,
		IsRecovered: func() bool { return node.isRecovered },
		ApplyBlock: func(block *types.Block, certificate types.Certificate, done func(error)) {
			done(node.applyBlock(block, certificate))
		},
		InstallSnapshot: func(state *chain.State, commit store.Commit, checkTip func(*types.Context) error, done func(error)) {
			if err := checkTip(&node.state.GetView().Context); err != nil {
				done(err)
				return
			}
			node.installCount++
			node.state.Replace(state)
			done(node.store.ResetTip(commit))
			node.HandleCommit()
		},
	}
	if configure != nil {
		configure(&config)
	}
	node.Syncer = New(config)
	endpoint.Label, endpoint.Handlers[transport.Sync] = index, node.HandleMessage
	node.Start()
	return node
}

func (n *testNode) applyBlock(block *types.Block, certificate types.Certificate) error {
	if expected := n.cluster.history[block.GetHeight()-1]; block.Header != expected.Header {
		n.cluster.t.Fatalf("asked to apply a block that was not committed at height %d", block.GetHeight())
	}
	result, err := n.state.ExecuteBlock(block)
	if err != nil {
		return err
	}
	n.cluster.requireNoError(n.config.LightClient.VerifyCommit(&block.Header, certificate))
	n.cluster.requireNoError(n.store.AppendBlock(block))
	n.cluster.requireNoError(n.store.AppendCommit(store.Commit{
		Header: block.Header, Certificate: certificate, NextContext: result.NextView.Context, Results: result.Results.Encode(),
	}))
	if block.GetHeight()%testEpochLength == testEpochLength-2 {
		n.cluster.requireNoError(n.config.LightClient.AddEpochProof(&types.EpochProof{Header: block.Header, Commit: certificate}))
	}
	n.state.Commit(result)
	n.HandleCommit()
	return nil
}

func (n *testNode) acceptConfirm(height types.Height, confirm types.Aggregate) {
	if confirm.Signature != n.cluster.history[height-1].Confirm.Signature {
		n.cluster.t.Fatalf("received a false confirm of height %d", height)
	}
	n.confirmed[height] = true
	n.cluster.requireNoError(n.store.AppendConfirm(height, confirm))
	n.HandleConfirm(height, confirm)
}

func (n *testNode) saveSnapshot() {
	n.cluster.requireNoError(n.store.SaveSnapshot(n.getTip(), n.state.CaptureSnapshot()))
}

func (n *testNode) isAtTip() bool {
	return n.state.GetView().Context == n.cluster.reference.GetView().Context
}

func (c *testCluster) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	c.t.Helper()
	if !c.RunUntil(timeout, isDone) {
		c.t.Fatalf("not within %v: %s", timeout, description)
	}
}

// rewriteMessages passes a copy of every message through rewrite, which returns nil to drop it.
func (c *testCluster) rewriteMessages(rewrite func(from, to int, original message) message) {
	c.network.Intercept = func(sent *simnet.Message) bool {
		rewritten := rewrite(sent.From.Label, sent.To.Label, modelchain.Must(decodeMessage(append([]byte(nil), sent.Payload...))))
		if rewritten != nil {
			sent.Payload = encodeMessage(rewritten)
		}
		return rewritten != nil
	}
}

func (n *testNode) getTip() types.Height { return n.local.getTip() }
