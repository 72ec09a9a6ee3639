package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FindFirstUses submits nothing. For each of transfers it returns the verified first result of the firm's use of that reference, or else
// of a lookalike for the same accounts and amount. That is the zero Result if there is none, and StatusUnknown if no node proved it.
// In a transfer without an asset, the CreditFirm of its options stands for any account of that firm, a MessageHash for any debit account
// and, without a CreditFirm, any credit account; and a failed lookalike does not count.
func (c *Client) FindFirstUses(ctx context.Context, firmName string, transfers []types.Transfer) ([]Result, error) {
	rows, err := c.locateTransfers(ctx, firmName, transfers)
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	results, err := c.fetchRowResults(ctx, rows[0].firm, rows)
	if err != nil {
		return nil, err
	}
	var undecidedIndexes []int
	for index, r := range rows {
		// The receipt of a probable use can show another payment. One that has timed out shows that no block can be read.
		first := results[index].GetOutcome()
		if r.isUseUnconfirmed && ((first == nil && !errors.Is(results[index].Err, ErrTimeout)) || (first != nil && mayHideUse(first, &r.transfer))) {
			undecidedIndexes = append(undecidedIndexes, index)
			results[index] = Result{Status: StatusUnknown, Err: fmt.Errorf("the index could not read the lookalikes of reference %q in time; try again", r.transfer.Reference)}
		}
	}
	confirmedIndexes := c.confirmUses(ctx, rows, undecidedIndexes)
	confirmedResults, err := c.fetchRowResults(ctx, rows[0].firm, selectRows(rows, confirmedIndexes))
	if err != nil {
		return nil, err
	}
	for offset, index := range confirmedIndexes {
		results[index] = confirmedResults[offset]
	}
	return results, nil
}

func selectRows(rows []*row, indexes []int) []*row {
	selected := make([]*row, len(indexes))
	for offset, index := range indexes {
		selected[offset] = rows[index]
	}
	return selected
}

// confirmUses asks again about the rows at indexes, and returns the indexes whose answers are now confirmed. An index reads blocks for
// a limited time, so each round omits the confirmed rows, and one that confirms none is followed by one with half as many.
func (c *Client) confirmUses(ctx context.Context, rows []*row, indexes []int) (confirmedIndexes []int) {
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	for count := len(indexes); min(count, len(indexes)) > 0; {
		count = min(count, len(indexes))
		asked, previousCount := indexes[:count], len(confirmedIndexes)
		if c.locateFirstUses(ctx, rows[0].firm, selectRows(rows, asked)) != nil {
			break // The results of the remaining rows have the cause.
		}
		indexes = indexes[count:]
		for _, index := range asked {
			if rows[index].isUseUnconfirmed {
				indexes = append(indexes, index)
			} else {
				confirmedIndexes = append(confirmedIndexes, index)
			}
		}
		if len(confirmedIndexes) == previousCount {
			count /= 2
		}
	}
	return confirmedIndexes
}

// CheckUses is FindFirstUses without receipts: it reports for each of transfers whether the trusted indexes have a use.
// That includes a probable one whose block they cannot read in time, which for a transfer without an asset is any lookalike.
func (c *Client) CheckUses(ctx context.Context, firmName string, transfers []types.Transfer) ([]bool, error) {
	rows, err := c.locateTransfers(ctx, firmName, transfers)
	return listUseFlags(rows), err
}

func listUseFlags(rows []*row) []bool {
	isUsed := make([]bool, len(rows))
	for index, r := range rows {
		isUsed[index] = isUsedPosition(r.firstUse)
	}
	return isUsed
}

// locateTransfers returns a row with its firstUse for each of transfers.
func (c *Client) locateTransfers(ctx context.Context, firmName string, transfers []types.Transfer) ([]*row, error) {
	f, err := c.getKeyedFirm(firmName)
	if err != nil || len(transfers) == 0 {
		return nil, err
	}
	rows, values := make([]*row, len(transfers)), make([]row, len(transfers))
	for index, transfer := range transfers {
		if err := types.ValidateReference(transfer.Reference); err != nil {
			return nil, err
		}
		values[index] = row{firm: f, transfer: transfer}
		rows[index] = &values[index]
	}
	callCtx, cancel := c.newCallContext(ctx)
	defer cancel()
	if err := c.locateFirstUses(callCtx, f, rows); err != nil {
		return nil, err
	}
	return rows, nil
}

