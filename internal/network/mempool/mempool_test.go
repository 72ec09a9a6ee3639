package mempool

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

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
	testWindow       = 10
	unauthorizedFirm = 99
	unlimited        = 1 << 30
)

var (
	testChainID     = types.Hash{7}
	testKey         = crypto.NewEd25519PrivateKey(crypto.Seed{1})
	errInadmissible = errors.New("inadmissible batch")
)

// newBatches returns count batches of rowCount rows. number makes them differ from other batches.
func newBatches(firm types.FirmID, checkedHeight types.Height, number, count, rowCount int) []*types.Bundle {
	asset, _ := types.NewAsset("USD", 2)
	batches := make([]*types.Bundle, count)
	for index := range batches {
		body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: checkedHeight, Signers: []types.Signer{{Firm: firm, Key: testKey.GetPublicKey()}}}
		for row := range rowCount {
			body.Transfers = append(body.Transfers, types.Transfer{Debit: 1, Credit: 2, Amount: 100, Asset: asset, Reference: fmt.Sprintf("%016d-%08d-%08d", number, index, row)})
		}
		batches[index] = chaintest.Must(body.Sign(testChainID, testKey)).AsLegacyBundle()
	}
	return batches
}

// testNode is a mempool with the overlay and the broadcast service that it uses.
type testNode struct {
	*Mempool
	isDueAtOnce bool
	// changeRound, if set, modifies the first round of each height.
	changeRound func(*Round)
	overlay     *overlay.Overlay
	broadcast   *broadcast.Service
	endpoint    *simnet.Endpoint
	height      types.Height
	committed   map[types.Hash]bool
	// firmCount turns the inclusion rule on.
	firmCount int
}

func (n *testNode) checkBatch(batch *types.Bundle) error {
	switch {
	case n.committed[batch.ID]:
		return chain.ErrBatchCommitted
	case batch.Batches[0].CheckedHeight > n.height:
		return chain.ErrBatchEarly
	case !batch.Batches[0].IsInWindow(n.height+1, testWindow) || batch.GetFirm() == unauthorizedFirm:
		return errInadmissible
	}
	return nil
}

func (n *testNode) getView(validators *types.ValidatorSet) *schedule.View {
	return &schedule.View{Context: types.Context{Height: n.height + 1}, Parameters: types.NewDefaultParameters(), Validators: validators, Protocol: types.Protocol3}
}

func (n *testNode) enterHeight(validators *types.ValidatorSet) {
	view := n.getView(validators)
	proposer := validators.GetValidator(view.GetProposer(0)).NodeKey
	n.overlay.SetView(view)
	n.broadcast.SetView(view)
	n.EnterRound(Round{Height: view.GetHeight(), Proposer: proposer, IsAboutToPropose: proposer == n.endpoint.ID})
}

func (n *testNode) commitBlock(validators *types.ValidatorSet, batches ...*types.Bundle) {
	n.height++
	block := &types.Block{Header: types.Header{Context: types.Context{Height: n.height}}}
	if len(batches) > 0 {
		block.Slices = []*types.Slice{types.NewBundleSlice(batches)}
	}
	for _, batch := range batches {
		n.committed[batch.ID] = true
	}
	n.HandleCommit(block)
	n.broadcast.HandleCommit(block)
	n.enterHeight(validators)
}

type testCluster struct {
	testing.TB
	scheduler  *simnet.Scheduler
	validators *types.ValidatorSet
	nodes      []*testNode
	// isDropped, if set, selects messages to drop.
	isDropped func(*simnet.Message) bool
	// messageCount and sentBytes count the mempool channel.
	messageCount, sentBytes int
}

