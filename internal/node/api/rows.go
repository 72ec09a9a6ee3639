package api

import (
	"context"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxReceiptFileBytes bounds the receipt files of one response. Each repeats all epoch proofs.
const maxReceiptFileBytes = 16 << 20

// statusTooManyLookalikes replaces duplicate_reference for a row whose reference is unused.
const statusTooManyLookalikes = "too_many_lookalikes"

// describeUncomparedDuplicates corrects the duplicates among rows that were not compared with a first use. It fails
// unless it knows that they have none, because a paid row would read as a rejected duplicate.
func (s *service) describeUncomparedDuplicates(ctx context.Context, batch *submittedBatch, rows []*zuvarov1.RowResult) error {
	isCompared := make([]bool, len(rows))
	for _, use := range batch.firstUses {
		isCompared[use.row] = use.isCompared
	}
	isUncompared := func(row int) bool {
		return !isCompared[row] && rows[row].Status == types.StatusDuplicateReference.String()
	}
	for firm, selected := range groupRowsByFirm([]*types.Batch{batch.Batch}, isUncompared) {
		if len(selected.queries) == 0 {
			continue
		}
		uses, isComplete := s.getLocalReferences().FindUses(ctx, firm, selected.queries, types.Height(batch.outcomes.GetFirstPosition().GetHeight()))
		for index, use := range uses {
			row := rows[selected.locations[index].row]
			if !isComplete || use != (references.Use{}) {
				return newError(codeHistoryUnavailable, "the batch has committed, but this node cannot read the first outcome of reference %+q; "+
					"send the same bytes to a node that indexes firm %q", row.Reference, s.getFirmName(firm))
			}
			row.Status = statusTooManyLookalikes
		}
	}
	return nil
}

// hasOneSubmitter reports whether every copy of the batch stems from one submission. Independent clients can sign the
// same bytes in version 1, which has no nonce, and each signer of a co-signed batch can submit it.
func (b *submittedBatch) hasOneSubmitter() bool { return b.HasCheckedHash() && len(b.Signers) == 1 }

// describeRows returns the readable result of each row of a finished batch.
func (s *service) describeRows(ctx context.Context, batch *submittedBatch, blocks map[types.Height]*receiptBlock, includeFiles bool,
) ([]*zuvarov1.RowResult, error) {
	rows, fileBytes := make([]*zuvarov1.RowResult, batch.GetRowCount()), 0
	addFile := func(row *zuvarov1.RowResult, outcome *provenOutcome) {
		if fileBytes < maxReceiptFileBytes {
			row.ReceiptFile = s.encodeReceiptFile(blocks[outcome.position.Height], outcome)
			fileBytes += len(row.ReceiptFile)
		}
	}
	for row := range rows {
		status := types.StatusDuplicateReference
		if batch.outcomes != nil {
			status = types.Status(batch.outcomes.Statuses[row])
		}
		rows[row] = &zuvarov1.RowResult{Reference: batch.GetRowReference(row), Status: status.String()}
		if !status.UsesReference() {
			continue
		}
		first := batch.outcomes.FirstPosition
		position := types.Position{Height: types.Height(first.Height), Index: first.Index + uint32(row)}
		rows[row].Position, rows[row].IsRepeat = convertPosition(position), batch.isRepeat && !batch.hasOneSubmitter()
		if includeFiles {
			block, err := s.readBlock(ctx, position.Height)
			if err != nil {
				return nil, errOutcomeUnknown
			}
			addFile(rows[row], proveOutcome(block, position.Index))
		}
	}
	for _, use := range batch.firstUses {
		row := rows[use.row]
		if use.isCompared {
			row.DifferingField = use.differingField
		}
		if use.outcome == nil {
			continue
		}
		if row.DifferingField == "" {
			row.IsRepeat, row.Status, row.Position = true, use.outcome.Status.String(), convertPosition(use.position)
			if includeFiles {
				addFile(row, use.outcome)
			}
		} else if first := use.outcome.GetReference(); first != row.Reference {
			row.FirstReference = first
		}
	}
	return rows, s.describeUncomparedDuplicates(ctx, batch, rows)
}
