package index

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zuvaro-exchange-union/zuvaro/internal/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// idleInterval is the delay before the worker retries after an error or notices a backfilled height.
	idleInterval = 500 * time.Millisecond
	// flushIntervalHeights bounds the heights that are indexed again after a crash.
	flushIntervalHeights     = 256
	sizeCheckIntervalHeights = 16
)

// readyChannel is always ready to receive.
var readyChannel = func() chan time.Time {
	channel := make(chan time.Time)
	close(channel)
	return channel
}()

// runWorker indexes new commits first, and otherwise the heights of the store that the index lacks.
func (x *Index) runWorker(ctx context.Context) {
	ticker := time.NewTicker(idleInterval)
	defer ticker.Stop()
	for isBehind := true; ctx.Err() == nil; {
		catchUp := ticker.C
		if isBehind && len(x.commits) == 0 {
			catchUp = readyChannel
		}
		var err error
		select {
		case <-ctx.Done():
		case result := <-x.commits:
			height := result.Block.GetHeight()
			err = x.addHeight(&result.Block.Header, result.Results.GetOutcomes())
			isBehind = x.GetCoverage().First != 1 || x.config.Store.GetTip() > height+1
		case <-catchUp:
			isBehind, err = x.addNextStoredHeight()
		}
		if x.isCorrupt.Load() || x.database == nil {
			err = x.recreateDatabase(errors.New("the database is damaged"))
			isBehind = true
		}
		if err != nil {
			isBehind = false
			x.config.Logger.Error("indexing failed and will be retried", "error", err)
		}
	}
}

// addNextStoredHeight takes the highest height that is stored but not indexed, so that the coverage
// grows downwards from the tip.
func (x *Index) addNextStoredHeight() (isAdded bool, err error) {
	height := x.config.Store.GetFullHistory().GetRanges().Subtract(x.getIndexedHeights()).GetLastRange().Last
	if height == 0 {
		return false, nil
	}
	committed, err := x.config.Store.GetFullHistory().ReadCommitted(height)
	if err != nil {
		return false, err
	}
	results, err := ledger.DecodeResults(committed.Block, committed.Results)
	if err != nil {
		return false, fmt.Errorf("decode results of height %d: %w", height, err)
	}
	return true, x.addHeight(&committed.Header, results.GetOutcomes())
}

// addHeight writes the keys of one height and the new coverage in one atomic batch.
func (x *Index) addHeight(header *types.Header, outcomes iter.Seq2[int, *types.Outcome]) error {
	height := header.Context.Height
	heights := slices.Clone(x.getIndexedHeights())
	if x.database == nil || heights.Contains(height) {
		return nil
	}
	heights.AddRange(store.Range{First: height, Last: height})
	batch := x.database.NewBatch()
	defer batch.Close()
	err := x.addReferences(batch, height, outcomes)
	if err == nil && x.IndexesEntries() {
		err = x.addEntries(batch, header, outcomes)
	}
	if err == nil {
		err = batch.Set([]byte{coverageTable}, heights.AppendTo(x.identity[:]), nil)
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil {
		return fmt.Errorf("index height %d: %w", height, err)
	}
	x.setIndexedHeights(heights)
	if x.unflushedHeightCount++; x.unflushedHeightCount%sizeCheckIntervalHeights == 0 {
		x.updateFilterUse()
	}
	if x.unflushedHeightCount >= flushIntervalHeights {
		x.unflushedHeightCount = 0
		_, err = x.database.AsyncFlush()
	}
	return err
}
