package chain

import "github.com/zuvaro-exchange-union/zuvaro/types"

// ListAccounts is ledger.Ledger.ListAccounts, with the height of the state that it read.
func (s *State) ListAccounts(firm types.FirmID, firstIndex, maxCount int) (accounts []types.Account, nextIndex int, height types.Height) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	accounts, nextIndex = s.ledger.ListAccounts(firm, firstIndex, maxCount)
	return accounts, nextIndex, s.GetView().GetHeight() - 1
}
