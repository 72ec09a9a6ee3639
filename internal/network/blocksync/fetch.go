package blocksync

import (
	"context"
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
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
	source := b.peers.selectPeer((*peer).canDownload)
	if source == nil || b.local.lacksOwnEpochProofs() {
		b.config.Loop.PostAfter(minBackoff, func() { done(nil, errors.New("no peer is available")) })
		return
	}
	var active *download
	var proven *provenBlock
	active = b.downloads.fetchVerified(source, objectKey{kind: blockObject, index: uint64(height)}, largestBlockObjectBytes, func(chunks [][]byte) (err error) {
		if proven, err = b.local.verifyBlockObject(chunks, height); err != nil {
			return err
		}
		return proven.checkValidatorSet(&proven.commit.Header.Context)
	}, func(isValid bool) {
		if !isValid {
			done(nil, fmt.Errorf("peer %s did not supply height %d", source.id, height))
			return
		}
		b.config.Loop.PostAfter(ratelimit.GetCost(active.objectBytes, b.config.BackfillBytesPerSecond), func() {
			done(&store.Committed{Commit: proven.commit, Block: proven.block, Confirm: proven.confirm}, nil)
		})
	})
}
