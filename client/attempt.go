package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

var errStreamEnded = errors.New("the stream ended without a result")

// attempt is one SubmitBatches request to one node.
type attempt struct {
	node     *node
	batches  []*outgoingBatch
	cancel   context.CancelFunc
	sendTime time.Time
	upload   *upload
	// answerDelay after sendTime, the first message is due.
	answerDelay time.Duration
	// The remaining fields belong to the delivery loop. overdueHeight is when the receipts are due.
	overdueHeight            types.Height
	hasAnswered, hasReceipts bool
	// stall is why the attempt was abandoned, if it was.
	stall stall
	// omissionTime is when the client first saw a block that should have had the batches.
	omissionTime time.Time
}

func (a *attempt) isAbandoned() bool { return a.stall != noStall }

// listPendingQueues returns the queues of the batches that rely on a.
func (a *attempt) listPendingQueues() (queues []*firmQueue) {
	for _, batch := range a.batches {
		if !batch.isDone && batch.attempt == a && !slices.Contains(queues, batch.getQueue()) {
			queues = append(queues, batch.getQueue())
		}
	}
	return queues
}

// recordWindows applies the node's claims about the firms of the batches. Actions have another window.
func (a *attempt) recordWindows(windows []*zuvarov1.FirmWindow) {
	for _, window := range windows {
		index := slices.IndexFunc(a.batches, func(batch *outgoingBatch) bool {
			return uint32(batch.firmID) == window.GetFirmId() && !batch.isAction()
		})
		if index >= 0 {
			a.batches[index].getQueue().commits.recordClaim(a.node, types.Work(window.GetLimitWork()))
		}
	}
}

// batchResult has either verified outcomes or an error.
type batchResult struct {
	batch    *outgoingBatch
	outcomes *verify.OutcomeRange
	// claimsRepeat is the node's unproven statement that another call submitted the batch first.
	claimsRepeat bool
	err          error
}

// attemptEvent is one verified message of an attempt, or its end if err is set.
type attemptEvent struct {
	attempt *attempt
	results []batchResult
	err     error
}

// runAttempt sends the batches and reports each message after verifying it. It reads only the
// immutable parts of batches and entries.
func (c *Client) runAttempt(ctx context.Context, a *attempt, events chan<- attemptEvent) {
	a.node.attemptCount.Add(1)
	defer a.node.attemptCount.Add(-1)
	sendEvent := func(event attemptEvent) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	}
	err := c.receiveResults(ctx, a, func(results []batchResult) { sendEvent(attemptEvent{attempt: a, results: results}) })
	if ctx.Err() == nil {
		sendEvent(attemptEvent{attempt: a, err: a.node.convertError(err)})
	}
}

// receiveResults returns the cause of the stream's end, which is never nil.
func (c *Client) receiveResults(ctx context.Context, a *attempt, report func([]batchResult)) error {
	// Only a trusted index decides about a used reference, so the proofs of an entry node would be discarded.
	message := &zuvarov1.SubmitBatchesRequest{Batches: make([][]byte, len(a.batches)), OmitFirstOutcomeProofs: true}
	if a.batches[0].wasChecked {
		message.CheckedRule = types.ReferenceRule
	}
	for index, batch := range a.batches {
		message.Batches[index] = batch.data
	}
	call := connect.NewRequest(message)
	if f := a.batches[0].entries[0].rows[0].firm; f != nil {
		_ = a.node.addCredentials(call.Header(), c.chainID, f.FirmKey) // It only selects whose share of the node is used.
	}
	stream, err := a.node.Ledger.SubmitBatches(ctx, call)
	if err != nil {
		return err
	}
	defer stream.Close()
	blocks := confirmedBlocks{}
	for messageCount, resultCount := 0, 0; stream.Receive(); messageCount++ {
		if resultCount += len(stream.Msg().GetResults()); max(messageCount-1, resultCount, len(blocks)+len(stream.Msg().GetBlocks())) > len(a.batches) {
			return fmt.Errorf("%w: more messages, results or blocks than %d batches need", verify.ErrInvalid, len(a.batches))
		}
		if err := blocks.addBlocks(ctx, c.chain, a.node, stream.Msg().GetBlocks()); err != nil {
			return err
		}
		results := make([]batchResult, len(stream.Msg().GetResults()))
		for index, result := range stream.Msg().GetResults() {
			if results[index], err = a.verifyResult(blocks, result); err != nil {
				return err
			}
		}
		a.recordWindows(stream.Msg().GetWindows())
		report(results)
	}
	if err := stream.Err(); err != nil {
		return err
	}
	return errStreamEnded
}

// verifyResult rebuilds the batch's leaves from the client's own rows, and checks them against the block.
func (a *attempt) verifyResult(blocks confirmedBlocks, message *zuvarov1.BatchResult) (batchResult, error) {
	if int(message.GetBatchIndex()) >= len(a.batches) {
		return batchResult{}, fmt.Errorf("%w: result for batch %d of %d", verify.ErrInvalid, message.GetBatchIndex(), len(a.batches))
	}
	batch, claim := a.batches[message.GetBatchIndex()], message.GetOutcomes()
	if claim == nil {
		return batchResult{batch: batch, err: a.node.newError(message.GetError())}, nil
	}
	const saltSize = len(types.Salt{})
	statuses, salts := claim.GetStatuses(), claim.GetSalts()
	if len(statuses) != batch.rowCount || len(salts) != batch.rowCount*saltSize {
		return batchResult{}, fmt.Errorf("%w: %d statuses and %d salt bytes for %d rows", verify.ErrInvalid, len(statuses), len(salts), batch.rowCount)
	}
	leaves := make([]types.Outcome, 0, batch.rowCount)
	for _, e := range batch.entries {
		for index := range e.rows {
			leaf := e.getExpectedOutcome(index)
			leaf.Status, leaf.Salt = types.Status(statuses[len(leaves)]), types.Salt(salts[len(leaves)*saltSize:])
			leaves = append(leaves, leaf)
		}
	}
	outcomes, err := blocks.verifyOutcomes(leaves, claim.GetFirstPosition(), claim.GetProof())
	return batchResult{batch: batch, outcomes: outcomes, claimsRepeat: claim.GetIsRepeat()}, err
}
