package blocksync

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// startNodeWithGap returns a node at the tip that lacks every block.
func (c *testCluster) startNodeWithGap(index int, configure func(*Config)) *testNode {
	node := c.startNode(index, configure)
	for _, committed := range c.history {
		node.state.Commit(modelchain.Must(node.state.ExecuteBlock(committed.Block)))
		if committed.GetHeight()%testEpochLength == testEpochLength-2 {
			c.requireNoError(node.config.LightClient.AddEpochProof(&types.EpochProof{Header: committed.Header, Commit: committed.Certificate}))
		}
	}
	c.requireNoError(node.store.ResetTip(c.history[len(c.history)-1].Commit))
	return node
}

// measureBackfill returns the simulated time from the start of node's backfill to its end.
func (n *testNode) measureBackfill() time.Duration {
	startTime := n.cluster.GetTime() + backfillRetryInterval
	n.requireCompleteHistory()
	return n.cluster.GetTime() - startTime
}

func TestBackfillIsPipelinedBesideSilentSlowAndLyingPeers(t *testing.T) {
	slowtest.SkipIfShort(t)
	const heightCount, oneWayDelay = 400, 25 * time.Millisecond
	for seed := range uint64(2) {
		cluster := newTestCluster(t, seed, 10, 10)
		cluster.network.MinDelay, cluster.network.MaxDelay = oneWayDelay, oneWayDelay
		cluster.extendChain(heightCount, cluster.startNodes(9)...)
		cluster.network.Intercept = func(sent *simnet.Message) bool {
			chunk, isChunk := modelchain.Must(decodeMessage(slices.Clone(sent.Payload))).(*chunkResponse)
			switch {
			case !isChunk || sent.From.Label > 2:
				return true
			case sent.From.Label == 1:
				cluster.network.Deliver(*sent, 1900*time.Millisecond)
			case sent.From.Label == 2: // Only the block above shows that this next context is false.
				if proven, err := codec.Decode(chunk.data, readProvenBlock); err == nil {
					proven.confirm = nil
					proven.commit.NextContext.StateRoot[0]++
					chunk.data = proven.block.AppendTo(proven.appendTo(nil))
					chunk.objectBytes = int64(len(chunk.data))
					sent.Payload = encodeMessage(chunk)
				}
				return true
			}
			return false
		}
		elapsed := cluster.startNodeWithGap(9, nil).measureBackfill()
		if t.Logf("seed %d took %v", seed, elapsed); elapsed > heightCount*2*oneWayDelay/5 {
			t.Errorf("expected less than a fifth of one round trip for each height")
		}
	}
}

func TestBackfillTakesOnlyTheSpareCapacityOfEitherEnd(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newTestCluster(t, 1, 4, 10)
	cluster.rowCount = 8000
	sourceShare := 1.0
	cluster.extendChain(16, cluster.startNode(0, func(config *Config) { config.GetSpareShare = func() float64 { return sourceShare } }))
	floorTime := time.Duration(len(cluster.history)*len(cluster.history[0].Block.AppendTo(nil))) * time.Second / minBackgroundBytesPerSecond
	for index, shares := range [][2]float64{{1, 1}, {0, 1}, {1, 0}} {
		sourceShare = shares[0]
		node := cluster.startNodeWithGap(1+index, func(config *Config) { config.GetSpareShare = func() float64 { return shares[1] } })
		elapsed := node.measureBackfill()
		if isIdle := index == 0; (isIdle && elapsed > floorTime/4) || (!isIdle && (elapsed < floorTime/2 || elapsed > 2*floorTime)) {
			t.Errorf("backfill took %v with spare shares of %v; the lowest rate takes %v", elapsed, shares, floorTime)
		}
		node.process.Stop()
	}
}

