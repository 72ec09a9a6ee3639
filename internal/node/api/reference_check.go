package api

import (
	"context"
	"fmt"
	"slices"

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
	if len(admissible) > 0 && c.CheckReadiness() == nil {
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
		check := &firmCheck{firmRows: rows, batches: batches, uses: uses}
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
			"retry, use a node that indexes the firm, or check the references and set references_checked", c.getFirmName(check.firm), err)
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
		if check := &f.batches[location.batchIndex].check; use.IsOnPredecessor {
			check.predecessorRows = append(check.predecessorRows, int(location.row))
		} else if use.Height != 0 {
			check.uses = append(check.uses, firstUse{row: int(location.row), position: use.Position})
		}
	}
	for _, batchIndex := range f.batchIndexes {
		check := &f.batches[batchIndex].check
		if check.openFirmCount--; f.err != nil {
			check.err = f.err
		}
	}
}

// getReferenceError returns why the finished check forbids admitting batch. Execution detects a use above the checked
// height. An earlier use could leave the reference window before the batch executes, and the transfer would be paid twice.
func (c *submission) getReferenceError(ctx context.Context, batch *submittedBatch) error {
	uses, rows := batch.check.uses, batch.check.predecessorRows
	sortFirstUses(uses)
	switch {
	case len(rows) > 0:
		return newError(codeReferenceUsed, "reference %q of row %d, or a lookalike, was used on an earlier chain, and the firm's reference file "+
			"has its status; %d of %d rows are affected, and this node submitted none", batch.GetRowReference(slices.Min(rows)), slices.Min(rows),
			len(rows), batch.GetRowCount())
	case len(uses) > 0 && uses[0].position.Height <= batch.CheckedHeight:
		c.proveFirstUses(ctx, batch, uses)
		reference, spelling := batch.GetRowReference(uses[0].row), ""
		if first := uses[0].outcome; first != nil && first.GetReference() != reference {
			spelling = fmt.Sprintf(" as its lookalike %+q", first.GetReference())
		}
		return newError(codeReferenceUsed, "reference %+q of row %d was used%s at height %d, not above the checked height %d; "+
			"%d of %d rows are affected, and this node submitted none", reference, uses[0].row, spelling,
			uses[0].position.Height, batch.CheckedHeight, len(uses), batch.GetRowCount())
	case len(uses) == 0 && batch.check.err == nil && !c.areReferencesChecked:
		for row := range batch.Transfers {
			if reference := batch.GetRowReference(row); lookalike.HasExponent(reference) {
				return newError(codeMalformedBatch, "this node submitted no row: reference %q of row %d %v", reference, row, lookalike.ErrExponent)
			}
		}
	}
	return batch.check.err
}
