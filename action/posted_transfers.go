package action

import "github.com/zuvaro-exchange-union/zuvaro/types"

// GetTransfer returns the transfer that r makes when its group, posted with reference, settles.
func (r GroupRow) GetTransfer(reference string) types.Transfer {
	return types.Transfer{Debit: r.Debit, Credit: r.Credit, Amount: r.Amount, Asset: r.Asset, Reference: reference}
}

// ListPostedTransfers returns the transfers of the group that body posts, or nil if it is another batch.
// The lookalike rule holds for each of them, besides the action itself.
func ListPostedTransfers(body *types.BatchBody) (transfers []types.Transfer) {
	if body.Kind != types.ActionBatch {
		return nil
	}
	value, err := Decode(body.Action)
	if post, isPost := value.(*PostGroup); err == nil && isPost {
		for _, row := range post.Rows {
			transfers = append(transfers, row.GetTransfer(body.ActionReference))
		}
	}
	return transfers
}

// AppendRowQueries appends the query of the row of body at index, and then one for each transfer that it posts.
func AppendRowQueries(queries []types.ReferenceQuery, body *types.BatchBody, index int) []types.ReferenceQuery {
	queries = append(queries, body.GetRowQuery(index))
	for _, transfer := range ListPostedTransfers(body) {
		queries = append(queries, transfer.GetReferenceQuery())
	}
	return queries
}
