package broadcast

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// A root has no parent to wait for, and its site waits for it. So it asks for the bundles of its own trees after a delay of its
// own. If it shared the delay of the other trees, which includes their roots' pulls, each root would lengthen the others' wait.

// scheduleRootPull asks proposer for the bundles of part that this node should relay as a root, unless they arrive within rootDelay.
func (s *Service) scheduleRootPull(part *partState, proposer transport.PeerID) {
	rootTrees, state := s.config.Overlay.GetTopology().RootTrees, part.pull
	// On slow links the entry node's copy is probably in a queue.
	if proposer == s.self || s.AreLinksSlow() || !slices.ContainsFunc(state.notedKeys, func(key Key) bool { return rootTrees.Contains(key.GetTree()) }) {
		return
	}
	s.config.Loop.PostAfter(s.puller.rootDelay, func() {
		if part.pull != state || state.attemptCount > 0 {
			return
		}
		keys := slices.DeleteFunc(s.listMissingKeys(state), func(key Key) bool {
			return !rootTrees.Contains(key.GetTree()) || !s.admitRequest(s.puller.missingBundles[key], proposer)
		})
		if len(keys) > 0 {
			s.sendRequest(proposer, &message{requestedKeys: keys})
		}
	})
}

// learnDelay follows a bundle that was requested in vain, because it then arrived by itself after lateness.
func (p *puller) learnDelay(lateness time.Duration, isRoot bool) {
	delay := &p.delay
	if isRoot {
		delay = &p.rootDelay
	}
	*delay = min(max(*delay, lateness*5/4), maxPullDelay)
}
