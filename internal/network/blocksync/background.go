package blocksync

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
)

// Backfill and reference shards are background traffic: both ends give it only spare capacity, and it has its own download
// slots, queues and penalties, so that it never delays catch-up.
const (
	// minBackgroundBytesPerSecond applies without spare capacity, so that a recovery always ends.
	minBackgroundBytesPerSecond = 1 << 20
	maxPeerBackgroundDownloads  = 4
	// backgroundTimeoutDoublings lengthens the deadlines, because that many downloads share the rate of their source.
	backgroundTimeoutDoublings = 2
	// A download is hedged by one from another source after hedgeFactor times the median of the last
	// durationSampleCount downloads, and at least minHedgeDelay. A minority of slow sources cannot raise a median.
	hedgeFactor         = 3
	durationSampleCount = 15
	minHedgeDelay       = 250 * time.Millisecond
	// maxDownloadWindow objects of one kind are downloaded or held.
	maxDownloadWindow = 32
	// A download that takes longer than maxQueueTime shrinks its window, which bounds the queues in front of votes.
	maxQueueTime = 250 * time.Millisecond
)

var errNoSource = errors.New("no peer is available")

// downloadWindow is the number of objects to fetch at a time. The zero value is one object.
type downloadWindow struct{ extraCount int64 }

func (w *downloadWindow) getSize() int64 { return 1 + w.extraCount }

func (w *downloadWindow) adjustSize(isPrompt bool, err error) {
	switch {
	case err != nil:
		w.extraCount /= 2
	case isPrompt:
		w.extraCount = min(w.extraCount+1, maxDownloadWindow-1)
	default:
		w.extraCount = max(w.extraCount-1, 0)
	}
}

func (d *download) isPrompt() bool { return d.duration <= maxQueueTime+d.getSlowStartTime() }

// backgroundRequest fetches one object from any eligible source.
type backgroundRequest struct {
	key      objectKey
	maxBytes int64
	// isEligible may be nil, which admits every peer.
	isEligible func(*peer) bool
	// isUrgent requests start before the others, and only their sources pace them: the node's own recovery is what keeps it busy.
	isUrgent bool
	// verify runs off the loop, at most once.
	verify func(chunks [][]byte) error
	// done runs on the loop, unless the request is canceled. finished is nil with errNoSource.
	done func(finished *download, err error)

	// first is never replaced, because on a slow link it ends first. Either may be nil.
	first, hedge *download
	hedgeDelay   time.Duration
	cancelTimer  func()
	isCanceled   bool
}

// backgroundFetcher selects the sources of background requests, paces them, and hedges the slow ones.
type backgroundFetcher struct {
	*services
	waiting     []*backgroundRequest
	budget      ratelimit.Bucket
	isScheduled bool
	// durations holds those of the recent downloads of each kind.
	durations map[objectKind][]time.Duration
}

// getBackgroundRate returns the part of maxBytesPerSecond that the spare capacity allows.
func (c *Config) getBackgroundRate(maxBytesPerSecond int64) int64 {
	if c.GetSpareShare == nil {
		return maxBytesPerSecond
	}
	return max(min(minBackgroundBytesPerSecond, maxBytesPerSecond), int64(c.GetSpareShare()*float64(maxBytesPerSecond)))
}

func (f *backgroundFetcher) getCost(byteCount int64) time.Duration {
	return ratelimit.GetCost(byteCount, f.config.getBackgroundRate(f.config.BackgroundBytesPerSecond))
}

// startRequest queues request. Its done never runs before this returns.
func (f *backgroundFetcher) startRequest(request *backgroundRequest) {
	index := len(f.waiting)
	if request.isUrgent {
		for index > 0 && !f.waiting[index-1].isUrgent {
			index--
		}
	}
	request.cancelTimer = func() {}
	f.waiting = slices.Insert(f.waiting, index, request)
	f.startWaitingRequests()
}

func (f *backgroundFetcher) cancelRequest(request *backgroundRequest) {
	request.isCanceled = true
	f.waiting = slices.DeleteFunc(f.waiting, func(other *backgroundRequest) bool { return other == request })
	f.stopDownloads(request)
}

func (f *backgroundFetcher) stopDownloads(request *backgroundRequest) {
	request.cancelTimer()
	f.downloads.stopDownload(request.first)
	f.downloads.stopDownload(request.hedge)
}

func (f *backgroundFetcher) startWaitingRequests() {
	delay := f.budget.GetDelay(f.config.Loop.GetMonotonicTime(), serveBurst)
	f.waiting = slices.DeleteFunc(f.waiting, func(request *backgroundRequest) bool {
		return (delay == 0 || request.isUrgent) && f.tryStartRequest(request)
	})
	if len(f.waiting) > 0 && !f.isScheduled {
		f.isScheduled = true
		f.config.Loop.PostAfter(min(cmp.Or(delay, minHedgeDelay), minHedgeDelay), func() {
			f.isScheduled = false
			f.startWaitingRequests()
		})
	}
}

