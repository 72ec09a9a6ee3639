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
	var committed *store.Committed
	result := make(chan error, 1)
	s.config.Loop.Post(func() {
		source := s.selectPeer((*peer).canDownload)
		if source == nil || s.lacksOwnEpochProofs() {
			s.config.Loop.PostAfter(minBackoff, func() { result <- errors.New("no peer is available") })
			return
		}
		var active *download
		active = s.fetchVerified(source, objectKey{blockObject, uint64(height)}, largestBlockObjectBytes, func(chunks [][]byte) error {
			proven, err := s.verifyBlockObject(chunks, height)
			if err != nil {
				return err
			}
			committed = &store.Committed{Commit: proven.commit, Block: proven.block, Confirm: proven.confirm}
			return proven.checkValidatorSet(&proven.commit.Header.Context)
		}, func(isValid bool) {
			if !isValid {
				result <- fmt.Errorf("peer %s did not supply height %d", source.id, height)
				return
			}
			s.config.Loop.PostAfter(ratelimit.GetCost(active.objectBytes, s.config.BackfillBytesPerSecond), func() { result <- nil })
		})
	})
	select {
	case err := <-result:
		if err != nil {
			return nil, err
		}
		return committed, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
