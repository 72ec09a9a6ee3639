package referencetable

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const pageSize = referencelog.PageSize

// errOtherBranch means that the bytes of a log do not lead to a digest of the chain.
var errOtherBranch = errors.New("the reference log differs from that of the chain")

// errForeignPages means that intact pages are not those that the log has had, so that nothing shows which of them are right.
var errForeignPages = fmt.Errorf("the reference log has pages of another history, and is %w", errDamaged)

// cursor is the state of a log after all entries up to height.
type cursor struct {
	referencelog.Digest
	height types.Height
	// blockHash is that of the block at height if a legacy log was built from it, and otherwise zero.
	blockHash types.Hash
	// isVerified says that the cursor is known to be on this node's branch. Files can outlive a block log that loses its tail.
	isVerified bool
}

func (c *cursor) getPage() int64 { return c.Length / pageSize }

// gap follows the head of a log. The bytes from end to target are held and checked against target. end is at a page boundary, or is target.
type gap struct {
	end    referencelog.Digest
	target cursor
}

// logState is what a log holds. It is replaced as a whole, apart from the content of recent.
type logState struct {
	head cursor
	gap  *gap
	// tables are disjoint and ascending. They can include pages in the gap, whose content returns unchanged.
	tables []*table
	// recent is nil during a gap, and until loadRecent.
	recent *recentSet
	// resetCount rises whenever a page can get other content.
	resetCount int
}

// firmLog is one reference log with its index. Blocks extend it at the head, and shards fill its gap from the end.
type firmLog struct {
	id    referencelog.ID
	files *directory
	// name starts the names of its files.
	name string
	// baseHeight is the height before its first one, if it continues a FormerIndex.
	baseHeight types.Height

	// writeMutex is held during a change, which may wait for the disk. It suffices to read the state.
	writeMutex sync.Mutex
	// mutex guards logState for readers. No holder waits for the disk.
	mutex sync.RWMutex
	logState

	// suspectPage is one more than the number of a page whose read has failed, or 0.
	suspectPage atomic.Int64
	// foreignResetCount is one more than the resetCount at which errForeignPages was found, or 0.
	foreignResetCount atomic.Int64
	// importTime is that of the last imported shard, and retryTime that before which no block is read again after an error.
	importTime, retryTime atomic.Pointer[time.Time]
	// hadFalseTarget says that the blocks have contradicted a believed digest of a legacy log.
	hadFalseTarget atomic.Bool
}

func (l *firmLog) getState() logState {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.logState
}

// changeState requires writeMutex.
func (l *firmLog) changeState(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
}

// isComplete reports whether a lookup finds every entry up to the head.
func (s *logState) isComplete() bool {
	if s.gap != nil || s.recent == nil || !s.head.isVerified {
		return false
	}
	var endPage int64
	for _, t := range s.tables {
		if t.pages.first == endPage {
			endPage = t.pages.end
		}
	}
	return endPage >= s.recent.firstPage
}

// findHeldEnd returns the digest at the end of the held bytes that include offset.
func (s *logState) findHeldEnd(offset int64) (_ referencelog.Digest, isHeld bool) {
	if offset < s.head.Length {
		return s.head.Digest, true
	}
	if s.gap != nil && offset >= s.gap.end.Length && offset < s.gap.target.Length {
		return s.gap.target.Digest, true
	}
	return referencelog.Digest{}, false
}

// readPages returns the checked bytes of pages, of which the last may end at heldEnd, and visits their fragments.
// It reuses buffer. After an error, the caller must ignore what visit has seen.
func (l *firmLog) readPages(buffer []byte, pages pageRange, heldEnd referencelog.Digest, visit func(referencelog.Fragment)) ([]byte, error) {
	start, end := pages.first*pageSize, min(pages.end*pageSize, heldEnd.Length)
	data := slices.Grow(buffer[:0], int(end-start))[:end-start]
	err := l.files.readLog(l.name, start, data)
	if err == nil {
		var after referencelog.Digest
		_, after, err = referencelog.VisitFragments(l.id, start, data, visit)
		if err == nil && end == heldEnd.Length && after != heldEnd {
			err = errDamaged
		}
	}
	if err != nil {
		l.suspectPage.CompareAndSwap(0, l.findFailingPage(pages, heldEnd)+1)
		return nil, fmt.Errorf("read %d bytes at offset %d of reference log %s: %w", len(data), start, l.name, err)
	}
	return data, nil
}