// tryStartRequest returns false if request must wait for a busy source.
func (f *backgroundFetcher) tryStartRequest(request *backgroundRequest) bool {
	source, isBusy := f.selectSource(request)
	if source != nil {
		request.first = f.startDownload(request, source)
		request.hedgeDelay = max(minHedgeDelay, hedgeFactor*getMedian(f.durations[request.key.kind])) + request.first.getSlowStartTime()
		request.cancelTimer = f.config.Loop.PostAfter(request.hedgeDelay, func() { f.hedgeRequest(request) })
	} else if !isBusy {
		request.cancelTimer = f.config.Loop.PostAfter(0, func() { request.done(nil, errNoSource) })
	}
	return !isBusy
}

// selectSource returns a peer without a penalty, and reports isBusy if all of those are. If there is none, it takes the peer whose
// penalty ends first, so that failures go through all peers in turn.
func (f *backgroundFetcher) selectSource(request *backgroundRequest) (source *peer, isBusy bool) {
	now := f.config.Loop.GetMonotonicTime()
	isCandidate := func(candidate *peer) bool {
		return candidate.faultEnd <= now && (request.isEligible == nil || request.isEligible(candidate)) &&
			(request.first == nil || request.first.source != candidate) && (request.hedge == nil || request.hedge.source != candidate)
	}
	f.peers.refreshPeers()
	var earliest *peer
	for _, candidate := range f.peers.list {
		if (earliest == nil || candidate.backgroundPenaltyEnd < earliest.backgroundPenaltyEnd) &&
			isCandidate(candidate) && f.config.Network.IsConnected(candidate.id) {
			earliest = candidate
		}
	}
	if earliest == nil {
		return nil, false
	}
	source = f.peers.drawPeer(func(candidate *peer) bool {
		return candidate.backgroundPenaltyEnd <= max(now, earliest.backgroundPenaltyEnd) && candidate.backgroundCount < maxPeerBackgroundDownloads && isCandidate(candidate)
	})
	return source, source == nil
}

func (f *backgroundFetcher) startDownload(request *backgroundRequest, source *peer) (started *download) {
	started = f.downloads.startBackgroundDownload(source, request.key, request.maxBytes, func(_ [][]byte, err error) {
		f.finishDownload(request, started, err)
		f.startWaitingRequests()
	})
	return started
}

// hedgeRequest adds a second source or replaces it, and repeats that at doubling delays.
func (f *backgroundFetcher) hedgeRequest(request *backgroundRequest) {
	delay := minHedgeDelay
	if source, _ := f.selectSource(request); source != nil {
		f.abandonDownload(request.hedge)
		request.hedge, request.hedgeDelay = f.startDownload(request, source), 2*request.hedgeDelay
		delay = request.hedgeDelay
	}
	request.cancelTimer = f.config.Loop.PostAfter(delay, func() { f.hedgeRequest(request) })
}

// abandonDownload stops overdue, which may be nil or finished, and penalizes its source.
func (f *backgroundFetcher) abandonDownload(overdue *download) {
	if f.downloads.isActive(overdue) {
		f.downloads.stopDownload(overdue)
		f.penalizeSource(overdue)
	}
}

// penalizeSource avoids the source of failed for so long that one of n peers wastes at most 1/n of the time.
func (f *backgroundFetcher) penalizeSource(failed *download) {
	now := f.config.Loop.GetMonotonicTime()
	penalty := max(now-failed.startTime, minHedgeDelay) * time.Duration(len(f.peers.list))
	failed.source.backgroundPenaltyEnd = max(failed.source.backgroundPenaltyEnd, now+penalty)
}

func (f *backgroundFetcher) finishDownload(request *backgroundRequest, finished *download, err error) {
	now := f.config.Loop.GetMonotonicTime()
	if !request.isUrgent {
		f.budget.Spend(now, f.getCost(min(finished.objectBytes, int64(finished.receivedCount)*chunkBytes)))
	}
	if err != nil {
		f.penalizeSource(finished)
		if !f.downloads.isActive(request.first) && !f.downloads.isActive(request.hedge) {
			request.cancelTimer()
			request.done(finished, err)
		}
		return
	}
	f.abandonDownload(request.first)
	f.stopDownloads(request)
	finished.duration = now - finished.startTime
	f.durations[request.key.kind] = appendSample(f.durations[request.key.kind], finished.duration)
	f.config.Loop.RunInBackground(func() { err = request.verify(finished.chunks) }, func() {
		if finished.chunks = nil; err != nil {
			f.downloads.reportFailure(finished.source, request.key, err)
		}
		if !request.isCanceled {
			request.done(finished, err)
		}
	})
}

// appendSample keeps the last durationSampleCount.
func appendSample(samples []time.Duration, sample time.Duration) []time.Duration {
	return append(samples[max(0, len(samples)+1-durationSampleCount):], sample)
}

// getMedian returns 0 without samples.
func getMedian[T ~int64](samples []T) T {
	if sorted := slices.Sorted(slices.Values(samples)); len(sorted) > 0 {
		return sorted[len(sorted)/2]
	}
	return 0
}
