package referencetable

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// Once some reads take minDiskReadTime more than maxCachedReadTime each, the table is not all in the page cache. A lookup then
	// starts up to maxReadaheadCount reads at once, which overlaps them and takes a third of the CPU time of blocking reads.
	minDiskReadTime   = 20 * time.Microsecond
	maxCachedReadTime = 5 * time.Microsecond
	maxReadaheadCount = 128
	// maxCandidates bounds the outcomes that one query makes the node read.
	maxCandidates = 64
)

// logView is the state of a complete log, with the pairs that it has for some keys.
type logView struct {
	log *firmLog
	logState
	matches []pair
}

// firmView has everything that must be searched for the uses up to coveredHeight.
type firmView struct {
	logs            []logView
	usesFormerIndex bool
	coveredHeight   types.Height
}

// addLog adds log if it is complete, and then returns its height.
func (v *firmView) addLog(log *firmLog, keys []uint64) (_ types.Height, isComplete bool) {
	if log == nil {
		return 0, false
	}
	log.mutex.RLock()
	defer log.mutex.RUnlock()
	if !log.isComplete() {
		return 0, false
	}
	view := logView{log: log, logState: log.logState}
	view.matches = log.recent.findPairs(keys)
	v.logs = append(v.logs, view)
	return log.head.height, true
}

func (t *Tables) viewFirm(firm types.FirmID, keys []uint64) (view firmView) {
	tip, logs := t.getTip(), t.logs.Load().getFirm(firm)
	if tip.hasLegacyLog(firm) {
		var isBridged bool
		if bridge := logs.bridge; bridge != nil && t.getFormerHeight(firm) >= bridge.baseHeight {
			view.coveredHeight, isBridged = view.addLog(bridge, keys)
		}
		if view.usesFormerIndex = isBridged; !isBridged {
			view.coveredHeight, _ = view.addLog(logs.legacy, keys)
		}
	}
	if tip.digests.FirstHeight == 0 {
		return view
	}
	height, _ := view.addLog(logs.current, keys)
	if !tip.hasLegacyLog(firm) || view.coveredHeight+1 == tip.digests.FirstHeight {
		view.coveredHeight = height
	}
	return view
}

// candidate is an outcome whose entry matches a query. It is a duplicate unless bits have collided.
type candidate struct {
	types.Position
	// isSpellingEqual says that the reference is probably identical. Otherwise the terms are probably equal.
	isSpellingEqual bool
}

// compareCandidates puts the identical reference first, because Protocol1 executed lookalikes with the same terms.
func compareCandidates(left, right candidate) int {
	if left.isSpellingEqual == right.isSpellingEqual {
		return left.Compare(right.Position)
	} else if left.isSpellingEqual {
		return -1
	}
	return 1
}

// Candidates are the probable uses for some queries, which ConfirmUses decides.
type Candidates struct {
	// CoveredHeight is that up to which they include every use.
	CoveredHeight types.Height

	firm    types.FirmID
	queries []types.ReferenceQuery
	// isForEnds selects the ends of instructions instead of the uses.
	isForEnds bool
	// byQuery has an ordered list for the index of each query with a candidate. A list longer than maxCandidates is incomplete.
	byQuery map[int][]candidate
}

func (c *Candidates) addCandidate(queryIndex int, added candidate) {
	list := c.byQuery[queryIndex]
	if index, isKnown := slices.BinarySearchFunc(list, added, compareCandidates); !isKnown && index <= maxCandidates {
		c.byQuery[queryIndex] = slices.Insert(list[:min(len(list), maxCandidates)], index, added)
	}
}

// FindCandidates examines every entry that matches one of the firm's queries. It reads no block.
func (t *Tables) FindCandidates(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery) (*Candidates, error) {
	return t.findCandidates(ctx, &Candidates{firm: firm, queries: queries})
}

func (t *Tables) findCandidates(ctx context.Context, found *Candidates) (*Candidates, error) {
	if !t.IndexesFirm(found.firm) {
		return nil, fmt.Errorf("firm %d: %w", found.firm, ErrFirmNotIndexed)
	}
	// The Index of a probe is that of its query.
	return found, t.searchFirm(ctx, found, ledger.ListQueryEntries(found.firm, found.queries))
}