func skipFragment(referencelog.Fragment) {}

// findFailingPage returns the first page that cannot be read alone, or else the last one.
func (l *firmLog) findFailingPage(pages pageRange, heldEnd referencelog.Digest) int64 {
	page := pages.first
	for ; page < pages.end-1 && (page+1)*pageSize < heldEnd.Length; page++ {
		if _, err := l.readPages(nil, pageRange{page, page + 1}, heldEnd, skipFragment); err != nil {
			break
		}
	}
	return page
}

// readPairs appends the packed pairs of pages, whose offsets count from pages.first, and returns the chain hash before them.
// The pages must lead to endHash, since a page of another history is consistent in itself too.
func (l *firmLog) readPairs(packedPairs []uint64, pages pageRange, heldEnd referencelog.Digest, endHash types.Hash) (_ []uint64, startHash types.Hash, err error) {
	const pagesPerRead = 16
	var buffer []byte
	var entries []referencelog.Entry
	var lastHash types.Hash
	for page := pages.first; page < pages.end && page*pageSize < heldEnd.Length; page += pagesPerRead {
		previousHash := lastHash
		buffer, err = l.readPages(buffer, pageRange{page, min(page+pagesPerRead, pages.end)}, heldEnd, func(fragment referencelog.Fragment) {
			entries, lastHash = fragment.AppendEntries(entries[:0]), fragment.End.Hash
			packedPairs = appendPackedPairs(packedPairs, entries, fragment.End.Length/pageSize-pages.first)
		})
		switch {
		case err != nil:
			return nil, startHash, err
		case page == pages.first:
			startHash = types.Hash(buffer)
		case types.Hash(buffer) != previousHash:
			return nil, startHash, errForeignPages
		}
	}
	if lastHash != endHash {
		return nil, startHash, errForeignPages
	}
	return packedPairs, startHash, nil
}

// reportForeignPages marks the log for repairLog if err is errForeignPages, and was found at resetCount.
func (l *firmLog) reportForeignPages(err error, resetCount int) {
	if errors.Is(err, errForeignPages) {
		l.foreignResetCount.Store(int64(resetCount) + 1)
	}
}

func appendPackedPairs(packedPairs []uint64, entries []referencelog.Entry, pageOffset int64) []uint64 {
	for index := range entries {
		packedPairs = append(packedPairs, getKey(&entries[index])<<pageOffsetBits|uint64(pageOffset))
	}
	return packedPairs
}

// appendBuffers is the scratch space of one caller of addHeight.
type appendBuffers struct {
	data        []byte
	packedPairs []uint64
}

// addHeight extends the head by the entries of height, unless it is not at the height before.
func (l *firmLog) addHeight(height types.Height, blockHash types.Hash, entries []referencelog.Entry, buffers *appendBuffers) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.head.height != height-1 {
		return nil
	}
	head, firstPage := cursor{Digest: l.head.Digest, height: height, blockHash: blockHash, isVerified: l.head.isVerified}, l.head.getPage()
	buffers.data, buffers.packedPairs = buffers.data[:0], buffers.packedPairs[:0]
	buffers.data, head.Digest = head.AppendEntriesByPage(buffers.data, l.id, height, entries, func(page int64, entries []referencelog.Entry) {
		buffers.packedPairs = appendPackedPairs(buffers.packedPairs, entries, page-firstPage)
	})
	isJoined := l.gap != nil && (head.Length > l.gap.end.Length || height >= l.gap.target.height)
	if isJoined && !l.gap.isReachedBy(l.head.Length, buffers.data, head.Digest) {
		return l.resolveConflict()
	}
	if err := l.files.writeLog(l.name, l.head.Length, buffers.data); err != nil {
		return err
	}
	l.changeState(func() {
		if l.head = head; isJoined {
			l.head, l.gap = l.gap.target, nil
		} else if l.recent != nil {
			l.recent.addPairs(buffers.packedPairs, firstPage)
		}
	})
	return nil
}

