package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxJobRows of one firm end its linger early. It counts the rows of posted groups too.
	maxJobRows = 8192
	// maxJobBatches does the same once a small Options.MaxBatch leaves nothing to gain by waiting.
	maxJobBatches = 1024
	// So do burstRowCount rows, which fill TCP's initial window, once they have waited for the burst delay. On an idle link
	// to a distant proposer, a larger bundle would take a further round trip.
	burstRowCount = 10 << 10 / typicalRowBytes
	// releaseInterval is the time between the looks at the windows of the firms with a backlog.
	releaseInterval = 10 * time.Millisecond
	// The deadlines of one job's entries differ by at most 1/deadlineSpreadDivisor of Options.Timeout.
	deadlineSpreadDivisor = 32
	// maxStartMargin bounds the part of getStartMargin that does not depend on receipts.
	maxStartMargin = 10 * time.Second
)

var errBacklogTimeout = fmt.Errorf("%w: the row waited in the client behind earlier rows of its firm", ErrTimeout)

// firmQueue holds the entries of one firm, unchecked and unsigned, until both of its windows have space.
type firmQueue struct {
	// index differs between the queues of a client.
	index        int
	commits      commitWindow
	uploads      uploadWindow
	foreignNodes foreignNodeSet
	// checks is nil in the queue of the drafts for which the client holds no key.
	checks *checkQueue
	// latestFailure is that of any attempt to deliver a batch, or nil.
	latestFailure atomic.Pointer[timedError]

	// The remaining fields require the dispatcher's mutex. lingering has lingeringCount references, and goes to entries when the linger ends.
	lingering, entries []*entry
	lingeringCount     int
	lingerStart        time.Time
	// hasBacklog says that entries have had to wait.
	hasBacklog bool
}

// newFirmQueue returns the queue of one of firmCount firms.
func newFirmQueue(checks *checkQueue, link *uplink, firmCount int) *firmQueue {
	return &firmQueue{
		checks:  checks,
		commits: commitWindow{claims: map[*node]windowClaim{}, limit: defaultWindowWork},
		uploads: uploadWindow{uplink: link, limit: int64(max(initialUploadBytes/firmCount, minUploadBytes)), bytesPerSecond: initialUploadRate},
	}
}

// getFreeRowCount returns how many rows fit the upload window. A backlog waits for a quarter of it, to keep its batches large.
func (q *firmQueue) getFreeRowCount() int {
	pendingBytes, limit := q.uploads.getUsage()
	if q.checks != nil {
		pendingBytes += int64(q.checks.countDueReferences()) * typicalRowBytes
	}
	if q.hasBacklog && limit-pendingBytes < limit/4 {
		return 0
	}
	return int((limit - pendingBytes) / typicalRowBytes)
}

// takeStartableEntries removes the entries that fit the windows, and adds their work to the commit window.
func (q *firmQueue) takeStartableEntries(maxBatch int) []*entry {
	freeWork, freeRowCount := q.commits.getLimit()-q.commits.activeWork.Load(), q.getFreeRowCount()
	count, transferCount, work := 0, 0, int64(0)
	for ; count < len(q.entries) && work < freeWork && freeRowCount > 0; count++ {
		e := q.entries[count]
		if e.joint != nil {
			e.work = int64(e.joint.body.GetWork())
		} else {
			if e.work = int64(types.RowWork); transferCount%maxBatch == 0 {
				e.work += int64(types.SignatureWork)
			}
			transferCount++
		}
		work, freeRowCount = work+e.work, freeRowCount-e.countReferences()
	}
	if q.commits.activeWork.Add(work); work >= freeWork {
		q.commits.recordFull()
	}
	return q.takeEntries(count)
}

// getStartMargin returns how long before its deadline a waiting row is given up. In a lasting overload, every row
// would otherwise be signed just before its deadline, and execute without a result.
func (q *firmQueue) getStartMargin(timeout time.Duration) time.Duration {
	return min(max(min(timeout/4, maxStartMargin), 2*q.commits.getProgress().meanDelay), timeout*3/4)
}

func (q *firmQueue) takeEntries(count int) []*entry {
	taken := slices.Clone(q.entries[:count])
	clear(q.entries[:count])
	q.entries = q.entries[count:]
	return taken
}

// countEntriesBefore returns how many of entries, which ascend by deadline, have one before deadline.
func countEntriesBefore(entries []*entry, deadline time.Time) int {
	count, _ := slices.BinarySearchFunc(entries, deadline, func(e *entry, deadline time.Time) int { return e.deadline.Compare(deadline) })
	return count
}

