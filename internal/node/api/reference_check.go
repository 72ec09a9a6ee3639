package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// referenceCheck is what admission knows about the references of one batch.
type referenceCheck struct {
	isStarted bool
	// openFirmCount of the batch's firms wait for the nodes that index them.
	openFirmCount int
	uses          []firstUse
	// locallyCheckedFirms are those about which this node's own answer was complete.
	locallyCheckedFirms []types.FirmID
	// predecessorRows have references that were used on an earlier chain.
	predecessorRows []int
	// err says that the references of a firm could not be checked.
	err error
}

// firmCheck is the lookup of one firm's rows in several batches.
type firmCheck struct {
	firmRows
	batches []*submittedBatch
	uses    []references.Use
	err     error
	// isLocal says that the answer of this node is complete.
	isLocal bool
}

// startReferenceChecks looks up the references of the admissible batches, once for each firm instead of each batch.
// Where this node's answer is incomplete and the caller has not checked, it asks peers in the background.
func (c *submission) startReferenceChecks(ctx context.Context, batches []*submittedBatch) {
	var admissible []*submittedBatch
	for _, batch := range batches {
		if !batch.isDecided() && !batch.check.isStarted && c.State.CheckBatch(batch.Batch) == nil {
			admissible = append(admissible, batch)
		}
	}
	if len(admissible) > 0 && !c.isWatchOnly && c.CheckReadiness() == nil {
		c.checkReferences(ctx, admissible...)
	}
}

func (c *submission) checkReferences(ctx context.Context, batches ...*submittedBatch) {
	for _, batch := range batches {
		batch.check.isStarted = true
	}
	for _, rows := range groupRowsByFirm(getDecodedBatches(batches), nil) {
		var height types.Height
		for _, batchIndex := range rows.batchIndexes {
			batches[batchIndex].check.openFirmCount++
			height = max(height, batches[batchIndex].CheckedHeight)
		}
		uses, isComplete := c.getLocalReferences().FindUses(ctx, rows.firm, rows.queries, height)
		check := &firmCheck{firmRows: rows, batches: batches, uses: uses, isLocal: isComplete}
		if isComplete || c.areReferencesChecked {
			check.recordUses()
		} else {
			go c.askIndexingNodes(ctx, check, height)
		}
	}
}

// askIndexingNodes runs on a goroutine of its own, and so must not access the batches of check.
func (c *submission) askIndexingNodes(ctx context.Context, check *firmCheck, height types.Height) {
	uses, err := c.FetchReferenceUses(ctx, check.firm, check.queries, height)
	if err != nil {
		check.err = newError(codeNodeBehind, "this node cannot check the references of firm %q, and submitted no row: %v; "+
			"retry, or use a node that indexes the firm", c.getFirmName(check.firm), err)
	}
	for index, use := range uses {
		if use != (references.Use{}) {
			check.uses[index] = use
		}
	}
	select {
	case c.finishedChecks <- check:
	case <-ctx.Done():
	}
}

// recordFinishedChecks records first, and every other check that has finished.
func (c *submission) recordFinishedChecks(first *firmCheck) {
	for first.recordUses(); ; {
		select {
		case check := <-c.finishedChecks:
			check.recordUses()
		default:
			return
		}
	}
}

func (f *firmCheck) recordUses() {
	for index, use := range f.uses {
		location := f.locations[index]
		batch := f.batches[location.batchIndex]
		// The query of an action precedes those of the rows that it posts, and its answer comes first.
		if batch.Kind == types.ActionBatch && len(batch.check.uses)+len(batch.check.predecessorRows) > 0 {
			continue
		}
		check := &batch.check
		if use.IsOnPredecessor {
			check.predecessorRows = append(check.predecessorRows, int(location.row))
		}
		if use.Height != 0 {
			check.uses = append(check.uses, firstUse{row: int(location.row), position: use.Position, isUnconfirmed: use.IsUnconfirmed})
		}
	}
	for _, batchIndex := range f.batchIndexes {
		check := &f.batches[batchIndex].check
		if check.openFirmCount--; f.err != nil {
			check.err = f.err
		}
		if f.isLocal {
			check.locallyCheckedFirms = append(check.locallyCheckedFirms, f.firm)
		}
	}
}

// getReferenceError returns why the finished check forbids admitting batch.
func (c *submission) getReferenceError(ctx context.Context, batch *submittedBatch) error {
	uses, rows := batch.check.uses, batch.check.predecessorRows
	sortFirstUses(uses)
	if len(rows) > 0 {
		c.proveFirstUses(ctx, batch, uses)
		return newError(codeReferenceUsed, "reference %q of row %d, or a lookalike, was used on an earlier chain, and the firm's reference file "+
			"has its status; %d of %d rows have a use there and %d on this chain, and this node submitted none", batch.GetRowReference(slices.Min(rows)),
			slices.Min(rows), len(rows), batch.GetRowCount(), len(uses))
	}
	if index := slices.IndexFunc(uses, func(use firstUse) bool { return !c.isDetectedByExecution(batch, use) }); index >= 0 {
		c.proveFirstUses(ctx, batch, uses)
		use, spelling := uses[index], ""
		reference := batch.GetRowReference(use.row)
		if use.isUnconfirmed && !use.isCompared {
			return newError(codeHistoryUnavailable, "reference %+q of row %d was probably used at height %d, whose block this node cannot read now; "+
				"%d of %d rows are affected, and this node submitted none", reference, use.row, use.position.Height, len(uses), batch.GetRowCount())
		}
		if use.outcome != nil && use.outcome.GetReference() != reference {
			spelling = fmt.Sprintf(" as its lookalike %+q", use.outcome.GetReference())
		}
		return newError(codeReferenceUsed, "reference %+q of row %d, or a lookalike for the same payment, was used%s at height %d, and the checked height is %d; "+
			"%d of %d rows are affected, and this node submitted none", reference, use.row, spelling,
			use.position.Height, batch.CheckedHeight, len(uses), batch.GetRowCount())
	}
	return cmp.Or(batch.check.err, c.checkReferenceDamage(batch))
}

// isDetectedByExecution reports whether the row of use will be a duplicate if batch executes. A use up to the checked height
// can leave the reference window before that.
func (c *submission) isDetectedByExecution(batch *submittedBatch, use firstUse) bool {
	return use.position.Height > batch.CheckedHeight && c.State.IsRowInWindow(batch.Batch, use.row)
}

// checkReferenceDamage refuses a row without a use whose reference may be what a spreadsheet left of a used one.
func (c *submission) checkReferenceDamage(batch *submittedBatch) error {
	if c.areReferencesChecked {
		return nil
	}
	hasUse := make([]bool, batch.GetRowCount())
	for _, use := range batch.check.uses {
		hasUse[use.row] = true
	}
	if legs := action.ListPostedTransfers(&batch.BatchBody); len(legs) > 0 && !hasUse[0] {
		if tradeID := legs[0].Options.GetFields().TradeID; tradeID != "" && lookalike.CheckDamage(tradeID) != nil {
			return newError(codeReferenceDamaged, "this node submitted nothing: trade id %q %v", tradeID, lookalike.CheckDamage(tradeID))
		}
	}
	for row, transfer := range batch.Transfers {
		if err := lookalike.CheckDamage(transfer.Reference); err != nil && !hasUse[row] && (!c.refusesOnlyExponents || errors.Is(err, lookalike.ErrExponent)) {
			return newError(codeReferenceDamaged, "this node submitted no row: reference %q of row %d %v", transfer.Reference, row, err)
		}
	}
	return nil
}
