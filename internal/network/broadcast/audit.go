package broadcast

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// After a commit, a validator compares what its parents have sent of the block. It leaves one that did much worse than the
// others, and none for a delay that they share, because a new parent or root adds traffic. See journal/outage-recovery.md.
const (
	// minParentDelay is the time that a parent has after a commit, beyond its own pull, to send a bundle of the block.
	minParentDelay = 250 * time.Millisecond
	// A parent that has sent anything within silenceTime gets busyTimeFactor times this node's own check time in addition.
	silenceTime    = 750 * time.Millisecond
	busyTimeFactor = 2
	// minParentAge excuses a new parent, which may have relayed a bundle before this node was its child.
	minParentAge = 500 * time.Millisecond
	// A parent fails if it omits omissionFactor times the fraction that the best third of the other parents do.
	omissionFactor = 2
	// A height that lasts stallIntervals on this node is a stall.
	stallIntervals = 3
	// After it the entry nodes have little credit, so an honest parent may have no new bundle to send. One that still relays
	// signed parts is excused for stallGraceHeights, but only after the first of a series of stalls.
	stallGraceHeights = 3
)

// stallDetector finds the heights in which this node may have missed bundles that the parents have relayed, and will not repeat.
type stallDetector struct {
	// heightStartTime is that of the current height. The last stall ended at endTime, with the entry into endHeight.
	heightStartTime, endTime  time.Duration
	endHeight, graceEndHeight types.Height
}

func (d *stallDetector) enterHeight(now time.Duration, view *schedule.View) {
	if d.heightStartTime > 0 && now > d.heightStartTime+stallIntervals*max(view.Parameters.GetBlockInterval(), time.Second) {
		if !d.isAfterStall(now, view.GetHeight()) {
			d.graceEndHeight = view.GetHeight() + stallGraceHeights
		}
		d.endTime, d.endHeight = now, view.GetHeight()
	}
	d.heightStartTime = now
}

// isAfterStall reports whether a block can still hold bundles from a stall.
func (d *stallDetector) isAfterStall(now time.Duration, height types.Height) bool {
	return d.endHeight > 0 && !IsExpired(now-d.endTime, height-d.endHeight)
}

// blockAudit is what the parents owe of one committed block.
type blockAudit struct {
	// startTime is when the first bundle of the block arrived.
	startTime time.Duration
	trees     [overlay.TreeCount]treeAudit
	// openCount counts the trees that wait for their judgement.
	openCount int
}

type treeAudit struct {
	parent transport.PeerID
	// The parent has not sent missingKeys of the tree's bundleCount bundles.
	bundleCount int
	missingKeys map[Key]bool
	// isOwed says that the parent has no excuse for one of them.
	isOwed bool
}

func (t *treeAudit) getMissingFraction() float64 {
	return float64(len(t.missingKeys)) / float64(t.bundleCount)
}

// recordDelivery notes that the parent in tree has sent the bundle with key.
func (s *Service) recordDelivery(tree overlay.Tree, key Key, isVerified bool) {
	if s.trees[tree].lastBundleTime = s.getNow(); isVerified {
		s.lastVerifiedTime = s.getNow()
	}
	for _, open := range s.audits {
		delete(open.trees[tree].missingKeys, key)
	}
}

// newAudit returns the audit of a block with the bundles of entries.
func (s *Service) newAudit(entries []*poolEntry) *blockAudit {
	topology, audit := s.config.Overlay.GetTopology(), &blockAudit{startTime: s.getNow()}
	for _, held := range entries {
		audit.startTime = min(audit.startTime, held.arrivalTime)
	}
	for _, held := range entries {
		tree := held.Key.GetTree()
		audited := &audit.trees[tree]
		if audited.parent = topology.Parents[tree]; audited.parent == (transport.PeerID{}) || s.isRelayExcused(tree, held) {
			continue
		}
		if audited.bundleCount++; held.receivedTrees.Contains(tree) {
			continue
		}
		if audited.missingKeys == nil {
			audited.missingKeys = map[Key]bool{}
		}
		audited.missingKeys[held.Key] = true
		// A pulled bundle may be as old as any of its block. That excuses only a parent that does relay.
		sendTime := held.arrivalTime
		if s.trees[tree].lastBundleTime > topology.ParentTimes[tree] {
			sendTime = audit.startTime
		}
		audited.isOwed = audited.isOwed || sendTime >= topology.ParentTimes[tree]+minParentAge
	}
	return audit
}

// auditParents checks the duty of relaySliceBundles for the entries of a committed block. Before the commit, a faulty
// proposer can have shown a slice to this node alone.
func (s *Service) auditParents(entries []*poolEntry) {
	audit := s.newAudit(entries)
	roundTrip, _ := s.config.Network.GetRoundTrip(s.proposer)
	for tree := range overlay.Tree(overlay.TreeCount) {
		if !audit.trees[tree].isOwed || s.trees[tree].isAudited {
			continue
		}
		audit.openCount++
		s.trees[tree].isAudited = true
		s.config.Loop.PostAfter(s.getParentDelay()+2*roundTrip, func() {
			// Leaving a parent that is merely as busy as this node adds roots, and so load.
			if extension := min(busyTimeFactor*s.listener.GetBusyTime(), limits.SlowLinkPeriod) + s.getLargeSetParentDelay(); extension > 0 && !s.isParentSilent(tree) {
				s.config.Loop.PostAfter(extension, func() { s.judgeParent(audit, tree) })
			} else {
				s.judgeParent(audit, tree)
			}
		})
	}
	if audit.openCount > 0 {
		s.audits = append(s.audits, audit)
	}
}

func (s *Service) isParentSilent(tree overlay.Tree) bool {
	return s.getNow() >= s.trees[tree].lastMessageTime+silenceTime
}

// getSharedFraction returns the fraction of their bundles that even the best third of the parents other than parent lack.
func (a *blockAudit) getSharedFraction(parent transport.PeerID) float64 {
	var fractions []float64
	for _, other := range a.trees {
		if other.parent != parent && other.bundleCount > 0 {
			fractions = append(fractions, other.getMissingFraction())
		}
	}
	if slices.Sort(fractions); len(fractions) == 0 {
		return 0
	}
	return fractions[len(fractions)/3]
}

func (s *Service) judgeParent(audit *blockAudit, tree overlay.Tree) {
	state, audited := &s.trees[tree], &audit.trees[tree]
	state.isAudited = false
	if audit.openCount--; audit.openCount == 0 {
		s.audits = slices.DeleteFunc(s.audits, func(other *blockAudit) bool { return other == audit })
	}
	if len(audited.missingKeys) == 0 || s.config.Overlay.GetTopology().Parents[tree] != audited.parent {
		return
	}
	switch {
	case s.getHeight() < s.stall.graceEndHeight && !s.isParentSilent(tree):
		return
	case state.lastBundleTime < audit.startTime: // No load explains that, so several such parents do not excuse each other.
		s.config.Overlay.AvoidParent(audited.parent)
	case !s.stall.isAfterStall(s.getNow(), s.getHeight()) && audited.getMissingFraction() > omissionFactor*audit.getSharedFraction(audited.parent):
		s.config.Overlay.AvoidLateParent(audited.parent)
	default:
		return
	}
	if s.isParentSilent(tree) {
		state.silentParent = audited.parent
	} else {
		s.config.Overlay.ReportRelaying(audited.parent)
	}
}