// isReachedBy reports whether the log passes through the end of g once data, which ends at after, is appended at offset.
func (g *gap) isReachedBy(offset int64, data []byte, after referencelog.Digest) bool {
	if g.end == g.target.Digest {
		return after == g.end
	}
	headerOffset := g.end.Length - offset
	return headerOffset >= 0 && headerOffset < int64(len(data)) && types.Hash(data[headerOffset:]) == g.end.Hash
}

// resolveConflict handles a head that does not lead to the end of the gap. One side is false, so neither stays.
// It requires writeMutex.
func (l *firmLog) resolveConflict() error {
	l.hadFalseTarget.Store(l.id.IsLegacy)
	l.clearState()
	return fmt.Errorf("log %s is built again: %w", l.name, errOtherBranch)
}

// clearState empties the log. It requires writeMutex.
func (l *firmLog) clearState() {
	tables := l.tables
	l.changeState(func() { l.logState = logState{head: l.getEmptyHead(), resetCount: l.resetCount + 1} })
	l.files.discardTables(tables...)
}

func (l *firmLog) getEmptyHead() cursor { return cursor{height: l.baseHeight, isVerified: true} }

// verifyHead compares the head with digest, which is that of the chain at height. It empties a log that differs.
func (l *firmLog) verifyHead(height types.Height, digest referencelog.Digest) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	switch {
	case l.head.height != height:
	case l.head.Digest != digest:
		return l.resolveConflict()
	case !l.head.isVerified:
		l.changeState(func() { l.head.isVerified = true })
	}
	return nil
}

// skipHeights raises the head to height, up to which the log has no entry.
func (l *firmLog) skipHeights(height types.Height) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.changeState(func() { l.head.height = max(l.head.height, height) })
}

// setTarget opens a gap up to digest, which is that at height, unless the log has a gap or has reached that height.
func (l *firmLog) setTarget(height types.Height, digest referencelog.Digest) (err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.gap != nil || l.head.height >= height {
		return nil
	}
	if digest.Length <= l.head.Length && digest != l.head.Digest {
		if l.id.IsLegacy {
			l.hadFalseTarget.Store(true)
			return fmt.Errorf("the digest of log %s has length %d, and the blocks give %d or more: %w", l.name, digest.Length, l.head.Length, errOtherBranch)
		}
		err = l.resolveConflict()
	}
	l.changeState(func() {
		if target := (cursor{Digest: digest, height: height, isVerified: true}); digest == l.head.Digest {
			l.head = target
		} else {
			l.gap, l.recent = &gap{end: digest, target: target}, nil
		}
	})
	return err
}

// loadRecent indexes the pages after the last table in memory, or only the open page if they are more than maxPageCount.
func (l *firmLog) loadRecent(maxPageCount int64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.gap != nil || l.recent != nil {
		return nil
	}
	var firstPage int64
	if len(l.tables) > 0 {
		firstPage = l.tables[len(l.tables)-1].pages.end
	}
	if l.head.getPage()-firstPage > maxPageCount {
		firstPage = l.head.getPage()
	}
	return l.replaceRecent(firstPage)
}

// replaceRecent requires writeMutex.
func (l *firmLog) replaceRecent(firstPage int64) error {
	packedPairs, startHash, err := l.readPairs(nil, pageRange{firstPage, l.head.getPage() + 1}, l.head.Digest, l.head.Hash)
	if l.reportForeignPages(err, l.resetCount); err == nil {
		recent := newRecentSet(firstPage, startHash)
		recent.addPairs(packedPairs, firstPage)
		l.changeState(func() { l.recent = recent })
	}
	return err
}
