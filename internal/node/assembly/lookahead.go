package assembly

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// A job takes at least minLookaheadBytes, so that it fills the vector lanes and a light load causes none. It takes about
	// maxLookaheadBytes at most, because a slice that names one of its bundles waits for it.
	minLookaheadBytes, maxLookaheadBytes = 64 << 10, 128 << 10
	// lookaheadPollInterval is the time until the next attempt while other checks are running.
	lookaheadPollInterval = 10 * time.Millisecond
	// lookaheadLifetime is how long a bundle is remembered. A later slice checks it again.
	lookaheadLifetime = 3 * time.Second
	// A bundle that this node would refuse, or that is for a block over maxLookaheadHeights ahead, mutes its source for lookaheadMutePeriod.
	maxLookaheadHeights, lookaheadMutePeriod = 2, time.Second
	// An entry takes about lookaheadOverheadBytes beside its bundle.
	lookaheadOverheadBytes, maxLookaheadEntries = 256, 1 << 16
)

// lookahead decodes, verifies and prepares pooled bundles before a slice names them, while no other check runs. That is mostly
// while the validators vote. No verdict depends on it. It is thread-safe. See journal/lookahead.md.
type lookahead struct {
	config *Config
	// loop is not the assembler's, which a slice or a block's Merkle trees occupy for long.
	loop     eventloop.Loop
	isPaused atomic.Bool

	mutex   sync.Mutex
	entries map[types.Hash]*lookaheadEntry
	// arrivals has all entries, from the oldest. Those from nextIndex on have not been offered to a job.
	arrivals  []*lookaheadEntry
	nextIndex int
	// heldBytes counts the entries that are not taken, waitingBytes those that no job has started, and preparedWork those with a result.
	heldBytes, waitingBytes int
	preparedWork            types.Work
	// wastedWork is that of the results that have recently expired. jobTime and jobWork are decaying sums of the recent jobs.
	wastedWork, jobWork types.Work
	jobTime             time.Duration
	mutedUntil          map[transport.PeerID]time.Duration
	// isScheduled says that a job is running, or that an attempt to start one is posted.
	isScheduled, isExpiryScheduled bool
}

// lookaheadEntry keeps only digest and arrivalTime once it is taken, so that a bundle which follows its slice is ignored.
type lookaheadEntry struct {
	digest      types.Hash
	arrivalTime time.Duration
	source      transport.PeerID
	encoded     types.EncodedBundle
	isWaiting   bool
	// job is set while a job owns result.
	job    *sync.WaitGroup
	result earlyCheck
}

// earlyCheck is zero, or a bundle with valid signatures.
type earlyCheck struct {
	bundle   *types.Bundle
	prepared ledger.PreparedBundle
	work     types.Work
}

func (e *lookaheadEntry) getCost() int { return len(e.encoded.Bytes) + lookaheadOverheadBytes }

// HandlePooledBundles receives what broadcast.Listener.HandlePooledBundles does. It does not use the loop.
func (a *Assembler) HandlePooledBundles(source transport.PeerID, bundles []broadcast.Bundle) {
	l, view := a.lookahead, a.config.State.GetView()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if view.Protocol < types.Protocol4 || l.loop.GetMonotonicTime() < l.mutedUntil[source] {
		return
	}
	maxHeldBytes := limits.LookaheadUnits * a.config.Machine.GetBufferUnit(view.Parameters.MaxBlockBytes)
	for index := range bundles {
		if digest := bundles[index].GetDigest(); l.heldBytes < maxHeldBytes && len(l.entries) < maxLookaheadEntries && l.entries[digest] == nil {
			added := l.addEntry(digest)
			added.source, added.encoded, added.isWaiting = source, bundles[index].EncodedBundle, true
			l.heldBytes, l.waitingBytes = l.heldBytes+added.getCost(), l.waitingBytes+added.getCost()
		}
	}
	l.scheduleJob(0)
}

// addEntry requires l.mutex.
func (l *lookahead) addEntry(digest types.Hash) *lookaheadEntry {
	added := &lookaheadEntry{digest: digest, arrivalTime: l.loop.GetMonotonicTime()}
	l.entries[digest], l.arrivals = added, append(l.arrivals, added)
	if !l.isExpiryScheduled {
		l.isExpiryScheduled = true
		l.loop.PostAfter(lookaheadLifetime, l.expireEntries)
	}
	return added
}

func (l *lookahead) expireEntries() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, count := l.loop.GetMonotonicTime(), 0
	l.wastedWork = l.wastedWork * 15 / 16
	for ; count < len(l.arrivals) && l.arrivals[count].job == nil && now >= l.arrivals[count].arrivalTime+lookaheadLifetime; count++ {
		l.wastedWork += l.takeEntry(l.arrivals[count]).work
		delete(l.entries, l.arrivals[count].digest)
	}
	l.arrivals, l.nextIndex = slices.Delete(l.arrivals, 0, count), max(l.nextIndex-count, 0)
	if l.isExpiryScheduled = len(l.arrivals) > 0; l.isExpiryScheduled {
		l.loop.PostAfter(lookaheadLifetime/4, l.expireEntries)
	} else {
		clear(l.mutedUntil)
		l.wastedWork = 0
	}
	l.scheduleJob(0)
}

// takeEntry returns the result of an entry that no job owns, and frees its memory. It requires l.mutex.
func (l *lookahead) takeEntry(taken *lookaheadEntry) earlyCheck {
	result := taken.result
	if l.stopWaiting(taken); taken.encoded.Bytes != nil {
		l.heldBytes -= taken.getCost()
	}
	l.preparedWork -= result.work
	taken.encoded, taken.result = types.EncodedBundle{}, earlyCheck{}
	return result
}

