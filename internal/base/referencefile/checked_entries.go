package referencefile

import (
	"bytes"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"runtime/debug"
	"sort"
	"sync"
	"sync/atomic"
)

// pageBytes is the range of one checksum. The checksums take 0.1% of the file's size in memory.
const pageBytes = 128 * entrySize

// ErrDamaged means that a file has changed or become unreadable since it was authenticated. It then justifies no payment.
var ErrDamaged = errors.New("is damaged; replace it with an intact copy, and restart")

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	pageBuffers   = sync.Pool{New: func() any { return new([pageBytes]byte) }}
)

// checkedEntries is the entries of one file. data may be mapped, so that every access can read the disk again. No result
// depends on data except through readPage, which compares a copy with the checksum from the time of the authentication.
// A nil pointer has no entries.
type checkedEntries struct {
	name      string
	data      []byte
	checksums []uint32
	// damage is the first failure of a read.
	damage atomic.Pointer[error]
}

// catchFault runs access, and converts a fault in mapped memory, which follows from an I/O error or a truncation, to an error.
func catchFault(access func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if value := recover(); value != nil {
			if _, isFault := value.(interface{ Addr() uintptr }); !isFault {
				panic(value)
			}
			err = errors.New("an I/O error or a truncation prevents the read")
		}
	}()
	access()
	return nil
}

// readEntries writes content, a version and then entries, to hasher, and takes the checksums from the same copy.
func readEntries(name string, content []byte, hasher hash.Hash) (version byte, entries *checkedEntries, err error) {
	entries = &checkedEntries{name: name}
	if len(content) == 0 {
		return 0, entries, nil
	}
	entries.data, entries.checksums = content[1:], make([]uint32, 0, len(content)/pageBytes+1)
	err = catchFault(func() {
		buffer := make([]byte, pageBytes)
		version = content[0]
		hasher.Write([]byte{version})
		for offset := 0; offset < len(entries.data); offset += pageBytes {
			page := buffer[:copy(buffer, entries.data[offset:])]
			hasher.Write(page)
			entries.checksums = append(entries.checksums, crc32.Checksum(page, checksumTable))
		}
	})
	if err != nil {
		return 0, nil, fmt.Errorf("read %s: %w", name, err)
	}
	return version, entries, nil
}

func (e *checkedEntries) getSize() int {
	if e == nil {
		return 0
	}
	return len(e.data)
}

func (e *checkedEntries) getDamage() error {
	if e != nil {
		if damage := e.damage.Load(); damage != nil {
			return *damage
		}
	}
	return nil
}

func (e *checkedEntries) recordDamage(cause error) error {
	e.damage.CompareAndSwap(nil, new(fmt.Errorf("%s %w (%w)", e.name, ErrDamaged, cause)))
	return e.getDamage()
}

// ReadAt implements io.ReaderAt.
func (e *checkedEntries) ReadAt(output []byte, offset int64) (count int, err error) {
	buffer := pageBuffers.Get().(*[pageBytes]byte) //nolint:forcetypeassert // The pool has nothing else.
	defer pageBuffers.Put(buffer)
	for count < len(output) {
		start := int(offset) + count
		if start >= len(e.data) {
			return count, io.EOF
		}
		page, err := e.readPage(start/pageBytes, buffer)
		if err != nil {
			return count, e.recordDamage(fmt.Errorf("at byte %d: %w", 1+start, err))
		}
		count += copy(output[count:], page[start%pageBytes:])
	}
	return count, nil
}

func (e *checkedEntries) readPage(index int, buffer *[pageBytes]byte) (page []byte, err error) {
	if err := catchFault(func() { page = buffer[:copy(buffer[:], e.data[index*pageBytes:])] }); err != nil {
		return nil, err
	}
	if crc32.Checksum(page, checksumTable) != e.checksums[index] {
		return nil, errors.New("the checksum differs")
	}
	return page, nil
}

// findEntry returns the entry of key and its index. It searches unchecked data, and then checks the two entries around the
// result, which decide because the authenticated entries ascend. After damage it finds nothing, and getDamage is set.
func (e *checkedEntries) findEntry(key []byte) (found entry, index int, isFound bool) {
	count := e.getSize() / entrySize
	if count == 0 {
		return entry{}, 0, false
	}
	if err := catchFault(func() {
		index = sort.Search(count, func(index int) bool { return bytes.Compare(key, e.data[index*entrySize:][:keySize]) <= 0 })
	}); err != nil {
		_ = e.recordDamage(err)
		return entry{}, 0, false
	}
	var buffer [2 * entrySize]byte
	first, end := max(index-1, 0), min(index+1, count)
	neighbors := buffer[:(end-first)*entrySize]
	if _, err := e.ReadAt(neighbors, int64(first)*entrySize); err != nil {
		return entry{}, 0, false
	}
	found = entry(neighbors[len(neighbors)-entrySize:])
	order := bytes.Compare(key, found[:keySize])
	if (index > 0 && bytes.Compare(key, neighbors[:keySize]) <= 0) || (index < count && order > 0) {
		_ = e.recordDamage(fmt.Errorf("the search ends at the wrong entry %d", index))
		return entry{}, 0, false
	}
	return found, index, order == 0
}

// CheckIntegrity returns an error with ErrDamaged if any read of the file or of its lookalike file has failed.
func (f File) CheckIntegrity() error {
	if err := f.entries.getDamage(); err != nil || f.lookalikes == nil {
		return err
	}
	return f.lookalikes.entries.getDamage()
}

// NewReader returns a reader of the entries of the file and of its lookalike file, which fails with ErrDamaged.
func (f File) NewReader() io.Reader {
	reader := io.NewSectionReader(f.entries, 0, int64(f.entries.getSize()))
	if f.lookalikes == nil {
		return reader
	}
	return io.MultiReader(reader, f.lookalikes.NewReader())
}
