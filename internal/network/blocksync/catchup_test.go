package blocksync

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestCatchUpWaitsForConsensusOnlyAtASmallLagWithAProposal(t *testing.T) {
	for _, testCase := range []struct {
		lag                    int
		canCommit, isPostponed bool
	}{{1, true, true}, {maxStreamedLag, true, true}, {maxStreamedLag + 1, true, false}, {1, false, false}} {
		cluster := newTestCluster(t, 1, 4, 10)
		cluster.extendChain(testCase.lag, cluster.startNodes(3)...)
		node := cluster.startNode(3, func(config *Config) {
			config.CanCommit = func(height types.Height) bool { return testCase.canCommit && height == 1 }
		})
		cluster.waitUntil(time.Second, "the target is known", func() bool { return node.GetTarget() > 0 })
		cluster.RunFor(consensusGracePeriod * 9 / 10)
		if isPostponed := node.getTip() == 0; isPostponed != testCase.isPostponed {
			t.Errorf("%+v: the tip is %d before the grace period ends", testCase, node.getTip())
		}
		cluster.waitUntil(consensusGracePeriod/2, "catch-up after the grace period", node.isAtTip)
	}
}

func TestCatchUpRefusesABlockWithPaddedResults(t *testing.T) {
	cluster, paddedCount := newTestCluster(t, 1, 4, 10), 0
	cluster.extendChain(3, cluster.startNodes(3)...)
	cluster.rewriteMessages(func(_, _ int, original message) message {
		if chunk, isChunk := original.(*chunkResponse); isChunk {
			if proven, err := codec.Decode(chunk.data, readProvenBlock); err == nil {
				proven.commit.Results = make([]byte, 10_000)
				chunk.data = proven.block.AppendTo(proven.appendTo(nil))
				chunk.objectBytes = int64(len(chunk.data))
				paddedCount++
			}
		}
		return original
	})
	node := cluster.startNode(3, nil)
	if cluster.RunFor(5 * time.Second); paddedCount == 0 || node.getTip() != 0 {
		t.Fatalf("the tip is %d after %d padded blocks, expected 0", node.getTip(), paddedCount)
	}
	cluster.network.Intercept = nil
	cluster.waitUntil(2*invalidDataBackoff, "catch-up without padding", node.isAtTip)
}

func TestCatchUpAvoidsASourceThatPadsResultsWithFalseEffects(t *testing.T) {
	for _, actionCount := range []int{13, 100} { // 13 actions are the fewest whose padding exceeds 4 KiB.
		t.Run(fmt.Sprint(actionCount), func(t *testing.T) { checkPaddingSourceIsAvoided(t, actionCount) })
	}
}

func checkPaddingSourceIsAvoided(t *testing.T, actionCount int) {
	const resultsHeaderBytes, expectedBackoff = 17, 30 * time.Second
	cluster, key := newTestCluster(t, 1, 4, 10), modelchain.GetFirmKey(0)
	enact := &action.Enact{Proposal: action.Proposal{ChainID: cluster.chain.ID, Title: "stop", Deadline: 1, Changes: []action.Change{&action.ScheduleStop{Height: 100, Upgrade: "v2"}}}}
	enact.Sign(cluster.chain.Genesis.Firms[0].Name, key)
	transfer := types.Transfer{Credit: 1, Asset: cluster.chain.Genesis.BondAsset, Amount: 1, Reference: "padding"}
	var batches []*types.Batch
	var padding []byte
	for index := range actionCount {
		body := types.BatchBody{
			Kind: types.ActionBatch, ActionReference: fmt.Sprint("action-", index), Action: modelchain.Must(action.Encode(enact)),
			Signers: []types.Signer{{Key: key.GetPublicKey()}},
		}
		batches, padding = append(batches, modelchain.Must(body.Sign(cluster.chain.ID, key))), append(padding, types.MaxGroupTransfers)
		for range types.MaxGroupTransfers {
			padding = transfer.AppendTo(append(padding, byte(types.TransferOutcome), 0, 0, 0, 0))
		}
	}
	sources := cluster.startNodes(3)
	cluster.commitBlock([]*types.Slice{chaintest.NewLegacySlice(batches)}, sources...)
	paddingSource, paddedCount := -1, 0
	cluster.rewriteMessages(func(from, _ int, original message) message {
		if chunk, isChunk := original.(*chunkResponse); isChunk {
			proven, err := codec.Decode(chunk.data, readProvenBlock)
			if err != nil {
				return nil
			}
			proven.commit.Results = slices.Concat(proven.commit.Results[:resultsHeaderBytes], padding)
			chunk.data = proven.block.AppendTo(proven.appendTo(nil))
			chunk.objectBytes, paddingSource = int64(len(chunk.data)), from
			paddedCount++
		}
		return original
	})
	node := cluster.startNode(3, nil)
	cluster.waitUntil(5*time.Second, "catch-up of the certified block", node.isAtTip)
	if commit := modelchain.Must(node.store.ReadCommit(1)); !slices.Equal(commit.Results, cluster.history[0].Results) {
		t.Fatal("the node has stored the padded results")
	}
	for _, delay := range []time.Duration{100 * time.Millisecond, expectedBackoff - time.Second} {
		cluster.RunFor(delay)
		for index, source := range sources {
			isAvoided := node.peers.selectPeer(func(candidate *peer) bool { return candidate.id == source.config.Self }) == nil
			if isAvoided != (index == paddingSource) {
				t.Errorf("isAvoided is %t for source %d, %s after %d bytes of false effects from source %d", isAvoided, index, delay, len(padding), paddingSource)
			}
		}
	}
	if paddedCount != 1 {
		t.Errorf("the node has received %d padded blocks, expected 1", paddedCount)
	}
}

