package mempool

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// On slow links a bundle reaches the sites at different times. A proposer that names it too early makes them pull it, and the
// height waits for that. So it gives the trees a lead. See journal/credit-and-pacing.md.
const (
	// The first smallShareCost of a share is a few packets, which pass the backlogs and are cheap to pull. It has smallShareLead.
	smallShareCost types.Work = 256
	smallShareLead            = 200 * time.Millisecond
	// A claim of slow links may be false. The lead doubles only while this node's own uplink is slow, and for longLeadHeightCount
	// heights after it has waited for a block's data for longDataWait.
	longDataWait        = 250 * time.Millisecond
	longLeadHeightCount = 16
)

// updateLead must precede capacityMeter.addBlock.
func (m *Mempool) updateLead() {
	if m.meter.waitSeconds >= longDataWait.Seconds() && m.config.Broadcast.AreLinksSlow() {
		m.longLeadEndHeight = m.view.GetHeight() + longLeadHeightCount
	}
}

// newLeadTest returns the test of whether the next bundle of a share has had its lead.
func (m *Mempool) newLeadTest() func(*share) bool {
	if !m.config.Broadcast.AreLinksSlow() {
		return func(*share) bool { return true }
	}
	now, lead := m.getNow(), limits.SlowLinkLead
	if m.view.GetHeight() <= m.longLeadEndHeight || m.isUplinkSlow() {
		lead *= 2
	}
	return func(owner *share) bool {
		age := now - owner.next.treeTime
		return age >= lead || (age >= smallShareLead && owner.takenCost+owner.next.cost <= smallShareCost)
	}
}
