package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/history"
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
		uses, err := c.findFirstUses(ctx, batch.Batch, func(row int) bool { return statuses[row] == byte(types.StatusDuplicateReference) })
		if err != nil {
			return err
		}
		c.proveFirstUses(ctx, batch, uses)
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

// findFirstUses returns, by ascending height, the known uses of the references of the selected rows.
// A nil isSelected selects all rows.
func (s *service) findFirstUses(ctx context.Context, batch *types.Batch, isSelected func(row int) bool) ([]firstUse, error) {
	var uses []firstUse
	rowCount := batch.GetRowCount()
	rows, references := make([]int, 0, rowCount), make([]string, 0, rowCount)
	for signerIndex, signer := range batch.Signers {
		if slices.ContainsFunc(batch.Signers[:signerIndex], func(earlier types.Signer) bool { return earlier.Firm == signer.Firm }) {
			continue
		}
		rows, references = rows[:0], references[:0]
		for row := range rowCount {
			if batch.GetRowFirm(row) == signer.Firm && (isSelected == nil || isSelected(row)) {
				rows, references = append(rows, row), append(references, batch.GetRowReference(row))
			}
		}
		positions, _, err := s.findReferences(ctx, signer.Firm, references)
		if err != nil {
			return nil, err
		}
		for index, position := range positions {
			if position.Height != 0 {
				uses = append(uses, firstUse{row: rows[index], position: position})
			}
		}
	}
	slices.SortStableFunc(uses, func(left, right firstUse) int { return cmp.Compare(left.position.Height, right.position.Height) })
	return uses, nil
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
