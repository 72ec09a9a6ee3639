package store

import "github.com/zuvaro-exchange-union/zuvaro/types"

// ListUnconfirmedHeights returns, in ascending order, the heights for which ReadConfirm has no certificate or fails.
// For a height with a confirm record it reads only the index entry.
func (s *Store) ListUnconfirmedHeights(heights Range) (unconfirmed []types.Height) {
	reader := &logReader{log: s.log}
	defer reader.close()
	for height := heights.First; height <= heights.Last; height++ {
		s.mutex.Lock()
		reference, _ := s.state.index.findEntry(height)
		s.mutex.Unlock()
		if entry, err := reader.readEntry(reference); err == nil && entry.confirm.isSet() {
			continue
		}
		if confirm, _ := s.ReadConfirm(height); confirm == nil {
			unconfirmed = append(unconfirmed, height)
		}
	}
	return unconfirmed
}
