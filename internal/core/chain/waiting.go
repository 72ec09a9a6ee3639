package chain

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetWaitingSet returns the immutable set of the rows that wait after the last committed block.
func (s *State) GetWaitingSet() *ledger.WaitingSet {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ledger.GetWaitingSet()
}

// FindWaiting returns the entry in which the row of a batch with firm and reference waits for funds.
func (s *State) FindWaiting(firm types.FirmID, reference string) (*ledger.WaitingEntry, bool) {
	entry, _ := s.GetWaitingSet().FindRow(firm, reference)
	return entry, entry != nil
}

// ListWaiting returns the oldest maxCount entries after a position in which a batch's row of firm waits for funds.
func (s *State) ListWaiting(firm types.FirmID, after types.Position, maxCount int) []*ledger.WaitingEntry {
	return s.GetWaitingSet().ListEntries(firm, after, maxCount)
}

// FindResolution returns the position of the final outcome of the row whose StatusWaiting is at first, if that final
// outcome is in the reference window.
func (s *State) FindResolution(first types.Position) (types.Position, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ledger.FindResolution(first)
}

// GetWaitingRowCount returns the number of rows that wait for funds in the accounts of firm.
func (s *Snapshot) GetWaitingRowCount(firm types.FirmID) int {
	return s.ledger.GetWaitingRowCount(firm)
}
