package referencetable

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxFollowLag is the number of heights by which a log may be behind and still be extended from the block log at once.
	// Beyond it, shards are cheaper than blocks.
	maxFollowLag = 512
	// importPause without an imported shard means that no peer serves a gap, which is then filled from blocks.
	importPause = 2 * time.Second
	// readRetryDelay follows a block that could not be read.
	readRetryDelay = 500 * time.Millisecond
)

// HandleCommit adds a committed block, which is already in the store. It never blocks.
func (t *Tables) HandleCommit(result *chain.Result) {
	select {
	case t.commits <- result:
	default:
	}
	t.announcedHeight.Store(uint64(result.Block.GetHeight()))
}

// follower keeps the logs at the tip of the chain. It never waits for the archive or for peers.
type follower struct {
	*Tables
	buffers appendBuffers
	// settledHeight is the state's height at the last tick. A later height may still arrive through HandleCommit, which is cheaper than a read.
	settledHeight types.Height
}

// addCommit extends the logs that are at the height before result.
func (f *follower) addCommit(ctx context.Context, result *chain.Result) (err error) {
	entries, digests := result.GetReferenceChanges()
	committed := &chainTip{height: result.Block.GetHeight(), digests: digests}
	f.raiseTip(committed)
	logs := f.selectLogsBefore(committed.height, f.listActiveLogs())
	if committed.isLegacy(committed.height) {
		return f.addResults(ctx, logs, &result.Block.Header, result.Results, &f.buffers)
	}
	for _, log := range logs {
		err = errors.Join(err, log.addHeight(committed.height, types.Hash{}, entries.GetEntries(log.id.Firm), &f.buffers))
	}
	return errors.Join(err, f.verifyLogs(committed), f.boundRecentSets(ctx))
}

// raiseTip publishes tip, unless a later one is known, and creates the logs that it needs.
func (f *follower) raiseTip(tip *chainTip) {
	if tip.height >= f.getTip().height {
		f.tip.Store(tip)
	}
	tip = f.getTip()
	f.updateLogSet(tip)
	for _, log := range f.listActiveLogs() {
		if !log.id.IsLegacy && log.getState().head.height+1 < tip.digests.FirstHeight {
			log.skipHeights(tip.digests.FirstHeight - 1)
		}
	}
}

func (f *follower) verifyLogs(tip *chainTip) (err error) {
	for _, log := range f.listActiveLogs() {
		if !log.id.IsLegacy && !tip.isLegacy(tip.height) {
			err = errors.Join(err, log.verifyHead(tip.height, tip.digests.GetDigest(log.id.Firm)))
		}
	}
	return err
}

// selectLogsBefore returns those of logs that height extends.
func (t *Tables) selectLogsBefore(height types.Height, logs []*firmLog) []*firmLog {
	isLegacy := t.getTip().isLegacy(height)
	return slices.DeleteFunc(slices.Clone(logs), func(log *firmLog) bool { return log.id.IsLegacy != isLegacy || log.getState().head.height != height-1 })
}

// addResults extends logs, which are all legacy logs or none.
func (t *Tables) addResults(ctx context.Context, logs []*firmLog, header *types.Header, results *ledger.Results, buffers *appendBuffers) (err error) {
	if len(logs) == 0 {
		return nil
	}
	var blockHash types.Hash
	if logs[0].id.IsLegacy {
		blockHash = header.GetHash()
	}
	firms := map[types.FirmID]bool{}
	for _, log := range logs {
		firms[log.id.Firm] = true
	}
	entries := results.ListReferenceEntries(func(firm types.FirmID) bool { return firms[firm] }, logs[0].id.IsLegacy)
	for _, log := range logs {
		err = errors.Join(err, log.addHeight(header.Context.Height, blockHash, entries.GetEntries(log.id.Firm), buffers))
	}
	return errors.Join(err, t.boundRecentSets(ctx))
}

// addStoredHeight reads the lowest height that one of logs lacks, and extends each of them that lacks it.
func (t *Tables) addStoredHeight(ctx context.Context, logs []*firmLog, read func(types.Height) (*store.Committed, error), buffers *appendBuffers) error {
	height := closedHeight
	for _, log := range logs {
		height = min(height, log.getState().head.height+1)
	}
	if logs = t.selectLogsBefore(height, logs); len(logs) == 0 {
		return nil
	}
	committed, err := read(height)
	var results *ledger.Results
	if err == nil {
		// Release 0.5.0 stored backfilled results as their peer had divided them.
		results, err = t.config.State.DecodePeerResults(committed.Block, committed.Results)
	}
	if err == nil {
		return t.addResults(ctx, logs, &committed.Header, results, buffers)
	}
	for _, log := range logs {
		log.retryTime.Store(new(time.Now().Add(readRetryDelay)))
	}
	if errors.Is(err, store.ErrNotFound) { // The store reports its own damage, and backfills the height.
		return nil
	}
	return fmt.Errorf("read the references of height %d: %w", height, err)
}