func TestBackgroundRequestsDoNotDelayCatchUp(t *testing.T) {
	cluster := newTestCluster(t, 1, 2, 10)
	cluster.rowCount = 8000
	source := cluster.startNode(0, func(config *Config) { config.ServedBackgroundBytesPerSecond = 1 << 20 })
	cluster.extendChain(12, source)
	node := cluster.startNodeWithGap(1, nil)
	cluster.RunFor(3 * time.Second)
	cluster.extendChain(2, source)
	node.ReportPeerTip(source.config.Self, source.getTip())
	if cluster.waitUntil(hintDelay+100*time.Millisecond, "catch-up", node.isAtTip); len(node.store.GetMissingHeights()) == 0 {
		t.Fatal("the backfill has ended before the catch-up")
	}
}

func TestBackfillSkipsPrunableHeightsOnlyWhileTheArchiveIsBeingVerified(t *testing.T) {
	cluster := newTestCluster(t, 1, 2, 10)
	cluster.extendChain(100, cluster.startNode(0, nil))
	node := cluster.startNodeWithGap(1, func(config *Config) { config.GetPrunableHeight = func() types.Height { return 60 } })
	expectStored := func(firstHeight types.Height) {
		t.Helper()
		if cluster.RunFor(pruneTimeout * 3 / 4); !slices.Equal(node.store.GetRanges(), store.RangeSet{{First: firstHeight, Last: 100}}) {
			t.Fatalf("the log holds %v, expected %d to 100", node.store.GetRanges(), firstHeight)
		}
	}
	for _, prunedHeight := range []types.Height{10, 20} {
		expectStored(61)
		cluster.requireNoError(node.store.Prune(prunedHeight))
	}
	expectStored(61)
	expectStored(21)
}

func TestBackfillSkipsPrunableHeightsDuringTheCheckOfALargeSegment(t *testing.T) {
	cluster := newTestCluster(t, 1, 2, 10)
	cluster.extendChain(100, cluster.startNode(0, nil))
	checkedHeight := types.Height(0)
	node := cluster.startNodeWithGap(1, func(config *Config) {
		config.GetPrunableHeight, config.GetCheckedHeight = func() types.Height { return 60 }, func() types.Height { return checkedHeight }
	})
	for ; checkedHeight < 4; checkedHeight++ {
		if cluster.RunFor(pruneTimeout * 3 / 4); node.store.GetRanges().Contains(60) {
			t.Fatalf("the log holds %v, expected no prunable height", node.store.GetRanges())
		}
	}
}

func TestBackfillIsNotSlowedByALoweredBlockLimit(t *testing.T) {
	cluster := newTestCluster(t, 1, 4, 10)
	cluster.extendChain(20, cluster.startNodes(3)...)
	// Small blocks stand for large ones: a source reports this size to every download whose limit is lower.
	var node *testNode
	oldBlockBytes := 3 * getMaxBlockObjectBytes(cluster.chain.Genesis.Parameters.MaxBlockBytes)
	cluster.rewriteMessages(func(_, _ int, original message) message {
		if chunk, isChunk := original.(*chunkResponse); isChunk {
			if active := node.downloads.active[chunk.downloadID]; active != nil && active.key.kind == blockObject && active.maxBytes < oldBlockBytes {
				chunk.objectBytes = oldBlockBytes
			}
		}
		return original
	})
	node = cluster.startNodeWithGap(3, nil)
	if elapsed := node.measureBackfill(); elapsed > time.Second {
		t.Errorf("backfill of 20 heights took %v, expected at most 1s", elapsed)
	}
}

// measureBackfillTime returns the simulated time of a backfill from three peers, one of which delays each chunk by chunkDelay.
func measureBackfillTime(t *testing.T, seed uint64, chunkDelay time.Duration) time.Duration {
	const slowPeerIndex = 2
	cluster := startSnapshotCluster(t, seed, 10)
	cluster.network.MinDelay, cluster.network.MaxDelay = time.Millisecond, 2*time.Millisecond
	node := cluster.startNode(3, func(config *Config) { config.StateSyncLag = 20 })
	cluster.waitUntil(2*time.Second, "state sync", node.isAtTip)
	if len(node.store.GetMissingHeights()) == 0 {
		t.Fatal("state sync left no missing heights")
	}
	cluster.network.Intercept = func(sent *simnet.Message) bool {
		if _, isChunk := modelchain.Must(decodeMessage(sent.Payload)).(*chunkResponse); !isChunk || sent.From.Label != slowPeerIndex {
			return true
		}
		cluster.network.Deliver(*sent, chunkDelay)
		return false
	}
	startTime := cluster.GetTime()
	node.requireCompleteHistory()
	return cluster.GetTime() - startTime
}

