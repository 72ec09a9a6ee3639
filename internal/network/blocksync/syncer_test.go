package blocksync

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestCatchUpIsPipelinedAndPassesOnConfirms(t *testing.T) {
	cluster := newTestCluster(t, 1, 10, 10)
	cluster.network.MinDelay, cluster.network.MaxDelay = 20*time.Millisecond, 25*time.Millisecond
	cluster.extendChain(150, cluster.startNodes(9)...)
	node := cluster.startNode(9, nil)
	// One block at a time would take 150 round trips, which is over 6 s.
	cluster.waitUntil(1500*time.Millisecond, "catch-up", func() bool { return node.isAtTip() && len(node.confirmed) == 150 })
}

func TestCatchUpSurvivesLossDuplicationAndLargeBlocks(t *testing.T) {
	cluster := newTestCluster(t, 1, 4, 10)
	cluster.rowCount, cluster.network.LossRate, cluster.network.DuplicationRate = 9000, 0.1, 0.2
	cluster.extendChain(5, cluster.startNodes(3)...)
	cluster.waitUntil(time.Minute, "catch-up", cluster.startNode(3, nil).isAtTip)
}

func TestCatchUpPassesABlockWhoseResultsAreLargerThanItsSlices(t *testing.T) {
	if testing.Short() {
		t.Skip("executes a full block of actions three times")
	}
	cluster := newTestCluster(t, 1, 2, 10)
	// Only version 1 history can hold such a block: version 2 bounds its rows.
	cluster.chain.Genesis.Version, cluster.chain.Genesis.Parameters.MaxBlockBytes = 1, 16<<20
	cluster.chain.ID, cluster.reference = cluster.chain.Genesis.GetChainID(), cluster.chain.NewState()
	server, key, genesis := cluster.startNode(0, nil), modelchain.GetFirmKey(0), cluster.chain.Genesis
	// A group that settles when it is posted repeats the action's reference in the outcome of each row.
	rows := slices.Repeat([]action.GroupRow{{Debit: 0, Credit: 0, Amount: modelchain.OpeningBalance, Asset: genesis.BondAsset}}, types.MaxGroupTransfers)
	body := types.BatchBody{
		Kind: types.ActionBatch, Signers: []types.Signer{{Firm: 0, Key: key.GetPublicKey()}},
		Action: modelchain.Must(action.Encode(&action.PostGroup{Rows: rows, Deadline: types.MaxExactInteger})),
	}
	var blockSlices []*types.Slice
	for byteCount := 0; ; {
		batches := make([]*types.Batch, 200)
		for index := range batches {
			body.ActionReference = fmt.Sprintf("%32d%32d", len(blockSlices), index)
			// Execution checks no signature, so the test saves the time of signing.
			batches[index] = modelchain.Must(types.DecodeBatch(append(body.Encode(), make([]byte, 64)...)))
		}
		slice := chaintest.NewLegacySlice(batches)
		if byteCount += len(slice.Bytes); byteCount > int(genesis.Parameters.MaxBlockBytes) {
			break
		}
		blockSlices = append(blockSlices, slice)
	}
	cluster.commitBlock(blockSlices, server)
	if size := len(server.server.encodeObject(objectKey{kind: blockObject, index: 1})); int64(size) <= getMaxBlockObjectBytes(genesis.Parameters.MaxBlockBytes) {
		t.Fatalf("the block object has %d bytes, which is within the usual limit", size)
	}
	cluster.waitUntil(time.Minute, "catch-up", cluster.startNode(1, nil).isAtTip)
}

func TestCatchUpCompletesOverASlowLink(t *testing.T) {
	cluster := newTestCluster(t, 1, 2, 10)
	cluster.rowCount = 12_000
	server := cluster.startNode(0, func(config *Config) { config.PeerBytesPerSecond = 200 << 10 })
	cluster.extendChain(2, server)
	cluster.waitUntil(2*time.Minute, "catch-up", cluster.startNode(1, nil).isAtTip)
}

