package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

var errNoIndexAccess = errors.New("the client holds no key with which to look up this row's reference")

// resolveUsedReferences answers entries with the verified first outcomes of their references.
func (j *job) resolveUsedReferences(entries []*entry) {
	rowsByFirm := map[*firm][]*row{}
	for _, e := range entries {
		for index := range e.rows {
			if row := &e.rows[index]; row.firstUse.Height != 0 {
				rowsByFirm[row.firm] = append(rowsByFirm[row.firm], row)
			}
		}
	}
	deadline, _ := j.ctx.Deadline()
	firstResults := j.fetchFirstResults(deadline.Add(-j.options.Timeout), rowsByFirm)
	entries = slices.DeleteFunc(entries, func(e *entry) bool {
		if e.mayHaveEnd(firstResults) {
			return false
		}
		j.finishEntry(e, e.compareWithFirstResults(firstResults, nil))
		return true
	})
	ends := j.fetchRowEnds(entries, firstResults)
	for _, e := range entries {
		j.finishEntry(e, e.compareWithFirstResults(firstResults, ends))
	}
}

// fetchFirstResults returns the result at each row's firstUse, or StatusUnknown if no node proved it. The timeout starts at startTime.
func (c *Client) fetchFirstResults(startTime time.Time, rowsByFirm map[*firm][]*row) map[*row]Result {
	type chunk struct {
		rows    []*row
		results []Result
	}
	chunks, chunkCount := make(chan chunk), 0
	for f, firmRows := range rowsByFirm {
		slices.SortFunc(firmRows, func(a, b *row) int { return a.firstUse.Compare(b.firstUse) })
		for rows := range splitReceiptRequests(firmRows, func(r *row) types.Height { return r.firstUse.Height }) {
			chunkCount++
			go func() { chunks <- chunk{rows: rows, results: c.fetchReceipts(startTime, f, rows)} }()
		}
	}
	firstResults := map[*row]Result{}
	for range chunkCount {
		answer := <-chunks
		for index, row := range answer.rows {
			firstResults[row] = answer.results[index]
		}
	}
	return firstResults
}

func (c *Client) newReceiptRequest(f *firm, rows []*row) request[[]Result] {
	// A request that has lost a race may outlive the caller's ownership of rows.
	message, claims := &zuvarov1.GetReceiptsRequest{IsCompact: true}, make([]row, len(rows))
	workTime := receiptQueueTime + time.Duration(len(rows))*receiptRowTime
	for index, row := range rows {
		message.Positions, claims[index] = append(message.Positions, convertPosition(row.firstUse)), *row
		message.IncludePayloads = message.IncludePayloads || row.post.hasOptionalFields()
		if index > 0 && row.firstUse.Height != rows[index-1].firstUse.Height {
			workTime += receiptBlockTime
		}
	}
	return request[[]Result]{
		getCandidates: func() []*node { return c.getReceiptNodes(f, rows[0].firstUse.Height) },
		workTime:      workTime, isCostly: true,
		send: func(ctx context.Context, n *node) ([]Result, error) {
			call := connect.NewRequest(message)
			if err := n.addCredentials(call.Header(), c.chainID, f.FirmKey); err != nil {
				return nil, err
			}
			response, err := n.Ledger.GetReceipts(ctx, call)
			if err != nil {
				return nil, err
			}
			return c.verifyReceipts(ctx, n, response.Msg, f.signer.Firm, claims)
		},
	}
}

// getReceiptNodes returns the nodes that f trusts, and then the others. Each height starts at another
// trusted node, so that one node decodes and caches its block, and the entry node does not decode them all.
func (c *Client) getReceiptNodes(f *firm, height types.Height) []*node {
	nodes := moveToFront(c.pool.nodes, func(n *node) bool { return n.isTrustedBy(f.Firm) })
	first, trustedCount := int(height%types.Height(len(f.trustedNodes))), len(f.trustedNodes)
	return slices.Concat(nodes[first:trustedCount], nodes[:first], nodes[trustedCount:])
}

// verifyReceipts returns for each of rows the one outcome that uses its reference, or a lookalike. It returns StatusUnknown if
// response proves that firstUse holds another outcome: that is the fault of an index, and not of n.
func (c *Client) verifyReceipts(ctx context.Context, n *node, response *zuvarov1.GetReceiptsResponse, firmID types.FirmID, rows []row) ([]Result, error) {
	results, err := c.verifyReceiptProofs(ctx, n, response, rows)
	for index, result := range results {
		row := &rows[index]
		if position := result.getPosition(); position != row.firstUse {
			return nil, fmt.Errorf("%w: got the outcome at %v, expected %v", verify.ErrInvalid, position, row.firstUse)
		}
		if outcome := result.GetOutcome(); !row.isPositionOnly && (outcome.Firm != firmID || !row.isUsedBy(outcome, result.getContext())) {
			results[index] = Result{Status: StatusUnknown, Err: fmt.Errorf("an index names %v for reference %q, but that outcome does not use it", row.firstUse, row.transfer.Reference)}
		} else if results[index].hasSameContent, err = row.post.compareWithPayload(&result, response); err != nil {
			return nil, err
		}
	}
	return results, err
}

