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
	// sendHeight is the verified height at sendTime.
	sendHeight  types.Height
	upload      *upload
	isAtOwnNode bool
	// watched, if set, is the attempt on which the batches rely. The node of this one only returns their receipts.
	watched *attempt
	// check is the weakest state of the batches at sendTime.
	check checkState
	// answerDelay after sendTime, the first message is due.
	answerDelay time.Duration
	// The remaining fields belong to the delivery loop. overdueHeight is when the receipts are due.
	overdueHeight                            types.Height
	hasAnswered, hasReceipts, isWatchDecided bool
	// stall is why the attempt was abandoned, if it was.
	stall stall
	// omissionTime is when the client first saw a block that should have had the batches.
	omissionTime time.Time
}

func (a *attempt) isAbandoned() bool { return a.stall != noStall }

// hasPendingBatch reports whether a batch relies on a.
func (a *attempt) hasPendingBatch() bool {
	return slices.ContainsFunc(a.batches, func(batch *outgoingBatch) bool { return batch.attempt == a })
}

// recordWindows applies the node's claim about the firm of the batches. Admin actions have another window.
func (a *attempt) recordWindows(windows []*zuvarov1.FirmWindow) {
	for _, window := range windows {
		if first := a.batches[0]; uint32(first.firmID) == window.GetFirmId() && !first.isAdminAction() && a.watched == nil {
			first.getQueue().commits.recordClaim(a.node, types.Work(window.GetLimitWork()))
			// Only the work beyond the window waits in the node's queue.
			if window.GetQueuedWork() > 0 && first.getQueue().commits.isFarBelowOtherClaims(types.Work(window.GetLimitWork())) {
				a.node.queueDelay.recordDelay(2 * maxEntryLag)
			}
		}
	}
}

// batchResult has either verified outcomes or an error.
type batchResult struct {
	batch *outgoingBatch
	// outcomes has those of batch from offset on.
	outcomes *verify.OutcomeRange
	offset   int
	statuses []byte
	// claimsRepeat is the node's unproven statement that another call submitted the batch first.
	claimsRepeat bool
	err          error
}

// attemptEvent is one verified message of an attempt, or its end if err is set.
type attemptEvent struct {
	attempt *attempt
	// checkedBatches are those whose references the node has found unused.
	checkedBatches []*outgoingBatch
	results        []batchResult
	err            error
}

// runAttempt sends the batches and reports each message after verifying it. It reads only the
// immutable parts of batches and entries.
func (c *Client) runAttempt(ctx context.Context, a *attempt, events chan<- attemptEvent) {
	a.node.openRequestCount.Add(1)
	defer a.node.openRequestCount.Add(-1)
	sendEvent := func(event attemptEvent) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	}
	err := c.receiveResults(ctx, a, sendEvent)
	if ctx.Err() == nil {
		sendEvent(attemptEvent{attempt: a, err: a.node.convertError(err)})
	}
}

// receiveResults returns the cause of the stream's end, which is never nil.
func (c *Client) receiveResults(ctx context.Context, a *attempt, report func(attemptEvent)) error {
	// The receipt queue fetches first outcomes, so that no result of this call waits for a read of an old block.
	message := &zuvarov1.SubmitBatchesRequest{
		Batches: make([][]byte, len(a.batches)), OmitFirstOutcomeProofs: true, RequiresLocalCheck: a.check.isPending(), IsWatchOnly: a.watched != nil,
		// A merged result has no is_repeat, which the submitter of a draft may need.
		AcceptsMergedResults: !slices.ContainsFunc(a.batches, func(batch *outgoingBatch) bool { return batch.entries[0].isCosigned() }),
	}
	if a.check < isCheckedBySigners {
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
		response, event := stream.Msg(), attemptEvent{attempt: a}
		for _, result := range response.GetResults() {
			resultCount += 1 + int(result.GetOutcomes().GetFurtherBatchCount())
		}
		if max(messageCount-1, resultCount, len(blocks)+len(response.GetBlocks())) > len(a.batches) {
			return fmt.Errorf("%w: more messages, results or blocks than %d batches need", verify.ErrInvalid, len(a.batches))
		}
		if err := blocks.addBlocks(ctx, c.chain, a.node, response.GetBlocks()); err != nil {
			return err
		}
		for _, result := range response.GetResults() {
			if event.results, err = a.appendVerifiedResults(event.results, blocks, result); err != nil {
				return err
			}
		}
		for _, index := range response.GetCheckedBatchIndexes() {
			if a.check.isPending() && int(index) < len(a.batches) {
				event.checkedBatches = append(event.checkedBatches, a.batches[index])
			}
		}
		a.recordWindows(response.GetWindows())
		a.node.recordProcessingTime(time.Duration(response.GetProcessingTimeMs()) * time.Millisecond)
		report(event)
	}
	if err := stream.Err(); err != nil {
		return err
	}
	return errStreamEnded
}

// appendVerifiedResults rebuilds the leaves of the batches of message from the client's own rows, and checks them against the block.
func (a *attempt) appendVerifiedResults(results []batchResult, blocks confirmedBlocks, message *zuvarov1.BatchResult) ([]batchResult, error) {
	claim := message.GetOutcomes()
	first, end := int(message.GetBatchIndex()), int(message.GetBatchIndex())+1+int(claim.GetFurtherBatchCount())
	if end > len(a.batches) {
		return nil, fmt.Errorf("%w: result for batch %d of %d", verify.ErrInvalid, end-1, len(a.batches))
	}
	if claim == nil {
		return append(results, batchResult{batch: a.batches[first], err: a.node.newError(message.GetError())}), nil
	}
	const saltSize = len(types.Salt{})
	statuses, salts, rowCount := claim.GetStatuses(), claim.GetSalts(), 0
	for _, batch := range a.batches[first:end] {
		rowCount += batch.rowCount
	}
	if len(statuses) != rowCount || len(salts) != rowCount*saltSize {
		return nil, fmt.Errorf("%w: %d statuses and %d salt bytes for %d rows", verify.ErrInvalid, len(statuses), len(salts), rowCount)
	}
	leaves, offset := make([]types.Outcome, rowCount), 0
	for _, batch := range a.batches[first:end] {
		for _, e := range batch.entries {
			for index := range e.rows {
				leaves[offset] = e.getExpectedOutcome(index)
				leaves[offset].Status, leaves[offset].Salt = types.Status(statuses[offset]), types.Salt(salts[offset*saltSize:])
				offset++
			}
		}
	}
	outcomes, err := blocks.verifyOutcomes(leaves, claim.GetFirstPosition(), claim.GetProof())
	offset = 0
	for _, batch := range a.batches[first:end] {
		results = append(results, batchResult{batch: batch, outcomes: outcomes, offset: offset, statuses: statuses[offset:][:batch.rowCount], claimsRepeat: claim.GetIsRepeat()})
		offset += batch.rowCount
	}
	return results, err
}
