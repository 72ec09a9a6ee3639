package api

import (
	"context"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxMergedRows ends a merged result, so that it stays far below maxResultMessageBytes.
const maxMergedRows = 8192

// proveBatch decides a batch whose outcomes start at index first of block.
func (c *submission) proveBatch(ctx context.Context, batch *submittedBatch, block *history.Block, first int) error {
	// The further leaves of an action are balance changes, which the submitter cannot rebuild.
	count := batch.GetRowCount()
	statuses := block.Results.GetStatuses(first, count)
	if slices.Contains(statuses, byte(types.StatusDuplicateReference)) {
		uses, err := c.findFirstUses(ctx, batch.Batch, func(row int) bool { return statuses[row] == byte(types.StatusDuplicateReference) })
		if err != nil {
			return err
		}
		c.proveFirstUses(ctx, batch, uses)
	}
	c.addReceiptBlock(batch, c.getReceiptBlock(block))
	batch.isRepeat = !batch.ownsTicket || !c.session.HasBundled(batch.ticket, block.FindBundle(batch.ID))
	batch.outcomes = proveOutcomeRange(block, first, count)
	batch.outcomes.IsRepeat = batch.isRepeat
	return nil
}

func proveOutcomeRange(block *history.Block, first, count int) *zuvarov1.BatchOutcomes {
	return &zuvarov1.BatchOutcomes{
		FirstPosition: convertPosition(types.Position{Height: block.GetHeight(), Index: uint32(first)}), Statuses: block.Results.GetStatuses(first, count),
		Salts: block.Results.GetSalts(first, count), Proof: concatenateHashes(block.Results.ProveRange(first, count)),
	}
}

// selectMergeableBatches returns the longest prefix of committed that one result can cover, which may be empty. Its batches follow
// each other in the request and in block, and need neither is_repeat nor first outcomes.
func (c *submission) selectMergeableBatches(committed []*submittedBatch, block *history.Block) []*submittedBatch {
	start, rowCount := committed[0].position, 0
	for index, batch := range committed {
		if !c.acceptsMergedResults || !batch.hasOneSubmitter() || batch.Kind == types.ActionBatch || rowCount >= maxMergedRows ||
			batch.requestIndex != committed[0].requestIndex+index || batch.position != (types.Position{Height: start.Height, Index: start.Index + uint32(rowCount)}) ||
			slices.Contains(block.Results.GetStatuses(int(batch.position.Index), batch.GetRowCount()), byte(types.StatusDuplicateReference)) {
			return committed[:index]
		}
		rowCount += batch.GetRowCount()
	}
	return committed
}

// proveMergedBatches decides the result of selectMergeableBatches with one range proof.
func (c *submission) proveMergedBatches(batches []*submittedBatch, block *history.Block) {
	first, last := batches[0], batches[len(batches)-1]
	outcomes := proveOutcomeRange(block, int(first.position.Index), int(last.position.Index-first.position.Index)+last.GetRowCount())
	outcomes.FurtherBatchCount = uint32(len(batches) - 1)
	c.addReceiptBlock(first, c.getReceiptBlock(block))
	for _, batch := range batches {
		batch.outcomes, batch.receiptHeights, batch.isMerged = outcomes, first.receiptHeights, batch != first
	}
}

func (c *submission) getReceiptBlock(block *history.Block) *receiptBlock {
	if c.blocks[block.GetHeight()] == nil {
		c.blocks[block.GetHeight()] = newReceiptBlock(block)
	}
	return c.blocks[block.GetHeight()]
}

func (c *submission) addReceiptBlock(batch *submittedBatch, block *receiptBlock) {
	if height := block.GetHeight(); !slices.Contains(batch.receiptHeights, height) {
		batch.receiptHeights = append(batch.receiptHeights, height)
	}
}

type rowLocation struct{ batchIndex, row int32 }

// firmRows holds the rows that one firm has signed in a list of batches.
type firmRows struct {
	firm         types.FirmID
	batchIndexes []int
	// queries[i] is that of the row at locations[i], or of a transfer that it posts.
	queries   []types.ReferenceQuery
	locations []rowLocation
}

// groupRowsByFirm returns the selected rows of batches. A nil isSelected selects all rows.
func groupRowsByFirm(batches []*types.Batch, isSelected func(row int) bool) map[types.FirmID]firmRows {
	rowsByFirm := map[types.FirmID]firmRows{}
	for batchIndex, batch := range batches {
		for _, signer := range batch.Signers {
			rows := rowsByFirm[signer.Firm]
			if count := len(rows.batchIndexes); count > 0 && rows.batchIndexes[count-1] == batchIndex {
				continue
			}
			rows.firm, rows.batchIndexes = signer.Firm, append(rows.batchIndexes, batchIndex)
			rows.queries, rows.locations = slices.Grow(rows.queries, batch.GetRowCount()), slices.Grow(rows.locations, batch.GetRowCount())
			for row := range batch.GetRowCount() {
				if batch.GetRowFirm(row) == signer.Firm && (isSelected == nil || isSelected(row)) {
					rows.queries = action.AppendRowQueries(rows.queries, &batch.BatchBody, row)
					for len(rows.locations) < len(rows.queries) {
						rows.locations = append(rows.locations, rowLocation{int32(batchIndex), int32(row)})
					}
				}
			}
			rowsByFirm[signer.Firm] = rows
		}
	}
	return rowsByFirm
}

// findFirstUses returns, by ascending height, the uses that this node knows of the references of the selected rows.
func (s *service) findFirstUses(ctx context.Context, batch *types.Batch, isSelected func(row int) bool) (uses []firstUse, err error) {
	for firm, rows := range groupRowsByFirm([]*types.Batch{batch}, isSelected) {
		found, _, err := s.getLocalReferences().FindChainUses(ctx, firm, rows.queries)
		if err != nil {
			return nil, err
		}
		for index, use := range found {
			// An action has one row, for which the first answer counts.
			if use.Height != 0 && (batch.Kind != types.ActionBatch || len(uses) == 0) {
				uses = append(uses, firstUse{row: int(rows.locations[index].row), position: use.Position, isUnconfirmed: use.IsUnconfirmed})
			}
		}
	}
	sortFirstUses(uses)
	return uses, nil
}

// resolveInadmissibleBatch decides a batch that can no longer execute but may have executed before
// the reference window: its references lead to its block. Otherwise it returns refusal.
func (c *submission) resolveInadmissibleBatch(ctx context.Context, batch *submittedBatch, refusal error) error {
	uses, err := c.findFirstUses(ctx, batch.Batch, nil)
	if err != nil {
		return err
	}
	window := c.State.GetView().Parameters.ReferenceWindow
	for index, use := range uses {
		height := use.position.Height
		if !batch.IsInWindow(height, window) || (index > 0 && height == uses[index-1].position.Height) {
			continue
		}
		block, err := c.readBlock(ctx, height)
		if err != nil {
			continue // The refusal reports the position.
		}
		if first, _, isIncluded := block.Results.GetBatchRange(batch.ID); isIncluded {
			return c.proveBatch(ctx, batch, block, first)
		}
	}
	// Anyone can sign a batch that claims a firm, and must not learn that firm's references from it.
	if !slices.ContainsFunc(batch.Signers, func(signer types.Signer) bool { return c.State.GetKeyRoles(signer.Firm, signer.Key) == 0 }) {
		c.proveFirstUses(ctx, batch, uses)
	}
	return refusal
}
