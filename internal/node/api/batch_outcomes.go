package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// firstUse is the outcome that used the reference of a row.
type firstUse struct {
	row      int
	position types.Position
	// outcome is nil if the caller may not see it or the node does not store it.
	outcome *provenOutcome
}

// proveBatch decides a batch whose outcomes start at index first of block.
func (c *submission) proveBatch(ctx context.Context, batch *submittedBatch, block *history.Block, first int) error {
	// The further leaves of an action are balance changes, which the submitter cannot rebuild.
	count := batch.GetRowCount()
	statuses := block.Results.GetStatuses(first, count)
	if slices.Contains(statuses, byte(types.StatusDuplicateReference)) {
		usesByBatch, err := c.findFirstUses(ctx, func(row int) bool { return statuses[row] == byte(types.StatusDuplicateReference) }, batch.Batch)
		if err != nil {
			return err
		}
		c.proveFirstUses(ctx, batch, usesByBatch[0])
	}
	c.addReceiptBlock(batch, block)
	batch.outcomes = &zuvarov1.BatchOutcomes{
		FirstPosition: convertPosition(types.Position{Height: block.GetHeight(), Index: uint32(first)}),
		Statuses:      statuses, Salts: block.Results.GetSalts(first, count), Proof: concatenateHashes(block.Results.ProveRange(first, count)),
	}
	return nil
}

func (c *submission) addReceiptBlock(batch *submittedBatch, block *history.Block) {
	height := block.GetHeight()
	if c.blocks[height] == nil {
		c.blocks[height] = newReceiptBlock(block)
	}
	if !slices.Contains(batch.receiptHeights, height) {
		batch.receiptHeights = append(batch.receiptHeights, height)
	}
}

// findFirstUses returns for each batch, by ascending height, the known uses of the references of the selected rows.
// A nil isSelected selects all rows.
func (s *service) findFirstUses(ctx context.Context, isSelected func(row int) bool, batches ...*types.Batch) ([][]firstUse, error) {
	type rowLocation struct{ batchIndex, row int32 }
	batchIndexesByFirm := map[types.FirmID][]int{}
	for batchIndex, batch := range batches {
		for _, signer := range batch.Signers {
			if indexes := batchIndexesByFirm[signer.Firm]; len(indexes) == 0 || indexes[len(indexes)-1] != batchIndex {
				batchIndexesByFirm[signer.Firm] = append(indexes, batchIndex)
			}
		}
	}
	usesByBatch := make([][]firstUse, len(batches))
	var locations []rowLocation
	var references []types.ReferenceQuery
	for firm, batchIndexes := range batchIndexesByFirm {
		locations, references = locations[:0], references[:0]
		for _, batchIndex := range batchIndexes {
			batch := batches[batchIndex]
			locations, references = slices.Grow(locations, batch.GetRowCount()), slices.Grow(references, batch.GetRowCount())
			for row := range batch.GetRowCount() {
				if batch.GetRowFirm(row) == firm && (isSelected == nil || isSelected(row)) {
					locations, references = append(locations, rowLocation{int32(batchIndex), int32(row)}), append(references, batch.GetRowQuery(row))
				}
			}
		}
		positions, _, err := s.findReferences(ctx, firm, references)
		if err != nil {
			return nil, err
		}
		for index, position := range positions {
			if location := locations[index]; position.Height != 0 {
				usesByBatch[location.batchIndex] = append(usesByBatch[location.batchIndex], firstUse{row: int(location.row), position: position})
			}
		}
	}
	for _, uses := range usesByBatch {
		slices.SortFunc(uses, func(left, right firstUse) int {
			return cmp.Or(cmp.Compare(left.position.Height, right.position.Height), cmp.Compare(left.row, right.row))
		})
	}
	return usesByBatch, nil
}

// proveFirstUses attaches uses to a batch whose signers are authorized. It adds each outcome that
// equals the row, which the caller therefore knows, or that the caller's credential entitles it to.
func (c *submission) proveFirstUses(ctx context.Context, batch *submittedBatch, uses []firstUse) {
	var block *history.Block
	for index := 0; index < len(uses) && c.remainingProofCount > 0; index++ {
		use := &uses[index]
		if index == 0 || use.position.Height != uses[index-1].position.Height {
			block = nil // Without the block, the position lets the caller ask another node.
			if c.waitForHeight(ctx, use.position.Height) == nil {
				block, _ = c.History.GetBlock(ctx, use.position.Height)
			}
		}
		if block == nil {
			continue
		}
		outcome := proveOutcome(block, use.position.Index)
		c.remainingProofCount--
		if batch.GetRowOutcome(use.row).FindDifferingField(&outcome.Outcome) == "" || c.canReadOutcome(c.caller, &outcome.Outcome) {
			use.outcome = outcome
			c.addReceiptBlock(batch, block)
		}
	}
	batch.firstUses = uses
}

// resolveInadmissibleBatch decides a batch that can no longer execute but may have executed before
// the reference window: its references lead to its block. Otherwise it returns refusal.
func (c *submission) resolveInadmissibleBatch(ctx context.Context, batch *submittedBatch, refusal error) error {
	usesByBatch, err := c.findFirstUses(ctx, nil, batch.Batch)
	if err != nil {
		return err
	}
	uses, window := usesByBatch[0], c.State.GetView().Parameters.ReferenceWindow
	for index, use := range uses {
		height := use.position.Height
		if !batch.IsInWindow(height, window) || (index > 0 && height == uses[index-1].position.Height) {
			continue
		}
		block, err := c.History.GetBlock(ctx, height)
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
