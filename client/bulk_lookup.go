package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxSingleLookups bounds the GetTransfer calls that one GetTransfers has in flight. Up to that many references need nothing else.
const maxSingleLookups = 16

// GetTransfers is GetTransfer for each of references. A failed lookup gives StatusUnknown, with the error in Err.
// For a firm whose key the client holds, a node reads each block once and not once for each reference.
func (c *Client) GetTransfers(ctx context.Context, firmName string, references []string) []Result {
	results := make([]Result, len(references))
	if f := c.firms[firmName]; f != nil && len(references) > maxSingleLookups {
		c.findPlainTransfers(ctx, f, references, results)
	}
	var lookups errgroup.Group
	lookups.SetLimit(maxSingleLookups)
	for index, reference := range references {
		if results[index].Status == "" {
			lookups.Go(func() (err error) {
				if results[index], err = c.GetTransfer(ctx, firmName, reference); err != nil {
					results[index] = Result{Status: StatusUnknown, Err: err}
				}
				return nil
			})
		}
	}
	_ = lookups.Wait() // Each result has its own error.
	return results
}

// findPlainTransfers sets the result of each reference that the index of f shows as unused, or as used by a transfer outside any group.
func (c *Client) findPlainTransfers(ctx context.Context, f *firm, references []string, results []Result) {
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	queries := make([]types.Transfer, len(references))
	for index, reference := range references {
		queries[index].Reference = reference
	}
	firstResults, err := c.FindFirstUses(ctx, f.Firm, queries)
	if err != nil {
		return // The single lookups report the cause, and need no index of a quorum.
	}
	for index, first := range firstResults {
		switch outcome := first.GetOutcome(); {
		case first.Status == "" && f.earlierReferences.CheckUnused(types.ReferenceQuery{Reference: references[index]}) == nil:
			results[index] = Result{Status: StatusUnknown, Err: ErrNotFound}
		case outcome != nil && outcome.Kind == types.TransferOutcome && outcome.GroupSize == 0 && outcome.GetReference() == references[index]:
			results[index] = first
		}
	}
	if err := c.FindEnds(ctx, results); err != nil {
		for index := range results {
			if results[index].IsOpen() {
				results[index] = Result{}
			}
		}
	}
}

// locateFirstUses sets firstUse of each of rows, as of the current height.
func (c *Client) locateFirstUses(ctx context.Context, f *firm, rows []*row) error {
	if err := c.fetchCurrentCommit(ctx, c.getQuorum(f.Firm)); err != nil {
		return err
	}
	return c.locateUsesUpTo(ctx, f, rows, c.chain.getHeight())
}

// CheckRecentUses reports for each of references whether the firm has used it. It saves the round trips that make CheckUses current, so it can miss
// the latest quarter of a reference window, as far as the answering nodes lag.
func (c *Client) CheckRecentUses(ctx context.Context, firmName string, references []string) ([]bool, error) {
	f, err := c.getKeyedFirm(firmName)
	if err != nil {
		return nil, err
	}
	rows := make([]*row, len(references))
	for index, reference := range references {
		if err := types.ValidateReference(reference); err != nil {
			return nil, err
		}
		rows[index] = &row{firm: f, transfer: types.Transfer{Reference: reference}}
	}
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	err = c.locateUsesUpTo(ctx, f, rows, 0)
	return listUseFlags(rows), err
}

// locateUsesUpTo sets firstUse of each of rows, as of height or later.
func (c *Client) locateUsesUpTo(ctx context.Context, f *firm, rows []*row, height types.Height) error {
	for chunk := range slices.Chunk(rows, zuvarov1.MaxReferences) {
		for pending := slices.Clone(chunk); len(pending) > 0; pending = slices.DeleteFunc(pending, func(r *row) bool { return !r.isUndecided }) {
			if _, err := c.checkReferences(ctx, f, pending, height); err != nil {
				return err
			}
		}
	}
	return nil
}
