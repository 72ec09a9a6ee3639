package chain

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/action"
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
		if err := s.checkRegistrationProtocol(batch); err != nil {
			return err
		}
	}
	return nil
}

// checkRegistrationProtocol fails if batch was signed before the upgrade to types.Protocol3, and therefore omits an ownership
// proof. Its execution would only use up the reference.
func (s *State) checkRegistrationProtocol(batch *types.Batch) error {
	if batch.Kind != types.ActionBatch {
		return nil
	}
	current := s.head.Load()
	for _, stop := range current.directory.ListReachedStops(current.view.GetHeight()) {
		if stop.Upgrade != types.Protocol3Upgrade || batch.CheckedHeight >= stop.Height {
			continue
		}
		if decoded, err := action.DecodeInProtocol(batch.Action, current.view.Protocol); err == nil && action.OmitsOwnershipProof(decoded) {
			return fmt.Errorf("checked height is %d, expected at least %d for a registration without an ownership proof since the upgrade to protocol 3",
				batch.CheckedHeight, stop.Height)
		}
	}
	return nil
}
