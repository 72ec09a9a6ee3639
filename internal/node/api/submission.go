package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/bundler"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxAwaitedLag is the number of heights by which a checked height may be ahead of the node before
	// the batch is refused at once instead of held until the node gets there.
	maxAwaitedLag = 2
	// maxFirstOutcomeProofs bounds a call's responses: a proof is up to 100 times the size of its row.
	maxFirstOutcomeProofs = 16_384
)

// submittedBatch is one batch of a call on its way to a result.
type submittedBatch struct {
	*types.Batch
	requestIndex int
	check        referenceCheck
	// ticket is set once the bundler holds the batch, and ownsTicket unless an earlier submission brought it there.
	ticket     *bundler.Ticket
	ownsTicket bool
	// isRepeat says that the batch has executed in a bundle that this submission did not cause.
	isRepeat bool
	// isEarly is set while the node has not committed the batch's checked height.
	isEarly bool
	// position is that of the first outcome, once the history has its block.
	position types.Position

	// The batch is decided once err or outcomes is set.
	err      error
	outcomes *zuvarov1.BatchOutcomes
	// isMerged says that outcomes is that of an earlier batch, whose result covers this one.
	isMerged bool
	// firstUses holds the rows whose reference was used before.
	firstUses []firstUse
	// receiptHeights are the heights whose confirm certificates must precede the result.
	receiptHeights []types.Height
}

func (b *submittedBatch) isDecided() bool { return b.err != nil || b.outcomes != nil }

func (b *submittedBatch) awaitsAdmission() bool {
	return !b.isDecided() && b.ticket == nil && b.position.Height == 0
}

// submission follows the batches of one call from admission to their results. It runs on the call's
// goroutine and registers nothing, so a commit costs the node the same with any number of callers.
// Proofs are built at the commit; after the confirm certificate only sending remains.
type submission struct {
	*service
	caller    *caller
	startTime time.Time
	open      []*submittedBatch
	// blocks holds the blocks that results refer to.
	blocks map[types.Height]*receiptBlock
	// remainingProofCount further first outcomes get a proof.
	remainingProofCount int
	// areReferencesChecked says that the caller has checked for damage, and that a lookup on other nodes is unnecessary or unwanted.
	areReferencesChecked bool
	// requiresLocalCheck, acceptsMergedResults and isWatchOnly are those of the request.
	requiresLocalCheck, acceptsMergedResults, isWatchOnly bool
	// checkedIndexes are the checked_batch_indexes of the next response.
	checkedIndexes []uint32
	// refusesOnlyExponents is set for a caller that states a check without a rule. It can neither mark a
	// reference of another damaged form as genuine, nor send the other rows of its batch again.
	refusesOnlyExponents bool
	finishedChecks       chan *firmCheck
	session              *bundler.Session
	// windowFirms are the firms whose windows the responses report.
	windowFirms []types.FirmID
}

