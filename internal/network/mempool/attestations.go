package mempool

import (
	"errors"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// findAttestedEntry returns the entry of the batch with id, or nil. An entry whose attestations no longer count must not
// keep out a copy with new ones, so it is removed, in one pass with all others of that kind. It requires m.mutex.
func (m *Mempool) findAttestedEntry(id types.Hash) *entry {
	isUnattested := func(stored *entry) bool { return errors.Is(m.config.CheckBatch(stored.batch), chain.ErrUnattested) }
	if stored := m.entries[id]; stored == nil || !isUnattested(stored) {
		return stored
	}
	for _, queue := range m.firmQueues {
		for _, stored := range queue.all {
			stored.isRemoved = stored.isRemoved || isUnattested(stored)
		}
	}
	m.compactQueues()
	return m.entries[id]
}
