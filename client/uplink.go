package client

import (
	"crypto/tls"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An upload is slow once its socket has had a backlog for slowUploadTime plus the round trips of TCP's slow start.
	slowUploadTime          = 150 * time.Millisecond
	slowStartRoundTripCount = 6
	// uplinkMemory is how long a slow upload counts as evidence, and the time constant of the byte counts.
	uplinkMemory = 2 * time.Second
	// majorityMemory is how long slow uploads to a majority of the nodes suspend failover.
	// It doubles up to maxMajorityDoublings times while the link stays full, because each renewal costs copies.
	majorityMemory       = 8 * time.Second
	maxMajorityDoublings = 2
	// An upload has stalled after minUploadStallTime plus stallRoundTripCount round trips of the full link without an acknowledgement.
	minUploadStallTime  = 500 * time.Millisecond
	stallRoundTripCount = 4
	// minLookupReferences exceeds the references of one entry, so that each lookup can decide an entry.
	minLookupReferences = 256
	// referenceBytes is the typical size of a reference in a lookup.
	referenceBytes = 64
)

// socketSample is the kernel's view of the sending side of a TCP connection.
type socketSample struct {
	// acknowledgedBytes and receiverLimitedTime are totals. queuedBytes are unacknowledged, and include unsentBytes.
	acknowledgedBytes, queuedBytes, unsentBytes uint64
	receiverLimitedTime                         time.Duration
	roundTrip, minRoundTrip                     time.Duration
}

// socketProgress follows the samples of one socket.
type socketProgress struct {
	socketSample
	// The socket has had a backlog since backlogTime. progressTime is the later of that and its last acknowledgement.
	sampleTime, backlogTime, progressTime time.Time
	// pendingWrites has the samples whose queued bytes are not all acknowledged, oldest first.
	pendingWrites []pendingWrite
}

// pendingWrite says that the bytes of a socket up to endOffset were written by sampleTime.
type pendingWrite struct {
	endOffset  uint64
	sampleTime time.Time
}

// updatePendingWrites reports whether a byte is unacknowledged for longer than the distance to the node explains.
func (p *socketProgress) updatePendingWrites(sample socketSample, now time.Time) (isOverdue bool) {
	if endOffset := sample.acknowledgedBytes + sample.queuedBytes; endOffset > p.acknowledgedBytes+p.queuedBytes {
		p.pendingWrites = append(p.pendingWrites, pendingWrite{endOffset, now})
	}
	p.pendingWrites = slices.DeleteFunc(p.pendingWrites, func(write pendingWrite) bool { return write.endOffset <= sample.acknowledgedBytes })
	return len(p.pendingWrites) > 0 && now.Sub(p.pendingWrites[0].sampleTime) > sample.minRoundTrip+probeInterval/2
}

// applySample returns the bytes that were acknowledged since the previous sample. Bytes that wait for
// the node's receive window, and not in a queue of the network, are no backlog: that node reads slowly or not at all.
func (p *socketProgress) applySample(sample socketSample, now time.Time) (byteCount uint64, hasBacklog bool) {
	byteCount, interval := sample.acknowledgedBytes-p.acknowledgedBytes, now.Sub(p.sampleTime)
	isReceiverLimited := sample.receiverLimitedTime-p.receiverLimitedTime > interval/2 && sample.roundTrip < sample.minRoundTrip+slowUploadTime
	isOverdue := p.updatePendingWrites(sample, now)
	if hasBacklog = (sample.unsentBytes > 0 || isOverdue) && !isReceiverLimited && interval < uplinkMemory; !hasBacklog {
		p.backlogTime = now
	}
	if !hasBacklog || byteCount > 0 {
		p.progressTime = now
	}
	p.socketSample, p.sampleTime = sample, now
	return byteCount, hasBacklog
}

// expiringFlag is set until a deadline.
type expiringFlag struct{ deadline atomic.Pointer[time.Time] }

func (f *expiringFlag) setFor(duration time.Duration) {
	f.deadline.Store(new(time.Now().Add(duration)))
}

func (f *expiringFlag) isSet() bool {
	deadline := f.deadline.Load()
	return deadline != nil && time.Now().Before(*deadline)
}

// uploadMeter follows the sockets to one node.
type uploadMeter struct {
	// progress says that a socket has a backlog and has not stalled, and slowness that its upload is slow too.
	// recentSlowness keeps slowness for uplinkMemory plus the stall timeout.
	progress, slowness, recentSlowness expiringFlag

	mutex   sync.Mutex
	sockets map[net.Conn]*socketProgress
}

