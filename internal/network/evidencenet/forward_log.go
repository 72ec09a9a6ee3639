package evidencenet

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxForwardHistory bounds the forwards that are kept for nodes which return from a partition.
const maxForwardHistory = 4096

// forward is a divergent vote that this node sends to the others.
type forward struct {
	statement types.EvidenceStatement
	// queuedAt is by the wall clock, which a restart does not reset.
	queuedAt types.Time
	signer   transport.PeerID
	// isOfLostRound says that its height committed in another round.
	isOfLostRound bool
}

func (f *forward) encode() []byte {
	buffer := binary.BigEndian.AppendUint64(f.statement.AppendTo(nil), uint64(f.queuedAt))
	return codec.AppendBool(append(buffer, f.signer[:]...), f.isOfLostRound)
}

func readForward(reader *codec.Reader) forward {
	entry := forward{statement: types.ReadEvidenceStatement(reader), queuedAt: types.ReadTime(reader)}
	reader.ReadInto(entry.signer[:])
	entry.isOfLostRound = reader.ReadBool()
	return entry
}

// getAge returns the time from then to now, at most maxResyncAge.
func getAge(then, now types.Time) time.Duration {
	return time.Duration(min(now-min(then, now), types.Time(maxResyncAge.Milliseconds()))) * time.Millisecond
}

// forwardLog keeps the latest forwards across restarts, because no sender knows whether a partition has dropped one.
type forwardLog struct {
	log     *recordLog
	entries []forward
	// recordCount includes obsolete records.
	recordCount int
}

func openForwardLog(directory *logDirectory) (*forwardLog, error) {
	opened := new(forwardLog)
	var err error
	opened.log, err = directory.openLog("forwards", recordVisitor{visitRecord: func(_ recordLocation, payload []byte) error {
		entry, err := codec.Decode(payload, readForward)
		if err == nil {
			opened.appendEntry(entry)
		}
		return err
	}})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// appendEntry evicts the oldest vote of a lost round first, because honest validators cause many of those.
func (l *forwardLog) appendEntry(entry forward) {
	if len(l.entries) >= maxForwardHistory {
		index := max(slices.IndexFunc(l.entries[:maxForwardHistory/2], func(held forward) bool { return held.isOfLostRound }), 0)
		l.entries = slices.Delete(l.entries, index, index+1)
	}
	l.entries, l.recordCount = append(l.entries, entry), l.recordCount+1
}

func (l *forwardLog) add(entry forward) {
	l.appendEntry(entry)
	l.log.add(entry.encode())
}

func (l *forwardLog) contains(statement *types.EvidenceStatement) bool {
	return slices.ContainsFunc(l.entries, func(held forward) bool { return held.statement.Signature == statement.Signature })
}

// listSince returns the forwards of the last age. With maxResyncAge, the most that a message can ask for, it returns all.
func (l *forwardLog) listSince(age time.Duration, now types.Time) []forward {
	return slices.DeleteFunc(slices.Clone(l.entries), func(entry forward) bool { return getAge(entry.queuedAt, now) > age })
}

// removeExpired removes the forwards that can no longer be evidence, and those of lost rounds after maxResyncAge.
func (l *forwardLog) removeExpired(section *evidence.Section, now types.Time) {
	l.entries = slices.DeleteFunc(l.entries, func(entry forward) bool {
		return isExpired(section, entry.statement.Height) || (entry.isOfLostRound && getAge(entry.queuedAt, now) == maxResyncAge)
	})
}

// sync makes the forwards durable, and rewrites a log that is mostly obsolete or has lost records.
func (l *forwardLog) sync() error {
	if !l.log.hasLostRecords && l.recordCount < max(2*len(l.entries), minCompactionCount) {
		return l.log.sync()
	}
	payloads := make([][]byte, len(l.entries))
	for index := range l.entries {
		payloads[index] = l.entries[index].encode()
	}
	l.recordCount = len(payloads)
	_, err := l.log.replace(payloads)
	return err
}
