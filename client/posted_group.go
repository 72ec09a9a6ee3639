package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// isUsedBy reports whether outcome uses the reference of the row, or of a transfer that it posts. The caller compares the firm.
func (r *row) isUsedBy(outcome *types.Outcome, context *types.Context) bool {
	return r.transfer.GetReferenceQuery().IsUsedInBlock(outcome, context) ||
		slices.ContainsFunc(r.postedTransfers, func(transfer types.Transfer) bool {
			return transfer.GetReferenceQuery().IsUsedInBlock(outcome, context)
		})
}

// takeAnswer sets firstUse or isUndecided from the answers at offset: that for the row, and one for each transfer that
// it posts. The first that is not "unused" counts. It returns the offset of the next row.
func (r *row) takeAnswer(answer *indexAnswer, offset int) (nextOffset int) {
	nextOffset = offset + 1 + len(r.postedTransfers)
	for index := offset; index < nextOffset; index++ {
		r.firstUse, r.isUndecided = answer.firstUses[index], answer.isUndecided != nil && answer.isUndecided[index]
		if r.firstUse.Height != 0 || r.isUndecided {
			break
		}
	}
	return nextOffset
}

// needsGroupLookup reports whether first, the result at firstUse, may belong to a group that ended later.
func (r *row) needsGroupLookup(first Result) bool {
	if !first.HasReceipt() {
		return false
	}
	// A post has StatusSettled if its group settled at once, and always in protocol 1.
	outcome := first.GetOutcome()
	return outcome.Status.IsInterim() || (r.transfer.Amount > 0 && outcome.Action != nil && outcome.Status == types.StatusSettled) ||
		(len(r.postedTransfers) > 0 && outcome.MayBeProtocol1Post(first.getContext()))
}

func (e *entry) needsGroupLookup(firstResults map[*row]Result) bool {
	for index := range e.rows {
		if r := &e.rows[index]; r.needsGroupLookup(firstResults[r]) {
			return true
		}
	}
	return false
}

// resolveInterimResults replaces each first result of e that is the post of a group by that of the group's end, if it has one.
// A group that has paid must not read as pending. A repeated post keeps its receipt, and gets only the status.
// It reports whether a lookup succeeded.
func (j *job) resolveInterimResults(ctx context.Context, e *entry, firstResults map[*row]Result) (hasProgress bool) {
	for index := range e.rows {
		r := &e.rows[index]
		first := firstResults[r]
		if !r.needsGroupLookup(first) {
			continue
		}
		latest, err := j.GetTransfer(ctx, r.firm.Firm, first.GetOutcome().GetReference())
		switch {
		case err != nil:
			first = Result{Status: StatusUnknown, Err: fmt.Errorf("get the state of the group that was posted with reference %q: %w", first.GetOutcome().GetReference(), err)}
		case r.transfer.Amount == 0:
			first.Status, first.hasGroupStatus = latest.Status, true
		case latest.HasReceipt() && latest.GetOutcome().MayBeProtocol1Post(latest.getContext()):
			first.Status = types.StatusApplied.String() // "settled" would read as paid.
		default:
			first = j.selectGroupRow(ctx, r, latest)
		}
		firstResults[r], hasProgress = first, hasProgress || first.HasReceipt()
	}
	return hasProgress
}

// selectGroupRow returns the result with the transfer of r in the group that starts at first, or first if there is none.
// The rows of a posted group share their reference.
func (j *job) selectGroupRow(ctx context.Context, r *row, first Result) Result {
	outcome := first.GetOutcome()
	if outcome.Transfer == r.transfer || outcome.GetReference() != r.transfer.Reference {
		return first
	}
	for offset := uint32(1); offset < uint32(outcome.GroupSize); offset++ {
		later, err := j.GetTransferAt(ctx, types.Position{Height: first.Height, Index: first.Index + offset})
		if err != nil {
			return Result{Status: StatusUnknown, Err: fmt.Errorf("get row %d of the group that was posted with reference %q: %w", offset, r.transfer.Reference, err)}
		}
		if later.GetOutcome().Transfer == r.transfer {
			return later
		}
	}
	return first
}
