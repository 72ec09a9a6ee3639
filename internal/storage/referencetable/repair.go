package referencetable

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxMediaErrors among the neighbours of a page mean that the disk has failed, and not that page.
const maxMediaErrors = 64

// repairLog reads again what has failed in log. It turns a lost page into a gap, drops a damaged table, whose pages
// are then indexed again, and empties a log with foreign pages. It reports whether it has changed the log.
func (t *Tables) repairLog(log *firmLog) (isChanged bool, err error) {
	isSuspect := func(suspect *table) bool { return suspect.suspectBlock.Load() != 0 }
	if log.suspectPage.Load() == 0 && log.foreignResetCount.Load() == 0 && !slices.ContainsFunc(log.getState().tables, isSuspect) {
		return false, nil
	}
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	var damage error
	if log.foreignResetCount.Swap(0) == int64(log.resetCount)+1 {
		damage = errForeignPages
		log.clearState()
	} else if index := slices.IndexFunc(log.tables, isSuspect); index >= 0 {
		damage, err = log.dropTableIfDamaged(log.tables[index])
	} else if page := log.suspectPage.Load() - 1; page >= 0 {
		if damage, err = log.dropPageIfDamaged(page); err == nil {
			log.suspectPage.Store(0)
		}
	}
	if damage != nil {
		t.damageCount.Add(1)
		t.config.Logger.Warn("repairing a damaged reference table", "log", log.name, "cause", damage.Error())
	}
	return err == nil, err
}

// dropTableIfDamaged requires writeMutex.
func (l *firmLog) dropTableIfDamaged(suspect *table) (damage, err error) {
	file, err := l.files.openTable(suspect)
	if err == nil {
		defer releaseTable(suspect, file)
		scanner := newTableScanner(suspect, file)
		scanner.nextBlock = suspect.suspectBlock.Load() - 1
		_, err = scanner.readPairs()
	}
	if err == nil {
		suspect.suspectBlock.Store(0)
	}
	if !isContentLost(err) && !isMediaError(err) {
		return nil, err
	}
	l.changeState(func() {
		l.tables = slices.DeleteFunc(slices.Clone(l.tables), func(other *table) bool { return other == suspect })
	})
	l.files.discardTables(suspect)
	return err, nil
}

// pageProbe reads the pages around a lost one.
type pageProbe struct {
	log             *firmLog
	heldEnd         referencelog.Digest
	mediaErrorCount int
}

// readPage returns the chain hash before page and its fragments, or the cause of its loss, or an error that says nothing about it.
func (p *pageProbe) readPage(page int64) (before types.Hash, fragments []referencelog.Fragment, damage, err error) {
	data, err := p.log.readPages(nil, pageRange{page, page + 1}, p.heldEnd, func(fragment referencelog.Fragment) { fragments = append(fragments, fragment) })
	if isMediaError(err) {
		p.mediaErrorCount++
	}
	switch {
	case err == nil:
		return types.Hash(data), fragments, nil, nil
	case isContentLost(err) || (isMediaError(err) && p.mediaErrorCount <= maxMediaErrors):
		return before, nil, err, nil
	}
	return before, nil, nil, err
}

// findCursorBefore returns the last intact end of a height before page.
func (p *pageProbe) findCursorBefore(page int64) (cursor, error) {
	var nextHeight types.Height
	for page--; page >= 0; page-- {
		_, fragments, damage, err := p.readPage(page)
		if err != nil {
			return cursor{}, err
		}
		if damage != nil {
			nextHeight = 0
		}
		for _, fragment := range slices.Backward(fragments) {
			if fragment.Height < nextHeight {
				return cursor{Digest: fragment.End, height: nextHeight - 1, isVerified: p.log.head.isVerified}, nil
			}
			nextHeight = fragment.Height
		}
	}
	return p.log.getEmptyHead(), nil
}

// findDigestAfter returns the digest at the first intact page after page, or else at the end of the held bytes.
func (p *pageProbe) findDigestAfter(page int64) (referencelog.Digest, error) {
	for page++; page*pageSize < p.heldEnd.Length; page++ {
		if before, _, damage, err := p.readPage(page); damage == nil {
			return referencelog.Digest{Length: page * pageSize, Hash: before}, err
		}
	}
	return p.heldEnd, nil
}

// dropPageIfDamaged extends the gap over page, or opens one there. It requires writeMutex.
func (l *firmLog) dropPageIfDamaged(page int64) (damage, err error) {
	heldEnd, isHeld := l.findHeldEnd(page * pageSize)
	if !isHeld {
		return nil, nil
	}
	probe := &pageProbe{log: l, heldEnd: heldEnd}
	if _, _, damage, err = probe.readPage(page); damage == nil {
		return nil, err
	}
	head, widened, isBelowHead := l.head, gap{target: l.head}, heldEnd == l.head.Digest
	if l.gap != nil {
		widened = *l.gap
	}
	var headErr, endErr error
	if isBelowHead {
		head, headErr = probe.findCursorBefore(page)
	}
	if l.gap == nil || !isBelowHead {
		widened.end, endErr = probe.findDigestAfter(page)
	}
	if err := errors.Join(headErr, endErr); err != nil {
		return nil, fmt.Errorf("repair page %d of log %s: %w", page, l.name, err)
	}
	l.changeState(func() { l.head, l.gap, l.recent = head, &widened, nil })
	return damage, nil
}
