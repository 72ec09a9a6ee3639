package mempool

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	// A link is busy once its send queue has been occupied for busyQueueTime, and slow after slowQueueTime.
	busyQueueTime = forwardInterval / 2
	slowQueueTime = 20 * time.Millisecond
	// A paced root has one job, of minPacedBytes or of what it has lately taken in pacedJobTime.
	minPacedBytes = 8 << 10
	pacedJobTime  = 30 * time.Millisecond
	// A share can always have minWindowBytes on the way to the roots.
	minWindowBytes = 32 << 10
)

// pacer keeps the backlog of a root with a slow uplink in its inbox, where no proposer sees it, and out of its send queues.
type pacer struct {
	pacedUntil      time.Duration
	isPollScheduled bool
	takenRate       rateMeter
}

// rateMeter measures bytes a second.
type rateMeter struct {
	// byteCount is that since startTime, and bytesPerSecond the rate of the period of at least a second before.
	byteCount, bytesPerSecond int
	startTime                 time.Duration
}

func (r *rateMeter) addBytes(now time.Duration, byteCount int) {
	if now >= r.startTime+time.Second {
		r.bytesPerSecond, r.byteCount, r.startTime = int(float64(r.byteCount)/(now-r.startTime).Seconds()), 0, now
	}
	r.byteCount += byteCount
}

// getRate returns the bytes of the last second, which may be incomplete.
func (r *rateMeter) getRate() int { return max(r.bytesPerSecond, r.byteCount) }

// isWindowFull reports whether the links are slow, and the roots already hold a second of the deliveries for queue.
func (m *Mempool) isWindowFull(queue *submissionQueue) bool {
	return queue.inFlightBytes >= max(minWindowBytes, queue.echoRate.getRate()) && m.config.Broadcast.AreLinksSlow()
}

// getJobBytes returns the size of the next verification job, or 0 if none may start.
func (m *Mempool) getJobBytes() int {
	jobBytes := jobBytesPerWork * int(max(m.getBudget(), minBudget))
	switch {
	case m.getNow() >= m.pacer.pacedUntil:
		return jobBytes
	case m.inbox.jobCount > 0:
		return 0
	}
	return min(jobBytes, max(minPacedBytes, m.pacer.takenRate.getRate()/int(time.Second/pacedJobTime)))
}

// getUplinkQueueTime returns the time for which the send queues to two thirds of peers on other machines have been
// occupied. Fewer are no evidence about the uplink, because a faulty peer can stop reading.
func (m *Mempool) getUplinkQueueTime(peers []transport.PeerID, channel transport.Channel) time.Duration {
	queueTimes := make([]time.Duration, 0, 32)
	for _, peer := range peers {
		if queueTime := transport.GetQueueTime(m.config.Network, peer, channel); queueTime >= busyQueueTime || !m.config.Overlay.IsOnMachine(peer) {
			queueTimes = append(queueTimes, queueTime)
		}
	}
	if len(queueTimes) == 0 {
		return 0
	}
	slices.Sort(queueTimes)
	return queueTimes[len(queueTimes)/3]
}

// findBlockedTrees returns the trees whose links to this root's children are busy, and polls them.
func (m *Mempool) findBlockedTrees(topology *overlay.Topology) (blocked overlay.TreeSet) {
	for tree := range overlay.Tree(overlay.TreeCount) {
		if !topology.RootTrees.Contains(tree) {
			continue
		}
		queueTime := m.getUplinkQueueTime(topology.Children[tree], transport.Broadcast)
		if queueTime >= busyQueueTime {
			blocked.Add(tree)
		}
		if queueTime >= slowQueueTime {
			m.pacer.pacedUntil = m.getNow() + limits.SlowLinkPeriod
			m.config.Broadcast.ReportSlowUplink()
		}
	}
	if blocked != 0 && !m.pacer.isPollScheduled {
		m.pacer.isPollScheduled = true
		m.postLockedAfter(forwardInterval, func() {
			m.pacer.isPollScheduled = false
			m.startVerification()
		})
	}
	return blocked
}
