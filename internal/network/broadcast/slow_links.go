package broadcast

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	// maxAnswerQueueTime is how long the queue to a peer may have been occupied for its pull to be answered on slow links.
	maxAnswerQueueTime = 20 * time.Millisecond
	// The measures for slow links keep the uplinks just free, which interrupts the claims although the overload lasts. So the links
	// count as slow for as much longer as the claims have gone on, up to maxSlowLinkMemory.
	maxSlowLinkMemory = 6 * time.Second
)

// ReportSlowUplink says that this root has more bundles than its uplink carries. It tells its trees, and for
// limits.SlowLinkPeriod no root holds a bundle in an outbox or gives the proposer an earlier copy. See journal/slow-links.md.
func (s *Service) ReportSlowUplink() {
	s.config.Loop.Post(func() {
		for tree := range overlay.Tree(overlay.TreeCount) {
			if s.config.Overlay.GetTopology().RootTrees.Contains(tree) {
				s.markTreeSlow(tree)
			}
		}
	})
}

func (s *Service) markTreeSlow(tree overlay.Tree) {
	s.counters.slowClaims.Add(1)
	now := s.getNow()
	if s.lastSlowTime == 0 || now > s.lastSlowTime+maxSlowLinkMemory {
		s.firstSlowTime = now
	}
	s.lastSlowTime, s.trees[tree].slowUntil = now, now+limits.SlowLinkPeriod
	s.slowUntil.Store(int64(now + min(limits.SlowLinkPeriod+now-s.firstSlowTime, maxSlowLinkMemory)))
}

func (s *Service) isTreeSlow(tree overlay.Tree) bool { return s.getNow() < s.trees[tree].slowUntil }

// AreLinksSlow reports whether the root of some tree has lately claimed a slow uplink, which explains late bundles.
// The claim may be false, so it may only ration a repair. It does not use the loop.
func (s *Service) AreLinksSlow() bool { return s.getNow() < time.Duration(s.slowUntil.Load()) }

// getMaxFetchDelay bounds the wait for the bundles of a proposed part.
func (s *Service) getMaxFetchDelay() time.Duration {
	if s.AreLinksSlow() {
		return maxPullDelay
	}
	return maxFetchDelay
}

// isAnswerLate reports whether an answer would wait for a slow link, while peer asks others for the same bundles.
func (s *Service) isAnswerLate(peer transport.PeerID) bool {
	return s.AreLinksSlow() && transport.GetQueueTime(s.config.Network, peer, transport.Broadcast) > maxAnswerQueueTime
}

// isRelayExcused reports whether tree is slow, and need not carry held because another tree has done so.
func (s *Service) isRelayExcused(tree overlay.Tree, held *poolEntry) bool {
	return held != nil && held.receivedTrees != 0 && !held.receivedTrees.Contains(tree) && s.isTreeSlow(tree)
}

// getParentDelay returns the time that a parent has after a commit. Leaving a slow one adds roots, and so traffic.
func (s *Service) getParentDelay() time.Duration {
	if s.AreLinksSlow() {
		return limits.SlowLinkPeriod
	}
	return minParentDelay
}
