package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxEndReferences keeps a FindEnds request of the longest references below a proxy's usual limit.
const maxEndReferences = 4096

// fetchEnds returns the verified end of each of the firm's references that has one, or StatusUnknown if no node proved it.
// The other references have none up to height, nor when the call began.
func (w *endWatcher) fetchEnds(ctx context.Context, references []string) (ends map[string]Result, height types.Height, err error) {
	c, f := w.client, w.firm
	var rows []*row
	height = noHeightLimit
	for chunk := range slices.Chunk(references, maxEndReferences) {
		response, err := w.locateEnds(ctx, chunk)
		if err != nil {
			return nil, 0, err
		}
		for _, end := range response.GetEnds() {
			rows = append(rows, &row{firm: f, transfer: types.Transfer{Reference: chunk[end.GetReferenceIndex()]}, firstUse: parsePosition(end.GetPosition())})
		}
		height = min(height, types.Height(response.GetHeight()))
	}
	ends = make(map[string]Result, len(rows))
	for r, end := range c.fetchFirstResults(time.Now(), map[*firm][]*row{f: rows}) {
		if end.HasReceipt() && !isEndOf(&end, f, r.transfer.Reference) {
			end = Result{Status: StatusUnknown, Err: fmt.Errorf("%w: an index names %v as the end of reference %q", verify.ErrInvalid, r.firstUse, r.transfer.Reference)}
		}
		ends[r.transfer.Reference] = end
	}
	return ends, height, nil
}

// locateEnds returns the answer of a quorum. An absent end has no proof, so a single other firm could hide one.
func (w *endWatcher) locateEnds(ctx context.Context, references []string) (*zuvarov1.FindEndsResponse, error) {
	c, f := w.client, w.firm
	message := &zuvarov1.FindEndsRequest{Firm: f.Firm, References: references}
	return readAuthorizedState(ctx, c, f.Firm, historyReadTime, func(ctx context.Context, n *node) (*zuvarov1.FindEndsResponse, error) {
		response, err := callAuthorized(ctx, c, n, n.Ledger.FindEnds, message)
		if c.isMissingCall(err) {
			response, err = c.findEndsByLookup(ctx, n, message)
		}
		for _, end := range response.GetEnds() {
			if int(end.GetReferenceIndex()) >= len(references) || end.GetPosition().GetHeight() == 0 {
				return nil, fmt.Errorf("%w: the end of reference %d of %d has position %v", verify.ErrInvalid, end.GetReferenceIndex(), len(references), end.GetPosition())
			}
			end.IsUnconfirmed = false // Its receipt confirms it.
		}
		return response, err
	})
}

func isEndOf(result *Result, f *firm, reference string) bool {
	outcome := result.GetOutcome()
	return outcome.Firm == f.signer.Firm && outcome.GetReference() == reference && outcome.Kind != types.ActionOutcome &&
		outcome.Status.UsesReference() && !outcome.Status.IsInterim()
}

// replaceByEnd returns end as the result of the submission of r, or r if end has no receipt.
func (r Result) replaceByEnd(end Result) Result {
	if !end.HasReceipt() {
		return r
	}
	end.IsRepeat = r.IsRepeat
	return end
}

// mayHaveEnd reports whether first, the result at firstUse, may belong to an instruction that ended later.
func (r *row) mayHaveEnd(first Result) bool {
	if !first.HasReceipt() {
		return false
	}
	// A posted group has StatusSettled if it settled at once, and always in protocol 1.
	outcome := first.GetOutcome()
	return outcome.Status.IsInterim() || (r.transfer.Amount > 0 && outcome.Action != nil && outcome.Status == types.StatusSettled) ||
		(r.post != nil && outcome.MayBeProtocol1Post(first.getContext()))
}

func (e *entry) mayHaveEnd(firstResults map[*row]Result) bool {
	for index := range e.rows {
		if r := &e.rows[index]; r.mayHaveEnd(firstResults[r]) {
			return true
		}
	}
	return false
}

// fetchRowEnds returns the ends of the first results of entries, because a row that has paid must not read as waiting. It replaces
// a first result by StatusUnknown if it cannot tell, and by the end if only that shows the content to compare.
func (j *job) fetchRowEnds(entries []*entry, firstResults map[*row]Result) map[*row]Result {
	rowsByFirm, references := map[*firm][]*row{}, map[*firm][]string{}
	for _, e := range entries {
		for index := range e.rows {
			if r, first := &e.rows[index], firstResults[&e.rows[index]]; r.mayHaveEnd(first) {
				rowsByFirm[r.firm], references[r.firm] = append(rowsByFirm[r.firm], r), append(references[r.firm], first.GetOutcome().GetReference())
			}
		}
	}
	rowEnds := map[*row]Result{}
	for f, rows := range rowsByFirm {
		ends, _, err := f.ends.fetchEnds(j.lifetime, references[f])
		for index, r := range rows {
			first, reference := firstResults[r], references[f][index]
			switch end, hasEnded := ends[reference]; {
			case err != nil || end.Err != nil:
				first = Result{Status: StatusUnknown, Err: fmt.Errorf("get the end of reference %q: %w", reference, cmp.Or(err, end.Err))}
			case hasEnded && r.transfer.Amount > 0 && first.GetOutcome().Action != nil:
				first = j.selectLeg(r, end)
			case hasEnded:
				rowEnds[r] = end
			case first.GetOutcome().MayBeProtocol1Post(first.getContext()):
				first.Status = types.StatusApplied.String() // "settled" would read as paid.
			}
			firstResults[r] = first
		}
	}
	return rowEnds
}

// selectLeg returns the result with the transfer of r among the legs that start at first, or first if there is none.
// The legs of a post share their reference.
func (j *job) selectLeg(r *row, first Result) Result {
	outcome := first.GetOutcome()
	if outcome.Kind != types.TransferOutcome || outcome.GroupSize < 2 || hasSameContent(outcome.Transfer, r.transfer) || outcome.GetReference() != r.transfer.Reference {
		return first
	}
	legs, err := j.GetLegs(j.lifetime, r.firm.Firm, r.transfer.Reference)
	if err != nil {
		return Result{Status: StatusUnknown, Err: fmt.Errorf("get the legs that were posted with reference %q: %w", r.transfer.Reference, err)}
	}
	if index := slices.IndexFunc(legs, func(leg Result) bool { return hasSameContent(leg.GetOutcome().Transfer, r.transfer) }); index >= 0 {
		return legs[index]
	}
	return first
}