func TestOneHonestPeerSufficesAmongLyingAndSilentOnes(t *testing.T) {
	slowtest.SkipIfShort(t)
	const honestIndex, tip = 0, 45
	for seed := range uint64(20) {
		cluster := newTestCluster(t, seed, 8, 10)
		peers := cluster.startNodes(7)
		cluster.extendChain(tip, peers...)
		cluster.rewriteMessages(func(from, _ int, original message) message {
			switch typed := original.(type) {
			case *statusResponse:
				if from == 1 || from == 2 {
					typed.tipCommit.Height += types.Height(1 + (from-1)*1_000_000)
				}
				if from == 6 {
					typed.snapshotHeight, typed.snapshotBytes = tip-1, 1000
				}
			case *chunkResponse:
				if from == 4 && len(typed.data) > 0 {
					typed.data[cluster.Random.IntN(len(typed.data))]++
				} else if from == 5 {
					typed.objectBytes, typed.data = 1<<20, make([]byte, chunkBytes)
				} else if from != honestIndex {
					return nil
				}
			}
			return original
		})
		node := cluster.startNode(7, func(config *Config) { config.StateSyncLag = 5 })
		for _, liar := range peers[1:] {
			node.ReportPeerTip(liar.config.Self, 1<<40)
		}
		cluster.waitUntil(15*time.Second, fmt.Sprint("catch-up with seed ", seed), node.isAtTip)
		if cluster.RunFor(5 * time.Second); node.GetTarget() != tip {
			t.Fatalf("seed %d: target is %d, expected %d", seed, node.GetTarget(), tip)
		}
	}
}

func TestValidatorAtTheTipSendsNothing(t *testing.T) {
	cluster := newTestCluster(t, 1, 4, 10)
	nodes := cluster.startNodes(4)
	cluster.RunFor(100 * time.Millisecond)
	cluster.extendChain(1, nodes...)
	cluster.RunFor(100 * time.Millisecond)
	cluster.rewriteMessages(func(_, _ int, original message) message {
		t.Fatalf("sent %T", original)
		return nil
	})
	for range 10 {
		nodes[0].ReportPeerTip(nodes[1].config.Self, nodes[0].getTip()+1)
		cluster.RunFor(50 * time.Millisecond)
		cluster.extendChain(1, nodes...)
		cluster.RunFor(950 * time.Millisecond)
	}
}

// startSnapshotCluster returns three peers at height 165 that offer a snapshot of height 160.
func startSnapshotCluster(t *testing.T, seed uint64, accountCount int) *testCluster {
	cluster := newTestCluster(t, seed, 4, accountCount)
	cluster.network.MinDelay, cluster.network.MaxDelay = 50*time.Millisecond, 60*time.Millisecond
	peers := cluster.startNodes(3)
	cluster.extendChain(160, peers...)
	for _, node := range peers {
		node.saveSnapshot()
	}
	cluster.extendChain(5, peers...)
	return cluster
}

func (n *testNode) requireCompleteHistory() {
	n.cluster.waitUntil(3*time.Minute, "backfill", func() bool { return len(n.store.GetMissingHeights()) == 0 })
	for _, expected := range n.cluster.history {
		actual := modelchain.Must(n.store.ReadCommitted(expected.GetHeight()))
		if !bytes.Equal(actual.Block.AppendTo(actual.Results), expected.Block.AppendTo(expected.Results)) || actual.NextContext != expected.NextContext {
			n.cluster.t.Fatalf("height %d differs from the committed one", expected.GetHeight())
		}
	}
}

func TestStateSyncThenBackfill(t *testing.T) {
	cluster := startSnapshotCluster(t, 1, 50_000)
	node := cluster.startNode(3, func(config *Config) { config.StateSyncLag = 20 })
	cluster.waitUntil(2*time.Second, "state sync", node.isAtTip)
	if node.installCount != 1 || len(modelchain.Must(node.store.GetEpochProofs())) != 16 {
		t.Fatalf("installed %d snapshots, expected 1, and expected 16 stored epoch proofs", node.installCount)
	}
	actual, expected := node.state.GetView(), cluster.reference.GetView()
	for round := range types.Round(10_000) {
		if actual.GetProposer(round) != expected.GetProposer(round) {
			t.Fatalf("proposer of round %d differs after state sync", round)
		}
	}
	node.requireCompleteHistory()
}

