package chain

import "github.com/zuvaro-exchange-union/zuvaro/types"

// ownerChunkLength is the number of lookups whose cache misses overlap, and for which a commit waits at most.
const ownerChunkLength = 256

// FindOwners sets owners[i] to the types.FirmID of the account with ids[i], or to -1 if there is none. An owner never changes.
func (s *State) FindOwners(owners []int32, ids []types.AccountID) {
	for first := 0; first < len(ids); first += ownerChunkLength {
		s.mutex.RLock()
		s.ledger.FindOwners(owners[first:], ids[first:min(first+ownerChunkLength, len(ids))])
		s.mutex.RUnlock()
	}
}
