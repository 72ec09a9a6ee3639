package node

import (
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
)

// clockSampleCount blocks give the median behind zuvaro_clock_offset_seconds.
const clockSampleCount = 31

// A bundle is overdue once overdueHeightCount blocks have omitted it. Admission keeps the wait near two blocks at any load.
const overdueHeightCount = 20

// commitTracker remembers what the health checks need from recent commits.
type commitTracker struct {
	backfill backfillTracker

	mutex sync.Mutex
	// lastCommitTime is zero until this process commits a block.
	lastCommitTime time.Time
	// commitTimes holds the times of the last overdueHeightCount commits.
	commitTimes []time.Time
	// delays holds the own clock minus the block's time, at each recent commit.
	delays []time.Duration
	// intervals holds the block's time minus its parent's, at the same commits.
	intervals []time.Duration
	// participation is the share of the power in the latest participation data.
	participation float64
}

func (t *commitTracker) observeCommit(result *chain.Result) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastCommitTime = time.Now()
	t.commitTimes = append(t.commitTimes[max(0, len(t.commitTimes)+1-overdueHeightCount):], t.lastCommitTime)
	t.delays = append(t.delays[max(0, len(t.delays)+1-clockSampleCount):], time.Since(result.NextView.Context.ParentTime.ToTime()))
	if parent := result.View.Context; parent.Height > 1 { // The genesis time can be long before the first block.
		interval := result.NextView.Context.ParentTime.ToTime().Sub(parent.ParentTime.ToTime())
		t.intervals = append(t.intervals[max(0, len(t.intervals)+1-clockSampleCount):], interval)
	}
	if participation, validators := result.Block.Participation, result.View.Validators; participation != nil {
		t.participation = float64(validators.SumPower(participation.Signers)) / float64(validators.GetTotalPower())
	}
}

// isOverdue reports whether a bundle of bundleAge is overdue. It counts commits, so a stall makes none overdue.
func (t *commitTracker) isOverdue(bundleAge time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.commitTimes) == overdueHeightCount && bundleAge > max(minStallTime, time.Since(t.commitTimes[0]))
}

// getClockOffset estimates the offset from the proposers' clocks. It includes the time that a commit takes.
func (t *commitTracker) getClockOffset() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.delays) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(t.delays))[len(t.delays)/2]
}

// getMeanInterval returns the mean time between recent blocks, or zero before the second block.
func (t *commitTracker) getMeanInterval() (mean time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, interval := range t.intervals {
		mean += interval / time.Duration(len(t.intervals))
	}
	return mean
}

func (t *commitTracker) getLastCommit() (commitTime time.Time, participation float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastCommitTime, t.participation
}
