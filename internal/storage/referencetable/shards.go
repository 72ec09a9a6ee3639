package referencetable

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var (
	// ErrNotHeld means that this node lacks some of the requested bytes.
	ErrNotHeld = errors.New("this node does not hold that part of the reference log")
	// ErrOutOfOrder means that a shard ends below the end of the gap, so it cannot be checked yet.
	ErrOutOfOrder = errors.New("the shard ends below the end of the gap")
	// ErrForged means that a shard is no part of the log.
	ErrForged = errors.New("the shard does not match the digest of the reference log")
)

// Gap is the bytes from Start to End-1 that a log lacks. Start is that of a page. End falls with each import.
type Gap struct {
	Log        referencelog.ID
	Start, End int64
}

// LogStatus describes the part of a log that is held from its start.
type LogStatus struct {
	Log    referencelog.ID
	Length int64
	// IsFinal says that the log is a complete legacy log.
	IsFinal bool
}

// ListGaps returns the gaps of the indexed firms, those of the node's own firm first. It reads only memory.
func (t *Tables) ListGaps() (gaps []Gap) {
	for _, log := range t.listActiveLogs() {
		if state := log.getState(); state.gap != nil && log.baseHeight == 0 {
			gaps = append(gaps, Gap{Log: log.id, Start: state.head.getPage() * pageSize, End: state.gap.end.Length})
		}
	}
	return gaps
}

// ListLogs describes the logs of the indexed firms. It omits those that are not yet known to be of this node's branch.
func (t *Tables) ListLogs() (logs []LogStatus) {
	for _, log := range t.listActiveLogs() {
		if state := log.getState(); state.head.isVerified && log.baseHeight == 0 {
			logs = append(logs, LogStatus{Log: log.id, Length: state.head.Length, IsFinal: log.id.IsLegacy && t.getTip().isAtLegacyEnd(state.head)})
		}
	}
	return logs
}

// ReadShard returns the bytes from start, which is that of a page, to end-1. It checks them, and waits for the disk.
func (t *Tables) ReadShard(id referencelog.ID, start, end int64) ([]byte, error) {
	log := t.findLog(id)
	if log == nil || start < 0 || start%pageSize != 0 || end <= start {
		return nil, ErrNotHeld
	}
	state := log.getState()
	heldEnd, isHeld := state.findHeldEnd(start)
	if !isHeld || end > heldEnd.Length {
		return nil, ErrNotHeld
	}
	data, err := log.readPages(nil, pageRange{start / pageSize, (end-1)/pageSize + 1}, heldEnd, skipFragment)
	if err != nil {
		t.wakeWorkers()
		return nil, fmt.Errorf("%w: %w", ErrNotHeld, err)
	}
	return data[:end-start], nil
}

// ImportShard checks and stores data, which is at the offset start of a page and reaches the end of the log's gap. It ignores
// the bytes that are already held. Any error other than ErrOutOfOrder and ErrForged is local.
func (t *Tables) ImportShard(id referencelog.ID, start int64, data []byte) error {
	log := t.findLog(id)
	if log == nil {
		return fmt.Errorf("log %s: %w", id, ErrFirmNotIndexed)
	}
	defer t.wakeWorkers()
	return log.importPages(start, data)
}

func (l *firmLog) importPages(start int64, data []byte) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.gap == nil || start >= l.gap.end.Length {
		return nil
	}
	if start+int64(len(data)) < l.gap.end.Length {
		return ErrOutOfOrder
	}
	data = data[:l.gap.end.Length-start]
	passesHead := false
	before, after, err := referencelog.VisitFragments(l.id, start, data, func(fragment referencelog.Fragment) {
		passesHead = passesHead || fragment.End == l.head.Digest
	})
	if err != nil || after != l.gap.end {
		return fmt.Errorf("%d bytes at offset %d of log %s: %w", len(data), start, l.name, ErrForged)
	}
	isJoined := start <= l.head.Length
	if isJoined && !passesHead && before != l.head.Digest {
		return l.resolveConflict()
	}
	if err := l.files.writeLog(l.name, start, data); err != nil {
		return err
	}
	l.importTime.Store(new(time.Now()))
	l.changeState(func() {
		if isJoined {
			l.head, l.gap = l.gap.target, nil
		} else {
			l.gap = &gap{end: before, target: l.gap.target}
		}
	})
	return nil
}

// GetLegacyDigest returns the digest of the firm's complete legacy log, if this node has that log.
func (t *Tables) GetLegacyDigest(firm types.FirmID) (referencelog.Digest, bool) {
	if log := t.findLog(referencelog.ID{Firm: firm, IsLegacy: true}); log != nil {
		if head := log.getState().head; t.getTip().isAtLegacyEnd(head) {
			return head.Digest, true
		}
	}
	return referencelog.Digest{}, false
}

// ListUnanchoredFirms returns the indexed firms whose legacy log is incomplete and awaits SetLegacyDigest.
func (t *Tables) ListUnanchoredFirms() (firms []types.FirmID) {
	for _, log := range t.listActiveLogs() {
		if t.acceptsLegacyDigest(log) {
			firms = append(firms, log.id.Firm)
		}
	}
	return slices.Compact(firms)
}

func (t *Tables) acceptsLegacyDigest(log *firmLog) bool {
	state := log.getState()
	return log.id.IsLegacy && log.baseHeight == 0 && state.gap == nil && state.head.height+1 < t.getTip().digests.FirstHeight && !log.hadFalseTarget.Load()
}

// SetLegacyDigest opens a gap up to digest, which the caller believes to be that of the firm's complete legacy log.
// Once the blocks have contradicted such a digest, the log is built only from blocks.
func (t *Tables) SetLegacyDigest(firm types.FirmID, digest referencelog.Digest) {
	if log := t.findLog(referencelog.ID{Firm: firm, IsLegacy: true}); log != nil && t.acceptsLegacyDigest(log) {
		if err := log.setTarget(t.getTip().digests.FirstHeight-1, digest); err != nil {
			t.config.Logger.Error("a believed digest of a reference log is false", "error", err)
		}
		t.wakeWorkers()
	}
}