func newCluster(t testing.TB, nodeCount, maxBytes int) *testCluster {
	cluster := &testCluster{TB: t, scheduler: simnet.NewScheduler(1), validators: chaintest.NewFixture(chaintest.Options{ValidatorCount: nodeCount}).Genesis.Validators}
	network := cluster.scheduler.NewNetwork()
	network.Intercept = func(message *simnet.Message) bool {
		if message.Channel == transport.Mempool {
			cluster.messageCount, cluster.sentBytes = cluster.messageCount+1, cluster.sentBytes+len(message.Payload)
		}
		return cluster.isDropped == nil || !cluster.isDropped(message)
	}
	for index := range nodeCount {
		process, key := cluster.scheduler.NewProcess(), chaintest.GetNodeKey(modelscheme.Key(index))
		node, id := &testNode{endpoint: network.Attach(process, key.GetPublicKey()), committed: map[types.Hash]bool{}}, key.GetPublicKey()
		node.overlay = overlay.New(overlay.Config{Loop: process.NewLoop(), Network: node.endpoint, Self: id})
		node.broadcast = broadcast.New(broadcast.Config{
			Loop: process.NewLoop(), Network: node.endpoint, Overlay: node.overlay, NodeKey: key, OnPart: func(broadcast.Part) {},
			OnBatches: func(peer transport.PeerID, batches []broadcast.Batch, isProposing bool) {
				node.HandlePooledBatches(peer, batches, isProposing)
			},
		})
		node.Mempool = New(Config{
			Loop: process.NewLoop(), Network: node.endpoint, Overlay: node.overlay, Broadcast: node.broadcast, Self: id,
			VerifyBatches: signatures.NewVerifier(testChainID).VerifyBundles,
			CheckBatch:    node.checkBatch, MaxSubmittedBytes: maxBytes, MaxReceivedBytes: maxBytes,
		})
		handlers := &node.endpoint.Handlers
		handlers[transport.Mempool], handlers[transport.Overlay], handlers[transport.Broadcast] = node.HandleMessage, node.overlay.HandleMessage, node.broadcast.HandleMessage
		node.enterHeight(cluster.validators)
		cluster.nodes = append(cluster.nodes, node)
	}
	cluster.runUntilIdle()
	return cluster
}

func (c *testCluster) runUntilIdle() { c.scheduler.RunFor(time.Second) }

// getNode returns the index of the node that is offset after the proposer.
func (c *testCluster) getNode(offset int) int {
	return (c.nodes[0].getView(c.validators).GetProposer(0) + offset) % len(c.nodes)
}

func (c *testCluster) submitBatches(node int, batches ...*types.Bundle) {
	c.Helper()
	for _, batch := range batches {
		if err := c.nodes[node].SubmitBundle(batch); err != nil {
			c.Fatal(err)
		}
	}
}

func (c *testCluster) commitBlock(batches ...*types.Bundle) {
	for _, node := range c.nodes {
		node.commitBlock(c.validators, batches...)
	}
}

// sendBatch delivers encoded to the proposer as a message of the node that is offset after it.
func (c *testCluster) sendBatch(offset int, encoded []byte) {
	payload, _ := encodeForwardMessage(noTree, []*types.Bundle{{Bytes: encoded}})
	c.nodes[c.getNode(0)].HandleMessage(c.nodes[c.getNode(offset)].endpoint.ID, payload)
}

// expectBatches checks what the proposer takes after all messages have arrived.
func (c *testCluster) expectBatches(round types.Round, expected ...*types.Bundle) {
	c.Helper()
	c.runUntilIdle()
	proposer := c.nodes[c.getNode(0)]
	taken := proposer.TakeBatches(proposer.height+1, round, unlimited, unlimited)
	isMissing := func(batch *types.Bundle) bool {
		return !slices.ContainsFunc(taken, func(other *types.Bundle) bool { return bytes.Equal(batch.Bytes, other.Bytes) })
	}
	if len(taken) != len(expected) || slices.ContainsFunc(expected, isMissing) {
		c.Fatalf("the proposer took %d batches at (%d, %d) that differ from the %d expected", len(taken), proposer.height+1, round, len(expected))
	}
}

func TestBatchesAreSentOnceAndReachEveryLaterProposer(t *testing.T) {
	cluster, batches := newCluster(t, 8, 0), newBatches(1, 0, 0, 100, 1)
	entry := cluster.getNode(1)
	cluster.submitBatches(entry, batches...)
	cluster.submitBatches(entry, batches[0])
	cluster.expectBatches(0, batches...)
	cluster.expectBatches(0)
	cluster.expectBatches(1, batches...)
	if cluster.messageCount > overlay.TreeCount {
		t.Errorf("sent %d messages, expected at most one for each tree", cluster.messageCount)
	}
	cluster.isDropped = func(message *simnet.Message) bool { return message.Channel == transport.Mempool }
	cluster.commitBlock(batches[:50]...)
	cluster.expectBatches(0, batches[50:]...)
	cluster.commitBlock(batches[50:]...)
	for index, node := range cluster.nodes {
		if statistics := node.GetStatistics(); statistics.PendingBatches != 0 || statistics.ReceivedBytes != 0 || node.relayedBytes != 0 {
			t.Errorf("node %d has the statistics %+v after the commit", index, statistics)
		}
	}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(cluster.nodes[0], cluster.nodes[0].overlay, cluster.nodes[0].broadcast)
	if _, err := registry.Gather(); err != nil {
		t.Error(err)
	}
}

