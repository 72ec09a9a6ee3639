package chain

import "github.com/zuvaro-exchange-union/zuvaro/types"

// GetLastProtocol1Height is ledger.Ledger.GetLastProtocol1Height.
func (s *State) GetLastProtocol1Height() types.Height {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ledger.GetLastProtocol1Height()
}