// stopWaiting requires l.mutex.
func (l *lookahead) stopWaiting(entry *lookaheadEntry) {
	if entry.isWaiting {
		entry.isWaiting, l.waitingBytes = false, l.waitingBytes-entry.getCost()
	}
}

// takeChecks returns an element for each of bundles, after the job that has any of them. No later job takes one of them.
func (l *lookahead) takeChecks(bundles []types.EncodedBundle) []earlyCheck {
	checks := make([]earlyCheck, len(bundles))
	var running []int
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range bundles {
		switch entry := l.entries[bundles[index].GetDigest()]; {
		case entry == nil:
			if len(l.entries) < maxLookaheadEntries {
				l.addEntry(bundles[index].GetDigest())
			}
		case entry.job != nil:
			running = append(running, index)
		default:
			checks[index] = l.takeEntry(entry)
		}
	}
	for _, index := range running {
		if entry := l.entries[bundles[index].GetDigest()]; entry != nil {
			if job := entry.job; job != nil {
				l.mutex.Unlock()
				job.Wait()
				l.mutex.Lock()
			}
			checks[index] = l.takeEntry(entry)
		}
	}
	l.scheduleJob(lookaheadPollInterval)
	return checks
}

// scheduleJob posts startJob after delay, if there are bundles and space for their results. It requires l.mutex.
func (l *lookahead) scheduleJob(delay time.Duration) {
	if !l.isScheduled && l.waitingBytes >= minLookaheadBytes && l.preparedWork < types.Work(l.config.Machine.GetInitialWork()/2) {
		l.isScheduled = true
		l.loop.PostAfter(delay, l.startJob)
	}
}

func (l *lookahead) startJob() {
	reschedule := func(delay time.Duration) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isScheduled = false
		l.scheduleJob(delay)
	}
	if l.isPaused.Load() || l.config.Mempool.IsChecking() || !l.hasSpace(l.config.Mempool.GetBudget()) {
		reschedule(lookaheadPollInterval)
		return
	}
	var work types.Work
	startTime := l.loop.GetMonotonicTime()
	l.loop.RunInBackground(func() { work = l.runJob() }, func() {
		l.addJobTime(work, l.loop.GetMonotonicTime()-startTime)
		reschedule(0)
	})
}

// hasSpace keeps the results within half of a block of budget. Blocks take a backlog in another order than it arrived, so expired
// results keep their space for some seconds: other validators of the machine could have used that time.
func (l *lookahead) hasSpace(budget types.Work) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.preparedWork+l.wastedWork < budget/2
}

func (l *lookahead) addJobTime(work types.Work, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if work > 0 {
		l.jobWork, l.jobTime = l.jobWork*15/16+work, l.jobTime*15/16+duration
	}
}

// estimateTime returns the time that the recent jobs have taken for work.
func (l *lookahead) estimateTime(work types.Work) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Duration(float64(l.jobTime) * float64(work) / float64(max(l.jobWork, 1)))
}

// runJob claims and returns its entries within one call, so takeChecks never waits for a job that has not started.
func (l *lookahead) runJob() (work types.Work) {
	var job sync.WaitGroup
	job.Add(1)
	defer job.Done()
	entries, view := l.claimEntries(&job), l.config.State.GetView()
	valid, bundles := l.checkEntries(view, entries)
	for index, prepared := range ledger.PrepareBundles(view.Protocol, bundles) {
		valid[index].result = earlyCheck{bundle: bundles[index], prepared: prepared, work: bundles[index].GetWork()}
		work += valid[index].result.work
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.loop.GetMonotonicTime()
	l.preparedWork += work
	for _, entry := range entries {
		if entry.job = nil; entry.result.bundle == nil {
			l.mutedUntil[entry.source] = now + lookaheadMutePeriod
			l.takeEntry(entry)
		}
	}
	return work
}

// claimEntries gives job the oldest waiting entries, and drops those of muted sources.
func (l *lookahead) claimEntries(job *sync.WaitGroup) (entries []*lookaheadEntry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for now, byteCount := l.loop.GetMonotonicTime(), 0; l.nextIndex < len(l.arrivals) && byteCount < maxLookaheadBytes; l.nextIndex++ {
		switch next := l.arrivals[l.nextIndex]; {
		case !next.isWaiting:
		case now < l.mutedUntil[next.source]:
			l.takeEntry(next)
		default:
			l.stopWaiting(next)
			next.job, entries, byteCount = job, append(entries, next), byteCount+next.getCost()
		}
	}
	return entries
}

// checkEntries returns those of entries that a coming block may have, with their bundles. It checks no signature of another.
func (l *lookahead) checkEntries(view *schedule.View, entries []*lookaheadEntry) (valid []*lookaheadEntry, bundles []*types.Bundle) {
	for _, entry := range entries {
		bundle, err := entry.encoded.Decode()
		if err == nil && bundle.Batches[0].CheckedHeight < view.GetHeight()+maxLookaheadHeights &&
			cmp.Or(l.config.State.CheckAttesters(bundle), l.config.State.CheckSigners(bundle)) == nil {
			valid, bundles = append(valid, entry), append(bundles, bundle)
		}
	}
	for _, index := range slices.Backward(l.config.VerifyBundles(bundles)) {
		valid, bundles = slices.Delete(valid, index, index+1), slices.Delete(bundles, index, index+1)
	}
	return valid, bundles
}
