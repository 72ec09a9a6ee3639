package api

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// firstUse is the outcome that used the reference of a row, or the end of that outcome.
type firstUse struct {
	row      int
	position types.Position
	// outcome is nil if the caller may not see it or the node does not store it.
	outcome *provenOutcome
	// isCompared says that the node has read the outcome and compared it with the row, from which it differs first in differingField.
	isCompared     bool
	differingField string
	// isUnconfirmed says that the position is only probable until isCompared.
	isUnconfirmed bool
}

func sortFirstUses(uses []firstUse) {
	slices.SortFunc(uses, func(left, right firstUse) int {
		return cmp.Or(cmp.Compare(left.position.Height, right.position.Height), cmp.Compare(left.row, right.row))
	})
}

// blockCursor reads each block of positions with ascending heights once.
type blockCursor struct {
	*service
	height types.Height
	block  *history.Block
}

// findBlock returns nil unless the node can read a block that has position. The position alone lets a caller ask another node.
func (b *blockCursor) findBlock(ctx context.Context, position types.Position) *history.Block {
	if position.Height != b.height {
		if b.block, b.height = nil, position.Height; b.waitForHeight(ctx, position.Height) == nil {
			b.block, _ = b.readBlock(ctx, position.Height)
		}
	}
	// A position that peers named can be false.
	if b.block == nil || int(position.Index) >= b.block.Results.GetOutcomeCount() {
		return nil
	}
	return b.block
}

// openUse is a use whose outcome may have an end, and what the caller gets if it has none.
type openUse struct {
	*firstUse
	first      *provenOutcome
	firstBlock *receiptBlock
	end        types.Position
}

// proveFirstUses attaches uses to a batch whose signers are authorized. It adds each outcome that
// equals the row or has its terms under a lookalike, which the caller therefore knows, or that its credential entitles it to.
func (c *submission) proveFirstUses(ctx context.Context, batch *submittedBatch, uses []firstUse) {
	blocks, openUses := blockCursor{service: c.service}, map[types.FirmID][]openUse{}
	for index := 0; index < len(uses) && c.remainingProofCount > 0; index++ {
		use := &uses[index]
		block := blocks.findBlock(ctx, use.position)
		if block == nil {
			continue
		}
		if getCall(ctx).chargeMemory(provenOutcomeBytes) != nil {
			break
		}
		outcome := proveOutcome(block, use.position.Index)
		c.remainingProofCount--
		if outcome.Firm != batch.GetRowFirm(use.row) || !slices.ContainsFunc(action.AppendRowQueries(nil, &batch.BatchBody, use.row),
			func(query types.ReferenceQuery) bool {
				return query.IsUsedInBlock(&outcome.Outcome, &block.Header.Context)
			}) {
			continue
		}
		use.differingField = batch.findDifferingField(use.row, block, outcome)
		if block.Results.IsResolvable(int(use.position.Index)) && (batch.Kind != types.ActionBatch || outcome.Status.IsInterim()) {
			openUses[outcome.Firm] = append(openUses[outcome.Firm], openUse{firstUse: use, first: outcome, firstBlock: c.getReceiptBlock(block)})
		} else {
			c.attachOutcome(batch, use, outcome, c.getReceiptBlock(block))
		}
	}
	for firm, open := range openUses {
		c.proveEnds(ctx, batch, firm, open)
	}
	batch.firstUses = uses
}

// proveEnds attaches the end of each of uses, or its first outcome if it is still open. A use stays uncompared if the node cannot tell.
func (c *submission) proveEnds(ctx context.Context, batch *submittedBatch, firm types.FirmID, uses []openUse) {
	references := make([]string, len(uses))
	for index, use := range uses {
		references[index] = use.first.GetReference()
	}
	ends, _, err := c.findEnds(ctx, firm, references)
	if err != nil {
		return
	}
	for index := range uses {
		uses[index].end = ends[index].Position
	}
	slices.SortFunc(uses, func(left, right openUse) int { return left.end.Compare(right.end) })
	blocks := blockCursor{service: c.service}
	for _, use := range uses {
		if use.end.Height == 0 {
			c.attachOutcome(batch, use.firstUse, use.first, use.firstBlock)
			continue
		}
		block := blocks.findBlock(ctx, use.end)
		if block == nil {
			continue
		}
		end := proveOutcome(block, use.end.Index)
		if end.Firm != firm || end.GetReference() != use.first.GetReference() {
			continue // The position was only probable.
		}
		// Only the legs of a post show whether it has the content of a row.
		if use.first.Action != nil && batch.Kind != types.ActionBatch {
			end = selectLeg(block, end, batch.Transfers[use.row])
			use.differingField = batch.findDifferingField(use.row, block, end)
		}
		c.attachOutcome(batch, use.firstUse, end, c.getReceiptBlock(block))
	}
}

// selectLeg returns the leg with the content of transfer among those that start at first, or first if there is none.
func selectLeg(block *history.Block, first *provenOutcome, transfer types.Transfer) *provenOutcome {
	for index := range getLegRange(&first.Outcome, first.position.Index) {
		leg := block.Results.GetOutcome(int(index))
		if transfer.Options = leg.Transfer.Options; leg.Transfer == transfer {
			return proveOutcome(block, index)
		}
	}
	return first
}

func (c *submission) attachOutcome(batch *submittedBatch, use *firstUse, outcome *provenOutcome, block *receiptBlock) {
	use.isCompared, use.position = true, outcome.position
	if use.differingField == "" || use.differingField == "reference" || c.caller.canReadReferences(outcome.Firm) ||
		(outcome.Status == types.StatusSettled && c.ownsAccountOf(c.caller, outcome.Outcome)) {
		use.outcome = outcome
		c.addReceiptBlock(batch, block)
	} else if !strings.HasPrefix(use.differingField, "trade_") {
		use.differingField = ""
	}
}

// findDifferingField compares row with first, which is in block. The grouping is no content for a row that is sent alone.
func (b *submittedBatch) findDifferingField(row int, block *history.Block, first *provenOutcome) string {
	field := b.GetRowOutcome(row).FindDifferingField(&first.Outcome)
	tradeReference, isTrade := action.FindTradeReference(&b.BatchBody)
	switch {
	case field == "group" && b.Kind == types.TransferBatch, field == "action" && action.HaveSameContent(b.Action, findPayload(block, first.position.Index)):
		return ""
	case field == "reference" && isTrade && (types.ReferenceQuery{Reference: tradeReference, Terms: types.ActionTerms}).IsUsedBy(&first.Outcome):
		if first.Kind != types.ReferenceOutcome {
			return "trade_reference"
		}
		return "trade_id"
	}
	return field
}
