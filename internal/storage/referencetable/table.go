package referencetable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A table maps keys to the pages of a log that have an entry with that key. It is a sequence of blocks in the order of the keys.
// Keys are uniform, so the home block of a key is computed, and no index is in memory. Pairs that do not fit there spill into the next block.
//
// A block is Elias-Fano coded, in little-endian order:
//
//	u32(checksum) u16(pair count, plus spillBit) u48(high bits of the first key)
//	for each pair: the low bits of the key, then the page minus firstPage; padded to a byte
//	a bitmap in which pair i sets bit i + its high bits - those of the first key
const (
	// keyBits of a fingerprint are its key. At a trillion entries, one lookup in 16 reads a page of the log in vain.
	keyBits         = 44
	blockSize       = 1 << 10
	blockHeaderSize = 12
	blockBodyBits   = 8 * (blockSize - blockHeaderSize - 2) // Each of the two parts may need padding.
	// spillBit says that the next block continues with pairs whose home is this block or an earlier one.
	spillBit = 1 << 15
	// At loadPercent, a key is beyond the lookupBlockCount blocks of one read with a probability of about 1e-8.
	loadPercent      = 98
	lookupBlockCount = 3
	// wordPadding follows each buffer of blocks, so that a word can be loaded or stored at any byte.
	wordPadding = 8
)

var (
	errDamaged = errors.New("damaged")
	crcTable   = crc32.MakeTable(crc32.Castagnoli)
)

func getKey(entry *referencelog.Entry) uint64 {
	return entry.Fingerprint >> (referencelog.FingerprintBits - keyBits)
}

// pair says that page has an entry with key.
type pair struct{ key, page uint64 }

// pageRange is the pages of a log from first to end-1.
type pageRange struct{ first, end int64 }

func (r pageRange) getCount() int64 { return r.end - r.first }

// table is an immutable file that indexes pages.
type table struct {
	// number is random, so that the checksums of no other table pass.
	number uint64
	pages  pageRange
	// startHash is the chain hash before pages, against which the pages below are checked.
	startHash             types.Hash
	pairCount, blockCount int64
	// newTable derives these.
	lowBits, fieldBits uint
	homeBlockCount     uint64

	// file is nil if the table is opened for each use.
	file vfs.File
	// filter is nil until it has been built.
	filter atomic.Pointer[keyFilter]
	// isSynced belongs to saveManifest once the table is installed.
	isSynced bool
	// isMerging is guarded by the writeMutex of the log.
	isMerging bool
	// suspectBlock is one more than the number of a block whose read has failed, or 0.
	suspectBlock atomic.Int64
}

func newTable(number uint64, pages pageRange, startHash types.Hash, pairCount int64) *table {
	pairCount = max(pairCount, 1)
	t := &table{number: number, pages: pages, startHash: startHash, pairCount: pairCount, lowBits: uint(bits.Len64(1<<keyBits/uint64(pairCount)|1) - 1)}
	t.fieldBits = t.lowBits + uint(bits.Len64(uint64(pages.getCount()-1)))
	bitCount := uint64(pairCount)*uint64(t.fieldBits+1) + 1<<(keyBits-t.lowBits)
	t.homeBlockCount = bitCount*100/loadPercent/uint64(blockBodyBits-t.fieldBits/2) + 1
	return t
}

func (t *table) getFileName() string { return fmt.Sprintf("%016x.table", t.number) }

func (t *table) getHomeBlock(key uint64) int64 {
	block, _ := bits.Mul64(key<<(64-keyBits), t.homeBlockCount)
	return int64(block)
}

// computeChecksum also covers the location, so that it detects a misdirected write and another file.
func (t *table) computeChecksum(blockNumber int64, block []byte) uint32 {
	location := (t.number + uint64(blockNumber)) * 0x9e3779b97f4a7c15
	return crc32.Update(uint32(location>>32), crcTable, block[4:blockSize])
}

// readBlocks fills buffer, less its padding, from firstBlock on, and returns the number of blocks that it has read.
func (t *table) readBlocks(file vfs.File, firstBlock int64, buffer []byte) (int, error) {
	count := int(min(int64(len(buffer)/blockSize), t.blockCount-firstBlock))
	if _, err := file.ReadAt(buffer[:count*blockSize], firstBlock*blockSize); err != nil {
		t.suspectBlock.Store(firstBlock + 1)
		return 0, fmt.Errorf("read block %d of %s: %w", firstBlock, t.getFileName(), err)
	}
	return count, nil
}

// block is a checked block. Its slices extend to the end of the buffer.
type block struct {
	pairCount      int
	isSpilled      bool
	firstHigh      uint64
	fields, bitmap []byte
}