func (m *uploadMeter) addSocket(socket net.Conn) {
	for secure, isTLS := socket.(*tls.Conn); isTLS; secure, isTLS = socket.(*tls.Conn) {
		socket = secure.NetConn()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sockets[socket] != nil {
		return
	}
	// A client that only reads takes no samples, which would remove the closed sockets.
	maps.DeleteFunc(m.sockets, func(other net.Conn, _ *socketProgress) bool {
		_, isOpen := sampleSocket(other)
		return !isOpen
	})
	if m.sockets == nil {
		m.sockets = map[net.Conn]*socketProgress{}
	}
	m.sockets[socket] = new(socketProgress)
	limitUnsentBytes(socket)
}

// uplink notices that the client's own link limits its uploads. A copy of a request would then only
// slow down the original, and so would further requests. See journal/slow-uplink-file-never-finishes.md.
type uplink struct {
	// congestion limits requests to the measured throughput. Only majoritySlowness also suspends failover:
	// until then, the copies of a request show whether other nodes take it faster.
	congestion, majoritySlowness expiringFlag
	// isPrompt says that most of recentBytes met no backlog, so that a slow upload is the fault of its node.
	isPrompt atomic.Bool
	// recentBytes were acknowledged in about the last uplinkMemory.
	recentBytes atomic.Int64
	// submissionBytes is the size of the attempts that are neither answered nor abandoned.
	submissionBytes atomic.Int64

	// The remaining fields belong to sampleSockets. The byte counts split recentBytes by whether the socket had a backlog.
	backlogBytes, promptBytes float64
	sampleTime                time.Time
	stallTimeout              time.Duration
	// majorityCount is how often majoritySlowness has begun since the link was last not full.
	majorityCount int
}

// sampleSockets finds the link full once the uploads to two nodes are slow, because a single one may have a slow link itself.
// That holds while any upload is slow, unless most bytes reach their nodes promptly.
func (u *uplink) sampleSockets(nodes []*node, takeSample func(net.Conn) (sample socketSample, isOpen bool)) {
	now, slowNodeCount, recentSlowNodeCount := time.Now(), 0, 0
	decay := math.Exp(-now.Sub(u.sampleTime).Seconds() / uplinkMemory.Seconds())
	u.sampleTime, u.backlogBytes, u.promptBytes = now, u.backlogBytes*decay, u.promptBytes*decay
	u.stallTimeout = time.Duration(float64(u.stallTimeout) * decay)
	for _, n := range nodes {
		if u.sampleNode(&n.uploads, takeSample) {
			slowNodeCount++
			n.uploads.recentSlowness.setFor(uplinkMemory + u.stallTimeout)
		}
		if n.uploads.recentSlowness.isSet() {
			recentSlowNodeCount++
		}
	}
	u.updateMajoritySlowness(2*recentSlowNodeCount > len(nodes))
	u.recentBytes.Store(int64(u.backlogBytes + u.promptBytes))
	u.isPrompt.Store(u.promptBytes > 2*u.backlogBytes)
	switch {
	case u.isPrompt.Load():
		u.congestion.setFor(0)
	case slowNodeCount >= min(2, len(nodes)) || (slowNodeCount > 0 && u.isFull()):
		u.congestion.setFor(uplinkMemory)
	}
}

func (u *uplink) updateMajoritySlowness(isMajoritySlow bool) {
	if !u.isFull() {
		u.majorityCount = 0
	}
	if !isMajoritySlow {
		return
	}
	if u.majorityCount == 0 || !u.majoritySlowness.isSet() {
		u.majorityCount++
	}
	u.majoritySlowness.setFor(majorityMemory << min(u.majorityCount-1, maxMajorityDoublings))
}

func (u *uplink) sampleNode(meter *uploadMeter, takeSample func(net.Conn) (socketSample, bool)) (isSlow bool) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	for socket, progress := range meter.sockets {
		sample, isOpen := takeSample(socket)
		if !isOpen {
			delete(meter.sockets, socket)
			continue
		}
		byteCount, hasBacklog := progress.applySample(sample, u.sampleTime)
		if !hasBacklog {
			u.promptBytes += float64(byteCount)
			continue
		}
		u.backlogBytes += float64(byteCount)
		if byteCount > 0 {
			u.stallTimeout = max(u.stallTimeout, min(stallRoundTripCount*sample.roundTrip, maxAnswerDelay))
		}
		if u.sampleTime.Sub(progress.progressTime) > minUploadStallTime+u.stallTimeout {
			continue
		}
		meter.progress.setFor(2 * probeInterval)
		if progress.progressTime.Sub(progress.backlogTime) > slowUploadTime+slowStartRoundTripCount*sample.minRoundTrip {
			meter.slowness.setFor(2 * probeInterval)
			isSlow = true
		}
	}
	return isSlow
}

// recordFailedHedge finds the link full if the upload to one of pendingNodes is slow, and no other node could answer instead.
// A full link can delay even the connections to the others.
func (u *uplink) recordFailedHedge(pendingNodes []*node) {
	if !u.isPrompt.Load() && slices.ContainsFunc(pendingNodes, func(n *node) bool { return n.uploads.slowness.isSet() }) {
		u.congestion.setFor(uplinkMemory)
	}
}

func (u *uplink) isFull() bool { return u.congestion.isSet() }

// isDelaying reports whether the full link explains the silence of n. A minority of slow nodes can neither cause nor prolong that.
func (u *uplink) isDelaying(n *node) bool {
	return u.isFull() && u.majoritySlowness.isSet() && n.uploads.progress.isSet()
}

// tryReserveBytes adds byteCount to submissionBytes, unless a full link needs uplinkMemory for the earlier ones.
// Requests that share the link for longer may all exceed a node's read timeout.
func (u *uplink) tryReserveBytes(byteCount int64) (isReserved bool) {
	if earlierBytes := u.submissionBytes.Add(byteCount) - byteCount; u.hasSpace(earlierBytes) {
		return true
	}
	u.submissionBytes.Add(-byteCount)
	return false
}

func (u *uplink) hasSpace(submissionBytes int64) bool {
	return !u.isFull() || submissionBytes <= u.recentBytes.Load()
}

// getReferenceLimit returns how many references the link allows in one lookup. u may be nil.
func (u *uplink) getReferenceLimit() int {
	if u == nil || !u.isFull() {
		return math.MaxInt
	}
	return max(minLookupReferences, int(u.recentBytes.Load()/(maxCheckWorkers*referenceBytes)))
}
