package blocksync

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// backfillFromArchive copies the missing heights from height downwards out of the node's own archive, until a read fails. It runs
// beside the downloads from peers, so that a silent archive does not delay them.
func (b *backfill) backfillFromArchive(height types.Height) {
	archive := b.config.Store.GetArchive()
	if archive == nil || b.isReadingArchive || b.isBackfillSuspended() || !b.listGaps().Contains(height) {
		return
	}
	nextContext, isKnown := b.local.findContext(height + 1)
	if !isKnown {
		return
	}
	b.isReadingArchive = true
	var committed *store.Committed
	var readErr, storeErr error
	var byteCount int
	b.config.Loop.RunInBackground(func() {
		if committed, readErr = readArchivedParent(archive, &nextContext); readErr == nil {
			byteCount, storeErr = len(committed.Block.AppendTo(nil))+len(committed.Results), b.storeHistory(committed)
		}
	}, func() {
		if storeErr != nil {
			b.reportStoreError(b.config.Self, committed.Header.GetCommit(committed.Certificate), storeErr)
		}
		if readErr != nil || storeErr != nil {
			b.isReadingArchive = false
			return
		}
		b.config.Loop.PostAfter(b.fetcher.getCost(int64(byteCount)), func() {
			b.isReadingArchive = false
			b.backfillFromArchive(height - 1)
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
