package mempool

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	// A link is busy once its send queue has been occupied for busyQueueTime.
	busyQueueTime = forwardInterval / 2
	// An uplink is slow once it has been busy for slowExcessTime more than it was free. A burst or a pause of the process is shorter.
	slowExcessTime = 150 * time.Millisecond
	// On slow links a root waits for its last busy link too, for maxDrainTime after its uplink was busy. Otherwise that link never recovers.
	maxDrainTime = time.Second
	// A paced root has one job, of minPacedBytes or of what it has lately taken in pacedJobTime.
	minPacedBytes = 8 << 10
	pacedJobTime  = 30 * time.Millisecond
	// A share can always have minWindowBytes on the way to the roots.
	minWindowBytes = 32 << 10
)

// pacer keeps the backlog of a root with a slow uplink in its inbox, where no proposer sees it, and out of its send queues.
type pacer struct {
	pacedUntil, drainEndTime time.Duration
	isPollScheduled          bool
	// excessTime, from 0 to slowExcessTime, is the busy time less the free time up to sampleTime.
	excessTime, sampleTime time.Duration
	takenRate              rateMeter
}

// addSample reports whether the uplink is slow. A busy one is polled, so it accounts for one interval at most.
func (p *pacer) addSample(now time.Duration, isBusy bool) (isSlow bool) {
	var busyTime time.Duration
	if isBusy {
		busyTime = min(now-p.sampleTime, 2*forwardInterval)
	}
	freeTime := now - p.sampleTime - busyTime
	p.excessTime, p.sampleTime = min(max(p.excessTime-freeTime, 0)+busyTime, slowExcessTime), now
	return busyTime > 0 && p.excessTime == slowExcessTime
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

// busyLinks counts the links to some peers. Only those to other machines use the uplink.
type busyLinks struct{ count, busyCount, remoteCount, busyRemoteCount int }

func (m *Mempool) countBusyLinks(peers []transport.PeerID, channel transport.Channel) (links busyLinks) {
	for _, peer := range peers {
		isBusy := transport.GetQueueTime(m.config.Network, peer, channel) >= busyQueueTime
		if links.count++; isBusy {
			links.busyCount++
		}
		if !m.config.Overlay.IsOnMachine(peer) {
			if links.remoteCount++; isBusy {
				links.busyRemoteCount++
			}
		}
	}
	return links
}

// isUplinkBusy needs two thirds of the remote links, and two, because one paused or faulty peer can stop reading.
func (l busyLinks) isUplinkBusy() bool {
	return l.busyRemoteCount >= 2 && 3*l.busyRemoteCount >= 2*l.remoteCount
}

// isBlocked reports whether more data would only wait in the send queues, which are not fair between firms.
func (l busyLinks) isBlocked() bool {
	return l.isUplinkBusy() || (l.count > 0 && l.busyCount == l.count)
}

// findBlockedTrees returns the trees whose links to this root's children are busy, and polls them.
func (m *Mempool) findBlockedTrees(topology *overlay.Topology) (blocked overlay.TreeSet) {
	isUplinkBusy := false
	for tree := range overlay.Tree(overlay.TreeCount) {
		if !topology.RootTrees.Contains(tree) {
			continue
		}
		links := m.countBusyLinks(topology.Children[tree], transport.Broadcast)
		if links.isUplinkBusy() {
			m.pacer.drainEndTime = m.getNow() + maxDrainTime
		}
		isDraining := links.busyRemoteCount > 0 && m.getNow() < m.pacer.drainEndTime && m.config.Broadcast.AreLinksSlow()
		if isDraining || links.isBlocked() {
			blocked.Add(tree)
		}
		isUplinkBusy = isUplinkBusy || isDraining || links.isUplinkBusy()
	}
	if m.pacer.addSample(m.getNow(), isUplinkBusy) {
		m.pacer.pacedUntil = m.getNow() + limits.SlowLinkPeriod
		// The queues of a node that lacks processor time say nothing about the links.
		if !topology.IsLagging {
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
