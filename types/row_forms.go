package types

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"

// GetRowForms returns the folded forms of the reference at row and of its extended spelling. The first call computes those
// of all rows. It is safe for concurrent use.
func (b *Batch) GetRowForms(row int) [2]string {
	if cached := b.rowForms.Load(); cached != nil {
		return (*cached)[row]
	}
	forms := make([][2]string, b.GetRowCount())
	for index := range forms {
		forms[index] = lookalike.ListFoldedForms(b.GetRowReference(index))
	}
	b.rowForms.Store(&forms)
	return forms[row]
}
