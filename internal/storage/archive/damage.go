package archive

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
)

// errSuspectedDamage is the problem of a segment that this process has not checked yet.
var errSuspectedDamage = errors.New("the segment is not listed, or was damaged before the last start")

// segmentProblems holds the segments that failed their last check, with its error. It is safe for concurrent use.
type segmentProblems struct {
	mutex  sync.Mutex
	causes map[store.Range]error
}

// setProblem reports whether the segment had no reported problem before.
func (p *segmentProblems) setProblem(segment store.Range, cause error) (isNew bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.causes == nil {
		p.causes = map[store.Range]error{}
	}
	isNew, p.causes[segment] = p.causes[segment] == nil || errors.Is(p.causes[segment], errSuspectedDamage), cause
	return isNew
}

func (p *segmentProblems) removeProblems(isResolved func(segment store.Range) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.causes, func(segment store.Range, _ error) bool { return isResolved(segment) })
}

func (p *segmentProblems) listHeights() (heights store.RangeSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for segment := range p.causes {
		heights.AddRange(segment)
	}
	return heights
}

// ListLostHeights returns the heights that only the archive should hold, and that it is known to lack.
func (a *Archiver) ListLostHeights() store.RangeSet {
	lost, prunedHeight := a.problems.listHeights(), a.Store.GetPrunedHeight()
	if a.isArchivedHeightKnown.Load() {
		if archivedHeight := a.GetArchivedHeight(); archivedHeight < prunedHeight {
			lost.AddRange(store.Range{First: archivedHeight + 1, Last: prunedHeight})
		}
	}
	return lost.Subtract(a.Store.GetRanges())
}

// HasOtherBranch reports whether the archive has a certified block that is not on the node's branch.
func (a *Archiver) HasOtherBranch() bool {
	a.problems.mutex.Lock()
	defer a.problems.mutex.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(a.problems.causes)), isOtherBranch)
}
