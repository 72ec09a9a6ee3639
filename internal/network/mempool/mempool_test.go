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
func newBatches(firm types.FirmID, checkedHeight types.Height, number, count, rowCount int) []*types.Batch {
	asset, _ := types.NewAsset("USD", 2)
	batches := make([]*types.Batch, count)
	for index := range batches {
		body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: checkedHeight, Signers: []types.Signer{{Firm: firm, Key: testKey.GetPublicKey()}}}
		for row := range rowCount {
			body.Transfers = append(body.Transfers, types.Transfer{Debit: 1, Credit: 2, Amount: 100, Asset: asset, Reference: fmt.Sprintf("%016d-%08d-%08d", number, index, row)})
		}
		var err error
		if batches[index], err = body.Sign(testChainID, testKey); err != nil {
			panic(err)
		}
	}
	return batches
}

type testNode struct {
	*Mempool
	endpoint  *simnet.Endpoint
	height    types.Height
	committed map[types.Hash]bool
}

func (n *testNode) checkBatch(batch *types.Batch) error {
	if n.committed[batch.ID] || !batch.IsInWindow(n.height+1, testWindow) || batch.Signers[0].Firm == unauthorizedFirm {
		return errInadmissible
	}
	return nil
}

func (n *testNode) commitBlock(batches ...*types.Batch) {
	n.height++
	block := &types.Block{}
	block.Header.Context.Height = n.height
	if len(batches) > 0 {
		block.Slices = []*types.Slice{{Batches: batches}}
	}
	for _, batch := range batches {
		n.committed[batch.ID] = true
	}
	n.HandleCommit(block)
}

type testCluster struct {
	testing.TB
	scheduler               *simnet.Scheduler
	nodes                   []*testNode
	messageCount, sentBytes int
}

func newCluster(t testing.TB, nodeCount, maxBytes int) *testCluster {
	cluster := &testCluster{TB: t, scheduler: simnet.NewScheduler(1)}
	network := cluster.scheduler.NewNetwork()
	network.Intercept = func(message *simnet.Message) bool {
		cluster.messageCount++
		cluster.sentBytes += len(message.Payload)
		return true
	}
	for index := range nodeCount {
		process, id := cluster.scheduler.NewProcess(), transport.PeerID{byte(index)}
		node := &testNode{endpoint: network.Attach(process, id), committed: map[types.Hash]bool{}}
		node.Mempool = New(Config{Loop: process.NewLoop(), Network: node.endpoint, Self: id, ChainID: testChainID, CheckBatch: node.checkBatch,
			MaxSubmittedBytes: maxBytes, MaxReceivedBytes: maxBytes})
		node.endpoint.Handlers[transport.Mempool] = node.HandleMessage
		cluster.nodes = append(cluster.nodes, node)
	}
	return cluster
}

func (c *testCluster) runUntilIdle() { c.scheduler.RunFor(time.Second) }

func (c *testCluster) setProposers(height types.Height, proposers ...int) {
	var peers []transport.PeerID
	for _, proposer := range proposers {
		peers = append(peers, c.nodes[proposer].endpoint.ID)
	}
	for _, node := range c.nodes {
		node.SetProposers(height, peers)
	}
}

func (c *testCluster) submitBatches(node int, batches ...*types.Batch) {
	c.Helper()
	for _, batch := range batches {
		if err := c.nodes[node].Submit(batch); err != nil {
			c.Fatal(err)
		}
	}
}

func (c *testCluster) commitBlock(batches ...*types.Batch) {
	for _, node := range c.nodes {
		node.commitBlock(batches...)
	}
}

// expectBatches checks what a node would propose after all messages have arrived.
func (c *testCluster) expectBatches(node int, height types.Height, round types.Round, expected ...*types.Batch) {
	c.Helper()
	c.runUntilIdle()
	taken := c.nodes[node].TakeBatches(height, round, unlimited, unlimited)
	isMissing := func(batch *types.Batch) bool {
		return !slices.ContainsFunc(taken, func(other *types.Batch) bool { return bytes.Equal(batch.Bytes, other.Bytes) })
	}
	if len(taken) != len(expected) || slices.ContainsFunc(expected, isMissing) {
		c.Fatalf("node %d took %d batches at (%d, %d) that differ from the %d expected", node, len(taken), height, round, len(expected))
	}
}

