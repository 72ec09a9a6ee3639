package store

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// IsTipImported reports whether the log proves that a restore or state sync wrote its tip. A node of any release stores
// each block that it executes, and syncs its commit before it appends the next. An unreadable record proves nothing.
func (s *Store) IsTipImported() bool {
	tipHeight := s.GetTip()
	tip, block := s.findCommitLocations(tipHeight)
	if !block.isSet() {
		return tip.isSet()
	}
	parent, _ := s.findCommitLocations(tipHeight - 1)
	if parent.segment != tip.segment || parent.offset > tip.offset {
		return false
	}
	reader := &logReader{log: s.log}
	defer reader.close()
	data, err := reader.readBytes(tip.segment, tip.offset, records.HeaderSize)
	syncedSize, isValid := s.log.getFraming(tip.segment).ParseSyncedSize(data, tip.offset)
	return err == nil && isValid && syncedSize <= parent.offset
}

// findCommitLocations returns zero locations if the commit of height is absent or unreadable.
func (s *Store) findCommitLocations(height types.Height) (commit, block location) {
	_ = s.readHeight(height, func(_ *logReader, entry heightEntry, stored *storedCommit) error {
		commit, block = entry.commit, stored.block
		return nil
	})
	return commit, block
}
