package blocksync

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A request can wait for a busy uplink, or for a member's own download, and a copy would only add to both. So a chunk is requested again
// only if it takes far longer than the others, or its peer has often stood between this node and any progress. Few such copies are on
// their way at a time, and a peer is left only if a copy comes first.
const (
	stallCheckInterval = 100 * time.Millisecond
	// maxStallTime is what a holder may be charged in sum. Each further route adds as much, so the member next to a fault reacts first.
	maxStallTime = time.Second
	// A chunk of the next hedgedHeightCount blocks is overdue after hedgeFactor times the median latency, at least minOverdueTime, and
	// that again for each further route.
	minOverdueTime    = 400 * time.Millisecond
	hedgedHeightCount = 4
	maxHedgeCount     = 4
	// Each copy that comes second doubles these times, and each that comes first undoes that.
	maxHedgeDoublings = 4
	// A peer that was slower than a copy is not asked for minExclusionTime, which doubles each time. It may only have waited itself.
	minExclusionTime      = 2 * time.Second
	maxExclusionDoublings = 4
	// A block fails after maxSharedDelay without a chunk. The few holders of a snapshot can all be faulty, so it fails once it is
	// that far behind minSharedBytesPerSecond, if another is on offer and the rest would take maxRemainingTime. Each failure divides that rate by 4.
	maxRemainingTime        = 20 * time.Second
	maxSharedDelay          = 5 * time.Second
	minSharedBytesPerSecond = 2 << 20
	maxSharedTimeoutCount   = 3
)

// stallMonitor is the state of the timeouts of a sharedDownloader.
type stallMonitor struct {
	isRunning, hasArrival bool
	// delay is how far the arrivals are behind their lowest rate.
	delay                        time.Duration
	timeoutCount, hedgeDoublings int
	// latencies are those of the last large chunks from other machines. A minority of slow peers cannot raise their median.
	latencies     []time.Duration
	medianLatency time.Duration
	// arrivalCount chunks have arrived since delay was last 0, at delayStartTime.
	arrivalCount   int
	delayStartTime time.Duration
}

func (s *sharedDownloader) startMonitor() {
	if !s.monitor.isRunning {
		s.monitor.isRunning, s.monitor.delay = true, 0
		s.peers.refreshMachines()
		s.config.Loop.PostAfter(stallCheckInterval, s.checkStalls)
	}
}

// forgetStalls follows the end of a catch-up.
func (s *sharedDownloader) forgetStalls() {
	s.monitor.timeoutCount, s.monitor.hedgeDoublings, s.windowGrowth = 0, 0, 0
	for _, entry := range s.peers.list {
		entry.stallTime, entry.exclusionCount = 0, 0
	}
}

func (s *sharedDownloader) checkStalls() {
	monitor := &s.monitor
	frontIndex := slices.IndexFunc(s.objects, func(object *sharedDownload) bool { return !object.isComplete() })
	if monitor.isRunning = frontIndex >= 0; !monitor.isRunning {
		return
	}
	s.config.Loop.PostAfter(stallCheckInterval, s.checkStalls)
	s.peers.refreshMachines()
	for _, object := range s.objects[frontIndex:] {
		if !object.isComplete() {
			s.refreshMembers(object)
		}
	}
	s.sendRequests()
	s.hedgeOverdueChunks()
	front, hasArrival := s.objects[frontIndex], monitor.hasArrival
	// A node that still has blocks to execute loses nothing by the wait.
	if monitor.hasArrival = false; front.key.kind == sharedBlockObject && types.Height(front.key.index) > s.local.getTip()+1 {
		return
	}
	if !hasArrival {
		chargeStall(front)
	}
	now := s.config.Loop.GetMonotonicTime()
	if monitor.delay == 0 {
		monitor.arrivalCount, monitor.delayStartTime = 0, now
	}
	if monitor.delay += stallCheckInterval; monitor.delay <= maxSharedDelay+2*monitor.medianLatency {
		return
	}
	if remainingCount := len(front.chunks) - front.firstMissingIndex; (now-monitor.delayStartTime)*time.Duration(remainingCount) < maxRemainingTime*time.Duration(monitor.arrivalCount) {
		monitor.delay = 0
		return
	}
	isExhausted := front.key.kind == sharedBlockObject || len(front.senders) == 0 || monitor.timeoutCount == maxSharedTimeoutCount
	monitor.delay, monitor.timeoutCount = 0, min(monitor.timeoutCount+1, maxSharedTimeoutCount)
	if isExhausted {
		s.suspendSharing(unavailableSharingDelay)
	}
	if isExhausted || slices.ContainsFunc(s.peers.list, func(entry *peer) bool {
		return entry.snapshotHeight > s.local.getTip() && !slices.Contains(front.holders, entry)
	}) {
		s.failDownload(front, errTimeout)
	}
}

// isWaitingForHolder reports whether a chunk that no member was asked for is on its way.
func (d *sharedDownload) isWaitingForHolder() bool {
	return slices.ContainsFunc(d.listPendingChunks(), func(chunk sharedChunk) bool { return len(chunk.requests) > 0 && chunk.requests[0].route == holderRoute })
}

