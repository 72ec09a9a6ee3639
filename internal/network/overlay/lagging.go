package overlay

import (
	"math"
	"time"
)

// A validator whose processors fall behind the quorum tells its site, and becomes a leaf of every tree. Otherwise its subtrees
// would be as late as it is. See journal/slow-machines.md.
const (
	// lagPeriod is how long a validator stays a leaf after its last ReportLag.
	lagPeriod = time.Minute
	// laggingBit is set in the root trees of a message.
	laggingBit = 1 << 7
	// In a large set a node hears only of the lag of its neighbours. So every permanentRelayPeriod-th rank stays a relay.
	permanentRelayPeriod = 3
)

// ReportLag makes this node a leaf for lagPeriod, unless half of its site lags already, so that the others would fare no better.
func (o *Overlay) ReportLag() {
	o.config.Loop.Post(func() {
		now, siteRoundTrip := o.config.Loop.GetMonotonicTime(), o.GetTopology().SiteRoundTrip
		siteCount, laggingCount := 1, 1
		for rank := range o.ranking {
			_, validator := o.getRanked(0, rank)
			if validator.id == o.config.Self && o.isLargeSet() && rank%permanentRelayPeriod == permanentRelayPeriod-1 {
				return
			}
			if validator.isConnected && validator.getDistance(siteRoundTrip) != otherSite {
				if siteCount++; validator.received.isLagging {
					laggingCount++
				}
			}
		}
		if 2*laggingCount <= siteCount {
			if now >= o.lagEndTime {
				o.scheduleUpdate()
			}
			o.lagEndTime = max(o.lagEndTime, now+lagPeriod)
		}
	})
}

// Retire makes this node a leaf until it stops.
func (o *Overlay) Retire() {
	o.config.Loop.Post(func() {
		o.lagEndTime = math.MaxInt64
		o.updateTopology()
	})
}

// SetDetached takes this node out of every tree, or puts it back. A node that is far behind can neither check nor use live bundles: as a
// root it would keep them from its site, and as a child it would receive them twice, the second time in their blocks.
func (o *Overlay) SetDetached(isDetached bool) {
	o.config.Loop.Post(func() {
		o.isDetached = isDetached
		o.updateTopology()
	})
}

// canBeParent orders the validators so that no cycle can form: first those that keep up, and then those that lag, each by rank.
func canBeParent(parentRank int, isParentLagging bool, childRank int, isChildLagging bool) bool {
	if isParentLagging != isChildLagging {
		return isChildLagging
	}
	return parentRank < childRank
}