func TestBatchesReachOnlyTheProposersInOneMessage(t *testing.T) {
	cluster, batches := newCluster(t, 4, 0), newBatches(1, 0, 0, 100, 1)
	cluster.setProposers(1, 1, 2)
	cluster.submitBatches(0, batches...)
	cluster.submitBatches(0, batches[0])
	cluster.expectBatches(1, 1, 0, batches...)
	cluster.expectBatches(1, 1, 0)
	cluster.expectBatches(1, 1, 1, batches...)
	cluster.expectBatches(2, 1, 1, batches...)
	cluster.expectBatches(3, 1, 0)
	if cluster.messageCount != 2 {
		t.Errorf("sent %d messages, expected one for each proposer", cluster.messageCount)
	}
	cluster.commitBlock(batches[:50]...)
	for index, expectedCount := range []int{50, 0, 0, 0} {
		if count := cluster.nodes[index].GetStatistics().PendingBatches; count != expectedCount {
			t.Errorf("node %d holds %d batches after the commit, expected %d", index, count, expectedCount)
		}
	}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(cluster.nodes[0])
	if _, err := registry.Gather(); err != nil {
		t.Error(err)
	}
}

func TestBatchIsForwardedAtEveryHeightUntilItExpires(t *testing.T) {
	cluster, batch := newCluster(t, 3, 0), newBatches(1, 0, 0, 1, 1)[0]
	cluster.submitBatches(0, batch)
	for height := types.Height(1); height <= testWindow; height++ {
		proposer := 1 + int(height%2)
		cluster.setProposers(height, proposer)
		cluster.expectBatches(proposer, height, 0, batch)
		cluster.commitBlock()
	}
	cluster.runUntilIdle()
	if statistics := cluster.nodes[0].GetStatistics(); statistics.PendingBatches != 0 || statistics.SubmittedBytes != 0 || statistics.ExpiredBatches != 1 {
		t.Errorf("statistics after the window are %+v", statistics)
	}
	if err := cluster.nodes[0].Submit(batch); !errors.Is(err, errInadmissible) {
		t.Errorf("Submit of an expired batch returned %v", err)
	}
}

func TestStreamedBatchIsForwardedAgainOnlyIfItsBlockFails(t *testing.T) {
	streamBatch := func() (*testCluster, []*types.Batch) {
		cluster, batches := newCluster(t, 4, 0), newBatches(1, 0, 0, 2, 1)
		cluster.setProposers(1, 1)
		cluster.submitBatches(0, batches...)
		cluster.runUntilIdle()
		cluster.nodes[0].MarkIncluded(1, types.NewSlice(batches[:1]))
		cluster.setProposers(2, 2)
		cluster.expectBatches(2, 2, 0, batches[1])
		return cluster, batches
	}
	cluster, batches := streamBatch()
	cluster.commitBlock(batches[0])
	cluster.expectBatches(2, 2, 0)

	cluster, batches = streamBatch()
	cluster.commitBlock()
	cluster.expectBatches(2, 2, 0, batches[0])

	cluster, batches = streamBatch()
	cluster.setProposers(1, 3)
	cluster.expectBatches(3, 1, 1, batches...)
}

func TestInvalidSignatureDoesNotMaskTheValidBatch(t *testing.T) {
	cluster, batch := newCluster(t, 3, 0), newBatches(1, 0, 0, 1, 1)[0]
	altered := *batch
	altered.Bytes = bytes.Clone(batch.Bytes)
	altered.Bytes[len(altered.Bytes)-40] ^= 1
	for _, invalid := range []*types.Batch{newBatches(unauthorizedFirm, 0, 0, 1, 1)[0], &altered} {
		payload, _ := encodeForwardMessage(1, []*types.Batch{invalid})
		cluster.nodes[1].HandleMessage(cluster.nodes[2].endpoint.ID, payload)
		cluster.expectBatches(1, 1, 0)
	}
	cluster.setProposers(1, 1)
	cluster.submitBatches(0, batch)
	cluster.submitBatches(2, newBatches(2, 0, 1, 1, 1)...) // Node 2 is muted until the next commit.
	cluster.expectBatches(1, 1, 0, batch)
	cluster.commitBlock(batch)
	cluster.setProposers(2, 1)
	cluster.expectBatches(1, 2, 0, newBatches(2, 0, 1, 1, 1)...)
}

func TestLaggingProposerAdmitsABatchAfterItsCheckedHeight(t *testing.T) {
	cluster, batch := newCluster(t, 2, 0), newBatches(1, 1, 0, 1, 1)[0]
	cluster.nodes[0].commitBlock()
	cluster.setProposers(2, 1)
	cluster.submitBatches(0, batch)
	cluster.expectBatches(1, 1, 0)
	cluster.nodes[1].commitBlock()
	cluster.expectBatches(1, 2, 0, batch)
}

