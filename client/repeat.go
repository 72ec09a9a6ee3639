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

const (
	// maxReceiptRequestRows keeps a GetReceipts response near one megabyte.
	maxReceiptRequestRows = 1024
	// receiptReadTime is the time allowed to a node for reading the blocks of one GetReceipts request.
	receiptReadTime = time.Second
	// maxReceiptRequests bounds the GetReceipts requests in flight, which read a node's disk.
	maxReceiptRequests = 16
)

var errNoIndexAccess = errors.New("the client holds no key with which to look up this row's reference")

// resolveUsedReferences answers entries with the verified first outcomes of their references.
func (r *round) resolveUsedReferences(entries []*entry) {
	rowsByFirm := map[*firm][]*row{}
	for _, e := range entries {
		for index := range e.rows {
			if row := &e.rows[index]; row.firstUse.Height != 0 {
				rowsByFirm[row.firm] = append(rowsByFirm[row.firm], row)
			}
		}
	}
	firstResults := r.fetchFirstResults(rowsByFirm)
	for _, e := range entries {
		r.finishEntry(e, e.compareWithFirstResults(firstResults))
	}
}

// fetchFirstResults returns the result at each row's firstUse, or StatusUnknown if no node proved it.
func (r *round) fetchFirstResults(rowsByFirm map[*firm][]*row) map[*row]Result {
	type chunk struct {
		rows    []*row
		results []Result
		err     error
	}
	chunks, chunkCount := make(chan chunk), 0
	for f, firmRows := range rowsByFirm {
		slices.SortFunc(firmRows, func(a, b *row) int { return a.firstUse.Compare(b.firstUse) })
		for rows := range slices.Chunk(firmRows, maxReceiptRequestRows) {
			chunkCount++
			go func() {
				results, err := r.fetchReceipts(r.ctx, f, rows)
				chunks <- chunk{rows: rows, results: results, err: err}
			}()
		}
	}
	firstResults := map[*row]Result{}
	for range chunkCount {
		answer := <-chunks
		for index, row := range answer.rows {
			if answer.err == nil {
				firstResults[row] = answer.results[index]
			} else {
				firstResults[row] = Result{Status: StatusUnknown, Err: fmt.Errorf("get the receipt of a used reference: %w", answer.err)}
			}
		}
	}
	return firstResults
}

// fetchReceipts gets and verifies the outcome at the firstUse of each of f's rows.
func (c *Client) fetchReceipts(ctx context.Context, f *firm, rows []*row) ([]Result, error) {
	if c.receiptRequests.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer c.receiptRequests.Release(1)
	message, references := &zuvarov1.GetReceiptsRequest{}, make([]string, len(rows))
	for index, row := range rows {
		message.Positions = append(message.Positions, convertPosition(row.firstUse))
		references[index] = row.transfer.Reference
	}
	return request[[]Result]{
		getCandidates: func() []*node { return c.getReceiptNodes(f, rows[0].firstUse.Height) },
		workTime:      receiptReadTime * time.Duration(len(rows)) / maxReceiptRequestRows,
		send: func(ctx context.Context, n *node) ([]Result, error) {
			call := connect.NewRequest(message)
			if err := n.addCredentials(call.Header(), c.chainID, f.FirmKey); err != nil {
				return nil, err
			}
			response, err := n.Ledger.GetReceipts(ctx, call)
			if err != nil {
				return nil, demoteRefusal(n.convertError(err))
			}
			return c.verifyReceipts(ctx, n, response.Msg, f.signer.Firm, references)
		},
	}.fetchAnswer(ctx, c.pool)
}

// getReceiptNodes returns the nodes that f trusts, and then the others. Each height starts at another
// trusted node, so that one node decodes and caches its block, and the entry node does not decode them all.
func (c *Client) getReceiptNodes(f *firm, height types.Height) []*node {
	nodes := moveToFront(c.pool.nodes, func(n *node) bool { return n.isTrustedBy(f.Firm) })
	first, trustedCount := int(height%types.Height(len(f.trustedNodes))), len(f.trustedNodes)
	return slices.Concat(nodes[first:trustedCount], nodes[:first], nodes[trustedCount:])
}

// verifyReceipts checks that response proves, for each of references, the one outcome that uses it.
func (c *Client) verifyReceipts(ctx context.Context, n *node, response *zuvarov1.GetReceiptsResponse, firmID types.FirmID, references []string) ([]Result, error) {
	if len(response.GetProofs()) != len(references) || len(response.GetBlocks()) > len(references) {
		return nil, fmt.Errorf("%w: %d proofs and %d blocks for %d positions", verify.ErrInvalid, len(response.GetProofs()), len(response.GetBlocks()), len(references))
	}
	results, err := c.verifyResults(ctx, n, response.GetBlocks(), response.GetProofs()...)
	for index := range results {
		if outcome := results[index].GetOutcome(); outcome.Firm != firmID || outcome.GetReference() != references[index] || !outcome.Status.UsesReference() {
			return nil, fmt.Errorf("%w: the outcome at %v does not use reference %q", verify.ErrInvalid, response.GetProofs()[index].GetPosition(), references[index])
		}
	}
	return results, err
}

// compareWithFirstResults returns the first results if the whole entry repeats them. If any used
// reference has other content, the entry can never execute, and every row is refused.
func (e *entry) compareWithFirstResults(firstResults map[*row]Result) []Result {
	results := e.newResults()
	var conflict, failure error
	var groupStart types.Position
	for index := range e.rows {
		row := &e.rows[index]
		first, isUsed := firstResults[row]
		switch {
		case row.firm == nil:
			first = Result{Status: StatusUnknown, Err: errNoIndexAccess}
		case isUsed && !first.HasReceipt():
			failure = first.Err
		case isUsed:
			field := e.getExpectedOutcome(index).FindDifferingField(first.GetOutcome())
			start := types.Position{Height: first.Height, Index: first.Index - uint32(index)}
			if field == "" && groupStart.Height != 0 && start != groupStart {
				field = "group"
			}
			if first.IsRepeat, groupStart = e.isRepeat(first.Height), start; field != "" {
				conflict = &ConflictError{Reference: row.transfer.Reference, Field: field, First: first}
				first = Result{Status: StatusRefused, Err: conflict}
			}
		}
		results[index] = first
	}
	if conflict == nil && failure == nil {
		conflict = e.findPartialRepeat(results)
	}
	for index := range results {
		if conflict != nil && results[index].Status != StatusRefused {
			results[index] = Result{Status: StatusRefused, Err: fmt.Errorf("group is refused: %w", conflict)}
		} else if conflict == nil && failure != nil {
			results[index] = Result{Status: StatusUnknown, Err: failure}
		}
	}
	return results
}

// findPartialRepeat returns a conflict if some rows repeat a group whose other rows are not this entry's.
func (e *entry) findPartialRepeat(results []Result) error {
	if !slices.ContainsFunc(results, func(result Result) bool { return result.Status == "" }) {
		return nil
	}
	index := slices.IndexFunc(results, func(result Result) bool { return result.HasReceipt() })
	return &ConflictError{Reference: e.rows[index].transfer.Reference, Field: "group", First: results[index]}
}
