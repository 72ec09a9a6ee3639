package blocksync

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
	cluster.commitBlock([]*types.Slice{types.NewSlice(batches)}, sources...)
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
	cluster.commitBlock([]*types.Slice{types.NewSlice([]*types.Batch{cluster.chain.SignTransfers(0, transfers...)})}, cluster.startNodes(3)...)
	if size := len(cluster.history[0].Results); size <= maxUncheckedResultsBytes {
		t.Fatalf("the results have %d bytes, expected more than maxUncheckedResultsBytes", size)
	}
	node := cluster.startNode(3, nil)
	cluster.waitUntil(5*time.Second, "catch-up", node.isAtTip)
	if cluster.RunFor(time.Second); node.peers.selectPeer(func(candidate *peer) bool { return candidate.failureCount > 0 }) != nil || node.peers.ignoresDistanceUntil > 0 {
		t.Fatal("a failure is recorded for an honest source")
	}
}