func TestSnapshotDownloadSuspendsCatchUpForABoundedTime(t *testing.T) {
	cluster := startSnapshotCluster(t, 1, 10)
	node := cluster.startNode(3, nil)
	cluster.requireNoError(node.applyBlock(cluster.history[0].Block, cluster.history[0].Certificate))
	node.stateSync.beginStateSync()
	if cluster.RunFor(maxCatchUpSuspension - time.Second); node.getTip() != 2 {
		t.Fatalf("tip is %d during the download, expected 2", node.getTip())
	}
	cluster.waitUntil(10*time.Second, "catch-up beside a download that never ends", node.isAtTip)
}

func TestAlteredSnapshotsAndHistoryAreRefused(t *testing.T) {
	for seed := range uint64(6) {
		cluster := startSnapshotCluster(t, seed, 20)
		cluster.rewriteMessages(func(from, _ int, original message) message {
			if chunk, isChunk := original.(*chunkResponse); isChunk && from > 0 && len(chunk.data) > 0 && cluster.Random.IntN(2) == 0 {
				chunk.data[cluster.Random.IntN(len(chunk.data))] ^= 1
			}
			return original
		})
		node := cluster.startNode(3, func(config *Config) { config.StateSyncLag = 20 })
		cluster.waitUntil(time.Minute, "state sync", node.isAtTip)
		node.requireCompleteHistory()
	}
}

func TestSnapshotWithAnyAlteredByteIsNotInstalled(t *testing.T) {
	cluster := newTestCluster(t, 1, 2, 2)
	server, client := cluster.startNode(0, nil), cluster.startNode(1, func(config *Config) { config.StateSyncLag = 1000 })
	cluster.extendChain(3, server)
	server.saveSnapshot()
	cluster.extendChain(1, server)
	proof := modelchain.Must(codec.Decode(server.server.encodeObject(objectKey{kind: commitObject, index: 3}), readCommitProof))
	size, offset := server.server.getStatus().snapshotBytes, int64(0)
	cluster.rewriteMessages(func(_, _ int, original message) message {
		if chunk, isChunk := original.(*chunkResponse); isChunk && offset < size {
			chunk.data[offset] ^= 1
		} else if _, isStatus := original.(*statusResponse); isStatus {
			return nil
		}
		return original
	})
	for ; offset <= size; offset++ {
		client.stateSync.fetchSnapshot(client.peers.getPeer(server.config.Self), proof, size, ancestry{})
		if cluster.RunFor(50 * time.Millisecond); (client.installCount > 0) != (offset == size) {
			t.Fatalf("installed %d snapshots after altering byte %d of %d", client.installCount, offset, size)
		}
	}
}

func TestSnapshotReplacesBlocksThatNoPeerHolds(t *testing.T) {
	cluster := startSnapshotCluster(t, 1, 10)
	cluster.rewriteMessages(func(_, _ int, original message) message {
		if request, isRequest := original.(*chunkRequest); isRequest && request.key.kind == blockObject && request.key.index <= 160 {
			request.key.index = 1 << 40
		}
		return original
	})
	cluster.waitUntil(15*time.Second, "state sync", cluster.startNode(3, nil).isAtTip)
}

// startForkedNode returns a node that has committed three blocks of another branch than its peers.
func startForkedNode(t *testing.T, configure func(*Config)) (*testCluster, *testNode) {
	cluster := startSnapshotCluster(t, 1, 10)
	otherBranch := *cluster
	otherBranch.reference, otherBranch.history, otherBranch.rowCount = cluster.chain.NewState(), nil, 1
	node := otherBranch.startNode(3, configure)
	otherBranch.extendChain(3, node)
	node.cluster = cluster
	return cluster, node
}

func TestNodeStaysOnItsBranchOfAFork(t *testing.T) {
	cluster, node := startForkedNode(t, func(config *Config) { config.StateSyncLag = 20 })
	if cluster.RunFor(time.Minute); node.getTip() != 3 {
		t.Fatalf("tip is %d, expected 3", node.getTip())
	}
}