// dispatcher turns submitted entries into jobs. The entries of one linger period that need not wait form one job.
// A firm with a backlog gets jobs of its own, so that it delays no other.
type dispatcher struct {
	lifetime context.Context
	options  *Options
	queues   []*firmQueue
	// getLinger returns the linger, and how long burstRowCount rows wait at least.
	getLinger func() (delay, burstDelay time.Duration)
	// startJob and failEntries must not block.
	startJob    func(entries []*entry, kind jobKind)
	failEntries func(entries []*entry, cause error)

	mutex                     sync.Mutex
	lingerTimer, releaseTimer *time.Timer
	// burstDelay is that of the latest linger.
	burstDelay time.Duration
	// No entry lingers while suspensionCount is positive.
	suspensionCount atomic.Int64
}

// addEntry fails only after the end of the lifetime.
func (d *dispatcher) addEntry(e *entry) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.lifetime.Err() != nil {
		return context.Cause(d.lifetime)
	}
	q := e.queue
	if len(q.lingering) == 0 {
		q.lingerStart = time.Now()
	}
	q.lingering, q.lingeringCount = append(q.lingering, e), q.lingeringCount+e.countReferences()
	switch {
	case q.lingeringCount >= min(maxJobRows, maxJobBatches*d.options.MaxBatch) || d.suspensionCount.Load() > 0:
		d.dispatchLingeringEntries(lingerJob, q)
	case q.lingeringCount >= burstRowCount && time.Since(q.lingerStart) >= d.burstDelay:
		d.dispatchLingeringEntries(burstJob, q)
	case d.lingerTimer == nil:
		var delay time.Duration
		delay, d.burstDelay = d.getLinger()
		d.lingerTimer = time.AfterFunc(delay, d.endLinger)
	}
	return nil
}

// suspendLinger ends the linger, and allows none until resume. A flush also waits for the entries that are about to be added.
func (d *dispatcher) suspendLinger() (resume func()) {
	d.suspensionCount.Add(1)
	d.endLinger()
	return func() { d.suspensionCount.Add(-1) }
}

func (d *dispatcher) endLinger() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.lingerTimer != nil {
		d.lingerTimer.Stop()
		d.lingerTimer = nil
	}
	d.dispatchLingeringEntries(lingerJob, d.queues...)
}

// dispatchLingeringEntries and updateBacklog require the mutex.
func (d *dispatcher) dispatchLingeringEntries(kind jobKind, queues ...*firmQueue) {
	deadline := time.Now().Add(d.options.Timeout)
	var shared []*entry
	for _, q := range queues {
		for _, e := range q.lingering {
			e.deadline = deadline
		}
		q.entries = append(q.entries, q.lingering...)
		clear(q.lingering)
		if q.lingering, q.lingeringCount = q.lingering[:0], 0; q.hasBacklog || len(q.entries) == 0 {
			continue
		}
		entries := q.takeStartableEntries(d.options.MaxBatch)
		if d.updateBacklog(q); q.hasBacklog {
			d.startBacklogJobs(entries)
		} else {
			shared = append(shared, entries...)
		}
	}
	if len(shared) > 0 {
		d.startJob(shared, kind)
	}
}

func (d *dispatcher) updateBacklog(q *firmQueue) {
	if q.hasBacklog = len(q.entries) > 0; q.hasBacklog && d.releaseTimer == nil {
		d.releaseTimer = time.AfterFunc(releaseInterval, d.releaseBacklogs)
	}
}

// releaseBacklogs fails the waiting entries that are too late to start, or all after the end of the lifetime, and starts those that fit.
func (d *dispatcher) releaseBacklogs() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.releaseTimer = nil
	for _, q := range d.queues {
		if !q.hasBacklog {
			continue
		}
		if d.lifetime.Err() != nil {
			d.failEntries(q.takeEntries(len(q.entries)), context.Cause(d.lifetime))
		} else if count := countEntriesBefore(q.entries, time.Now().Add(q.getStartMargin(d.options.Timeout))); count > 0 {
			d.failEntries(q.takeEntries(count), q.checks.addLastError(errBacklogTimeout))
		}
		d.startBacklogJobs(q.takeStartableEntries(d.options.MaxBatch))
		d.updateBacklog(q)
	}
}

func (d *dispatcher) startBacklogJobs(entries []*entry) {
	for len(entries) > 0 {
		count := min(1+countEntriesBefore(entries[1:], entries[0].deadline.Add(d.options.Timeout/deadlineSpreadDivisor)), maxJobRows)
		d.startJob(entries[:count:count], backlogJob)
		entries = entries[count:]
	}
}
