package statements

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var (
	// ErrNotKept means that the firm is not selected, or that a height is pruned or missing from the store.
	ErrNotKept = errors.New("not kept by this node")
	// ErrPending means that the index will have a height once its workers have reached it.
	ErrPending = errors.New("still being indexed")
)

// Posting locates the entries of one account in one block.
type Posting struct {
	Height types.Height
	// Indexes are the rising indexes of the outcomes that have an entry of the account.
	Indexes []uint32
}

// filePart is the heights that one read takes from a file.
type filePart struct {
	*file
	heights store.Range
}

// planRead divides heights among the files that have firm. The live buffer has the rest. It requires the lock.
func (x *Index) planRead(firm types.FirmID, heights store.Range) (parts []filePart, err error) {
	if !x.config.IndexesFirm(firm) {
		return nil, fmt.Errorf("the statements of the account's firm are %w", ErrNotKept)
	}
	if firstKeptHeight := x.GetFirstKeptHeight(); heights.First < firstKeptHeight && heights.First <= heights.Last {
		return nil, fmt.Errorf("the statements below height %d are pruned, and so %w", firstKeptHeight, ErrNotKept)
	}
	isFirm := func(omitted types.FirmID) bool { return omitted == firm }
	for heights.First <= heights.Last {
		if x.live.heights.Contains(heights.First) && x.live.heights.Contains(heights.Last) && !x.live.omitsAny(isFirm) {
			break
		}
		f := x.findFile(heights.First, isFirm)
		if f == nil {
			return nil, x.describeGap(heights)
		}
		part := filePart{f, store.Range{First: heights.First, Last: min(heights.Last, f.heights.Last)}}
		// A file that was verified late can overlap the live buffer. Either has the same entries.
		parts, heights.First = append(parts, part), part.heights.Last+1
	}
	return parts, nil
}

// findFile returns the best verified file that has height and omits no required firm, or nil. It requires the lock.
func (x *Index) findFile(height types.Height, isRequired func(types.FirmID) bool) (best *file) {
	for _, f := range x.files {
		if f.heights.First > height {
			break
		}
		if height <= f.heights.Last && f.isVerified.Load() && !f.omitsAny(isRequired) &&
			(best == nil || best.isDamaged.Load() || (!f.isDamaged.Load() && f.heights.Last > best.heights.Last)) {
			best = f
		}
	}
	return best
}

// describeGap returns the error for heights, of which the index lacks at least the first or the last.
func (x *Index) describeGap(heights store.Range) error {
	if missing := (store.RangeSet{heights}).Subtract(x.config.Store.GetFullHistory().GetRanges()); len(missing) > 0 && missing[0].First <= x.config.Store.GetTip() {
		return fmt.Errorf("the blocks of heights %d to %d are missing, so their statements are %w", missing[0].First, missing[0].Last, ErrNotKept)
	}
	return fmt.Errorf("the statements from height %d are %w", heights.First, ErrPending)
}

// CheckCoverage returns nil if the index has heights for firm, and otherwise ErrNotKept or ErrPending.
func (x *Index) CheckCoverage(firm types.FirmID, heights store.Range) error {
	_, err := x.watchCoverage(firm, heights)
	return err
}

func (x *Index) watchCoverage(firm types.FirmID, heights store.Range) (changed <-chan struct{}, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	_, err = x.planRead(firm, heights)
	return x.changed, err
}

// WaitUntilCovered is CheckCoverage, but returns ErrPending only when ctx ends.
func (x *Index) WaitUntilCovered(ctx context.Context, firm types.FirmID, heights store.Range) error {
	for {
		changed, err := x.watchCoverage(firm, heights)
		if !errors.Is(err, ErrPending) {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return err
		}
	}
}

// readAccount calls read with the parts and the later postings that cover heights together.
func (x *Index) readAccount(account *types.Account, heights store.Range, read func(parts []filePart, livePostings []posting) error) error {
	x.mutex.RLock()
	parts, err := x.planRead(account.Firm, heights)
	for _, part := range parts {
		part.readerCount.Add(1)
		defer part.releaseReference()
		heights.First = part.heights.Last + 1
	}
	var livePostings []posting
	if err == nil && heights.First <= heights.Last {
		livePostings = x.live.listPostings(account.ID, heights)
	}
	x.mutex.RUnlock()
	if err != nil {
		return err
	}
	return read(parts, livePostings)
}

// SumChanges returns by how much the balance of account changed in heights. It reads no block, and at most two leaves of a file.
func (x *Index) SumChanges(account *types.Account, heights store.Range) (change int64, err error) {
	err = x.readAccount(account, heights, func(parts []filePart, livePostings []posting) error {
		for _, part := range parts {
			var earlierChange int64
			totalChange, err := part.accounts.sumChangesBefore(part.source, key{account.ID, part.heights.Last + 1})
			if err == nil && part.heights.First > part.file.heights.First {
				earlierChange, err = part.accounts.sumChangesBefore(part.source, key{account.ID, part.heights.First})
			}
			if err != nil {
				return x.reportDamage(part.file, err)
			}
			change += totalChange - earlierChange
		}
		for _, live := range livePostings {
			change += live.change
		}
		return nil
	})
	return change, err
}

// VisitPostings calls visit for the postings of account in heights, in order, until it returns false.
func (x *Index) VisitPostings(account *types.Account, heights store.Range, visit func(Posting) bool) error {
	visitEncoded := func(encoded *posting) bool {
		return visit(Posting{encoded.height, encoded.decodeIndexes()})
	}
	return x.readAccount(account, heights, func(parts []filePart, livePostings []posting) error {
		for _, part := range parts {
			if isStopped, err := part.accounts.visitPostings(part.source, key{account.ID, part.heights.First}, part.heights.Last, visitEncoded); isStopped || err != nil {
				return x.reportDamage(part.file, err)
			}
		}
		_ = slices.ContainsFunc(livePostings, func(live posting) bool { return !visitEncoded(&live) })
		return nil
	})
}

// FindBlockTime returns the time of the block at height if the index has it. It reads neither the log nor the archive.
func (x *Index) FindBlockTime(height types.Height) (time types.Time, isFound bool) {
	x.mutex.RLock()
	f := x.findFile(height, func(types.FirmID) bool { return false })
	if f != nil {
		f.readerCount.Add(1)
		defer f.releaseReference()
	} else if isFound = x.live.heights.Contains(height); isFound {
		time = x.live.times[height-x.live.heights.First]
	}
	x.mutex.RUnlock()
	if f != nil {
		var err error
		isFound, err = f.times.visitPostings(f.source, key{height: height}, height, func(found *posting) bool {
			time = types.Time(found.change)
			return false
		})
		_ = x.reportDamage(f, err) // The caller reads the block instead.
	}
	return time, isFound
}