// GetTransfersAt is GetTransferAt for many positions to which the firm is party. It asks each node once, and a node refuses
// a whole request for one position that the key may not read. A result that no node proved has StatusUnknown.
func (c *Client) GetTransfersAt(ctx context.Context, firmName string, positions []types.Position) ([]Result, error) {
	f, err := c.getKeyedFirm(firmName)
	if err != nil {
		return nil, err
	}
	rows := make([]*row, len(positions))
	for index, position := range positions {
		rows[index] = &row{firm: f, firstUse: position, isPositionOnly: true}
	}
	slices.SortFunc(rows, func(a, b *row) int { return a.firstUse.Compare(b.firstUse) })
	resultsByPosition := make(map[types.Position]Result, len(rows))
	for requestRows := range splitReceiptRequests(rows, func(r *row) types.Height { return r.firstUse.Height }) {
		callCtx, cancel := c.newCallContext(ctx)
		results, err := c.newReceiptRequest(f, requestRows).runPass(callCtx, c.pool)
		if cancel(); err != nil {
			results = slices.Repeat([]Result{{Status: StatusUnknown, Err: err}}, len(requestRows))
		}
		for index, r := range requestRows {
			resultsByPosition[r.firstUse] = results[index]
		}
		if errors.Is(err, ErrTimeout) || ctx.Err() != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
	}
	results := make([]Result, len(positions))
	for index, position := range positions {
		results[index] = resultsByPosition[position]
	}
	return results, nil
}

func (c *Client) getKeyedFirm(name string) (*firm, error) {
	if f := c.firms[name]; f != nil {
		return f, nil
	}
	return nil, fmt.Errorf("the client has no key for firm %q", name)
}

// fetchRowResults returns the result at the firstUse of each of rows, or the zero Result if it has none.
func (c *Client) fetchRowResults(ctx context.Context, f *firm, rows []*row) ([]Result, error) {
	usedRows := slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return !isUsedPosition(r.firstUse) })
	received := make(chan map[*row]Result, 1)
	go func() { received <- c.fetchFirstResults(time.Now(), map[*firm][]*row{f: usedRows}) }()
	select {
	case firstResults := <-received:
		results := make([]Result, len(rows))
		for index, r := range rows {
			results[index] = firstResults[r]
		}
		return results, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// getLookupQuery returns the query for a transfer of a submission or of FindFirstUses.
func getLookupQuery(transfer *types.Transfer) types.ReferenceQuery {
	switch {
	case transfer.Asset != types.Asset{}:
	case !transfer.Options.GetFields().MessageHash.IsZero():
		return types.ReferenceQuery{Reference: transfer.Reference, Terms: transfer.GetAmountTerms(*cmp.Or(transfer.Options.GetFields().CreditFirm, new(types.AnyPayee)))}
	case transfer.GetPayeeTerms() != 0:
		return types.ReferenceQuery{Reference: transfer.Reference, Terms: transfer.GetPayeeTerms()}
	}
	return transfer.GetReferenceQuery()
}

// FindFirstAction returns the action with which the firm has used exactly reference and the time of its block, or nil.
func (c *Client) FindFirstAction(ctx context.Context, firmName, reference string) (action.Action, types.Time, error) {
	uses, err := c.FindFirstUses(ctx, firmName, []types.Transfer{{Reference: reference}})
	if err != nil {
		return nil, 0, err
	}
	first := uses[0].GetOutcome()
	if first == nil || first.Action == nil || first.GetReference() != reference {
		return nil, 0, uses[0].Err
	}
	message := &zuvarov1.GetReceiptsRequest{Positions: []*zuvarov1.Position{convertPosition(uses[0].getPosition())}, IsCompact: true, IncludePayloads: true}
	payload, err := RunAuthorizedRead(ctx, c, historyReadTime, message,
		func(ctx context.Context, services Services, call *connect.Request[zuvarov1.GetReceiptsRequest]) ([]byte, error) {
			response, err := unwrapResponse(services.Ledger.GetReceipts(ctx, call))
			if err != nil {
				return nil, err
			}
			return findPayload(&uses[0], response)
		})
	if err != nil {
		return nil, 0, err
	}
	value, _ := action.Decode(payload) // A payload that does not decode is no action.
	return value, uses[0].outcomes.Confirmation.NextContext.ParentTime, nil
}
