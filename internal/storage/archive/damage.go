package archive

import (
	"context"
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

// ListUncheckedHeights returns the heights that only the archive should hold, from the start or an outage until it has
// listed its segments, and the skipped ones that await their verification. They are not known to be lost, so nothing repairs them.
func (a *Archiver) ListUncheckedHeights() store.RangeSet {
	prunedHeight := a.Store.GetPrunedHeight()
	if prunedHeight == 0 || a.isListed.Load() {
		return a.listAwaitedHeights(prunedHeight)
	}
	return store.RangeSet{{First: 1, Last: prunedHeight}}.Subtract(a.Store.GetRanges())
}

// reportFailedRead counts a failure at once, because a task can take many timeouts to end. a may be nil.
func (a *Archiver) reportFailedRead(name string, err error) {
	if a != nil {
		a.failureCount.Add(1)
		a.Logger.Warn("cannot read an object of the archive", "object", name, "error", err)
	}
}

// reportOutage makes the pruned heights unchecked, because a disk that has failed for good looks the same. a may be nil.
func (a *Archiver) reportOutage() {
	if a != nil {
		a.isListed.Store(false)
	}
}

func (a *Archiver) listSegmentsIfUnchecked(ctx context.Context) error {
	if a.Store.GetPrunedHeight() == 0 { // Each segment is verified when it is pruned.
		a.isListed.Store(true)
	}
	if a.isListed.Load() {
		return nil
	}
	// The objects of an archive that is not mounted are not lost.
	if err := a.checkManifestUnchanged(ctx); err != nil {
		return err
	}
	return a.markUnlistedSegments(ctx, a.manifest)
}

// HasOtherBranch reports whether the archive has a certified block that is not on the node's branch.
func (a *Archiver) HasOtherBranch() bool {
	a.problems.mutex.Lock()
	defer a.problems.mutex.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(a.problems.causes)), isOtherBranch)
}
