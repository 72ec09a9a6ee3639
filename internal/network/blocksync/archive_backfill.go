package blocksync

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// backfillFromArchive copies the missing heights from height downwards out of the node's own archive, until a read fails. It runs
// beside the downloads from peers, so that a silent archive does not delay them.
func (s *Syncer) backfillFromArchive(height types.Height) {
	archive := s.config.Store.GetArchive()
	if archive == nil || s.backfill.isReadingArchive || s.isBackfillSuspended() || !s.config.Store.GetMissingHeights().Contains(height) {
		return
	}
	nextContext, isKnown := s.findContext(height + 1)
	if !isKnown {
		return
	}
	s.backfill.isReadingArchive = true
	var committed *store.Committed
	var readErr, storeErr error
	var byteCount int
	s.config.Loop.RunInBackground(func() {
		if committed, readErr = readArchivedParent(archive, &nextContext); readErr == nil {
			byteCount, storeErr = len(committed.Block.AppendTo(nil))+len(committed.Results), s.storeHistory(committed)
		}
	}, func() {
		if storeErr != nil {
			s.reportStoreError(s.config.Self, committed.Header.GetCommit(committed.Certificate), storeErr)
		}
		if readErr != nil || storeErr != nil {
			s.backfill.isReadingArchive = false
			return
		}
		s.config.Loop.PostAfter(ratelimit.GetCost(int64(byteCount), s.config.BackfillBytesPerSecond), func() {
			s.backfill.isReadingArchive = false
			s.backfillFromArchive(height - 1)
		})
	})
}

// readArchivedParent returns the archived height that led to nextContext.
func readArchivedParent(archive store.Archive, nextContext *types.Context) (*store.Committed, error) {
	committed, err := archive.ReadCommitted(nextContext.Height - 1)
	if err == nil && committed.NextContext != *nextContext {
		return nil, fmt.Errorf("archived block %d is not the parent of this node's block", committed.GetHeight())
	}
	return committed, err
}
