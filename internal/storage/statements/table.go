package statements

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A table is an immutable B+ tree of postings, sorted by account and height. An inner page is an array of pointers,
// and each pointer has the checksum of its page.
//
// A leaf is a run of postings. Each starts with a uvarint of the height's distance, shifted above the two flags. Then follow the
// account's distance if newAccountFlag is set, the change as a zigzag varint, the length of the indexes if manyIndexesFlag is set,
// and a uvarint for each index's distance. A new account's height counts from baseHeight, and a leaf's first posting from its pointer.
//
// A pointer has the first account (8 bytes) and height (8) of a page, that account's change in earlier pages (8), and the page's
// offset (8), length (4) and CRC-32C (4), all big-endian.
const (
	// defaultPageBytes is the size from which a page ends. Three levels of inner pages then address 70 GB.
	defaultPageBytes = 8 << 10
	pointerSize      = 40

	newAccountFlag  = 1 << 0
	manyIndexesFlag = 1 << 1
	flagBitCount    = 2
)

var (
	errChecksum   = errors.New("checksum mismatch")
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

type key struct {
	account types.AccountID
	height  types.Height
}

func (k key) isBefore(other key) bool {
	return k.account < other.account || (k.account == other.account && k.height < other.height)
}

// posting is what one block did to one account.
type posting struct {
	key
	// change is the sum of the entries. A sum of changes may wrap around: that of consecutive heights is a difference of balances, and fits.
	change int64
	// indexDeltas has one uvarint for each outcome: the distance of its index from the previous one, or from 0.
	indexDeltas []byte
}

func (p *posting) decodeIndexes() (indexes []uint32) {
	for reader, index := codec.NewReader(p.indexDeltas), uint32(0); reader.GetRemainingCount() > 0 && reader.GetError() == nil; {
		index += uint32(reader.ReadUvarint())
		indexes = append(indexes, index)
	}
	return indexes
}

// getUvarintLength returns the length of the uvarint that starts data, or more than len(data) if it has no end.
func getUvarintLength(data []byte) (length int) {
	for length < len(data) && data[length] >= 0x80 {
		length++
	}
	return length + 1
}

// pointer locates a page, whose first posting has key.
type pointer struct {
	key
	// earlierChange is the sum of the account's postings in the earlier pages.
	earlierChange    int64
	offset           int64
	length, checksum uint32
}

func (p *pointer) appendTo(buffer []byte) []byte {
	for _, field := range []uint64{uint64(p.account), uint64(p.height), uint64(p.earlierChange), uint64(p.offset), uint64(p.length)<<32 | uint64(p.checksum)} {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	return buffer
}

func readPointer(reader *codec.Reader) pointer {
	return pointer{
		key:           key{types.AccountID(reader.ReadUint64()), types.Height(reader.ReadUint64())},
		earlierChange: int64(reader.ReadUint64()), offset: int64(reader.ReadUint64()), length: reader.ReadUint32(), checksum: reader.ReadUint32(),
	}
}

func decodePointer(data []byte) pointer { return readPointer(codec.NewReader(data)) }

// table has depth >= 1 levels of inner pages. The first height of each account is encoded relative to baseHeight.
type table struct {
	root       pointer
	depth      int
	baseHeight types.Height
}

// tableWriter streams tables to a file, with one page of memory for each level. It keeps the first error.
type tableWriter struct {
	output     io.Writer
	pageBytes  int
	baseHeight types.Height
	offset     int64
	err        error

	leaf        []byte
	leafPointer pointer
	innerPages  [][]byte
	last        key
	// accountChange is the sum of the postings of last.account.
	accountChange int64
}

// addPosting requires keys that rise strictly.
func (w *tableWriter) addPosting(added *posting) {
	if added.account != w.last.account {
		w.accountChange = 0
	}
	if len(w.leaf) == 0 {
		w.leafPointer, w.last = pointer{key: added.key, earlierChange: w.accountChange}, added.key
	}
	header := uint64(added.height-w.last.height) << flagBitCount
	if added.account != w.last.account {
		header = uint64(added.height-w.baseHeight)<<flagBitCount | newAccountFlag
	}
	if getUvarintLength(added.indexDeltas) < len(added.indexDeltas) {
		header |= manyIndexesFlag
	}
	leaf := binary.AppendUvarint(w.leaf, header)
	if header&newAccountFlag != 0 {
		leaf = binary.AppendUvarint(leaf, uint64(added.account-w.last.account))
	}
	leaf = binary.AppendVarint(leaf, added.change)
	if header&manyIndexesFlag != 0 {
		leaf = binary.AppendUvarint(leaf, uint64(len(added.indexDeltas)))
	}
	w.leaf, w.last, w.accountChange = append(leaf, added.indexDeltas...), added.key, w.accountChange+added.change
	if len(w.leaf) >= w.pageBytes {
		w.endLeaf()
	}
}

func (w *tableWriter) writePage(page []byte, located pointer) pointer {
	located.offset, located.length, located.checksum = w.offset, uint32(len(page)), crc32.Checksum(page, checksumTable)
	if w.offset += int64(len(page)); w.err == nil {
		_, w.err = w.output.Write(page)
	}
	return located
}

func (w *tableWriter) endLeaf() {
	w.addPointer(0, w.writePage(w.leaf, w.leafPointer))
	w.leaf = w.leaf[:0]
}

func (w *tableWriter) addPointer(level int, child pointer) {
	if level == len(w.innerPages) {
		w.innerPages = append(w.innerPages, nil)
	}
	if len(w.innerPages[level]) >= max(w.pageBytes, 2*pointerSize) {
		w.addPointer(level+1, w.endInnerPage(level))
	}
	w.innerPages[level] = child.appendTo(w.innerPages[level])
}

func (w *tableWriter) endInnerPage(level int) pointer {
	page := w.innerPages[level]
	w.innerPages[level] = page[:0]
	return w.writePage(page, decodePointer(page))
}

// endTable returns the table of the postings since the last call.
func (w *tableWriter) endTable() table {
	if len(w.leaf) > 0 || len(w.innerPages) == 0 {
		w.endLeaf()
	}
	for level := 0; level < len(w.innerPages)-1; level++ {
		w.addPointer(level+1, w.endInnerPage(level))
	}
	ended := table{root: w.endInnerPage(len(w.innerPages) - 1), depth: len(w.innerPages), baseHeight: w.baseHeight}
	w.innerPages, w.leafPointer, w.last, w.accountChange = nil, pointer{}, key{}, 0
	return ended
}

// cursor iterates over the postings of a table. It keeps the first error.
type cursor struct {
	source io.ReaderAt
	table  table
	// unreadPointers has, for each level from the root, the rest of the current inner page.
	unreadPointers   [][]byte
	leaf, unreadLeaf []byte
	err              error

	// posting is valid until the next call of advance. earlierChange is the sum of its account's earlier postings in the table.
	posting
	earlierChange int64
}

// openCursor returns a cursor before the first posting of the leaf in which target belongs.
func (t table) openCursor(source io.ReaderAt, target key) *cursor {
	c := &cursor{source: source, table: t}
	c.descend(t.root, target)
	return c
}

func (c *cursor) readPage(buffer []byte, located pointer) []byte {
	page := slices.Grow(buffer[:0], int(located.length))[:located.length]
	_, err := io.ReadFull(io.NewSectionReader(c.source, located.offset, int64(located.length)), page)
	if err == nil && crc32.Checksum(page, checksumTable) != located.checksum {
		err = errChecksum
	}
	if err != nil {
		c.err = fmt.Errorf("page at byte %d: %w", located.offset, err)
		return nil
	}
	return page
}

func (c *cursor) descend(located pointer, target key) {
	for len(c.unreadPointers) < c.table.depth {
		page := c.readPage(nil, located)
		if c.err != nil {
			return
		}
		child := sort.Search(len(page)/pointerSize-1, func(index int) bool { return target.isBefore(decodePointer(page[(index+1)*pointerSize:]).key) })
		located, c.unreadPointers = decodePointer(page[child*pointerSize:]), append(c.unreadPointers, page[(child+1)*pointerSize:])
	}
	c.leaf = c.readPage(c.leaf, located)
	c.unreadLeaf, c.posting, c.earlierChange = c.leaf, posting{key: located.key}, located.earlierChange
}

// loadNextLeaf reports whether there is one.
func (c *cursor) loadNextLeaf() bool {
	for level := len(c.unreadPointers) - 1; level >= 0 && c.err == nil; level-- {
		if unread := c.unreadPointers[level]; len(unread) > 0 {
			c.unreadPointers = append(c.unreadPointers[:level], unread[pointerSize:])
			c.descend(decodePointer(unread), key{})
			return len(c.unreadLeaf) > 0
		}
	}
	return false
}

// advance moves to the next posting, and reports whether there is one.
func (c *cursor) advance() bool {
	if len(c.unreadLeaf) == 0 && !c.loadNextLeaf() {
		return false
	}
	header, data := cutUvarint(c.unreadLeaf)
	c.earlierChange += c.change
	var value uint64
	if header&newAccountFlag != 0 {
		value, data = cutUvarint(data)
		c.account, c.height, c.earlierChange = c.account+types.AccountID(value), c.table.baseHeight, 0
	}
	value, data = cutUvarint(data)
	c.height, c.change = c.height+types.Height(header>>flagBitCount), int64(value>>1)^-int64(value&1)
	length := uint64(getUvarintLength(data))
	if header&manyIndexesFlag != 0 {
		length, data = cutUvarint(data)
	}
	if length == 0 || length > uint64(len(data)) {
		c.err, c.unreadLeaf = fmt.Errorf("the posting of account %d at height %d is malformed", c.account, c.height), nil
		return false
	}
	c.indexDeltas, c.unreadLeaf = data[:length], data[length:]
	return true
}

// cutUvarint returns no rest if data does not start with a uvarint.
func cutUvarint(data []byte) (value uint64, rest []byte) {
	for index, next := range data {
		if value |= uint64(next&0x7f) << (7 * index & 63); next < 0x80 {
			return value, data[index+1:]
		}
	}
	return 0, nil
}

// sumChangesBefore returns the sum of the postings of target's account below its height.
func (t table) sumChangesBefore(source io.ReaderAt, target key) (sum int64, err error) {
	c := t.openCursor(source, target)
	if c.account == target.account {
		sum = c.earlierChange
	}
	for len(c.unreadLeaf) > 0 && c.advance() && c.isBefore(target) {
		if c.account == target.account {
			sum = c.earlierChange + c.change
		}
	}
	return sum, c.err
}

// visitPostings calls visit for the postings of first's account from its height to lastHeight, until that returns false.
func (t table) visitPostings(source io.ReaderAt, first key, lastHeight types.Height, visit func(*posting) bool) (isStopped bool, err error) {
	c := t.openCursor(source, first)
	for c.advance() && c.isBefore(key{first.account, lastHeight + 1}) {
		if !c.isBefore(first) && !visit(&c.posting) {
			return true, nil
		}
	}
	return false, c.err
}