func TestBackfillReportsASnapshotFromAnotherBranch(t *testing.T) {
	var foreignHeight types.Height
	cluster, node := startForkedNode(t, func(config *Config) {
		// An earlier release installed such a snapshot without a proof.
		installSnapshot := config.InstallSnapshot
		config.InstallSnapshot = func(state *chain.State, commit store.Commit, _ func(*types.Context) error, done func(error)) {
			installSnapshot(state, commit, func(*types.Context) error { return nil }, done)
		}
		config.OnForeignCommit = func(_ transport.PeerID, commit types.SignedStatement) { foreignHeight = commit.Height }
	})
	cluster.rewriteMessages(func(_, _ int, original message) message {
		if request, isRequest := original.(*chunkRequest); isRequest && request.key == (objectKey{kind: blockObject, index: 4}) && node.installCount == 0 {
			return nil
		}
		return original
	})
	source := node.peers.getPeer(modelchain.GetNodeKey(0).GetPublicKey())
	cluster.waitUntil(time.Minute, "the offer of a snapshot", func() bool { return source.snapshotBytes > 0 && node.GetTarget() > 160 })
	node.stateSync.fetchSnapshot(source, &commitProof{commit: cluster.history[159].Commit}, source.snapshotBytes, ancestry{})
	cluster.waitUntil(2*time.Minute, "fork report", func() bool { return foreignHeight == 4 })
	if !node.store.GetMissingHeights().Contains(4) {
		t.Fatal("stored a block that does not follow the stored parent")
	}
}

func TestDamagedHeightIsRepairedFromPeers(t *testing.T) {
	cluster := newTestCluster(t, 1, 4, 10)
	nodes := cluster.startNodes(4)
	cluster.extendChain(30, nodes...)
	cluster.requireNoError(nodes[0].store.Sync())
	for seed := uint64(0); len(nodes[0].store.GetMissingHeights()) < 3; seed++ {
		nodes[0].disk.CorruptRandomByte(seed)
		for height := range types.Height(30) {
			_, _ = nodes[0].store.ReadCommitted(height + 1)
		}
	}
	nodes[0].requireCompleteHistory()
}

func TestReadBarrierWaitsForAcknowledgedHeights(t *testing.T) {
	cluster := newTestCluster(t, 1, 4, 10)
	nodes := cluster.startNodes(4)
	cluster.extendChain(3, nodes...)
	cluster.RunFor(time.Second)
	// Node 1 has committed the heights and denies it; node 0 lags.
	cluster.extendChain(2, nodes[1:]...)
	cluster.rewriteMessages(func(from, _ int, original message) message {
		if response, isResponse := original.(*barrierResponse); isResponse && from == 1 {
			response.tip = 0
		}
		return original
	})
	var tips []types.Height
	for range 100 {
		nodes[0].WaitUntilCurrent(func(tip types.Height) { tips = append(tips, tip) })
	}
	cluster.waitUntil(time.Second, "read barrier", func() bool { return len(tips) == 100 })
	if tips[0] != 5 {
		t.Fatalf("barrier returned height %d, expected 5", tips[0])
	}
}

func TestReadBarrierIgnoresUnrecoveredNodesAndOldAnswers(t *testing.T) {
	cluster := newTestCluster(t, 1, 4, 10)
	nodes := cluster.startNodes(4)
	var recorded []simnet.Message
	cluster.network.Intercept = func(sent *simnet.Message) bool {
		recorded = append(recorded, *sent)
		return true
	}
	passCount := 0
	nodes[0].WaitUntilCurrent(func(types.Height) { passCount++ })
	cluster.waitUntil(time.Second, "first barrier", func() bool { return passCount == 1 })
	nodes[0].isRecovered, nodes[1].isRecovered = false, false
	nodes[0].WaitUntilCurrent(func(types.Height) { passCount++ })
	nodes[0].WaitUntilCurrent(func(types.Height) { t.Error("canceled waiter was called") })()
	for _, sent := range recorded {
		cluster.network.Deliver(sent, time.Second)
	}
	if cluster.RunFor(10 * time.Second); passCount != 1 {
		t.Fatal("barrier passed with two of four validators recovered")
	}
	nodes[1].isRecovered = true
	cluster.waitUntil(2*time.Second, "second barrier", func() bool { return passCount == 2 })
}

func TestFollowerReceivesBlocksAndConfirmsThroughPublisherFailures(t *testing.T) {
	cluster := newTestCluster(t, 1, 7, 10)
	nodes := cluster.startNodes(7)
	follower := cluster.startNode(100, nil)
	cluster.RunFor(time.Second)
	for height := types.Height(1); height <= 30; height++ {
		cluster.extendChain(1, nodes...)
		cluster.waitUntil(50*time.Millisecond, fmt.Sprint("height ", height), func() bool { return follower.isAtTip() && follower.confirmed[height] })
		if cluster.RunFor(time.Second); height%6 == 0 {
			for _, node := range nodes {
				if node.config.Self == follower.subscription.publishers[0].source.id {
					node.process.Stop()
				}
			}
		}
	}
}