func TestCatchUpKeepsASourceOfLargeAuthenticResults(t *testing.T) {
	cluster := newTestCluster(t, 1, 4, 10)
	transfers := make([]types.Transfer, types.MaxBatchTransfers)
	for row := range transfers {
		transfers[row] = types.Transfer{Debit: 0, Credit: 1000, Amount: 1, Reference: fmt.Sprint("unknown-account-", row)}
	}
	cluster.commitBlock([]*types.Slice{chaintest.NewLegacySlice([]*types.Batch{cluster.chain.SignTransfers(0, transfers...)})}, cluster.startNodes(3)...)
	if size := len(cluster.history[0].Results); size <= maxUncheckedResultsBytes {
		t.Fatalf("the results have %d bytes, expected more than maxUncheckedResultsBytes", size)
	}
	node := cluster.startNode(3, nil)
	cluster.waitUntil(5*time.Second, "catch-up", node.isAtTip)
	if cluster.RunFor(time.Second); node.peers.selectPeer(func(candidate *peer) bool { return candidate.failureCount > 0 }) != nil || node.peers.ignoresDistanceUntil > 0 {
		t.Fatal("a failure is recorded for an honest source")
	}
}

func TestCatchUpEndsBehindASlowLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	const validatorCount, heightCount = 10, 24
	for _, megabits := range []int64{1, 5} {
		cluster, topology := newTestCluster(t, 1, validatorCount, 4), simnet.NewLocalTopology()
		topology.UplinkBytesPerSecond = megabits * 1e6 / 8
		cluster.network, cluster.rowCount = cluster.NewNetworkOn(topology), 4500
		nodes := cluster.startNodes(validatorCount)
		// The sources share one machine, whose uplink stands for the node's downlink.
		nodes[0].config.Network.(*simnet.Endpoint).Location = simnet.Location{Machine: 1}
		cluster.extendChain(heightCount, nodes[1:]...)
		for _, source := range nodes[1:] {
			nodes[0].ReportPeerTip(source.config.Self, heightCount)
		}
		linkTime := time.Duration(heightCount*len(cluster.history[0].Block.AppendTo(nil))) * time.Second / time.Duration(topology.UplinkBytesPerSecond)
		cluster.waitUntil(4*linkTime, "catch-up", nodes[0].isAtTip)
	}
}

func TestSourceWithTheLongestAllowanceHoldsNoCatchUp(t *testing.T) {
	const heightCount = 8
	cluster := newTestCluster(t, 1, 4, 4)
	nodes := cluster.startNodes(4)
	cluster.extendChain(heightCount, nodes[1:]...)
	cluster.rewriteMessages(func(from, _ int, original message) message {
		if _, isChunk := original.(*chunkResponse); isChunk && from > 1 {
			return nil
		}
		return original
	})
	for _, source := range nodes[1:] {
		nodes[0].ReportPeerTip(source.config.Self, heightCount)
	}
	for _, faulty := range nodes[2:] {
		nodes[0].peers.getPeer(faulty.config.Self).timeoutCount = maxTimeoutDoublings
	}
	cluster.waitUntil(10*time.Second, "catch-up", nodes[0].isAtTip)
}

// Every attempt begins with small downloads, which are prompt on any link and must not shorten the snapshot's timeouts.
func TestStateSyncEndsBehindASlowLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	const accountCount, heightCount = 300_000, 3000
	for _, megabits := range []int64{1, 3} {
		cluster, topology := newTestCluster(t, 1, 4, accountCount), simnet.NewLocalTopology()
		topology.UplinkBytesPerSecond = megabits * 1e6 / 8
		cluster.network, cluster.rowCount = cluster.NewNetworkOn(topology), 0
		source := cluster.startNode(0, nil)
		cluster.extendChain(heightCount-2, source)
		source.saveSnapshot()
		cluster.extendChain(2, source)
		node := cluster.startNode(1, func(config *Config) { config.StateSyncLag = 1 })
		node.config.Network.(*simnet.Endpoint).Location = simnet.Location{Machine: 1}
		node.ReportPeerTip(source.config.Self, heightCount)
		cluster.waitUntil(time.Duration(180/megabits)*time.Second, "state sync", func() bool { return node.installCount > 0 })
	}
}