func (t *Tables) searchFirm(ctx context.Context, found *Candidates, probes []referencelog.Entry) error {
	keys := make([]uint64, len(probes))
	for index := range probes {
		keys[index] = getKey(&probes[index])
	}
	for {
		view := t.viewFirm(found.firm, keys)
		found.CoveredHeight, found.byQuery = view.coveredHeight, map[int][]candidate{}
		err := t.searchView(ctx, &view, found, probes, keys)
		switch {
		case err == nil || ctx.Err() != nil:
			return cmp.Or(ctx.Err(), err)
		case !t.isOutdated(found.firm, &view):
			t.wakeWorkers()
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
}

// isOutdated reports whether a part of view has been replaced, which explains a failed read.
func (t *Tables) isOutdated(firm types.FirmID, view *firmView) bool {
	return (view.usesFormerIndex && t.getFormerHeight(firm) == 0) || slices.ContainsFunc(view.logs, func(viewed logView) bool {
		state := viewed.log.getState()
		return !slices.Equal(state.tables, viewed.tables) || state.resetCount != viewed.resetCount
	})
}

func (t *Tables) searchView(ctx context.Context, view *firmView, found *Candidates, probes []referencelog.Entry, keys []uint64) error {
	for index := range view.logs {
		viewed := &view.logs[index]
		for _, searched := range viewed.tables {
			matches, err := t.files.searchTable(ctx, searched, keys)
			if err != nil {
				return err
			}
			viewed.matches = append(viewed.matches, matches...)
		}
		if err := viewed.searchPages(ctx, found, probes); err != nil {
			viewed.log.reportForeignPages(err, viewed.resetCount)
			return err
		}
	}
	if view.usesFormerIndex {
		return t.searchFormerIndex(ctx, found)
	}
	return nil
}

func (t *Tables) searchFormerIndex(ctx context.Context, found *Candidates) (err error) {
	positions := make([]types.Position, len(found.queries))
	if found.isForEnds {
		for index := 0; index < len(positions) && err == nil; index++ {
			positions[index], err = t.config.FormerIndex.FindResolution(found.firm, found.queries[index].Reference)
		}
	} else {
		positions, err = t.config.FormerIndex.FindReferences(ctx, found.firm, found.queries)
	}
	for index, position := range positions {
		if position.Height != 0 {
			found.addCandidate(index, candidate{Position: position, isSpellingEqual: true})
		}
	}
	return err
}

// searchTable returns the pairs that t has for any of keys.
func (d *directory) searchTable(ctx context.Context, t *table, keys []uint64) (matches []pair, err error) {
	if keys = t.getFilter().selectKeys(keys); len(keys) == 0 {
		return nil, nil
	}
	file, err := d.openTable(t)
	if err != nil {
		return nil, err
	}
	defer releaseTable(t, file)
	buffer := make([]byte, lookupBlockCount*blockSize+wordPadding)
	for count, isCached := 1, true; len(keys) > 0; count = min(2*count, maxReadaheadCount) {
		if !isCached {
			count = maxReadaheadCount
		}
		chunk, start := keys[:min(count, len(keys))], time.Now()
		for index := 0; index < len(chunk) && !isCached; index++ {
			file.StartReadahead(t.getHomeBlock(chunk[index])*blockSize, lookupBlockCount*blockSize)
		}
		for _, key := range chunk {
			if matches, err = t.findPairs(matches, file, key, buffer); err != nil {
				return nil, err
			}
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		keys, isCached = keys[len(chunk):], isCached && time.Since(start) < minDiskReadTime+time.Duration(len(chunk))*maxCachedReadTime
	}
	return matches, nil
}

// searchPages reads each page of v.matches once, and compares its entries with probes. A page without a key that the tables
// have for it is an error, never a miss.
func (v *logView) searchPages(ctx context.Context, found *Candidates, probes []referencelog.Entry) (err error) {
	if len(v.matches) == 0 {
		return nil
	}
	probesByKey := make(map[uint64][]referencelog.Entry, len(probes))
	for _, probe := range probes {
		probesByKey[getKey(&probe)] = append(probesByKey[getKey(&probe)], probe)
	}
	// filter has a bit for each key of the current page, and unseenKeys those that no entry has had yet.
	const filterBits = 1 << 12
	var filter [filterBits / 64]uint64
	unseenKeys := map[uint64]struct{}{}
	var buffer []byte
	var entries []referencelog.Entry
	searchFragment := func(fragment referencelog.Fragment) {
		entries = fragment.AppendEntries(entries[:0])
		for _, entry := range entries {
			if key := getKey(&entry); filter[key%filterBits/64]>>(key%64)&1 != 0 {
				delete(unseenKeys, key)
				found.compareEntry(entry, fragment.Height, probesByKey[key])
			}
		}
	}
	slices.SortFunc(v.matches, func(left, right pair) int { return cmp.Compare(left.page, right.page) })
	for index, match := range v.matches {
		filter[match.key%filterBits/64] |= 1 << (match.key % 64)
		if unseenKeys[match.key] = struct{}{}; index+1 < len(v.matches) && v.matches[index+1].page == match.page {
			continue
		}
		page := int64(match.page)
		if buffer, err = v.log.readPages(buffer, pageRange{page, page + 1}, v.head.Digest, searchFragment); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		if clear(filter[:]); len(unseenKeys) > 0 {
			return errForeignPages
		}
	}
	return nil
}

// compareEntry adds entry, which is of height, as a candidate for each of probes that it matches.
func (c *Candidates) compareEntry(entry referencelog.Entry, height types.Height, probes []referencelog.Entry) {
	for _, probe := range probes {
		isSpellingEqual := entry.Spelling == probe.Spelling
		if entry.Fingerprint == probe.Fingerprint && entry.IsEnd() == c.isForEnds &&
			(isSpellingEqual || (entry.Terms == probe.Terms && c.queries[probe.Index].Terms != 0) || c.queries[probe.Index].HasPayeeTerms()) {
			c.addCandidate(int(probe.Index), candidate{types.Position{Height: height, Index: entry.GetIndex()}, isSpellingEqual})
		}
	}
}
