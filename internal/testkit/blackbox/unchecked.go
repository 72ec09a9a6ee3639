package blackbox

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// Every uncheckedInterval, up to maxUncheckedBatches operations are sent without a reference check.
	uncheckedInterval   = 50 * time.Millisecond
	maxUncheckedBatches = 256
)

// uncheckedOperation goes to one node without a reference check, and then through the SDK, whose verified results
// enter the record. Only the node's check keeps a row that has left the reference window from paying again.
type uncheckedOperation struct {
	batch *types.Batch
	// submitChecked submits the operation through the SDK, and passes its results to compareResults too.
	submitChecked func(compareResults func([]client.Result)) error
}

// submitUncheckedFirst returns a submitter that queues each operation, new or not, as an uncheckedOperation.
func (f *clientFaults) submitUncheckedFirst(submit submitter) submitter {
	return func(ctx context.Context, transfers []client.Transfer, done func([]client.Result)) error {
		batch, err := f.signOperation(transfers)
		if err != nil {
			return err
		}
		select {
		case f.uncheckedOperations <- uncheckedOperation{batch, func(compareResults func([]client.Result)) error {
			return submit(ctx, transfers, func(results []client.Result) {
				compareResults(results)
				done(results)
			})
		}}:
			return nil
		default:
			return submit(ctx, transfers, done)
		}
	}
}

// startUncheckedCall sends the queued operations to a random node. A silent node delays no later call.
func (f *clientFaults) startUncheckedCall(ctx context.Context, random *rand.Rand) {
	operations := make([]uncheckedOperation, len(f.uncheckedOperations))
	for index := range operations {
		operations[index] = <-f.uncheckedOperations
	}
	if len(operations) == 0 {
		return
	}
	node := f.cluster.Nodes[random.IntN(len(f.cluster.Nodes))]
	f.uncheckedCalls.Go(func() {
		for index, answer := range f.sendUncheckedBatches(ctx, node, operations) {
			batch := operations[index].batch
			f.countUncheckedAnswer(node, batch, answer)
			f.recordUncheckedError(operations[index].submitChecked(func(results []client.Result) {
				if err := checkUncheckedAnswer(batch.CheckedHeight, answer, &results[0]); err != nil {
					f.recordUncheckedError(fmt.Errorf("unchecked batch with reference %+q at %s: %w", batch.Transfers[0].Reference, node.Name, err))
				}
			}))
		}
	})
}

// sendUncheckedBatches returns the answer for each operation, or nil if the node gave none.
func (f *clientFaults) sendUncheckedBatches(ctx context.Context, node devnet.Node, operations []uncheckedOperation) []*zuvarov1.BatchResult {
	request, answers := &zuvarov1.SubmitBatchesRequest{OmitFirstOutcomeProofs: true}, make([]*zuvarov1.BatchResult, len(operations))
	for _, operation := range operations {
		request.Batches = append(request.Batches, operation.batch.Bytes)
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	ledger := zuvarov1connect.NewLedgerServiceClient(&http.Client{Transport: f.transport}, node.GetAPIURL())
	if stream, err := ledger.SubmitBatches(ctx, connect.NewRequest(request)); err == nil { // The node may be down.
		for stream.Receive() {
			for _, answer := range stream.Msg().GetResults() {
				answers[answer.GetBatchIndex()] = answer
			}
		}
		_ = stream.Close()
	}
	return answers
}

func (f *clientFaults) countUncheckedAnswer(node devnet.Node, batch *types.Batch, answer *zuvarov1.BatchResult) {
	name := "unchecked_without_a_decision"
	switch {
	case isExecution(answer):
		name = "unchecked_executions"
	case answer.GetOutcomes() != nil:
		name = "unchecked_duplicates"
	case answer.GetError().GetCode() == zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED:
		name = "unchecked_refusals"
	}
	f.addFaultCount("unchecked_submissions", 1)
	if f.addFaultCount(name, 1); !f.isIndexedBy(node, batch.GetRowFirm(0)) {
		f.addFaultCount(name+"_at_unassigned_nodes", 1)
	}
}

func isExecution(answer *zuvarov1.BatchResult) bool {
	statuses := answer.GetOutcomes().GetStatuses()
	return len(statuses) > 0 && types.Status(statuses[0]).UsesReference()
}

// checkUncheckedAnswer compares a node's answer, which may be nil, with the SDK's later result for the batch's first row.
func checkUncheckedAnswer(checkedHeight types.Height, answer *zuvarov1.BatchResult, result *client.Result) error {
	if isExecution(answer) {
		position, status := answer.GetOutcomes().GetFirstPosition(), types.Status(answer.GetOutcomes().GetStatuses()[0])
		isEqual := position.GetHeight() == uint64(result.Height) && position.GetIndex() == result.Index && status.String() == result.Status
		if !isEqual && (result.Height != 0 || errors.Is(result.Err, client.ErrReferenceUsed)) {
			return fmt.Errorf("it was %s at %v, but the SDK reports %s at %d:%d", status, position, result.Status, result.Height, result.Index)
		}
	}
	switch answer.GetError().GetCode() {
	case zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED:
		if result.Height > checkedHeight && !result.IsRepeat {
			return fmt.Errorf("it was refused as used, but first executed later, at height %d", result.Height)
		}
	case zuvarov1.ErrorCode_ERROR_CODE_UNSPECIFIED, zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND, zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED,
		zuvarov1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, zuvarov1.ErrorCode_ERROR_CODE_BATCH_EXPIRED,
		zuvarov1.ErrorCode_ERROR_CODE_HISTORY_UNAVAILABLE, zuvarov1.ErrorCode_ERROR_CODE_INTERNAL:
	default:
		return fmt.Errorf("it is valid, but got %v", answer.GetError())
	}
	return nil
}

// recordUncheckedError keeps the first error, which fails the run.
func (f *clientFaults) recordUncheckedError(err error) {
	if err != nil {
		f.uncheckedError.CompareAndSwap(nil, &err)
	}
}

// signOperation signs a transfer or a group with the acknowledged height, as if that had been checked.
func (f *clientFaults) signOperation(transfers []client.Transfer) (*types.Batch, error) {
	body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: f.GetAcknowledgedHeight()}
	var keys []*crypto.Ed25519PrivateKey
	for _, transfer := range transfers {
		id, _ := f.cluster.Genesis.FindFirm(transfer.Firm)
		key := f.getKey(transfer.Firm).PrivateKey
		if !slices.Contains(keys, key) {
			keys, body.Signers = append(keys, key), append(body.Signers, types.Signer{Firm: id, Key: key.GetPublicKey()})
		}
		if body.Transfers = append(body.Transfers, transfer.Transfer); len(transfers) > 1 {
			body.Kind, body.RowSigners = types.GroupBatch, append(body.RowSigners, uint8(slices.Index(keys, key)))
		}
	}
	return body.Sign(f.chainID, keys...)
}