// runSubmission submits the batches of request and passes each to emit exactly once, when its result is
// final. The first call of emit may be empty, and does not wait for lookups and attestations.
func (s *service) runSubmission(ctx context.Context, caller *caller, request *zuvarov1.SubmitBatchesRequest,
	emit func(*submission, []*submittedBatch) error,
) error {
	timeout := min(cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, zuvarov1.DefaultSubmitTimeout), zuvarov1.MaxSubmitTimeout)
	callerContext := ctx
	ctx, endCall := context.WithCancelCause(context.WithoutCancel(ctx))
	defer endCall(nil)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(getServerContext(ctx), cancel)()
	// A close ends the call at once, except from the first message until each batch is admitted or refused.
	var isAdmitting atomic.Bool
	endIfClosed := func() {
		if callerContext.Err() != nil && (!isAdmitting.Load() || getCall(ctx).getRefusal() != nil) {
			endCall(context.Cause(callerContext))
		}
	}
	defer context.AfterFunc(callerContext, endIfClosed)()
	call := &submission{
		service: s, caller: caller, startTime: time.Now(), blocks: map[types.Height]*receiptBlock{},
		areReferencesChecked: request.CheckedRule >= types.ReferenceRule || request.RequiresLocalCheck, refusesOnlyExponents: request.ReferencesChecked,
		requiresLocalCheck: request.RequiresLocalCheck, acceptsMergedResults: request.AcceptsMergedResults, isWatchOnly: request.IsWatchOnly,
		finishedChecks: make(chan *firmCheck), session: s.Bundler.OpenSession(getCall(ctx).connection.name),
	}
	defer call.session.Close()
	for _, key := range caller.firmKeys {
		call.addWindowFirm(key.Signer)
	}
	if !request.OmitFirstOutcomeProofs {
		call.remainingProofCount = maxFirstOutcomeProofs
	}
	if err := call.prepareBatches(ctx, request.Batches); err != nil {
		return err
	}
	var examinedHeight types.Height
	var emitErr error
	for isFirstPass, needsExamination := true, true; len(call.open) > 0; isFirstPass = false {
		_ = getCall(ctx).renewTurn(ctx) // Once ctx has ended, only errors remain to be sent.
		height, changed := s.History.WatchChanges()
		if needsExamination || height != examinedHeight {
			examinedHeight, needsExamination = height, false
			call.examineBatches(ctx, height)
		}
		finished, wakeDelay := call.takeFinishedBatches(ctx)
		isAdmitting.Store(!call.isWatchOnly && slices.ContainsFunc(call.open, (*submittedBatch).awaitsAdmission))
		endIfClosed()
		if emitErr == nil && (isFirstPass || len(finished) > 0) {
			emitErr = emit(call, finished)
		}
		if len(call.open) == 0 || (emitErr != nil && !isAdmitting.Load()) {
			return emitErr
		}
		getCall(ctx).releaseTurn()
		select {
		case <-changed:
		case check := <-call.finishedChecks:
			call.recordFinishedChecks(check)
			needsExamination = true
		case <-call.session.WatchDrops():
			needsExamination = true
		case <-time.After(wakeDelay):
		case <-ctx.Done():
		}
	}
	return nil
}

// examineBatches advances each undecided batch, given that the history has reached height.
func (c *submission) examineBatches(ctx context.Context, height types.Height) {
	c.startReferenceChecks(ctx, c.open)
	var committed []*submittedBatch
	for _, batch := range c.open {
		_ = getCall(ctx).renewTurn(ctx) // It fails only once ctx has ended, and runStep then does nothing.
		batch.runStep(ctx, func() error { return c.examineBatch(ctx, batch, height) })
		if !batch.isDecided() && batch.position.Height != 0 {
			committed = append(committed, batch)
		}
	}
	// Each block is read once, and the latest first, while it is still in memory.
	slices.SortFunc(committed, func(left, right *submittedBatch) int {
		return cmp.Or(cmp.Compare(right.position.Height, left.position.Height), cmp.Compare(left.position.Index, right.position.Index))
	})
	var block *history.Block
	for index, batch := range committed {
		batch.runStep(ctx, func() (err error) {
			if block == nil || block.GetHeight() != batch.position.Height {
				block = nil // It must not stay in memory during the wait for a turn.
				if block, err = c.readBlock(ctx, batch.position.Height); err != nil {
					return err
				}
			}
			if merged := c.selectMergeableBatches(committed[index:], block); len(merged) > 0 {
				c.proveMergedBatches(merged, block)
				return nil
			}
			return c.proveBatch(ctx, batch, block, int(batch.position.Index))
		})
	}
}

// runStep decides an undecided batch with the error of step, if there is one.
func (b *submittedBatch) runStep(ctx context.Context, step func() error) {
	if !b.isDecided() && ctx.Err() == nil {
		// An error after the timeout may be caused by it, and the outcome is then unknown.
		if err := step(); ctx.Err() == nil {
			b.err = err
		}
	}
}