func (t *table) decodeBlock(blockNumber int64, data []byte) (block, error) {
	if binary.LittleEndian.Uint32(data) != t.computeChecksum(blockNumber, data) {
		t.suspectBlock.Store(blockNumber + 1)
		return block{}, fmt.Errorf("block %d of %s is %w", blockNumber, t.getFileName(), errDamaged)
	}
	header := binary.LittleEndian.Uint64(data[4:])
	decoded := block{pairCount: int(header & (spillBit - 1)), isSpilled: header&spillBit != 0, firstHigh: header >> 16, fields: data[blockHeaderSize:]}
	decoded.bitmap = decoded.fields[(decoded.pairCount*int(t.fieldBits)+7)/8:]
	return decoded, nil
}

// getPair returns the pair at index of b, whose bit in the bitmap is bitIndex.
func (t *table) getPair(b *block, index, bitIndex int) pair {
	offset := uint(index) * t.fieldBits
	field := binary.LittleEndian.Uint64(b.fields[offset/8:]) >> (offset % 8) & (1<<(t.fieldBits&63) - 1)
	lowBits := t.lowBits & 63
	return pair{key: (b.firstHigh+uint64(bitIndex-index))<<lowBits | field&(1<<lowBits-1), page: field>>lowBits + uint64(t.pages.first)}
}

// findPairs appends the pairs with key. buffer has room for lookupBlockCount blocks and wordPadding.
func (t *table) findPairs(matches []pair, file vfs.File, key uint64, buffer []byte) ([]pair, error) {
	for blockNumber := t.getHomeBlock(key); blockNumber < t.blockCount; {
		count, err := t.readBlocks(file, blockNumber, buffer)
		if err != nil {
			return matches, err
		}
		for index := range count {
			decoded, err := t.decodeBlock(blockNumber, buffer[index*blockSize:])
			if err != nil {
				return matches, err
			}
			var hasGreaterKey bool
			if matches, hasGreaterKey = t.searchBlock(matches, &decoded, key); hasGreaterKey || !decoded.isSpilled {
				return matches, nil
			}
			blockNumber++
		}
	}
	return matches, nil
}

func (t *table) searchBlock(matches []pair, b *block, key uint64) (_ []pair, hasGreaterKey bool) {
	highOffset := int64(key>>t.lowBits) - int64(b.firstHigh)
	for index, wordStart := 0, 0; index < b.pairCount; wordStart += 64 {
		word := binary.LittleEndian.Uint64(b.bitmap[wordStart/8:])
		// The zeros up to the end of the word bound the high bits of its pairs.
		if count := bits.OnesCount64(word); int64(wordStart+64-index-count) < highOffset {
			index += count
			continue
		}
		for ; word != 0 && index < b.pairCount; word, index = word&(word-1), index+1 {
			bitIndex := wordStart + bits.TrailingZeros64(word)
			if int64(bitIndex-index) < highOffset {
				continue
			}
			if found := t.getPair(b, index, bitIndex); found.key > key {
				return matches, true
			} else if found.key == key {
				matches = append(matches, found)
			}
		}
	}
	return matches, false
}

// pairSource yields pairs in the order of their keys.
type pairSource interface {
	// readPairs returns the next pairs, which are valid until the next call, or none at the end.
	readPairs() ([]pair, error)
}

// tableScanner is the pairSource of a table.
type tableScanner struct {
	table *table
	file  vfs.File
	// unread is the rest of buffer, and starts with nextBlock.
	buffer, unread []byte
	nextBlock      int64
	pairs          []pair
}

const scanBlockCount = 128

func newTableScanner(t *table, file vfs.File) *tableScanner {
	return &tableScanner{table: t, file: file, buffer: make([]byte, min(scanBlockCount, t.blockCount)*blockSize+wordPadding)}
}

func (s *tableScanner) readPairs() ([]pair, error) {
	t, pairs := s.table, s.pairs[:0]
	for ; len(pairs) == 0 && s.nextBlock < t.blockCount; s.nextBlock++ {
		if len(s.unread) < blockSize {
			count, err := t.readBlocks(s.file, s.nextBlock, s.buffer)
			if err != nil {
				return nil, err
			}
			s.unread = s.buffer[:count*blockSize+wordPadding]
		}
		decoded, err := t.decodeBlock(s.nextBlock, s.unread)
		if err != nil {
			return nil, err
		}
		for wordStart := 0; len(pairs) < decoded.pairCount; wordStart += 64 {
			for word := binary.LittleEndian.Uint64(decoded.bitmap[wordStart/8:]); word != 0 && len(pairs) < decoded.pairCount; word &= word - 1 {
				pairs = append(pairs, t.getPair(&decoded, len(pairs), wordStart+bits.TrailingZeros64(word)))
			}
		}
		s.unread = s.unread[blockSize:]
	}
	s.pairs = pairs
	return pairs, nil
}
