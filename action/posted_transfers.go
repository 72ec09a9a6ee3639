package action

import "github.com/zuvaro-exchange-union/zuvaro/types"

// GetTransfer returns the transfer that r makes when its group, posted with reference, settles.
func (r GroupRow) GetTransfer(reference string) types.Transfer {
	return types.Transfer{Debit: r.Debit, Credit: r.Credit, Amount: r.Amount, Asset: r.Asset, Reference: reference}
}

func listTransfers(rows []GroupRow, reference string, options types.RowOptions) []types.Transfer {
	transfers := make([]types.Transfer, len(rows))
	for index, row := range rows {
		transfers[index] = row.GetTransfer(reference)
		transfers[index].Options = options
	}
	return transfers
}

// decodePost returns the action of body if that is a valid PostGroup or PostInstruction, and otherwise nil.
func decodePost(body *types.BatchBody) Action {
	if kind := getKind(body.Action); body.Kind == types.ActionBatch && (kind == postGroupKind || kind == postInstructionKind) {
		if value, err := Decode(body.Action); err == nil {
			return value
		}
	}
	return nil
}

// ListPostedTransfers returns the transfers of the PostGroup or PostInstruction of body, or nil if it is another batch.
// The lookalike rule holds for each of them, besides the action itself.
func ListPostedTransfers(body *types.BatchBody) []types.Transfer {
	switch post := decodePost(body).(type) {
	case *PostGroup:
		return listTransfers(post.Rows, body.ActionReference, types.RowOptions{})
	case *PostInstruction:
		return post.ListTransfers(body.ActionReference)
	}
	return nil
}

// FindTradeReference returns the second reference that body uses if it posts a side of a trade.
func FindTradeReference(body *types.BatchBody) (reference string, isFound bool) {
	if post, isPost := decodePost(body).(*PostInstruction); isPost && post.TradeID != "" {
		return types.GetTradeReference(post.Counterparty, post.TradeID), true
	}
	return "", false
}

// AppendRowQueries appends the query of the row of body at index, then one for each transfer that it posts, and last that of its
// trade reference.
func AppendRowQueries(queries []types.ReferenceQuery, body *types.BatchBody, index int) []types.ReferenceQuery {
	queries = append(queries, body.GetRowQuery(index))
	for _, transfer := range ListPostedTransfers(body) {
		queries = append(queries, transfer.GetReferenceQuery())
	}
	if reference, isTrade := FindTradeReference(body); isTrade {
		queries = append(queries, types.ReferenceQuery{Reference: reference, Terms: types.ActionTerms})
	}
	return queries
}
