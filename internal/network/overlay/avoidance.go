package overlay

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

const (
	// A parent that fails is avoided for minAvoidance, and four times as long at each repeat, up to maxAvoidance.
	minAvoidance = 30 * time.Second
	maxAvoidance = 30 * time.Minute
)

// avoidance is a local choice, and no accusation: the peer may have had a faulty parent itself.
type avoidance struct {
	endTime, duration time.Duration
	// silenceEndTime extends the avoidance of a peer that has shown no sign of recovery.
	silenceEndTime time.Duration
	// isLate says that the peer has relayed a part of the bundles in time.
	isLate bool
}

func (a *avoidance) getEndTime() time.Duration { return max(a.endTime, a.silenceEndTime) }

func (a *avoidance) isActive(now time.Duration) bool { return now < a.getEndTime() }

// AvoidParent makes this node choose other parents than id: for maxAvoidance, unless id gets a new link or ReportRelaying.
func (o *Overlay) AvoidParent(id transport.PeerID) { o.avoidParent(id, false) }

// AvoidLateParent is AvoidParent, but this node keeps id where the alternative is to exceed rootsPerSite.
func (o *Overlay) AvoidLateParent(id transport.PeerID) { o.avoidParent(id, true) }

func (o *Overlay) avoidParent(id transport.PeerID, isLate bool) {
	o.config.Loop.Post(func() {
		now, avoided := o.config.Loop.GetMonotonicTime(), &o.getPeer(id).avoidance
		if avoided.isActive(now) {
			if avoided.isLate && !isLate {
				avoided.isLate = false
				o.updateTopology()
			}
			return
		}
		if now > avoided.getEndTime()+maxAvoidance {
			avoided.duration = 0
		}
		avoided.duration = min(max(4*avoided.duration, minAvoidance), maxAvoidance)
		avoided.endTime, avoided.silenceEndTime, avoided.isLate = now+avoided.duration, now+maxAvoidance, isLate
		o.limitAvoidedPeers(now)
		o.counters.avoidedParents.Add(1)
		o.updateTopology()
	})
}

// ReportRelaying says that the avoided parent id was late, and not silent.
func (o *Overlay) ReportRelaying(id transport.PeerID) {
	o.config.Loop.Post(func() { o.getPeer(id).avoidance.silenceEndTime = 0 })
}

// limitAvoidedPeers keeps the avoided peers to half of the set, so that a node whose own links are at fault does not
// end as a root of every tree. It ends the avoidance that has the least time left.
func (o *Overlay) limitAvoidedPeers(now time.Duration) {
	var soonest *avoidance
	avoidedCount := 0
	for _, each := range o.peers {
		if avoided := &each.avoidance; avoided.isActive(now) {
			if avoidedCount++; soonest == nil || avoided.getEndTime() < soonest.getEndTime() {
				soonest = avoided
			}
		}
	}
	if avoidedCount > max(len(o.ranking)/2, 1) {
		soonest.endTime, soonest.silenceEndTime = now, 0
	}
}
