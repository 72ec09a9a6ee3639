package referencetable

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
)

const (
	// tickInterval is the delay before a worker retries after an error, or notices a backfilled height or a snapshot.
	tickInterval = 250 * time.Millisecond
	// errorLogInterval separates two log lines about failed attempts of one worker.
	errorLogInterval = 5 * time.Second
	// saveInterval bounds the blocks that are added again after a crash. A manifest is also due at maxObsoleteBytes.
	saveInterval     = 10 * time.Second
	maxObsoleteBytes = 64 << 20
)

// signal wakes all goroutines that wait for its channel.
type signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

func (s *signal) getChannel() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *signal) notifyAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

func (t *Tables) wakeWorkers() { t.workSignal.notifyAll() }

// errorReporter logs the errors of one worker at a bounded rate.
type errorReporter struct {
	tables      *Tables
	nextLogTime time.Time
}

func (r *errorReporter) reportError(ctx context.Context, err error) {
	if err == nil || ctx.Err() != nil || time.Now().Before(r.nextLogTime) {
		return
	}
	r.nextLogTime = time.Now().Add(errorLogInterval)
	if isContentLost(err) || errors.Is(err, errOtherBranch) {
		r.tables.config.Logger.Warn("a part of the reference tables will be built again", "error", err.Error())
	} else {
		r.tables.config.Logger.Error("indexing failed and will be retried", "error", err.Error())
	}
}

// runWorkers runs until ctx ends. It calls onLoad after an attempt to load the manifest, and onCatchUp once it has followed the store as far as it can.
func (t *Tables) runWorkers(ctx context.Context, onLoad, onCatchUp func()) error {
	reporter := errorReporter{tables: t}
	for err := t.loadManifest(); err != nil; err = t.loadManifest() {
		t.followFailure.Store(new(err))
		reporter.reportError(ctx, err)
		onLoad()
		if onCatchUp(); wait.ForDelay(ctx, tickInterval) != nil {
			return t.closeFiles()
		}
	}
	onLoad()
	workers := t.startWorkers(ctx)
	t.runFollower(ctx, onCatchUp)
	workers.Wait()
	if err := t.saveProgress(); err != nil { // That loses no more than progress.
		t.config.Logger.Error("the reference tables could not save their progress", "error", err)
	}
	return t.closeFiles()
}

// startWorkers starts all workers but the follower.
func (t *Tables) startWorkers(ctx context.Context) *sync.WaitGroup {
	workers := new(sync.WaitGroup)
	startWorker := func(step func() (bool, error)) { workers.Go(func() { t.repeatStep(ctx, step) }) }
	indexBuffers, rebuildBuffers := new(sortBuffers), new(appendBuffers)
	startWorker(func() (bool, error) { return t.runIndexing(ctx, indexBuffers) })
	startWorker(func() (bool, error) { return t.runRebuild(ctx, rebuildBuffers) })
	for class := range mergeClassCount {
		startWorker(func() (bool, error) { return t.runMerge(ctx, class) })
	}
	saveTime := time.Now()
	startWorker(func() (bool, error) {
		select {
		case result := <-t.saveRequests:
			saveTime = time.Now()
			result <- t.saveProgress()
			return true, nil
		default:
		}
		if time.Since(saveTime) < saveInterval && t.files.getObsoleteBytes() < maxObsoleteBytes && t.GetFailure() == nil {
			return false, nil
		}
		saveTime = time.Now()
		return false, t.saveProgress()
	})
	return workers
}

// saveProgress deletes the former index only once its replacement is durable.
func (t *Tables) saveProgress() error {
	isObsolete := t.isFormerIndexObsolete()
	err := t.saveManifest()
	if t.saveFailure.Store(new(err)); err == nil && isObsolete {
		return t.config.FormerIndex.Remove()
	}
	return err
}

func (t *Tables) closeFiles() (err error) {
	logs := t.listLogs()
	t.logs.Store(new(logSet))
	for _, log := range logs {
		for _, open := range log.getState().tables {
			t.files.closeTable(open)
		}
	}
	if t.config.FormerIndex != nil {
		err = t.config.FormerIndex.Close()
	}
	if t.lock != nil {
		err = errors.Join(err, t.lock.Close())
	}
	return err
}

// repeatStep calls step again at once after a change, and otherwise when it is woken.
func (t *Tables) repeatStep(ctx context.Context, step func() (isChanged bool, err error)) {
	reporter := errorReporter{tables: t}
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		woken := t.workSignal.getChannel()
		isChanged, err := step()
		if reporter.reportError(ctx, err); isChanged {
			t.coverageSignal.notifyAll()
			t.wakeWorkers()
			continue
		}
		if err != nil {
			woken = nil
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-woken:
		}
	}
}

func (t *Tables) runFollower(ctx context.Context, onCatchUp func()) {
	f, reporter := &follower{Tables: t, settledHeight: t.config.State.GetView().GetHeight() - 1}, errorReporter{tables: t}
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var commitErr error
	for tickHeight := f.settledHeight; ctx.Err() == nil; {
		woken := t.workSignal.getChannel()
		isChanged, err := f.catchUp(ctx)
		err, commitErr = errors.Join(commitErr, err), nil
		reporter.reportError(ctx, err)
		if isContentLost(err) || errors.Is(err, errOtherBranch) { // The repair needs no operator.
			t.followFailure.Store(nil)
		} else {
			t.followFailure.Store(new(err))
		}
		if t.coverageSignal.notifyAll(); isChanged && len(t.commits) == 0 {
			continue
		}
		if !isChanged {
			onCatchUp()
		}
		if err != nil {
			woken = nil
		}
		select {
		case <-ctx.Done():
		case result := <-t.commits:
			commitErr = f.addCommit(ctx, result)
		case <-ticker.C:
			f.settledHeight, tickHeight = tickHeight, t.getTip().height
		case <-woken:
		}
	}
}
