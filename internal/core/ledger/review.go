package ledger

import (
	"encoding/binary"
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// From types.Protocol5 on, the closing step reviews the instructions that lack an approval once a limit of their firm has changed.

// requestReview starts the review of the unapproved instructions of firm again. The caller owns the directory.
func (d *Directory) requestReview(firm types.FirmID) {
	if d.Protocol >= types.Protocol5 {
		d.Firms[firm].reviewSequence = firstSequence
	}
}

// isReviewable reports whether a change of a threshold can queue the open instruction.
func (i *Instruction) isReviewable() bool {
	return !i.queue.isQueued && i.Kind != PostedGroupInstruction && !i.isUnmatched()
}

// canAwaitApproval reports whether the queued instruction stays open although checkSettlement has returned status.
func (e *Execution) canAwaitApproval(instruction *Instruction, status types.Status) bool {
	return e.view.Protocol >= types.Protocol5 && status == types.StatusApprovalRequired && instruction.hasID
}

// returnToUnapproved takes instruction, which is above a threshold, out of the queues.
func (e *Execution) returnToUnapproved(instruction *Instruction) {
	unapproved := instruction.clone()
	unapproved.queue = queuePosition{}
	e.replaceInstruction(instruction, unapproved)
}

// reviewInstructions queues each that is authorized now by itself; the release returns those that exceed a daily threshold together.
// It is the last phase, so that the vote on a block knows the deadline of all that the block can settle.
func (c *closingStep) reviewInstructions() {
	var budget *legBudget
	for firm := range types.FirmID(len(c.directory.Firms)) {
		sequence := c.directory.Firms[firm].reviewSequence
		if sequence == 0 {
			continue
		}
		if budget == nil {
			budget = c.newBudget()
		}
		for ; budget.canStart(firm); sequence++ {
			entry, isFound := c.instructions.unapproved.findEntry(getFirmKey(firm, 0, sequence), math.MaxUint64)
			if !isFound || entry.key.getFirm() != firm {
				sequence = 0
				break
			}
			sequence = entry.key.getSequence()
			instruction := c.loadInstruction(sequence)
			budget.chargeLegs(firm, len(instruction.Legs))
			if c.directory.isAuthorized(instruction) {
				c.queueReviewed(instruction)
			}
		}
		c.detachDirectory()
		c.directory.Firms[firm].reviewSequence = sequence
	}
}

func (c *closingStep) queueReviewed(instruction *Instruction) {
	queued := instruction.clone()
	c.replaceInstruction(instruction, queued)
	c.instructions.uncheckedAccounts = append(c.instructions.uncheckedAccounts, queued.getQueueAccount())
}

func (d *Directory) appendReviewSequences(buffer []byte) []byte {
	for index := range d.Firms {
		buffer = binary.AppendUvarint(buffer, d.Firms[index].reviewSequence)
	}
	return buffer
}

func (d *Directory) readReviewSequences(reader *codec.Reader) {
	for index := range d.Firms {
		d.Firms[index].reviewSequence = reader.ReadUvarint()
	}
}
