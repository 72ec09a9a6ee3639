package broadcast

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	// In a set above transport.MaxDirectFanout, only roots ask a holder in the first parentPullTime of a pull. Otherwise a
	// bundle that one root lacks would bring every validator to the proposer.
	parentPullTime = 1500 * time.Millisecond
	// largeSetParentDelay is the further time that a parent which is not silent has, because the trees are deeper.
	largeSetParentDelay = time.Second
)

func (s *Service) isLargeSet() bool { return s.view.Validators.GetCount() > transport.MaxDirectFanout }

// asksOnlyParents reports whether the next request of state must go to a parent.
func (s *Service) asksOnlyParents(state *pull, topology *overlay.Topology) bool {
	return s.isLargeSet() && topology.IsValidator() && topology.RootTrees == 0 && !state.asksSourceFirst && s.getNow() < state.startTime+parentPullTime
}

func (s *Service) getLargeSetParentDelay() time.Duration {
	if s.isLargeSet() {
		return largeSetParentDelay
	}
	return 0
}
