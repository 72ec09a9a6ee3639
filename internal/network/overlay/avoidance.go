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
}

func (a *avoidance) isActive(now time.Duration) bool { return now < a.endTime }

// AvoidParent makes this node choose other parents than id for a time.
func (o *Overlay) AvoidParent(id transport.PeerID) {
	o.config.Loop.Post(func() {
		now, avoided := o.config.Loop.GetMonotonicTime(), &o.getPeer(id).avoidance
		if avoided.isActive(now) {
			return
		}
		if now > avoided.endTime+maxAvoidance {
			avoided.duration = 0
		}
		avoided.duration = min(max(4*avoided.duration, minAvoidance), maxAvoidance)
		avoided.endTime = now + avoided.duration
		o.limitAvoidedPeers(now)
		o.counters.avoidedParents.Add(1)
		o.updateTopology()
	})
}

// limitAvoidedPeers keeps the avoided peers to half of the set, so that a node whose own links are at fault does not
// end as a root of every tree. It ends the avoidance that has the least time left.
func (o *Overlay) limitAvoidedPeers(now time.Duration) {
	var soonest *avoidance
	avoidedCount := 0
	for _, each := range o.peers {
		if avoided := &each.avoidance; avoided.isActive(now) {
			if avoidedCount++; soonest == nil || avoided.endTime < soonest.endTime {
				soonest = avoided
			}
		}
	}
	if avoidedCount > max(len(o.ranking)/2, 1) {
		soonest.endTime = now
	}
}
