package mempool

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// Every site must pull a bundle that only the proposer was sent. So a proposer verifies such a direct copy only while the
// pulls can end before its block is due. The others wait for a tree, an offer or a later block. While the pool has a backlog,
// every bundle is overdue and the block can be filled without a pull, so a node sends a proposer one direct copy, which takes one from each firm.

// maxPullRoundTrip bounds what a root gains by seeming distant.
const maxPullRoundTrip = 250 * time.Millisecond

func (l *lane) isDirect() bool { return l.tree == noTree && l.source.kind == entrySource }

// pullBudget is a proposer's account of the direct copies of one round.
type pullBudget struct {
	// roundTrip is that to the most distant site. deadline is the block's due time, or 0 if it cannot wait for a pull anyway.
	roundTrip, deadline time.Duration
	// firmBytes is by the firm of the sender.
	firmBytes map[string]int
}

// updatePoolBacklog precedes the removal of a committed block of blockBytes. A backlog is as much again, at a saturated node.
func (m *Mempool) updatePoolBacklog(blockBytes int) {
	m.hasPoolBacklog = m.inbox.pooledBytes+m.store.receivedBytes > 2*blockBytes+minBacklogBytes && m.meter.isSaturated(&m.view.Parameters)
}

func (m *Mempool) resetPullBudget(dueAt time.Duration) {
	m.pulls = pullBudget{firmBytes: map[string]int{}}
	for _, root := range m.config.Overlay.GetTopology().Roots[0] {
		roundTrip, _ := m.config.Network.GetRoundTrip(root)
		m.pulls.roundTrip = max(m.pulls.roundTrip, min(roundTrip, maxPullRoundTrip))
	}
	if m.proposers[0] == m.config.Self && dueAt-m.getNow() > 2*m.pulls.roundTrip {
		m.pulls.deadline = dueAt
	}
}

// hasTimeForPull reports whether the sites can pull the first bundle of direct, after the other direct copies of its sender's firm.
func (m *Mempool) hasTimeForPull(direct *lane) bool {
	if m.pulls.firmBytes[direct.source.firm] > 0 && m.hasPoolBacklog {
		return false
	}
	availableTime := max(m.view.Parameters.GetBlockInterval(), minPeriod)
	if m.pulls.deadline > 0 {
		availableTime = m.pulls.deadline - m.getNow()
	}
	byteCount := m.pulls.firmBytes[direct.source.firm] + len(direct.items.getFront().Bytes)
	return m.pulls.roundTrip+transport.GetSlowStartTime(byteCount, m.pulls.roundTrip) <= max(availableTime, 0)
}

// chargePull counts taken if it is a direct copy, and no tree has brought the bundle too.
func (m *Mempool) chargePull(taken *item) {
	if taken.lane.isDirect() && m.store.entries[taken.Key] == nil && len(m.inbox.items[taken.Key]) == 0 {
		m.pulls.firmBytes[taken.lane.source.firm] += len(taken.Bytes)
	}
}