func TestNodeCatchesUpByBlocksAfterASnapshotWhoseDownloadTookManyHeights(t *testing.T) {
	slowtest.SkipIfShort(t)
	const blockInterval, snapshotInterval = 30 * time.Millisecond, 100
	cluster, topology := newTestCluster(t, 1, 4, 4), simnet.NewLocalTopology()
	parameters := cluster.chain.Genesis.Parameters
	parameters.BlockIntervalMs = uint64(blockInterval.Milliseconds())
	cluster.chain = modelchain.New([]types.Power{10, 10, 10, 10}, 300_000, parameters)
	cluster.reference = cluster.chain.NewState()
	topology.UplinkBytesPerSecond = 8e6 / 8
	cluster.network, cluster.rowCount = cluster.NewNetworkOn(topology), 0
	source := cluster.startNode(0, nil)
	runChain := func(heightCount int) {
		for range heightCount {
			if cluster.extendChain(1, source); source.getTip()%snapshotInterval == 0 {
				source.saveSnapshot()
			}
			cluster.RunFor(blockInterval)
		}
	}
	runChain(3 * snapshotInterval)
	node := cluster.startNode(1, nil)
	node.config.Network.(*simnet.Endpoint).Location = simnet.Location{Machine: 1}
	runChain(int(time.Minute / blockInterval))
	if lag := source.getTip() - node.getTip(); lag > 50 || node.installCount != 1 {
		t.Fatalf("the node is %d heights behind after %d snapshots, expected at most 50 after 1", lag, node.installCount)
	}
}

func TestDownloadOutlastsTheRemovalOfItsSnapshot(t *testing.T) {
	cluster, topology := newTestCluster(t, 1, 4, 300_000), simnet.NewLocalTopology()
	cluster.network, cluster.rowCount = cluster.NewNetworkOn(topology), 0
	source := cluster.startNode(0, nil)
	cluster.extendChain(150, source)
	source.saveSnapshot()
	cluster.extendChain(1, source)
	isRemoved := false
	cluster.rewriteMessages(func(_, _ int, original message) message {
		if request, isRequest := original.(*chunkRequest); isRequest && request.key.kind == snapshotObject && request.chunkIndex == 1 && !isRemoved {
			isRemoved = true
			cluster.requireNoError(source.store.RemoveSnapshot(150))
		}
		return original
	})
	node := cluster.startNode(1, nil)
	if cluster.waitUntil(time.Minute, "the tip", node.isAtTip); !isRemoved || node.installCount != 1 {
		t.Fatalf("installed %d snapshots, expected 1; isRemoved is %t", node.installCount, isRemoved)
	}
}

func TestCatchUpPrefersNearSourcesAndCompletesFromDistantOnes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, hasNearSource := range []bool{true, false} {
		cluster := newTestCluster(t, 1, 8, 4)
		cluster.network, cluster.rowCount = cluster.NewNetworkOn(simnet.NewGlobalTopology()), 6000
		nodes := cluster.startNodes(8)
		for index, node := range nodes {
			if endpoint := node.config.Network.(*simnet.Endpoint); index > 2 || (index > 0 && !hasNearSource) {
				endpoint.Location = simnet.Location{Site: 3, Machine: index}
			}
		}
		var nearBytes, distantBytes int
		cluster.network.Intercept = func(message *simnet.Message) bool {
			if message.Channel == transport.Sync && message.To.Location.Site == message.From.Location.Site {
				nearBytes += len(message.Payload)
			} else {
				distantBytes += len(message.Payload)
			}
			return true
		}
		cluster.extendChain(20, nodes[1:]...)
		nodes[0].ReportPeerTip(nodes[7].config.Self, 20)
		blockBytes := 20 * len(cluster.history[0].Block.AppendTo(nil))
		if !cluster.RunUntil(15*time.Second, func() bool { return nodes[0].store.GetTip() == 20 }) ||
			nearBytes+distantBytes > blockBytes*11/10 || (hasNearSource && distantBytes > nearBytes) {
			t.Errorf("height %d after %v, with %d near and %d distant bytes for %d", nodes[0].store.GetTip(), cluster.GetTime(), nearBytes, distantBytes, blockBytes)
		}
		t.Logf("near source %v: %v, %d near and %d distant bytes", hasNearSource, cluster.GetTime(), nearBytes, distantBytes)
	}
}

func TestBackfillCompletesOnANodeThatAlwaysLags(t *testing.T) {
	const lag = 4
	cluster := startSnapshotCluster(t, 1, 10)
	node := cluster.startNode(3, func(config *Config) { config.StateSyncLag = 20 })
	cluster.waitUntil(2*time.Second, "state sync", node.isAtTip)
	if len(node.store.GetMissingHeights()) == 0 {
		t.Fatal("state sync left no missing heights")
	}
	// The node knows of these heights, but no peer has delivered them yet.
	node.discovery.raiseTarget(node.getTip() + lag)
	node.requireCompleteHistory()
}
