package blocksync

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOnePeerCannotExhaustTheRetainedSnapshots(t *testing.T) {
	isServedAfterRemoval := func(heldCount int) (isServed bool) {
		cluster := newTestCluster(t, 1, 4, 10)
		nodes := cluster.startNodes(3)
		source, faulty, honest := nodes[0], nodes[1], nodes[2]
		cluster.rewriteMessages(func(_, _ int, original message) message {
			if chunk, isChunk := original.(*chunkResponse); isChunk {
				isServed = chunk.objectBytes > 0
				return nil
			}
			return original
		})
		requestSnapshot := func(client *testNode) bool {
			isServed = false
			client.sendMessage(&peer{id: source.config.Self}, &chunkRequest{key: objectKey{kind: snapshotObject, index: uint64(source.getTip())}})
			cluster.RunFor(time.Second)
			return isServed
		}
		for index := range heldCount + 1 {
			cluster.extendChain(1, nodes...)
			source.saveSnapshot()
			client := faulty
			if index == heldCount {
				client = honest
			}
			if !requestSnapshot(client) {
				t.Fatalf("snapshot %d is not served before its removal", source.getTip())
			}
		}
		cluster.requireNoError(source.store.RemoveSnapshot(source.getTip()))
		return requestSnapshot(honest)
	}
	if !isServedAfterRemoval(0) {
		t.Fatal("a removed snapshot is not served with a heldCount of 0")
	}
	var violation error
	if !isServedAfterRemoval(maxServedSnapshots) {
		violation = errors.New("a download lost its snapshot while another peer held maxServedSnapshots open")
	}
	knownissue.ExpectFailure(t, "snapshot-deleted-during-download", violation)
}

func TestCatchUpRefusesResultsThatArePaddedWithFalseEffects(t *testing.T) {
	const actionCount, resultsHeaderBytes = 100, 17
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
	cluster.commitBlock([]*types.Slice{types.NewSlice(batches)}, cluster.startNodes(3)...)
	cluster.rewriteMessages(func(_, _ int, original message) message {
		if chunk, isChunk := original.(*chunkResponse); isChunk {
			proven, err := codec.Decode(chunk.data, readProvenBlock)
			if err != nil {
				return nil
			}
			proven.commit.Results = slices.Concat(proven.commit.Results[:resultsHeaderBytes], padding)
			chunk.data = proven.block.AppendTo(proven.appendTo(nil))
			chunk.objectBytes = int64(len(chunk.data))
		}
		return original
	})
	var violation error
	if node := cluster.startNode(3, nil); cluster.RunUntil(5*time.Second, node.isAtTip) {
		violation = fmt.Errorf("catch-up accepted results with %d bytes of false effects", len(padding))
	}
	knownissue.ExpectFailure(t, "padded-results-slow-catch-up", violation)
}
