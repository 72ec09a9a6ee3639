package history

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var testConfirm = types.Aggregate{Signers: types.NewBitmap(4, 0, 1, 2)}

// testChain is a store that counts its block reads, with the state that fills it.
type testChain struct {
	*store.Store
	fixture      *chaintest.Fixture
	state        *chain.State
	readCount    atomic.Int32
	requestCount atomic.Int32
}

func newTestChain(t *testing.T) *testChain {
	fixture := chaintest.NewFixture(chaintest.Options{})
	blocks := chaintest.Must(store.Open(vfs.OS{}, t.TempDir(), store.Options{SegmentBytes: 1 << 20}))
	t.Cleanup(func() { _ = blocks.Close() })
	return &testChain{Store: blocks, fixture: fixture, state: fixture.NewState()}
}

func (c *testChain) ReadCommitted(height types.Height) (*store.Committed, error) {
	c.readCount.Add(1)
	return c.Store.ReadCommitted(height)
}

func (c *testChain) newHistory(cacheBytes int) *History {
	return New(Config{Store: c, Height: c.GetTip(), CacheBytes: cacheBytes, RequestConfirm: func(types.Height) { c.requestCount.Add(1) }})
}

func (c *testChain) executeBlock(participation *types.Aggregate) (*chain.Result, store.Commit) {
	context := c.state.GetView().Context
	batch := c.fixture.SignTransfers(0, context.Height-1, chaintest.NewTransfer(0, 1, 1, fmt.Sprint(context.Height)))
	result := chaintest.Must(c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), []*types.Batch{batch})))
	c.state.Commit(result)
	result.Block.Participation = participation // History reads it and leaves its validation to the state.
	return result, store.Commit{Header: result.Block.Header, NextContext: result.NextView.Context, Results: result.Results.Encode()}
}

func (c *testChain) commitBlock(t *testing.T) *chain.Result {
	result, commit := c.executeBlock(nil)
	if err := errors.Join(c.AppendBlock(result.Block), c.AppendCommit(commit)); err != nil {
		t.Fatal(err)
	}
	return result
}

func TestRecentBlocksNeedNoReadAndOlderOnesAreDecodedOnce(t *testing.T) {
	chain := newTestChain(t)
	history := chain.newHistory(0)
	for range recentBlockCount + 1 {
		history.HandleCommit(chain.commitBlock(t), types.Certificate{})
	}
	var readers sync.WaitGroup
	for reader := range 30 {
		readers.Go(func() {
			height := types.Height(1 + reader%(recentBlockCount+1))
			if block, err := history.GetBlock(t.Context(), height); err != nil || block.Results.GetOutcome(0).Transfer.Reference != fmt.Sprint(height) {
				t.Errorf("GetBlock(%d) = %v, %v", height, block, err)
			}
		})
	}
	if readers.Wait(); chain.readCount.Load() != 1 {
		t.Errorf("the store was read %d times, expected 1", chain.readCount.Load())
	}
}

func TestCacheStaysWithinItsBytes(t *testing.T) {
	const blockCount, cacheBytes = 20, 4 * decodedBlockBytes
	chain := newTestChain(t)
	for range blockCount {
		chain.commitBlock(t)
	}
	history := chain.newHistory(cacheBytes)
	for height := range types.Height(blockCount) {
		chaintest.Must(history.GetBlock(t.Context(), height+1))
		if history.loader.usedBytes > cacheBytes || !history.loader.cache.Contains(height+1) {
			t.Fatalf("the cache holds %d bytes in %d blocks after height %d", history.loader.usedBytes, history.loader.cache.Len(), height+1)
		}
	}
}

// slowStore takes a second to read a block.
type slowStore struct{ Store }

func (s slowStore) ReadCommitted(height types.Height) (*store.Committed, error) {
	time.Sleep(time.Second)
	return s.Store.ReadCommitted(height)
}

func TestWaitingReadersShareOneLoadEvenIfTheCacheHoldsOneBlock(t *testing.T) {
	const blockCount, readersPerBlock = 8, 10
	chain := newTestChain(t)
	for range blockCount {
		chain.commitBlock(t)
	}
	synctest.Test(t, func(t *testing.T) {
		history := New(Config{Store: slowStore{chain}, Height: blockCount, CacheBytes: 1})
		var readers sync.WaitGroup
		for reader := range blockCount * readersPerBlock {
			// The first reader of each height times out unless its load has started.
			height, timeout := types.Height(1+reader%blockCount), time.Hour
			if reader < blockCount {
				timeout = time.Millisecond
			}
			readers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if block, err := history.GetBlock(ctx, height); reader >= blockCount && (err != nil || block.GetHeight() != height) {
					t.Errorf("GetBlock(%d) = %v, %v", height, block, err)
				}
			})
			synctest.Wait()
		}
		if readers.Wait(); chain.readCount.Load() != blockCount || len(history.loader.loads) != 0 {
			t.Errorf("the store was read %d times and %d loads remain, expected %d and 0", chain.readCount.Load(), len(history.loader.loads), blockCount)
		}
	})
}

