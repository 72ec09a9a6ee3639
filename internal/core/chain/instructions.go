package chain

import (
	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetInstructions returns the immutable instructions after the returned committed height. They lack the groups from before types.Protocol4.
func (s *State) GetInstructions() (*ledger.InstructionSet, types.Height) {
	current := s.head.Load()
	return current.instructions, current.view.GetHeight() - 1
}

// GetInstructions returns the instructions. They lack the groups from before types.Protocol4.
func (s *Snapshot) GetInstructions() *ledger.InstructionSet { return s.head.instructions }

// FindInstruction returns the instruction that holds the firm's reference at the returned committed height, or nil. The state has
// every open instruction, and each firm's last ended posts.
func (s *State) FindInstruction(firm types.FirmID, reference string) (*ledger.InstructionReport, types.Height) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	view := s.GetView()
	return s.ledger.FindInstruction(firm, reference, view.Context.ParentTime), view.GetHeight() - 1
}

// FindInstructionByID is FindInstruction for an id; see ledger.Instruction.HasID.
func (s *State) FindInstructionByID(id action.GroupID) (*ledger.InstructionReport, types.Height) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	view := s.GetView()
	return s.ledger.FindInstructionByID(id, view.Context.ParentTime), view.GetHeight() - 1
}

// ListInstructions returns a page at the returned committed height, and the cursor of the next one or 0. Only that ends the list.
func (s *State) ListInstructions(query ledger.InstructionQuery) (reports []*ledger.InstructionReport, nextCursor uint64, height types.Height) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	view := s.GetView()
	reports, nextCursor = s.ledger.ListInstructions(query, view.Context.ParentTime)
	return reports, nextCursor, view.GetHeight() - 1
}

// GetDeadlineFinder returns the finder for the next block.
func (s *State) GetDeadlineFinder() ledger.DeadlineFinder { return s.head.Load().getDeadlineFinder() }

func (h *head) getDeadlineFinder() ledger.DeadlineFinder {
	return ledger.DeadlineFinder{View: h.view, Directory: h.directory, Instructions: h.instructions}
}

// FindOpenDeadline returns a lower bound on the deadlines of what the checked block settles or enacts, and on the expiries of the mandates that it
// charges, or 0 if there is none. It spares a vote the wait for Finish, unless a queued instruction or a mandate is overdue at wallTime. Then it
// counts only those that the block does settle or charge.
func (e *Execution) FindOpenDeadline(block *types.Block, wallTime types.Time) types.Time {
	view, deadline := e.parent.view, e.findClosingDeadline(block.Header.Payload.Time)
	if deadline != 0 && deadline+types.Time(view.Parameters.MaxClockDriftMs) < wallTime {
		if result, err := e.Finish(block); err == nil {
			deadline = result.update.SettledDeadline
		}
	}
	return ledger.GetEarlierDeadline(deadline, e.parent.getDeadlineFinder().FindSlicesDeadline(block.Slices))
}

// findClosingDeadline returns a lower bound on ledger.Update.SettledDeadline for a block with blockTime, or 0 if that is 0.
func (e *Execution) findClosingDeadline(blockTime types.Time) types.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	deadline := e.instructions.FindDeadlineAfter(ledger.GetHorizon(e.parent.view, blockTime))
	switch {
	case deadline == 0:
		return 0
	case e.batches == nil: // Finish has run, and changes no expiry.
		return ledger.GetEarlierDeadline(deadline, e.update.Directory.FindMandateExpiryAfter(blockTime))
	default:
		return ledger.GetEarlierDeadline(deadline, e.batches.FindMandateExpiryAfter(blockTime))
	}
}
