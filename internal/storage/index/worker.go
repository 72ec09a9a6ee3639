package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// idleInterval is the delay before the worker retries after an error or notices a backfilled height.
	idleInterval = 500 * time.Millisecond
	// errorLogInterval separates two log lines about failed attempts.
	errorLogInterval = 5 * time.Second
	// The flush interval bounds the heights that are indexed again after a crash. Within these limits it is half
	// of the reference window, so that the state remembers the lost references and checks need not wait.
	minFlushIntervalHeights = 16
	maxFlushIntervalHeights = 256
	// A gap of up to maxAscendingHeights is filled upwards, which keeps the coverage contiguous from height 1.
	maxAscendingHeights = 2 * maxFlushIntervalHeights
)

// readyChannel is always ready to receive.
var readyChannel = func() chan time.Time {
	channel := make(chan time.Time)
	close(channel)
	return channel
}()

// runWorker indexes new commits first, and otherwise the heights of the store that the index lacks.
func (x *Index) runWorker(ctx context.Context) {
	ticker := time.NewTicker(x.config.retryInterval)
	defer ticker.Stop()
	removeProtocol1Database := sync.OnceFunc(x.removeProtocol1Database)
	reader := &heightReader{history: x.config.Store.GetFullHistory()}
	var nextErrorLogTime time.Time
	for isBehind, isComplete := true, false; ctx.Err() == nil; {
		catchUp := ticker.C
		if isBehind && len(x.commits) == 0 && x.database != nil {
			catchUp = readyChannel
		}
		var err error
		select {
		case <-ctx.Done():
		case result := <-x.commits:
			if height := result.Block.GetHeight(); !x.followsShortGap(height) {
				err = x.addBlock(ctx, &result.Block.Header, result.Results)
			}
			if result.Block.Header.Context.Version != types.ContextVersion1 {
				removeProtocol1Database()
			}
			isBehind = true // addNextStoredHeight looks for a gap.
		case <-catchUp:
			if x.database == nil {
				isBehind, isComplete, err = true, false, x.repairDatabase()
			} else if isBehind, err = x.addNextStoredHeight(ctx, reader); !isBehind && err == nil && !isComplete && x.GetCoverage().First == 1 {
				isComplete = true
				x.config.Logger.Info("the index is complete", "last_height", x.GetCoverage().Last)
				x.removeUnreadableDatabases()
			}
		}
		if isChanged, scopeErr := x.applyScope(); isChanged {
			isBehind, isComplete, err = true, false, cmp.Or(scopeErr, err)
		}
		if err = cmp.Or(x.closeFailedDatabase(), err); err == nil || ctx.Err() != nil {
			continue
		}
		if isBehind = false; time.Now().After(nextErrorLogTime) {
			nextErrorLogTime = time.Now().Add(errorLogInterval)
			if errors.Is(err, errLogBehind) {
				x.config.Logger.Info("the index is ahead of the log", "detail", err.Error())
			} else {
				x.config.Logger.Error("indexing failed and will be retried", "error", err.Error())
			}
		}
	}
}

// findLastGap returns the highest run of heights that the store has and heights lacks, or the zero Range.
func (x *Index) findLastGap(heights store.RangeSet) store.Range {
	return x.config.Store.GetFullHistory().GetRanges().Subtract(heights).GetLastRange()
}

// followsShortGap reports whether indexing height now would split the coverage, as after a crash.
func (x *Index) followsShortGap(height types.Height) bool {
	heights := x.getCoverage().listScopeHeights()[0]
	if height == 1 || heights.Contains(height-1) {
		return false
	}
	gap := x.findLastGap(heights)
	return gap.Contains(height-1) && gap.Last-gap.First < maxAscendingHeights
}

// findNextHeight returns the stored height outside excluded to index next, or 0. A long gap is filled downwards, so that
// recent heights come first. The firms that lack the fewest heights come before the others.
func (x *Index) findNextHeight(excluded store.RangeSet) types.Height {
	var gap store.Range
	for _, heights := range x.getCoverage().listScopeHeights() {
		if gap = x.config.Store.GetFullHistory().GetRanges().Subtract(heights).Subtract(excluded).GetLastRange(); gap != (store.Range{}) {
			break
		}
	}
	if gap.Last-gap.First < maxAscendingHeights {
		return gap.First
	}
	return gap.Last
}

func (x *Index) addNextStoredHeight(ctx context.Context, reader *heightReader) (isBehind bool, err error) {
	height := x.skipped.selectHeight(x.findNextHeight)
	if height == 0 {
		return false, nil
	}
	header, results, err := reader.readResults(height)
	// Passing a height above the last block would split the coverage, which reference checks need from height 1.
	if err != nil && height < x.lastBlock.height {
		x.skipped.addHeight(height, skipIntervalCount*x.config.retryInterval)
	}
	if header == nil {
		return err == nil, err
	}
	return true, x.addBlock(ctx, header, results)
}

// selectOutcomes skips the outcomes of other firms, unless they can have entries for the accounts of indexed firms.
func (x *Index) selectOutcomes(results *ledger.Results) iter.Seq2[int, *types.Outcome] {
	if x.IndexesEntries() {
		return results.GetOutcomes()
	}
	return results.GetFirmOutcomes(x.firms.Load().contains)
}

// addHeight indexes one height, and saves the progress when that is due.
func (x *Index) addHeight(ctx context.Context, header *types.Header, outcomes iter.Seq2[int, *types.Outcome]) error {
	height, previous := header.Context.Height, x.getCoverage()
	if x.database == nil || previous.getExtendedHeights().Contains(height) {
		return nil
	}
	if err := x.waitForWriteCapacity(ctx); err != nil {
		return err
	}
	lacksFirm, current := previous.selectFirmsWithout(height), previous.withHeight(height)
	x.buffer.addReferences(height, outcomes, lacksFirm, previous.selectGroups(func(group firmGroup) bool { return group.unextendedHeights.Contains(height) }))
	if x.IndexesEntries() {
		if err := x.commitBatch(header, outcomes, previous, current); err != nil {
			return fmt.Errorf("index height %d: %w", height, err)
		}
	}
	x.setCoverage(current)
	flushInterval := min(max(int(x.config.Genesis.Parameters.ReferenceWindow/2), minFlushIntervalHeights), maxFlushIntervalHeights)
	if x.unflushedHeightCount++; x.unflushedHeightCount < flushInterval && !x.buffer.isFull() {
		return nil
	}
	_, err := x.saveProgress()
	return err
}

// commitBatch writes the entries of one height, its buffered references and the new coverage atomically.
// Entries are summed, so they must never be flushed without their coverage, nor that without the references.
func (x *Index) commitBatch(header *types.Header, outcomes iter.Seq2[int, *types.Outcome], previous, current *coverage) error {
	batch := x.database.NewBatch()
	defer batch.Close()
	defer x.buffer.clearRecords()
	err := x.buffer.visitSorted(func(key, value []byte) error { return batch.Merge(key, value, nil) })
	if err == nil {
		err = x.addEntries(batch, header, outcomes, previous)
	}
	if err == nil {
		err = batch.Set([]byte{coverageTable}, x.encodeHeights(current), nil)
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return err
}
