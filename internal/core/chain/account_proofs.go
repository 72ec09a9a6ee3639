package chain

import "github.com/zuvaro-exchange-union/zuvaro/types"

// ProveAccounts returns the proof of those accounts of ids that exist and whose owner isSelected accepts,
// and the committed height after which it holds.
func (s *State) ProveAccounts(ids []types.AccountID, isSelected func(types.FirmID) bool) (*types.AccountsProof, types.Height) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	current := s.head.Load()
	proof := s.ledger.ProveAccounts(ids, isSelected)
	proof.RemainderHash = current.remainderHash
	return proof, current.view.GetHeight() - 1
}