func chargeStall(object *sharedDownload) {
	var charged []*peer
	isWaitingForHolder := object.isWaitingForHolder()
	for _, chunk := range object.listPendingChunks() {
		for _, request := range chunk.requests {
			if (request.route == holderRoute || !isWaitingForHolder) && !slices.Contains(charged, request.recipient) {
				request.recipient.stallTime += stallCheckInterval
				charged = append(charged, request.recipient)
			}
		}
	}
}

// isOverdue does not count against a member the time in which this node has waited for the holders too, because so has the member.
func (s *sharedDownloader) isOverdue(object *sharedDownload, request sharedRequest, now time.Duration) bool {
	monitor, age := &s.monitor, now-request.sendTime
	if request.route != holderRoute {
		age = min(age, now-object.holderWaitTime)
	}
	// Nothing waits for one chunk of a snapshot, so its peer may work through its queue.
	if object.key.kind == snapshotObject {
		age = min(age, now-request.recipient.arrivalTime)
	}
	overdueTime := max(hedgeFactor*monitor.medianLatency, minOverdueTime) + minOverdueTime*time.Duration(request.route)
	if len(monitor.latencies) == 0 || object.key.kind == snapshotObject {
		overdueTime += maxStallTime
	}
	return age >= overdueTime<<monitor.hedgeDoublings ||
		(request.recipient.stallTime >= max(maxStallTime<<monitor.hedgeDoublings, 2*monitor.medianLatency)*time.Duration(1+request.route) && age >= minOverdueTime)
}

func (s *sharedDownloader) hedgeOverdueChunks() {
	now, hedgeCount := s.config.Loop.GetMonotonicTime(), 0
	for _, object := range s.objects {
		if object.key.kind == sharedBlockObject && types.Height(object.key.index) > s.local.getTip()+hedgedHeightCount {
			return
		}
		if object.isWaitingForHolder() {
			object.holderWaitTime = now
		}
		for offset, chunk := range object.listPendingChunks() {
			isOverdue := len(chunk.requests) > 0 && !slices.ContainsFunc(chunk.requests, func(request sharedRequest) bool { return !s.isOverdue(object, request, now) })
			if isOverdue {
				s.hedgeChunk(object, object.firstMissingIndex+offset)
			}
			if isOverdue || len(chunk.requests) > 1 {
				if hedgeCount++; hedgeCount == maxHedgeCount {
					return
				}
			}
		}
	}
}

func (s *sharedDownloader) hedgeChunk(object *sharedDownload, index int) {
	requests := object.chunks[index].requests
	isUnasked := func(candidate *peer) bool {
		return !slices.ContainsFunc(requests, func(request sharedRequest) bool { return request.recipient == candidate })
	}
	if len(requests) < maxHedgeCount {
		if source := s.selectHolder(object, isUnasked, nil); source != nil {
			s.sendRequest(object, index, sharedRequest{recipient: source, route: holderRoute})
		}
	}
}

func (s *sharedDownloader) recordLatency(latency time.Duration) {
	s.monitor.latencies = appendSample(s.monitor.latencies, latency)
	if s.monitor.medianLatency = getMedian(s.monitor.latencies); latency <= maxChunkLatency {
		s.windowGrowth = min(s.windowGrowth+1, maxSharedWindow-initialSharedWindow)
	} else {
		s.windowGrowth = max(s.windowGrowth-1, minSharedWindow-initialSharedWindow)
	}
}

// recordArrival precedes the removal of the requests for the chunk of response.
func (s *sharedDownloader) recordArrival(object *sharedDownload, response *chunkResponse, sender *peer) {
	monitor := &s.monitor
	earnedTime := ratelimit.GetCost(chunkBytes, minSharedBytesPerSecond) << (2 * monitor.timeoutCount) / time.Duration(object.oversizeFactor)
	monitor.hasArrival, monitor.delay = true, max(monitor.delay-earnedTime, 0)
	if monitor.arrivalCount++; object.key.kind == sharedBlockObject {
		monitor.delay = 0
	}
	sender.arrivalTime = s.config.Loop.GetMonotonicTime()
	index := int(response.chunkIndex)
	requests := object.chunks[index].requests
	senderIndex := slices.IndexFunc(requests, func(request sharedRequest) bool { return request.recipient == sender })
	if answered := requests[senderIndex]; answered.route != machineRoute && len(response.data) >= minRequestBytes {
		s.recordLatency(s.config.Loop.GetMonotonicTime() - answered.sendTime)
	}
	if len(requests) == 1 {
		return
	}
	if senderIndex == 0 {
		sender.stallTime, monitor.hedgeDoublings = 0, min(monitor.hedgeDoublings+1, maxHedgeDoublings)
		return
	}
	monitor.hedgeDoublings = max(monitor.hedgeDoublings-1, 0)
	for _, request := range requests[:senderIndex] {
		if s.config.Loop.GetMonotonicTime() < request.recipient.exclusionEndTime {
			continue
		}
		s.config.Logger.Debug("peer is too slow for shared downloads", "peer", request.recipient.id)
		slow := request.recipient
		slow.exclusionEndTime, slow.exclusionCount = s.config.Loop.GetMonotonicTime()+minExclusionTime<<slow.exclusionCount, min(slow.exclusionCount+1, maxExclusionDoublings)
	}
}
