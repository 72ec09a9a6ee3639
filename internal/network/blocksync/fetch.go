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
		s.startFetch(height, func(committed *store.Committed, err error) {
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

func (s *Syncer) startFetch(height types.Height, done func(*store.Committed, error)) {
	source := s.selectPeer((*peer).canDownload)
	if source == nil || s.lacksOwnEpochProofs() {
		s.config.Loop.PostAfter(minBackoff, func() { done(nil, errors.New("no peer is available")) })
		return
	}
	var active *download
	var proven *provenBlock
	active = s.fetchVerified(source, objectKey{kind: blockObject, index: uint64(height)}, largestBlockObjectBytes, func(chunks [][]byte) (err error) {
		if proven, err = s.verifyBlockObject(chunks, height); err != nil {
			return err
		}
		return proven.checkValidatorSet(&proven.commit.Header.Context)
	}, func(isValid bool) {
		if !isValid {
			done(nil, fmt.Errorf("peer %s did not supply height %d", source.id, height))
			return
		}
		s.config.Loop.PostAfter(ratelimit.GetCost(active.objectBytes, s.config.BackfillBytesPerSecond), func() {
			done(&store.Committed{Commit: proven.commit, Block: proven.block, Confirm: proven.confirm}, nil)
		})
	})
}

// FindBlockHash returns the hash of this node's block of height, also if it has never stored that block, or else the zero hash.
func (s *Syncer) FindBlockHash(height types.Height) types.Hash {
	return s.history.tree.FindBlockHash(height)
}
