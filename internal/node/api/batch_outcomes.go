package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxMergedRows ends a merged result, so that it stays far below maxResultMessageBytes.
const maxMergedRows = 8192

// firstUse is the outcome that used the reference of a row.
type firstUse struct {
	row      int
	position types.Position
	// outcome is nil if the caller may not see it or the node does not store it.
	outcome *provenOutcome
	// isCompared says that the node has read the outcome and compared it with the row.
	isCompared bool
	// isUnconfirmed says that the position is only probable until isCompared.
	isUnconfirmed bool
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
	c.addReceiptBlock(first, block)
	for _, batch := range batches {
		batch.outcomes, batch.receiptHeights, batch.isMerged = outcomes, first.receiptHeights, batch != first
	}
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

func sortFirstUses(uses []firstUse) {
	slices.SortFunc(uses, func(left, right firstUse) int {
		return cmp.Or(cmp.Compare(left.position.Height, right.position.Height), cmp.Compare(left.row, right.row))
	})
}

// proveFirstUses attaches uses to a batch whose signers are authorized. It adds each outcome that
// equals the row or has its terms under a lookalike, which the caller therefore knows, or that its credential entitles it to.
func (c *submission) proveFirstUses(ctx context.Context, batch *submittedBatch, uses []firstUse) {
	var block *history.Block
	var blockHeight types.Height
	for index := 0; index < len(uses) && c.remainingProofCount > 0; index++ {
		use := &uses[index]
		if use.position.Height != blockHeight {
			block, blockHeight = nil, use.position.Height // Without the block, the position lets the caller ask another node.
			if c.waitForHeight(ctx, use.position.Height) == nil {
				block, _ = c.readBlock(ctx, use.position.Height)
			}
		}
		// A position that peers named can be false.
		if block == nil || int(use.position.Index) >= block.Results.GetOutcomeCount() {
			continue
		}
		if getCall(ctx).chargeMemory(provenOutcomeBytes) != nil {
			break
		}
		outcome := proveOutcome(block, use.position.Index)
		c.remainingProofCount--
		use.isCompared = outcome.Firm == batch.GetRowFirm(use.row) && slices.ContainsFunc(action.AppendRowQueries(nil, &batch.BatchBody, use.row),
			func(query types.ReferenceQuery) bool {
				return query.IsUsedInBlock(&outcome.Outcome, &block.Header.Context)
			})
		if !use.isCompared {
			continue
		}
		outcomeBlock := block
		if block.Results.IsResolvable(int(use.position.Index)) && batch.Kind != types.ActionBatch {
			if outcome, outcomeBlock = c.proveLatestOutcome(ctx, outcome); outcome == nil {
				use.isCompared = false
				continue
			}
			outcome = selectGroupRow(outcomeBlock, outcome, batch.GetRowOutcome(use.row).Transfer)
			use.position = outcome.position
		}
		if field := batch.findDifferingField(use.row, &outcome.Outcome); field == "" || field == "reference" || c.canReadOutcome(c.caller, &outcome.Outcome) {
			use.outcome = outcome
			c.addReceiptBlock(batch, outcomeBlock)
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
