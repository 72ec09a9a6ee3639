package chain

import "github.com/zuvaro-exchange-union/zuvaro/types"

// listChunkLength is the number of accounts for whose scan a commit waits at most.
const listChunkLength = 16_384

// ListAccountIDs returns at most limit accounts of firm in the order of their opening. Unless after is nil, they
// follow that account, which must exist.
func (s *State) ListAccountIDs(firm types.FirmID, after *types.AccountID, limit int) (ids []types.AccountID) {
	index := -1
	if after != nil {
		s.mutex.RLock()
		index, _ = s.ledger.FindAccountIndex(*after)
		s.mutex.RUnlock()
	}
	for first, hasMore := index+1, true; hasMore && len(ids) < limit; first += listChunkLength {
		s.mutex.RLock()
		ids, hasMore = s.ledger.AppendFirmAccountIDs(ids, firm, first, listChunkLength)
		s.mutex.RUnlock()
	}
	return ids[:min(len(ids), limit)]
}
