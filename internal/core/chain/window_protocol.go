package chain

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetLastOutdatedHeight is ledger.Ledger.GetLastOutdatedHeight.
func (s *State) GetLastOutdatedHeight() types.Height {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ledger.GetLastOutdatedHeight()
}

// checkWindowProtocol fails, from types.Protocol3 on, if the window has entries of an earlier protocol above the checked
// height of one of batches. Neither the signer nor execution would find every lookalike there. It requires the read lock.
func (s *State) checkWindowProtocol(batches ...*types.Batch) error {
	if s.GetView().Protocol < types.Protocol3 {
		return nil
	}
	minHeight := s.ledger.GetLastOutdatedHeight()
	for _, batch := range batches {
		if batch.CheckedHeight < minHeight {
			return fmt.Errorf("checked height is %d, expected at least %d since the upgrade to protocol 3", batch.CheckedHeight, minHeight)
		}
	}
	return nil
}