func (c *submission) examineBatch(ctx context.Context, batch *submittedBatch, height types.Height) error {
	// This is the usual end of an admitted batch, and needs no check.
	if batch.ticket != nil && c.findPosition(batch, height) {
		return nil
	}
	err := c.checkBatch(ctx, batch.Batch)
	if err == nil && batch.ticket != nil {
		err = batch.ticket.GetDropCause()
	} else if err == nil && !c.isWatchOnly {
		err = c.admitBatch(ctx, batch)
	}
	batch.isEarly = errors.Is(err, chain.ErrBatchEarly)
	if err == nil || (batch.isEarly && batch.CheckedHeight <= height+maxAwaitedLag) {
		return nil
	}
	// The lookup follows the check, so a batch that commits between the two is found, not refused.
	if c.findPosition(batch, height) {
		return nil
	}
	if overload, isOverloaded := errors.AsType[*mempool.OverloadedError](err); isOverloaded {
		return &apiError{code: codeOverloaded, message: err.Error(), retryDelay: overload.RetryAfter}
	}
	if unattested, isUnattested := errors.AsType[*bundler.AttestationError](err); isUnattested {
		return c.convertAttestationError(batch, unattested)
	}
	switch {
	case batch.isEarly:
		return c.newEarlyError(batch)
	case errors.Is(err, bundler.ErrQueueFull):
		return errQueueFull
	case errors.Is(err, types.ErrMalformed):
		return newError(codeLimitExceeded, "a bundle cannot hold the batch with the attestations of its firms: %v", err)
	case errors.Is(err, chain.ErrOtherBranch):
		return newError(codeOtherBranch, "%v; this node submitted no row. Unless the signer took a wrong hash, the chain has forked", err)
	case errors.Is(err, chain.ErrUnattested):
		return newError(codeNodeBehind, "the validators changed during admission: %v; retry", err)
	case errors.Is(err, chain.ErrBatchExpired):
		return c.resolveInadmissibleBatch(ctx, batch, newError(codeBatchExpired, "%v", err))
	case errors.Is(err, chain.ErrUnauthorized):
		return c.resolveInadmissibleBatch(ctx, batch, newError(codeUnauthorizedSigner, "%v", err))
	default:
		return err
	}
}

// findPosition reports whether batch is committed, and sets its position if that is at most at height.
func (c *submission) findPosition(batch *submittedBatch, height types.Height) bool {
	position, isCommitted := c.State.FindBatch(batch.ID)
	if isCommitted && position.Height <= height {
		batch.position = position
	}
	return isCommitted
}

func (c *submission) newEarlyError(batch *submittedBatch) error {
	return newError(codeNodeBehind, "checked height %d is above the node's height %d", batch.CheckedHeight, c.History.GetHeight())
}

// takeFinishedBatches removes the batches whose result can be sent, and returns the delay after which
// to call again even if the history does not change.
func (c *submission) takeFinishedBatches(ctx context.Context) (finished []*submittedBatch, wakeDelay time.Duration) {
	wakeDelay = zuvarov1.MaxSubmitTimeout
	for height, block := range c.blocks {
		if block.isConfirmed() {
			continue
		}
		if confirm, retryDelay := c.History.FindConfirm(height); confirm != nil {
			block.Confirm = *confirm
		} else if block.Successor = c.History.FindSuccessor(height); block.Successor == nil {
			wakeDelay = min(wakeDelay, retryDelay)
		}
	}
	elapsed, isTimedOut := time.Since(c.startTime), ctx.Err() != nil
	c.open = slices.DeleteFunc(c.open, func(batch *submittedBatch) bool {
		switch {
		case batch.isDecided() && !slices.ContainsFunc(batch.receiptHeights, c.isUnconfirmed):
		case isTimedOut:
			*batch = submittedBatch{Batch: batch.Batch, requestIndex: batch.requestIndex, err: errOutcomeUnknown}
		case batch.isEarly && elapsed >= c.getCatchUpTimeout():
			batch.err = c.newEarlyError(batch)
		case batch.isEarly:
			wakeDelay = min(wakeDelay, c.getCatchUpTimeout()-elapsed)
			return false
		default:
			return false
		}
		if batch.err == nil {
			c.metrics.outcomeCount.Add(float64(batch.GetRowCount()))
			c.metrics.receiptLatency.Observe(elapsed.Seconds())
		}
		if batch.ticket == nil && batch.Batch != nil {
			c.session.CancelReservation(batch.Batch)
		}
		if !batch.isMerged {
			finished = append(finished, batch)
		}
		return true
	})
	return finished, wakeDelay
}

func (c *submission) isUnconfirmed(height types.Height) bool { return !c.blocks[height].isConfirmed() }

var errOutcomeUnknown = newError(codeOutcomeUnknown,
	"no receipt before the timeout or shutdown; the batch may still execute, so send the same bytes again to any node")