// verifyReceiptProofs returns one result for each of rows. A node of release 0.4.0 sends separate proofs.
func (c *Client) verifyReceiptProofs(ctx context.Context, n *node, response *zuvarov1.GetReceiptsResponse, rows []row) ([]Result, error) {
	if len(response.GetProofs()) == len(rows) && len(response.GetBlocks()) <= len(rows) {
		return c.verifyResults(ctx, n, response.GetBlocks(), response.GetProofs()...)
	}
	subsets, outcomeCount := map[types.Height]*zuvarov1.OutcomeSubset{}, 0
	for _, subset := range response.GetSubsets() {
		subsets[types.Height(subset.GetBlock().GetHeight())], outcomeCount = subset, outcomeCount+len(subset.GetOutcomes())
	}
	results := make([]Result, len(rows))
	var outcomes *verify.OutcomeRange
	for index := range rows {
		position := rows[index].firstUse
		offset, isFound := slices.BinarySearch(subsets[position.Height].GetIndexes(), position.Index)
		if !isFound || outcomeCount > len(rows) {
			return nil, fmt.Errorf("%w: the answer has %d outcomes for %d positions, expected at most as many, and the one at %v", verify.ErrInvalid, outcomeCount, len(rows), position)
		}
		if index == 0 || position.Height != rows[index-1].firstUse.Height {
			var err error
			if outcomes, err = c.verifyJointOutcomes(ctx, n, subsets[position.Height]); err != nil {
				return nil, err
			}
		}
		results[index] = c.newResult(outcomes, offset)
	}
	return results, nil
}

// compareWithFirstResults returns the first results if the whole entry repeats them. If any used
// reference has other content, the entry can never execute, and every row is refused. The grouping is no content
// for a row that is sent alone, or for a group that is paid in full. Without the receipt of every use, all rows are unknown.
// A first result that has an element in ends is compared, and reported as that end.
func (e *entry) compareWithFirstResults(firstResults, ends map[*row]Result) []Result {
	results := e.newResults()
	var conflict, failure error
	var groupStart types.Position
	ignoresGroup := e.joint == nil || e.isPaidRowByRow(firstResults, ends)
	for index := range e.rows {
		row := &e.rows[index]
		first, isUsed := firstResults[row]
		switch {
		case row.firm == nil:
			first = Result{Status: StatusUnknown, Err: errNoIndexAccess}
		case isUsed && !first.HasReceipt():
			failure = first.Err
		case isUsed:
			expected, paid := e.getExpectedOutcome(index), row.getPaidTransfer(first.GetOutcome())
			if expected.Action == nil {
				expected.Transfer = paid
			}
			field := row.findDifferingField(&expected, &first)
			start := types.Position{Height: first.Height, Index: first.Index - uint32(index)}
			if field == "" && groupStart.Height != 0 && start != groupStart {
				field = "group"
			}
			if field == "group" && ignoresGroup {
				field = ""
			}
			first.IsRepeat, groupStart = e.isRepeat(index, &first) || e.lacksOwnSignature(), start
			if first = first.replaceByEnd(ends[row]); field != "" {
				conflict = &ConflictError{Reference: paid.Reference, Field: field, First: first}
				first = Result{Status: StatusRefused, Err: conflict}
			}
		}
		// An earlier release may have paid the row here, under a narrower rule for lookalikes.
		if row.earlierUseErr != nil && first.Status != StatusSettled {
			conflict = row.addEarlierUse(first)
			first = Result{Status: StatusRefused, Err: conflict}
		}
		results[index] = first
	}
	if conflict == nil && failure == nil {
		conflict = e.findPartialRepeat(results)
	}
	for index, result := range results {
		switch {
		case failure != nil:
			results[index] = Result{Status: StatusUnknown, Err: failure}
		case conflict == nil || result.Status == StatusRefused:
		case result.HasReceipt():
			// The caller must learn of this use too: a new reference for a row that has paid would pay it twice.
			used := &ConflictError{Reference: e.rows[index].transfer.Reference, Field: "group", First: result}
			results[index] = Result{Status: StatusRefused, Err: used}
		default:
			results[index] = Result{Status: StatusRefused, Err: fmt.Errorf("group is refused: %w", conflict)}
		}
	}
	return results
}

// getPaidTransfer returns the row's transfer with the reference of its first use, if that differs only by the apostrophe which
// marks a damaged-looking reference as genuine. A row that was paid before it needed the mark is then still a repeat.
// The row itself must not change, because an open attempt may read it.
func (r *row) getPaidTransfer(first *types.Outcome) types.Transfer {
	transfer := r.transfer
	if unmarked := strings.TrimPrefix(first.GetReference(), "'"); first.Action == nil && unmarked == strings.TrimPrefix(transfer.Reference, "'") {
		if _, mayBeRounded := lookalike.CheckPrecision(unmarked); mayBeRounded || lookalike.CheckDamage(unmarked) != nil {
			transfer.Reference = first.GetReference()
		}
	}
	return transfer
}

// isPaidRowByRow reports whether the transfer of every row has settled, alone or in any group.
func (e *entry) isPaidRowByRow(firstResults, ends map[*row]Result) bool {
	for index := range e.rows {
		r := &e.rows[index]
		if latest := firstResults[r].replaceByEnd(ends[r]); latest.Status != StatusSettled || !hasSameContent(latest.GetOutcome().Transfer, r.getPaidTransfer(latest.GetOutcome())) {
			return false
		}
	}
	return true
}

// findPartialRepeat returns a conflict if some rows repeat a group whose other rows are not this entry's.
func (e *entry) findPartialRepeat(results []Result) error {
	if !slices.ContainsFunc(results, func(result Result) bool { return result.Status == "" }) {
		return nil
	}
	index := slices.IndexFunc(results, func(result Result) bool { return result.HasReceipt() })
	return &ConflictError{Reference: e.rows[index].transfer.Reference, Field: "group", First: results[index]}
}