func TestServingIsBoundedForEachPeer(t *testing.T) {
	const bytesPerSecond = 1 << 20
	cluster := newTestCluster(t, 1, 2, 10)
	cluster.rowCount = 3000
	server := cluster.startNode(0, func(config *Config) { config.PeerBytesPerSecond = bytesPerSecond })
	cluster.extendChain(3, server)
	flooder, receivedBytes := cluster.network.Attach(cluster.NewProcess(), transport.PeerID{9}), 0
	flooder.Handlers[transport.Sync] = func(_ transport.PeerID, payload []byte) { receivedBytes += len(payload) }
	honest := cluster.startNode(1, nil)
	for range 5000 {
		flooder.Send(server.config.Self, transport.Sync, encodeMessage(&chunkRequest{key: objectKey{kind: blockObject, index: 1}}))
		cluster.RunFor(time.Millisecond)
	}
	if receivedBytes > 6*bytesPerSecond || len(server.peers.getPeer(flooder.ID).requests) > maxQueuedRequests || !honest.isAtTip() {
		t.Fatalf("flooder received %d bytes in 5 s; honest peer is at height %d of 3", receivedBytes, honest.getTip())
	}
}

func FuzzDecodeMessage(f *testing.F) {
	certificate := &types.SignedStatement{Statement: types.Statement{Type: types.Precommit, Height: 1}}
	for _, seed := range []message{
		&statusRequest{true}, &statusResponse{certificate, 1, 2}, &chunkRequest{1, objectKey{kind: blockObject, index: 2}, 3},
		&chunkRequest{1, objectKey{kind: shardObject, index: 2, end: 3}, 4},
		&chunkResponse{1, 2, 3, []byte{4}}, &barrierRequest{1}, &barrierResponse{1, 2}, &confirmAnnouncement{height: 1},
	} {
		f.Add(encodeMessage(seed))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		fuzzbounds.Enforce(t, len(payload))
		if decoded, err := decodeMessage(payload); err == nil && !bytes.Equal(encodeMessage(decoded), payload) {
			t.Fatalf("message %x is not canonical", payload)
		}
	})
}

func FuzzReadProvenBlock(f *testing.F) {
	block := types.NewBlock(types.Context{Height: 1}, 1, 0, nil, nil, nil)
	proof := &commitProof{confirm: &types.Aggregate{}}
	proof.commit.Header = block.Header
	f.Add(block.AppendTo(proof.appendTo(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if proven, err := codec.Decode(data, readProvenBlock); err == nil && !bytes.Equal(proven.block.AppendTo(proven.appendTo(nil)), data) {
			t.Fatalf("block object %x is not canonical", data)
		}
	})
}

func TestStateSyncKeepsTheProofOfEveryCutoffThatItSkips(t *testing.T) {
	for snapshotHeight := 30*testEpochLength - 3; snapshotHeight <= 30*testEpochLength; snapshotHeight++ {
		cluster := newTestCluster(t, 1, 4, 16)
		servers := cluster.startNodes(3)
		cluster.extendChain(snapshotHeight, servers...)
		for _, server := range servers {
			server.saveSnapshot()
		}
		cluster.extendChain(1, servers...)
		node := cluster.startNode(3, func(config *Config) {
			config.StateSyncLag, config.OfferCollectionTime = 2, time.Millisecond
			// With these, a tip in the snapshot's epoch verifies, and is no reason to fetch a proof.
			cluster.requireNoError(config.LightClient.RestoreEpochProofs(servers[0].config.LightClient.GetEpochProofs()[:29]))
		})
		cluster.waitUntil(2*time.Second, "state sync", node.isAtTip)
		if epoch := node.config.LightClient.GetLastEpoch(); node.installCount != 1 || epoch != 30 {
			t.Errorf("snapshot of height %d: %d installed and the last epoch is %d, expected 1 and 30", snapshotHeight, node.installCount, epoch)
		}
	}
}
