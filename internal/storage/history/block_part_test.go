package history

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// sizedStore claims that each block has blockBytes, and records whether its encoded reads overlap.
type sizedStore struct {
	*testChain
	blockBytes               int64
	activeCount, sharedCount atomic.Int32
}

func (s *sizedStore) ReadBlockSize(types.Height) (int64, error) { return s.blockBytes, nil }

func (s *sizedStore) ReadEncodedBlock(types.Height) (*store.EncodedBlock, error) {
	if s.activeCount.Add(1) > 1 {
		s.sharedCount.Add(1)
	}
	defer s.activeCount.Add(-1)
	time.Sleep(time.Second)
	return nil, errors.ErrUnsupported
}

func TestLargeBlocksAreReadOneAtATimeAndSmallOnesAtOnce(t *testing.T) {
	c := newTestChain(t)
	var positions []types.Position
	for range 8 {
		positions = append(positions, types.Position{Height: c.commitBlock(t).Block.GetHeight()})
	}
	for blockBytes, expectedCount := range map[int64]int32{1 << 20: 7, 64 << 20: 0} {
		synctest.Test(t, func(t *testing.T) {
			source := &sizedStore{testChain: c, blockBytes: blockBytes}
			New(Config{Store: source, Height: c.GetTip()}).ReadRows(t.Context(), positions)
			if count := source.sharedCount.Load(); count != expectedCount {
				t.Errorf("%d reads of blocks of %d bytes have overlapped an earlier one, expected %d", count, blockBytes, expectedCount)
			}
		})
	}
}

func TestRowSharesNoMemoryWithItsBlock(t *testing.T) {
	c := newTestChain(t)
	c.commitBlock(t)
	c.commitBlock(t)
	history := c.newHistory(1 << 20)
	stored := chaintest.Must(history.GetBlock(t.Context(), 2)).Results.GetOutcome(0)
	row := history.ReadRows(t.Context(), []types.Position{{Height: 2}})[0]
	if row.Outcome != stored || unsafe.StringData(row.Outcome.GetReference()) == unsafe.StringData(stored.GetReference()) {
		t.Fatalf("the row is %+v, expected a copy of %+v", row, stored)
	}
}
