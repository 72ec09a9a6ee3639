package evidencenet

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
)

// rangeLog keeps a set of heights, with a marked subset, across restarts. Each record holds both, and the last intact one counts.
type rangeLog struct {
	log *recordLog
	rangeRecord
}

type rangeRecord struct {
	heights, marked store.RangeSet
}

func openRangeLog(directory *logDirectory, name string) (*rangeLog, error) {
	opened := new(rangeLog)
	var err error
	opened.log, err = directory.openLog(name, recordVisitor{visitRecord: func(_ recordLocation, payload []byte) error {
		record, err := codec.Decode(payload, func(reader *codec.Reader) rangeRecord {
			return rangeRecord{heights: store.ReadRangeSet(reader), marked: store.ReadRangeSet(reader)}
		})
		if err == nil {
			opened.rangeRecord = record
		}
		return err
	}})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// save writes the current values without a sync.
func (l *rangeLog) save() error {
	return l.log.saveLatest(l.marked.AppendTo(l.heights.AppendTo(nil)))
}