func TestTakeBatchesSharesItsBudgetBetweenFirms(t *testing.T) {
	cluster := newCluster(t, 1, 0)
	cluster.submitBatches(0, newBatches(1, 0, 0, 20, 1000)...)
	cluster.submitBatches(0, newBatches(2, 0, 0, 100, 1)...)
	const maxBytes = 200_000
	taken := cluster.nodes[0].TakeBatches(1, 0, maxBytes, unlimited)
	smallCount := len(slices.DeleteFunc(slices.Clone(taken), func(batch *types.Batch) bool { return batch.Signers[0].Firm != 2 }))
	if size := len(types.NewSlice(taken).Bytes); size > maxBytes || size < maxBytes*2/3 || smallCount != 100 {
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
		err = cluster.nodes[0].Submit(batch)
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
		proposer := int(height) % len(cluster.nodes)
		cluster.setProposers(height, proposer)
		var block []*types.Batch
		for range sliceCount {
			for node := range floodingNodeCount { // Each offers the whole capacity.
				number++
				for _, batch := range newBatches(types.FirmID(node), height-1, number, 8, 500) {
					if errors.Is(cluster.nodes[node].Submit(batch), ErrOverloaded) {
						refusedCount++
					}
				}
			}
			steady := newBatches(10, height-1, number, 1, 10)[0]
			cluster.submitBatches(0, steady)
			cluster.scheduler.RunFor(100 * time.Millisecond)
			slice := types.NewSlice(cluster.nodes[proposer].TakeBatches(height, 0, sliceBytes, unlimited))
			if !slices.ContainsFunc(slice.Batches, func(batch *types.Batch) bool { return batch.ID == steady.ID }) {
				t.Fatalf("the steady firm's batch missed the next slice of height %d", height)
			}
			for _, node := range cluster.nodes {
				node.MarkIncluded(height, slice)
			}
			block, committedBytes = append(block, slice.Batches...), committedBytes+len(slice.Bytes)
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
		payload, _ := encodeForwardMessage(1, []*types.Batch{batch})
		cluster.nodes[1].HandleMessage(cluster.nodes[2].endpoint.ID, payload)
	}
	if statistics := cluster.nodes[1].GetStatistics(); statistics.UnverifiedBytes > maxBytes*2/3 || statistics.DroppedMessages == 0 {
		t.Errorf("statistics during the flood are %+v", statistics)
	}
	batch := newBatches(2, 0, 0, 1, 1)[0]
	cluster.setProposers(1, 1)
	cluster.submitBatches(0, batch)
	cluster.runUntilIdle()
	if cluster.nodes[1].entries[batch.ID] == nil {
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
		if invalid := types.VerifyBatches(testChainID, cluster.nodes[0].TakeBatches(1, 0, unlimited, unlimited)); invalid != nil {
			t.Fatalf("took batches %v with invalid signatures", invalid)
		}
	})
}

// BenchmarkHeight measures the CPU time of one second of traffic through one entry node and one
// proposer together: submission, forwarding, verification, ten slices and the commit.
func BenchmarkHeight(b *testing.B) {
	for _, load := range []struct{ batchCount, rowCount int }{{30_000, 1}, {6_000, 50}} {
		var batches []*types.Batch
		for index := range load.batchCount {
			firm := types.FirmID(index % 2 * (1 + index/2%39)) // Firm 0 sends half.
			batches = append(batches, newBatches(firm, 0, index, 1, load.rowCount)...)
		}
		b.Run(fmt.Sprintf("%dx%d", load.batchCount, load.rowCount), func(b *testing.B) {
			for b.Loop() {
				cluster := newCluster(b, 2, 0)
				cluster.setProposers(1, 1)
				var block []*types.Batch
				for offered := range slices.Chunk(batches, len(batches)/10) {
					cluster.submitBatches(0, offered...)
					cluster.scheduler.RunFor(100 * time.Millisecond)
					slice := &types.Slice{Batches: cluster.nodes[1].TakeBatches(1, 0, unlimited, unlimited)}
					cluster.nodes[0].MarkIncluded(1, slice)
					block = append(block, slice.Batches...)
				}
				cluster.commitBlock(block...)
				if len(block) != len(batches) {
					b.Fatalf("included %d of %d batches", len(block), len(batches))
				}
			}
		})
	}
}
