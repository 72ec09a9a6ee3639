package blocksync

import (
	"context"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FetchBlock downloads a committed height from one peer, at the rate of backfill, and stores nothing. It verifies the certificates
// that the peer sends; the caller must authenticate the results and, without a confirm certificate, the next context.
// It blocks, so the loop must not call it.
func (s *Syncer) FetchBlock(ctx context.Context, height types.Height) (*store.Committed, error) {
	var fetched *store.Committed
	result := make(chan error, 1)
	s.config.Loop.Post(func() {
		s.backfill.startFetch(height, func(committed *store.Committed, err error) {
			fetched = committed
			result <- err
		})
	})
	select {
	case err := <-result:
		return fetched, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (b *backfill) startFetch(height types.Height, done func(*store.Committed, error)) {
	var fetched *store.Committed
	finish := func(_ *download, err error) {
		if err == nil {
			done(fetched, nil)
			return
		}
		b.config.Loop.PostAfter(minBackoff, func() { done(nil, fmt.Errorf("fetch height %d from a peer: %w", height, err)) })
	}
	if b.local.lacksOwnEpochProofs() {
		finish(nil, errNoSource)
		return
	}
	b.fetcher.startRequest(&backgroundRequest{
		key: objectKey{kind: blockObject, index: uint64(height)}, maxBytes: largestBlockObjectBytes, done: finish,
		verify: func(chunks [][]byte) (err error) {
			fetched, err = b.local.verifyOldBlock(chunks, height)
			return err
		},
	})
}
