package evidencenet

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const heightsPerWord = 64

// removedOffenses keeps one bit for each offense of the entries that the committed log has removed. Its log has one record.
type removedOffenses struct {
	log     *recordLog
	isDirty bool
	removalRecord
}

type removalRecord struct {
	// blockHeights has the blocks whose offenses, if any, are all in bitmaps.
	blockHeights store.RangeSet
	// bitmaps has the heights of offenses, in words with the index height / heightsPerWord.
	bitmaps map[offenseSeries]map[uint64]uint64
}

// offenseSeries is an offense without its height.
type offenseSeries struct {
	validator crypto.BLSPublicKey
	class     string
}

func openRemovedOffenses(directory *logDirectory) (*removedOffenses, error) {
	opened := new(removedOffenses)
	opened.bitmaps = map[offenseSeries]map[uint64]uint64{}
	var err error
	opened.log, err = directory.openLog("removed", recordVisitor{visitRecord: func(_ recordLocation, payload []byte) error {
		record, err := codec.Decode(payload, readRemovalRecord)
		if err == nil {
			opened.removalRecord = record
		}
		return err
	}})
	return opened, err
}

func readRemovalRecord(reader *codec.Reader) removalRecord {
	record := removalRecord{blockHeights: store.ReadRangeSet(reader), bitmaps: map[offenseSeries]map[uint64]uint64{}}
	var series offenseSeries
	for range reader.ReadCount(math.MaxInt32, len(series.validator)) {
		reader.ReadInto(series.validator[:])
		series.class = reader.ReadString(math.MaxUint8)
		record.bitmaps[series] = map[uint64]uint64{}
		for range reader.ReadCount(math.MaxInt32, 1+8) {
			wordIndex := reader.ReadUvarint()
			record.bitmaps[series][wordIndex] = reader.ReadUint64()
		}
	}
	return record
}

func (r *removalRecord) encodeRecord() []byte {
	buffer := binary.AppendUvarint(r.blockHeights.AppendTo(nil), uint64(len(r.bitmaps)))
	for _, series := range slices.SortedFunc(maps.Keys(r.bitmaps), func(left, right offenseSeries) int {
		return cmp.Or(bytes.Compare(left.validator[:], right.validator[:]), cmp.Compare(left.class, right.class))
	}) {
		words := r.bitmaps[series]
		buffer = binary.AppendUvarint(codec.AppendBytes(append(buffer, series.validator[:]...), series.class), uint64(len(words)))
		for _, wordIndex := range slices.Sorted(maps.Keys(words)) {
			buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, wordIndex), words[wordIndex])
		}
	}
	return buffer
}

// locateOffenseBit returns the position of the offenses of verdict in their bitmaps.
func locateOffenseBit(verdict *verify.Verdict, length types.EpochLength) (wordIndex, mask uint64) {
	height := verdict.Height
	if verdict.Class == types.ForwardLunatic.String() {
		height = length.GetFirstHeight(length.GetEpoch(height))
	}
	return uint64(height / heightsPerWord), 1 << (height % heightsPerWord)
}

func (r *removedOffenses) addOffenses(verdict *verify.Verdict, length types.EpochLength) {
	wordIndex, mask := locateOffenseBit(verdict, length)
	for _, key := range listOffenderKeys(verdict) {
		series := offenseSeries{validator: key, class: verdict.Class}
		if r.bitmaps[series] == nil {
			r.bitmaps[series] = map[uint64]uint64{}
		}
		r.bitmaps[series][wordIndex] |= mask
	}
	r.isDirty = true
}

// hasOffense reports whether a removed entry has the offense of key with the class and the height of verdict.
func (r *removedOffenses) hasOffense(key crypto.BLSPublicKey, verdict *verify.Verdict, length types.EpochLength) bool {
	wordIndex, mask := locateOffenseBit(verdict, length)
	return r.bitmaps[offenseSeries{validator: key, class: verdict.Class}][wordIndex]&mask != 0
}

// syncRecord makes the current record durable.
func (r *removedOffenses) syncRecord() error {
	if !r.isDirty && !r.log.hasLostRecords {
		return nil
	}
	_, err := r.log.replace([][]byte{r.encodeRecord()})
	r.isDirty = err != nil
	return err
}
