package referencetable

import (
	"context"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

const (
	writeBufferSize = 256 << 10
	// syncIntervalBytes bounds what a table queues in front of a sync of the block log.
	syncIntervalBytes = 4 << 20
)

// tableWriter writes the blocks of one table.
type tableWriter struct {
	table *table
	file  vfs.File
	// output has the finished blocks that are not in the file.
	output []byte
	// These describe the current block. Keys from nextHomeKey on have a later home block.
	fields                 [blockSize + wordPadding]byte
	bitmap                 [blockSize / 8]uint64
	pairCount              uint
	firstHigh, nextHomeKey uint64
}

// writeTable writes the pairs of source to file, and sets t.blockCount.
func writeTable(ctx context.Context, t *table, file vfs.File, source pairSource) error {
	w := &tableWriter{table: t, file: file, output: make([]byte, 0, min(writeBufferSize, t.homeBlockCount*blockSize))}
	w.startBlock()
	for {
		pairs, err := source.readPairs()
		if err != nil {
			return err
		}
		if len(pairs) == 0 {
			w.finishBlock(false)
			return w.writeOutput(ctx)
		}
		for pairs = w.addPairs(pairs); len(pairs) > 0; pairs = w.addPairs(pairs) {
			if w.finishBlock(pairs[0].key < w.nextHomeKey); len(w.output) == writeBufferSize {
				if err := w.writeOutput(ctx); err != nil {
					return err
				}
			}
		}
	}
}

func (w *tableWriter) startBlock() {
	w.pairCount, w.fields[0], w.bitmap, w.nextHomeKey = 0, 0, [blockSize / 8]uint64{}, math.MaxUint64
	if nextBlock := uint64(w.table.blockCount + 1); nextBlock < w.table.homeBlockCount {
		quotient, remainder := bits.Div64(nextBlock>>(64-keyBits), nextBlock<<keyBits, w.table.homeBlockCount)
		w.nextHomeKey = quotient + min(remainder, 1)
	}
}

// addPairs adds to the current block those of pairs that belong there and fit, and returns the others.
func (w *tableWriter) addPairs(pairs []pair) []pair {
	lowBits, fieldBits, firstPage := w.table.lowBits&63, w.table.fieldBits, uint64(w.table.pages.first)
	if w.pairCount == 0 {
		w.firstHigh = pairs[0].key >> lowBits
	}
	count, offset := w.pairCount, w.pairCount*fieldBits
	// word has the bits of the current byte that are already written.
	word := uint64(w.fields[offset/8])
	for _, next := range pairs {
		bitIndex := next.key>>lowBits - w.firstHigh + uint64(count)
		if next.key >= w.nextHomeKey || uint64(offset+fieldBits)+bitIndex >= blockBodyBits {
			break
		}
		word |= (next.key&(1<<lowBits-1) | (next.page-firstPage)<<lowBits) << (offset % 8)
		binary.LittleEndian.PutUint64(w.fields[offset/8:], word)
		word >>= (offset%8 + fieldBits) & 56
		w.bitmap[bitIndex/64] |= 1 << (bitIndex % 64)
		count, offset = count+1, offset+fieldBits
	}
	pairs, w.pairCount = pairs[count-w.pairCount:], count
	return pairs
}

func (w *tableWriter) finishBlock(isSpilled bool) {
	var buffer [2*blockSize + blockHeaderSize]byte
	header := w.firstHigh<<16 | uint64(w.pairCount)
	if isSpilled {
		header |= spillBit
	}
	data := append(binary.LittleEndian.AppendUint64(buffer[:4], header), w.fields[:(w.pairCount*w.table.fieldBits+7)/8]...)
	for index := 0; len(data) < blockSize; index++ {
		data = binary.LittleEndian.AppendUint64(data, w.bitmap[index])
	}
	w.output = append(w.output, data[:blockSize]...)
	stored := w.output[len(w.output)-blockSize:]
	binary.LittleEndian.PutUint32(stored, w.table.computeChecksum(w.table.blockCount, stored))
	w.table.blockCount++
	w.startBlock()
}

func (w *tableWriter) writeOutput(ctx context.Context) error {
	end := w.table.blockCount * blockSize
	if _, err := w.file.WriteAt(w.output, end-int64(len(w.output))); err != nil {
		return err
	}
	// The sync finds most of its bytes written, because their writeback has overlapped with the encoding.
	if w.table.homeBlockCount*blockSize > syncIntervalBytes {
		w.file.StartWriteback(end-int64(len(w.output)), int64(len(w.output)))
	}
	if w.output = w.output[:0]; end%syncIntervalBytes == 0 {
		if err := w.file.Sync(); err != nil {
			return err
		}
	}
	return ctx.Err()
}
