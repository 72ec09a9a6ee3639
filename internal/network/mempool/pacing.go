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
)

// pacer keeps the backlog of a root with a slow uplink in its inbox, where no proposer sees it, and out of its send queues.
type pacer struct {
	pacedUntil      time.Duration
	isPollScheduled bool
	// takenBytes counts the items of the second that began at secondStart, and previousBytes those of the second before.
	takenBytes, previousBytes int
	secondStart               time.Duration
}

func (p *pacer) addTakenItems(now time.Duration, items []*item) {
	if now >= p.secondStart+time.Second {
		p.previousBytes = int(int64(p.takenBytes) * int64(time.Second) / int64(now-p.secondStart))
		p.takenBytes, p.secondStart = 0, now
	}
	for _, taken := range items {
		p.takenBytes += len(taken.Bytes)
	}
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
	return min(jobBytes, max(minPacedBytes, m.pacer.previousBytes/int(time.Second/pacedJobTime)))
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
