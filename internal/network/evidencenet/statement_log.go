package evidencenet

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// heightsPerSegment makes a segment about 300 KiB, which is read whole and needs no index.
	heightsPerSegment = 256
	// openSegmentCount holds the newest segment, the one before it and one old one.
	openSegmentCount = 3
)

// statementLog keeps the statements of the unexpired heights, in one file for each range of heights.
type statementLog struct {
	directory *logDirectory
	// open holds the segments in memory, least recently used first.
	open []*statementSegment
	// firstNumber is the lowest segment that may exist.
	firstNumber uint64
}

type statementSegment struct {
	number   uint64
	log      *recordLog
	byHeight map[types.Height][]storedStatement
}

// storedStatement is one record. Only an unverified one has a source, which pays if it is invalid.
type storedStatement struct {
	types.EvidenceStatement
	isVerified bool
	source     transport.PeerID
}

func (s *storedStatement) encode() []byte {
	buffer := codec.AppendBool(s.AppendTo(nil), s.isVerified)
	if s.isVerified {
		return buffer
	}
	return append(buffer, s.source[:]...)
}

func readStoredStatement(reader *codec.Reader) storedStatement {
	stored := storedStatement{EvidenceStatement: types.ReadEvidenceStatement(reader), isVerified: reader.ReadBool()}
	if !stored.isVerified {
		reader.ReadInto(stored.source[:])
	}
	return stored
}

func getSegmentName(number uint64) string {
	return fmt.Sprintf("%016d", number*heightsPerSegment)
}

func (l *statementLog) getSegment(height types.Height) (*statementSegment, error) {
	number := uint64(height / heightsPerSegment)
	if index := slices.IndexFunc(l.open, func(segment *statementSegment) bool { return segment.number == number }); index >= 0 {
		segment := l.open[index]
		l.open = append(slices.Delete(l.open, index, index+1), segment)
		return segment, nil
	}
	if len(l.open) == openSegmentCount {
		evicted := l.open[0]
		l.open = slices.Delete(l.open, 0, 1)
		l.directory.reportDiskError("close statements", evicted.log.close())
	}
	segment := &statementSegment{number: number, byHeight: map[types.Height][]storedStatement{}}
	var payloads [][]byte
	var err error
	segment.log, err = l.directory.openLog(getSegmentName(number), recordVisitor{visitRecord: func(_ recordLocation, payload []byte) error {
		statement, err := codec.Decode(payload, readStoredStatement)
		if err == nil {
			payloads, segment.byHeight[statement.Height] = append(payloads, payload), append(segment.byHeight[statement.Height], statement)
		}
		return err
	}})
	if err != nil {
		return nil, err
	}
	if segment.log.hasLostRecords { // Without a rewrite, every load would report the damage again.
		_, err := segment.log.replace(payloads)
		l.directory.reportDiskError("rewrite damaged statements", err)
	}
	l.open = append(l.open, segment)
	return segment, nil
}

func (l *statementLog) add(statement storedStatement) error {
	segment, err := l.getSegment(statement.Height)
	if err != nil {
		return err
	}
	segment.byHeight[statement.Height] = append(segment.byHeight[statement.Height], statement)
	segment.log.add(statement.encode())
	return nil
}

func (l *statementLog) read(height types.Height) ([]storedStatement, error) {
	segment, err := l.getSegment(height)
	if err != nil {
		return nil, err
	}
	return segment.byHeight[height], nil
}

func (l *statementLog) flush() (err error) {
	for _, segment := range l.open {
		err = errors.Join(err, segment.log.flush())
	}
	return err
}

func (l *statementLog) sync() (err error) {
	for _, segment := range l.open {
		err = errors.Join(err, segment.log.sync())
	}
	return err
}

// removeBelow removes the segments that hold no statement about firstHeight or a later height. A
// confirm of the height before it is such a statement.
func (l *statementLog) removeBelow(firstHeight types.Height) (err error) {
	number := uint64((firstHeight - 1) / heightsPerSegment)
	if number <= l.firstNumber {
		return nil
	}
	l.firstNumber = number
	l.open = slices.DeleteFunc(l.open, func(segment *statementSegment) bool {
		if segment.number < number {
			err = errors.Join(err, segment.log.close())
		}
		return segment.number < number
	})
	return errors.Join(err, l.directory.removeBelow(getSegmentName(number)))
}

func (l *statementLog) close() (err error) {
	for _, segment := range l.open {
		err = errors.Join(err, segment.log.close())
	}
	l.open = nil
	return err
}