func TestBatchIsOfferedAtEveryHeightUntilItExpires(t *testing.T) {
	cluster, batch := newCluster(t, 3, 0), newBatches(1, 0, 0, 1, 1)[0]
	cluster.submitBatches(0, batch)
	for range testWindow {
		cluster.scheduler.RunFor(broadcast.PoolLifetime / 3)
		cluster.expectBatches(0, batch)
		cluster.commitBlock()
	}
	cluster.runUntilIdle()
	if statistics := cluster.nodes[0].GetStatistics(); statistics.PendingBatches != 0 || statistics.SubmittedBytes != 0 || statistics.ExpiredBatches != 1 {
		t.Errorf("statistics after the window are %+v", statistics)
	}
	if err := cluster.nodes[0].SubmitBundle(batch); !errors.Is(err, errInadmissible) {
		t.Errorf("Submit of an expired batch returned %v", err)
	}
}

func TestBatchThatARootDropsTakesAnotherTree(t *testing.T) {
	cluster, batches := newCluster(t, 12, 0), newBatches(1, 0, 0, 60, 1)
	cluster.isDropped = func(message *simnet.Message) bool {
		return message.Channel == transport.Mempool && message.Payload[1]%2 == 0
	}
	cluster.submitBatches(cluster.getNode(1), batches...)
	cluster.expectBatches(0, batches...)
}

func TestOmittedBatchGoesStraightToTheNextProposer(t *testing.T) {
	cluster, batches := newCluster(t, 12, 0), newBatches(1, 0, 0, 20, 1)
	cluster.isDropped = func(message *simnet.Message) bool {
		return message.Channel == transport.Broadcast || (message.Channel == transport.Mempool && overlay.Tree(message.Payload[1]) != noTree)
	}
	cluster.submitBatches(cluster.getNode(1), batches...)
	cluster.runUntilIdle()
	cluster.commitBlock()
	cluster.expectBatches(0, batches...)
}

func TestInvalidSignatureDoesNotMaskTheValidBatch(t *testing.T) {
	cluster, batch := newCluster(t, 3, 0), newBatches(1, 0, 0, 1, 1)[0]
	altered := bytes.Clone(batch.Bytes)
	altered[len(altered)-40] ^= 1
	for _, invalid := range [][]byte{newBatches(unauthorizedFirm, 0, 0, 1, 1)[0].Bytes, altered} {
		cluster.sendBatch(2, invalid)
		cluster.expectBatches(0)
	}
	later := newBatches(2, 0, 1, 1, 1)[0]
	cluster.sendBatch(1, batch.Bytes)
	cluster.sendBatch(2, later.Bytes)
	cluster.expectBatches(0, batch)
	cluster.scheduler.RunFor(entryMutePeriod)
	cluster.sendBatch(2, later.Bytes)
	cluster.expectBatches(0, later)
}

func TestReplayedBatchOfAnUnknownKeyThrottlesItsSender(t *testing.T) {
	cluster, batch := newCluster(t, 3, 0), newBatches(unauthorizedFirm, 0, 0, 1, 4000)[0]
	proposer, checkCount := cluster.nodes[cluster.getNode(0)], 0
	proposer.config.CheckBatch = func(batch *types.Bundle) error {
		checkCount++
		return proposer.checkBatch(batch)
	}
	for range 1000 {
		cluster.sendBatch(1, batch.Bytes)
		cluster.scheduler.RunFor(time.Millisecond)
	}
	if limit := int(wasteBurst/time.Second+2) * wasteBytesPerSecond / len(batch.Bytes); checkCount > limit {
		t.Errorf("%d copies were decoded, expected at most %d", checkCount, limit)
	}
}

func TestLaggingNodesAdmitABatchAheadOfTheirHeight(t *testing.T) {
	cluster, batch := newCluster(t, 8, 0), newBatches(1, 1, 0, 1, 1)[0]
	entry := cluster.nodes[cluster.getNode(1)]
	entry.height++
	cluster.submitBatches(cluster.getNode(1), batch)
	cluster.scheduler.RunFor(50 * time.Millisecond)
	entry.height--
	cluster.isDropped = func(message *simnet.Message) bool { return message.Channel == transport.Mempool }
	cluster.expectBatches(0)
	cluster.commitBlock()
	cluster.expectBatches(0, batch)
}

func TestTakeBatchesSharesItsBudgetBetweenFirms(t *testing.T) {
	cluster := newCluster(t, 1, 0)
	cluster.submitBatches(0, newBatches(1, 0, 0, 20, 1000)...)
	cluster.submitBatches(0, newBatches(2, 0, 0, 100, 1)...)
	cluster.runUntilIdle()
	const maxBytes = 200_000
	taken := cluster.nodes[0].TakeBatches(1, 0, maxBytes, unlimited)
	smallCount := len(slices.DeleteFunc(slices.Clone(taken), func(batch *types.Bundle) bool { return batch.GetFirm() != 2 }))
	if size := len(types.NewBundleSlice(taken).Bytes); size > maxBytes || size < maxBytes*2/3 || smallCount != 100 {
		t.Errorf("took %d bytes with %d of the 100 small batches", size, smallCount)
	}
	if taken := cluster.nodes[0].TakeBatches(1, 1, unlimited, 7); len(taken) != 7 {
		t.Errorf("took %d batches for 7 signatures", len(taken))
	}
}