// isNearTip reports whether the follower can extend log, which is behind tip, from the block log.
func (t *Tables) isNearTip(log *firmLog, state *logState, tip *chainTip) bool {
	height := state.head.height + 1
	return state.gap == nil && tip.getLastHeight(log) < height+maxFollowLag && height > t.config.Store.GetPrunedHeight() &&
		!t.config.Store.GetMissingHeights().Contains(height)
}

func (l *firmLog) isRetryDue() bool {
	retryTime := l.retryTime.Load()
	return retryTime == nil || time.Now().After(*retryTime)
}

// catchUp adds one height that HandleCommit did not deliver, and opens a gap in each log that is far behind. It reports whether it has read a block.
func (f *follower) catchUp(ctx context.Context) (isChanged bool, err error) {
	digests, height := f.config.State.GetReferenceDigests()
	f.raiseTip(&chainTip{height: height, digests: digests})
	tip, dueHeight := f.getTip(), max(f.settledHeight, types.Height(f.announcedHeight.Load()))
	err = f.verifyLogs(tip)
	var laggingLogs []*firmLog
	for _, log := range f.listActiveLogs() {
		switch state := log.getState(); {
		case state.head.height >= min(tip.getLastHeight(log), dueHeight):
		case f.isNearTip(log, &state, tip):
			if log.isRetryDue() {
				laggingLogs = append(laggingLogs, log)
			}
		case !log.id.IsLegacy && state.gap == nil:
			err = errors.Join(err, log.setTarget(tip.height, tip.digests.GetDigest(log.id.Firm)))
			f.wakeWorkers()
		}
		if state := log.getState(); state.gap == nil && state.recent == nil {
			err = errors.Join(err, log.loadRecent(int64(f.config.limits.maxRecentCount/minPairsPerPage)), f.boundRecentSets(ctx))
			f.wakeWorkers()
		}
	}
	if len(laggingLogs) == 0 || len(f.commits) > 0 && f.isNextCommitQueued(laggingLogs) {
		return false, err
	}
	addErr := f.addStoredHeight(ctx, laggingLogs, f.config.Store.ReadCommitted, &f.buffers)
	return addErr == nil, errors.Join(err, addErr)
}

// isNextCommitQueued reports whether the queue can hold every height that logs lack.
func (f *follower) isNextCommitQueued(logs []*firmLog) bool {
	return !slices.ContainsFunc(logs, func(log *firmLog) bool {
		return log.getState().head.height+types.Height(len(f.commits))+1 < types.Height(f.announcedHeight.Load())
	})
}

// runRebuild adds one height from the block log or the archive to the logs that are far behind and get no shards.
func (t *Tables) runRebuild(ctx context.Context, buffers *appendBuffers) (isChanged bool, err error) {
	tip, history := t.getTip(), t.config.Store.GetFullHistory()
	var logs []*firmLog
	for _, log := range t.listActiveLogs() {
		state, importTime := log.getState(), log.importTime.Load()
		isBehind := state.gap != nil || (log.id.IsLegacy && state.head.height < tip.getLastHeight(log) && !t.isNearTip(log, &state, tip))
		if isBehind && state.head.height < tip.height && (log.id.IsLegacy || !tip.isLegacy(state.head.height+1)) && log.isRetryDue() &&
			(importTime == nil || time.Since(*importTime) > t.config.limits.importPause) && history.GetRanges().Contains(state.head.height+1) {
			logs = append(logs, log)
		}
	}
	// A bridge is short, and gives its firm coverage.
	if bridges := slices.DeleteFunc(slices.Clone(logs), func(log *firmLog) bool { return log.baseHeight == 0 }); len(bridges) > 0 {
		logs = bridges
	} else if current := slices.DeleteFunc(slices.Clone(logs), func(log *firmLog) bool { return log.id.IsLegacy }); len(current) > 0 {
		logs = current
	}
	if len(logs) == 0 {
		return false, nil
	}
	err = t.addStoredHeight(ctx, logs, func(height types.Height) (*store.Committed, error) { return readInBackground(ctx, history, height) }, buffers)
	return err == nil, err
}

// readInBackground returns when ctx ends, even if the archive is silent.
func readInBackground(ctx context.Context, history store.FullHistory, height types.Height) (*store.Committed, error) {
	if height > history.GetPrunedHeight() {
		return history.ReadCommitted(height)
	}
	var committed *store.Committed
	done := make(chan error, 1)
	go func() {
		var err error
		committed, err = history.ReadCommitted(height)
		done <- err
	}()
	select {
	case err := <-done:
		return committed, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
