package payment

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var errNeedsProtocol4 = errors.New("the chain has not passed the stop for protocol 4, which optional fields and ISO 20022 messages need; send the file after that stop")

// checkOptionalFields refuses each of rows that has an unused reference, and optional fields that the chain does not accept yet.
func (h *historyCheck) checkOptionalFields(ctx context.Context, firm string, rows []*tablefile.TransferRow) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *tablefile.TransferRow) bool { return row.Options.IsZero() || row.NameErr != nil })
	if len(rows) == 0 {
		return nil
	}
	if isAccepted, err := h.client.AcceptsOptionalFields(ctx); isAccepted || err != nil {
		return err
	}
	queries := make([]types.Transfer, len(rows))
	for index, row := range rows {
		queries[index] = new(h.file.newPayment(row)).GetQuery()
	}
	uses, err := h.client.FindFirstUses(ctx, firm, queries)
	for index := 0; index < len(uses) && err == nil; index++ {
		if uses[index].Status != "" {
			continue
		}
		refusal, fields := errNeedsProtocol4, rows[index].Options.GetFields()
		if fields.EndToEndID, fields.MessageHash = "", (types.Hash{}); fields == (types.OptionalFields{}) && h.file.message == nil {
			refusal = fmt.Errorf("%w, or pay it without its end_to_end_id and message_hash: pass --%s with the header of each", refusal, tablefile.IgnoreColumnFlag)
		}
		h.recordErrors(rows[index], refusal, nil)
	}
	return err
}
