package mempool

import (
	"slices"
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
	minWindowBytes = 16 << 10
)

// pacer keeps the backlog of a root with a slow uplink in its inbox, and that of an entry node unsent. There no proposer
// sees it, and no vote waits behind it.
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

func (p *pacer) getPacedBytes() int { return p.takenRate.getRate() / int(time.Second/pacedJobTime) }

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

// isWindowFull reports whether the links are slow, and the roots already hold half a second of the deliveries for queue.
func (m *Mempool) isWindowFull(queue *submissionQueue) bool {
	return queue.inFlightBytes >= max(minWindowBytes, queue.echoRate.getRate()/2) && m.config.Broadcast.AreLinksSlow()
}

// IsUplinkSlow reports whether this node's own send queues have lately shown a slow uplink. It ignores the claims of peers.
func (m *Mempool) IsUplinkSlow() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isUplinkSlow()
}

func (m *Mempool) isUplinkSlow() bool {
	return m.getNow() < max(m.pacer.pacedUntil, m.forwarder.pacer.pacedUntil)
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
	return min(jobBytes, max(minPacedBytes, m.pacer.getPacedBytes()))
}

// busyLinks counts the links to some peers. Only those to other machines use the uplink, and of the busy ones, stalledCount send nothing.
type busyLinks struct{ count, busyCount, remoteCount, busyRemoteCount, stalledCount int }

// countSendingLinks returns the remote links that show the state of the uplink, and the busy ones among them. Validators with a third
// of the power can be most of the peers, so the stalled links count only if no link is free.
func (l busyLinks) countSendingLinks() (count, busyCount int) {
	if l.busyRemoteCount == l.remoteCount {
		return l.remoteCount, l.busyRemoteCount
	}
	return l.remoteCount - l.stalledCount, l.busyRemoteCount - l.stalledCount
}

func (m *Mempool) countBusyLinks(peers []transport.PeerID, channel transport.Channel) (links busyLinks) {
	for _, peer := range peers {
		isBusy := transport.GetQueueTime(m.config.Network, peer, channel) >= busyQueueTime
		if links.count++; isBusy {
			links.busyCount++
		}
		if !m.config.Overlay.IsOnMachine(peer) {
			if links.remoteCount++; isBusy {
				if links.busyRemoteCount++; transport.IsLinkStalled(m.config.Network, peer) {
					links.stalledCount++
				}
			}
		}
	}
	return links
}

// isUplinkBusy needs two thirds of the remote links, and two, because one paused or faulty peer can stop reading.
func (l busyLinks) isUplinkBusy() bool {
	count, busyCount := l.countSendingLinks()
	return busyCount >= 2 && 3*busyCount >= 2*count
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
		isDraining := m.isDraining(&m.pacer, links)
		if isDraining || links.isBlocked() {
			blocked.Add(tree)
		}
		isUplinkBusy = isUplinkBusy || isDraining || links.isUplinkBusy()
	}
	m.sampleUplink(&m.pacer, isUplinkBusy, topology)
	if blocked != 0 && !m.pacer.isPollScheduled {
		m.pacer.isPollScheduled = true
		m.postLockedAfter(forwardInterval, func() {
			m.pacer.isPollScheduled = false
			m.startVerification()
		})
	}
	return blocked
}

// getPassBytes returns the size of a forwarding pass, which is short so that a slow link becomes busy before it is given a backlog.
func (m *Mempool) getPassBytes() int {
	passBytes := m.getBufferUnit() / limits.ForwardPassesPerUnit
	if m.getNow() < m.forwarder.pacer.pacedUntil || m.config.Broadcast.AreLinksSlow() {
		return min(passBytes, max(m.forwarder.pacer.getPacedBytes(), 1))
	}
	return passBytes
}

// findFreeTrees returns the trees whose roots can take more of this entry node's bundles. On a slow uplink a tree waits for
// its last root. Otherwise a proposer at this site would name bundles that the other sites still lack.
func (m *Mempool) findFreeTrees(topology *overlay.Topology) (free overlay.TreeSet) {
	var allRoots []transport.PeerID
	pacer, isDraining := &m.forwarder.pacer, false
	for tree, roots := range topology.PlausibleRoots {
		links := m.countBusyLinks(roots, transport.Mempool)
		if m.isDraining(pacer, links) {
			isDraining = true
		} else if !links.isBlocked() {
			free.Add(overlay.Tree(tree))
		}
		for _, root := range roots {
			if !slices.Contains(allRoots, root) {
				allRoots = append(allRoots, root)
			}
		}
	}
	// Paused or faulty roots can be most of one tree's, so only the links of all trees show the uplink.
	count, busyCount := m.countBusyLinks(allRoots, transport.Mempool).countSendingLinks()
	isUplinkBusy := busyCount >= 2 && 2*busyCount > count
	if isUplinkBusy {
		pacer.drainEndTime = m.getNow() + maxDrainTime
	}
	m.sampleUplink(pacer, isUplinkBusy || isDraining, topology)
	return free
}

// isDraining reports whether a slow uplink was lately busy, and one of links still is.
func (m *Mempool) isDraining(p *pacer, links busyLinks) bool {
	return links.busyRemoteCount > 0 && m.getNow() < p.drainEndTime && m.config.Broadcast.AreLinksSlow()
}

func (m *Mempool) sampleUplink(p *pacer, isBusy bool, topology *overlay.Topology) {
	if p.addSample(m.getNow(), isBusy) {
		p.pacedUntil = m.getNow() + limits.SlowLinkPeriod
		// The queues of a node that lacks processor time say nothing about the links.
		if !topology.IsLagging {
			m.config.Broadcast.ReportSlowUplink()
		}
	}
}