func TestGapAfterStateSyncIsUnavailableAndTheFutureIsBehind(t *testing.T) {
	chain := newTestChain(t)
	history := chain.newHistory(0)
	chain.executeBlock(nil)
	_, commit := chain.executeBlock(nil)
	if err := chain.ResetTip(commit); err != nil {
		t.Fatal(err)
	}
	history.HandleSnapshot(2)
	for height, expected := range map[types.Height]error{1: ErrUnavailable, 2: ErrUnavailable, 3: ErrBehind} {
		if _, err := history.GetBlock(t.Context(), height); !errors.Is(err, expected) {
			t.Errorf("GetBlock(%d) error = %v, expected %v", height, err, expected)
		}
	}
	if _, _, err := history.GetCommit(2); err != nil {
		t.Errorf("GetCommit of the snapshot's height: %v", err)
	}
}

func TestResultsThatDoNotMatchTheirRootAreNotServed(t *testing.T) {
	chain := newTestChain(t)
	result, commit := chain.executeBlock(nil)
	commit.NextContext.ResultsRoot[0]++
	if err := errors.Join(chain.AppendBlock(result.Block), chain.AppendCommit(commit)); err != nil {
		t.Fatal(err)
	}
	if _, err := chain.newHistory(0).GetBlock(t.Context(), 1); err == nil {
		t.Error("GetBlock returned results with another root")
	}
}

func TestMissingConfirmIsRequestedOnceAnIntervalForAllWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newTestChain(t)
		history := chain.newHistory(0)
		var waiters sync.WaitGroup
		for range 10 {
			waiters.Go(func() {
				if confirmation, err := history.WaitForConfirmation(t.Context(), 1); err != nil || confirmation.Confirm.Signers == nil {
					t.Errorf("WaitForConfirmation = %v, %v", confirmation, err)
				}
			})
		}
		history.HandleCommit(chain.commitBlock(t), types.Certificate{})
		time.Sleep(2500 * time.Millisecond)
		if count := chain.requestCount.Load(); count != 2 {
			t.Errorf("%d requests in 2.5 s, expected 2", count)
		}
		next, _ := chain.executeBlock(&testConfirm)
		history.HandleCommit(next, types.Certificate{})
		waiters.Wait()

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := history.WaitForConfirmation(ctx, 2); !errors.Is(err, ErrBehind) {
			t.Errorf("error without a certificate = %v, expected ErrBehind", err)
		}
	})
}

func TestConfirmIsKeptFromBeforeTheCommitAndReadAfterARestart(t *testing.T) {
	chain := newTestChain(t)
	history := chain.newHistory(0)
	if history.HandleConfirm(1, testConfirm); history.GetConfirmedHeight() != 0 {
		t.Error("an uncommitted height counts as confirmed")
	}
	history.HandleCommit(chain.commitBlock(t), types.Certificate{})
	if err := chain.AppendConfirm(1, testConfirm); err != nil {
		t.Fatal(err)
	}
	for _, history := range []*History{history, chain.newHistory(0)} {
		if confirm, _ := history.FindConfirm(1); confirm == nil || history.GetConfirmedHeight() != 1 || chain.requestCount.Load() != 0 {
			t.Errorf("FindConfirm = %v after %d requests", confirm, chain.requestCount.Load())
		}
	}
}

func TestReaderThatGetsATurnLoadsForThoseThatWait(t *testing.T) {
	chain := newTestChain(t)
	chain.commitBlock(t)
	synctest.Test(t, func(t *testing.T) {
		history := New(Config{Store: chain, Height: 1})
		var readers sync.WaitGroup
		readers.Go(func() {
			if block, err := history.GetBlockInTurn(t.Context(), 1, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }); block != nil || err != nil {
				t.Errorf("the waiting reader got %v and %v, expected no block and no error", block, err)
			}
		})
		synctest.Wait()
		turnCount := 0
		for range 2 {
			if block, err := history.GetBlockInTurn(t.Context(), 1, func(context.Context) error { turnCount++; return nil }); err != nil || block.GetHeight() != 1 {
				t.Errorf("GetBlockInTurn(1) = %v, %v", block, err)
			}
		}
		if readers.Wait(); turnCount != 1 || chain.readCount.Load() != 1 || len(history.loader.loads) != 0 {
			t.Errorf("%d turns, %d reads and %d open loads, expected 1, 1 and 0", turnCount, chain.readCount.Load(), len(history.loader.loads))
		}
	})
}
