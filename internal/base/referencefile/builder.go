package referencefile

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type entry = [entrySize]byte

func newEntry(key []byte, use Use) entry {
	data := binary.BigEndian.AppendUint64(key, uint64(use.Height))
	return entry(append(binary.BigEndian.AppendUint32(data, use.Index), byte(use.Status)))
}

func compareKeys(left, right *entry) int { return bytes.Compare(left[:keySize], right[:keySize]) }

// entryRuns holds entries in the order of their addition: first in runs that each ascend by key, then unsorted.
type entryRuns struct {
	runs     []*io.SectionReader
	unsorted []entry
}

// takeUnsorted removes the unsorted entries, and returns them as a run.
func (r *entryRuns) takeUnsorted() []byte {
	slices.SortStableFunc(r.unsorted, func(left, right entry) int { return compareKeys(&left, &right) })
	data := make([]byte, 0, len(r.unsorted)*entrySize)
	for index := range r.unsorted {
		data = append(data, r.unsorted[index][:]...)
	}
	r.unsorted = nil
	return data
}

func (r *entryRuns) addRun(source io.ReaderAt, offset int64, size int) {
	if size > 0 {
		r.runs = append(r.runs, io.NewSectionReader(source, offset, int64(size)))
	}
}

func (r *entryRuns) addMemoryRun(data []byte) { r.addRun(bytes.NewReader(data), 0, len(data)) }

// Builder collects the uses of one firm, oldest first, and writes their file by a merge sort.
type Builder struct {
	// resolutions take precedence over entries with the same key, unless only the entry is settled.
	entries, resolutions          entryRuns
	lacksTerms, lacksExtendedKeys bool
}

// AddFile adds every use in file, without a copy.
func (b *Builder) AddFile(file File) {
	b.lacksTerms, b.lacksExtendedKeys = b.lacksTerms || file.lacksTerms, b.lacksExtendedKeys || file.lacksExtendedKeys
	b.entries.addMemoryRun(b.entries.takeUnsorted())
	b.entries.addRun(file.entries, 0, file.entries.getSize())
}

// RequireLookalikes makes the written file need a lookalike file, even if it has no use.
func (b *Builder) RequireLookalikes() { b.lacksExtendedKeys = true }

func (r *entryRuns) addUse(query types.ReferenceQuery, use Use) {
	r.unsorted = append(r.unsorted, newEntry(getKey(query.Reference), use))
	for _, key := range listLookalikeKeys(query) {
		r.unsorted = append(r.unsorted, newEntry(key, use))
	}
}

// Add adds one use.
func (b *Builder) Add(query types.ReferenceQuery, use Use) { b.entries.addUse(query, use) }

// AddPayeeKeys follows Add for the use of transfer, whose credit account belongs to payee. Its payee terms then find it too,
// and so do the amount terms of a message.
func (b *Builder) AddPayeeKeys(transfer *types.Transfer, payee types.FirmID, use Use) {
	keys := listLookalikeKeys(types.ReferenceQuery{Reference: transfer.Reference, Terms: transfer.GetTermsForPayee(payee)})
	if !transfer.Options.GetFields().MessageHash.IsZero() {
		keys = append(keys, listLookalikeKeys(types.ReferenceQuery{Reference: transfer.Reference, Terms: transfer.GetAmountTerms(types.AnyPayee)})...)
	}
	for _, key := range keys {
		b.entries.unsorted = append(b.entries.unsorted, newEntry(key, use))
	}
}

// AddResolution replaces the use of the action that posted a group under reference by the group's end.
func (b *Builder) AddResolution(reference string, use Use) {
	b.resolutions.addUse(types.ReferenceQuery{Reference: reference, Terms: types.ActionTerms}, use)
}

// Spill moves the uses that are in memory to the end of spillFile, which must stay open until Write returns.
// Several builders can share one file.
func (b *Builder) Spill(spillFile *os.File) error {
	for _, list := range []*entryRuns{&b.resolutions, &b.entries} {
		offset, err := spillFile.Seek(0, io.SeekEnd)
		if err != nil {
			return err
		}
		size, err := spillFile.Write(list.takeUnsorted())
		if err != nil {
			return err
		}
		list.addRun(spillFile, offset, size)
	}
	return nil
}

// IsEmpty reports whether no use was added, and no file that needs a lookalike file.
func (b *Builder) IsEmpty() bool {
	return len(b.entries.runs) == 0 && len(b.entries.unsorted) == 0 && !b.lacksExtendedKeys
}

// Encode returns what Write writes, or nil if IsEmpty. It is for a builder that has not spilled.
func (b *Builder) Encode() []byte {
	var buffer bytes.Buffer
	if b.IsEmpty() || b.Write(&buffer) != nil {
		return nil
	}
	return buffer.Bytes()
}

// Write writes the file with the first use of each key that settled, or else its first use.
func (b *Builder) Write(writer io.Writer) error {
	var cursors cursorHeap
	for _, list := range []*entryRuns{&b.resolutions, &b.entries} {
		list.addMemoryRun(list.takeUnsorted())
		for _, run := range list.runs {
			cursor := &runCursor{reader: bufio.NewReader(io.NewSectionReader(run, 0, run.Size())), precedence: len(cursors)}
			if err := cursor.readNext(); err != nil {
				return err
			}
			heap.Push(&cursors, cursor)
		}
	}
	output, version := bufio.NewWriter(writer), byte(formatVersion)
	if b.lacksTerms {
		version = spellingsVersion
	} else if b.lacksExtendedKeys {
		version = unextendedVersion
	}
	_ = output.WriteByte(version) // Flush reports errors.
	for len(cursors) > 0 {
		selected, err := cursors.takeKey()
		if err != nil {
			return err
		}
		_, _ = output.Write(selected[:])
	}
	return output.Flush()
}

// takeKey consumes the entries of the lowest key, and returns the one to keep. Only a settled use replaces an earlier one.
func (h *cursorHeap) takeKey() (selected entry, err error) {
	isSettled := func(candidate *entry) bool { return types.Status(candidate[entrySize-1]) == types.StatusSettled }
	selected = (*h)[0].current
	for len(*h) > 0 && compareKeys(&selected, &(*h)[0].current) == 0 {
		cursor := (*h)[0]
		if isSettled(&cursor.current) && !isSettled(&selected) {
			selected = cursor.current
		}
		switch err := cursor.readNext(); {
		case errors.Is(err, io.EOF):
			heap.Pop(h)
		case err != nil:
			return entry{}, err
		default:
			heap.Fix(h, 0)
		}
	}
	return selected, nil
}

// runCursor is a position in one run. Among equal keys, the lowest precedence comes first.
type runCursor struct {
	reader     io.Reader
	current    entry
	precedence int
}

func (c *runCursor) readNext() error {
	_, err := io.ReadFull(c.reader, c.current[:])
	return err
}

type cursorHeap []*runCursor

func (h cursorHeap) Len() int { return len(h) }

func (h cursorHeap) Less(left, right int) bool {
	return cmp.Or(compareKeys(&h[left].current, &h[right].current), h[left].precedence-h[right].precedence) < 0
}

func (h cursorHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }

func (h *cursorHeap) Push(cursor any) { *h = append(*h, cursor.(*runCursor)) } //nolint:forcetypeassert // Write pushes nothing else.

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