// Backfill has one source at a time, and the slow one answers just within responseTimeout.
func TestOneSlowPeerDoesNotSlowABackfill(t *testing.T) {
	slowtest.SkipIfShort(t)
	// Sources are selected at random, so the times are summed over several seeds.
	const seedCount = 8
	var promptTime, slowTime time.Duration
	for seed := range uint64(seedCount) {
		promptTime += measureBackfillTime(t, seed, time.Millisecond)
		slowTime += measureBackfillTime(t, seed, responseTimeout*9/10)
	}
	if slowTime > 4*promptTime {
		t.Errorf("a backfill takes on average %v with one slow peer of three, and %v without", slowTime/seedCount, promptTime/seedCount)
	}
}

func TestBackfillReturnsToFastPeersAfterTheirTimeouts(t *testing.T) {
	slowtest.SkipIfShort(t)
	const slowPeerIndex, seedCount = 2, 4
	var totalTime time.Duration
	for seed := range uint64(seedCount) {
		cluster := newTestCluster(t, seed, 4, 10)
		cluster.network.MinDelay, cluster.network.MaxDelay = time.Millisecond, 2*time.Millisecond
		peers := cluster.startNodes(3)
		cluster.extendChain(1000, peers...)
		for _, node := range peers {
			node.saveSnapshot()
		}
		cluster.extendChain(5, peers...)
		node := cluster.startNode(3, func(config *Config) { config.StateSyncLag = 20 })
		cluster.waitUntil(5*time.Second, "state sync", node.isAtTip)
		pauseEnd := cluster.GetTime() + 4*time.Second
		cluster.network.Intercept = func(sent *simnet.Message) bool {
			if _, isChunk := modelchain.Must(decodeMessage(sent.Payload)).(*chunkResponse); !isChunk {
				return true
			} else if sent.From.Label != slowPeerIndex {
				return cluster.GetTime() >= pauseEnd
			}
			cluster.network.Deliver(*sent, 200*time.Millisecond)
			return false
		}
		node.requireCompleteHistory()
		totalTime += cluster.GetTime() - pauseEnd
	}
	if t.Logf("the mean time is %v", totalTime/seedCount); totalTime/seedCount > 25*time.Second {
		t.Error("expected at most 25s")
	}
}

func TestBackfillStoresNoHeightWhoseConfirmWouldBeFalseParticipationData(t *testing.T) {
	cluster := newTestCluster(t, 1, 4, 10)
	cluster.extendChain(3)
	for _, isFalse := range []bool{false, true} {
		parent := *cluster.history[1]
		confirm := parent.Header.Context.GetConfirmStatement(&parent.NextContext)
		participation := cluster.chain.SignStatement(confirm, cluster.chain.Genesis.Validators, cluster.keys[1:]...).Aggregate
		if parent.Confirm = nil; isFalse {
			participation.Signers.Add(0)
		}
		block := types.NewBlock(parent.NextContext, parent.Header.Payload.Time+1, 0, nil, nil, &participation)
		child := store.Committed{Block: block, Commit: store.Commit{Header: block.Header, NextContext: types.Context{Height: 4, ParentTime: block.Header.Payload.Time}}}
		for name, order := range map[string][2]*store.Committed{"child first": {&child, &parent}, "parent first": {&parent, &child}} {
			node := cluster.startNode(0, nil)
			cluster.requireNoError(node.store.ResetTip(store.Commit{Header: types.Header{Context: types.Context{Height: 9}}}))
			cluster.requireNoError(node.backfill.storeHistory(order[0]))
			if err := node.backfill.storeHistory(order[1]); errors.Is(err, store.ErrConflict) != isFalse || (err == nil) == isFalse {
				t.Errorf("%s, false participation %t: got error %v", name, isFalse, err)
			}
		}
	}
}
