package index

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestSilentArchiveDelaysNoNewCommit(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	started, resumed := make(chan struct{}), make(chan struct{})
	defer close(resumed)
	f.reopenIndex(func() {
		f.commitHeights(maxAscendingHeights + 20)
		requireNoError(t, f.config.Store.Prune(maxAscendingHeights+10))
		f.config.Store.SetArchive(historygen.SilentArchive(func() {
			select {
			case started <- struct{}{}:
				<-resumed
			case <-resumed:
			}
		}))
	})
	<-started
	f.commitHeights(3)
	f.waitForCoverage(maxAscendingHeights + 11)
}

// damagedArchive fails the reads of the heights in unreadableHeights, and implements only ReadCommitted.
type damagedArchive struct {
	store.Archive
	heights           map[types.Height]*store.Committed
	unreadableHeights sync.Map
}

func (a *damagedArchive) ReadCommitted(height types.Height) (*store.Committed, error) {
	if _, isUnreadable := a.unreadableHeights.Load(height); isUnreadable {
		return nil, store.ErrDamaged
	}
	return a.heights[height], nil
}

func TestUnreadableHeightsDelayNoOtherHeight(t *testing.T) {
	for _, prunedHeight := range []types.Height{20, maxAscendingHeights + 20} {
		f, archive := newFixture(t, Scope{AllFirms: true}), &damagedArchive{heights: map[types.Height]*store.Committed{}}
		f.config.retryInterval = time.Millisecond
		unreadableHeights := []types.Height{prunedHeight - 5, 5, 6}
		f.reopenIndex(func() {
			f.commitHeights(int(prunedHeight) + 1)
			for height := types.Height(1); height <= prunedHeight; height++ {
				archive.heights[height] = chaintest.Must(f.config.Store.ReadCommitted(height))
			}
			for _, height := range unreadableHeights {
				archive.unreadableHeights.Store(height, true)
			}
			requireNoError(t, f.config.Store.Prune(prunedHeight))
		})
		f.waitForCoverage(prunedHeight + 1)
		f.config.Store.SetArchive(archive)
		for index, repairedHeight := range unreadableHeights {
			expected := store.RangeSet{{First: 1, Last: f.GetHeight()}}
			for _, height := range unreadableHeights[index:] {
				expected.RemoveRange(store.Range{First: height, Last: height})
			}
			for deadline := time.Now().Add(30 * time.Second); !slices.Equal(f.index.getCoverage().heights, expected); time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("indexed heights are %v, expected %v", f.index.getCoverage().heights, expected)
				}
			}
			archive.unreadableHeights.Delete(repairedHeight)
		}
		f.requireComplete()
	}
}