func TestFullQueueRefusesOnlyTheBusyFirm(t *testing.T) {
	const maxBytes = 1 << 20
	cluster := newCluster(t, 1, maxBytes)
	var err error
	for _, batch := range newBatches(1, 0, 0, 20, 1000) {
		err = cluster.nodes[0].SubmitBundle(batch)
	}
	var overloaded *OverloadedError
	if !errors.Is(err, ErrOverloaded) || !errors.As(err, &overloaded) || overloaded.RetryAfter <= 0 || overloaded.QueuedBytes > maxBytes*2/3 {
		t.Fatalf("Submit returned %v", err)
	}
	cluster.submitBatches(0, newBatches(2, 0, 0, 3, 1000)...)
}

func TestOverloadFillsBlocksWithoutDelayingOtherFirms(t *testing.T) {
	const heightCount, sliceCount, sliceBytes, floodingNodeCount = 8, 5, 200_000, 3
	cluster := newCluster(t, 5, 0)
	refusedCount, committedBytes, number := 0, 0, 0
	for height := types.Height(1); height <= heightCount; height++ {
		proposer := cluster.getNode(0)
		var block []*types.Bundle
		for range sliceCount {
			for node := range floodingNodeCount { // Each offers the whole capacity.
				number++
				for _, batch := range newBatches(types.FirmID(node), height-1, number, 8, 500) {
					if errors.Is(cluster.nodes[node].SubmitBundle(batch), ErrOverloaded) {
						refusedCount++
					}
				}
			}
			steady := newBatches(10, height-1, number, 1, 10)[0]
			cluster.submitBatches(0, steady)
			cluster.scheduler.RunFor(100 * time.Millisecond)
			slice := types.NewBundleSlice(cluster.nodes[proposer].TakeBatches(height, 0, sliceBytes, unlimited))
			if !slices.ContainsFunc(slice.Bundles, func(batch *types.Bundle) bool { return batch.ID == steady.ID }) {
				t.Fatalf("the steady firm's batch missed the next slice of height %d", height)
			}
			for _, node := range cluster.nodes {
				node.MarkIncluded(height, slice)
			}
			block, committedBytes = append(block, slice.Bundles...), committedBytes+len(slice.Bytes)
		}
		cluster.commitBlock(block...)
	}
	if capacity := heightCount * sliceCount * sliceBytes; committedBytes < capacity*8/10 || refusedCount == 0 || cluster.sentBytes > 4*capacity {
		t.Errorf("committed %d of %d bytes, forwarded %d bytes and refused %d batches", committedBytes, capacity, cluster.sentBytes, refusedCount)
	}
}

func TestFloodingPeerLeavesSpaceForOthers(t *testing.T) {
	const maxBytes = 1 << 20
	cluster := newCluster(t, 3, maxBytes)
	for _, batch := range newBatches(1, 0, 0, 100, 1000) {
		cluster.sendBatch(2, batch.Bytes)
	}
	proposer := cluster.nodes[cluster.getNode(0)]
	if statistics := proposer.GetStatistics(); statistics.UnverifiedBytes > maxBytes*2/3 || statistics.DroppedMessages == 0 {
		t.Errorf("statistics during the flood are %+v", statistics)
	}
	batch := newBatches(2, 0, 0, 1, 1)[0]
	cluster.sendBatch(1, batch.Bytes)
	if cluster.runUntilIdle(); proposer.entries[batch.GetDigest()] == nil {
		t.Error("the batch of the other peer was dropped")
	}
}

func FuzzHandleMessage(f *testing.F) {
	payload, _ := encodeForwardMessage(1, newBatches(1, 0, 0, 2, 2))
	f.Add(payload)
	f.Add(payload[:len(payload)-1])
	f.Fuzz(func(t *testing.T, payload []byte) {
		cluster := newCluster(t, 1, 0)
		cluster.nodes[0].HandleMessage(transport.PeerID{9}, payload)
		cluster.runUntilIdle()
		if invalid := signatures.NewVerifier(testChainID).VerifyBundles(cluster.nodes[0].TakeBatches(1, 0, unlimited, unlimited)); invalid != nil {
			t.Fatalf("took batches %v with invalid signatures", invalid)
		}
	})
}
