package statements

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	formatVersion = 1
	// fileNameFormat has the first height, the last height and a sequence number, which keeps a rebuilt file from replacing an open one.
	fileNameFormat = "%016d-%016d-%d.statements"
	trailerSize    = 4 + 4
	maxFooterBytes = 1 << 20
)

// coverage says which entries a file or a buffer has: all of heights, except those of the accounts of omittedFirms.
// A firm is listed only once an entry of it is left out, so a firm that joins later makes no file incomplete.
type coverage struct {
	heights store.Range
	// parentHash and lastHash are those of the blocks at heights.First-1 and heights.Last.
	parentHash, lastHash types.Hash
	omittedFirms         []types.FirmID
}

func (c *coverage) omitFirm(firm types.FirmID) {
	if index, isListed := slices.BinarySearch(c.omittedFirms, firm); !isListed {
		c.omittedFirms = slices.Insert(c.omittedFirms, index, firm)
	}
}

func (c *coverage) omitsAny(isSelected func(types.FirmID) bool) bool {
	return slices.ContainsFunc(c.omittedFirms, isSelected)
}

// footer follows the pages of a file, and precedes its own length and checksum.
type footer struct {
	coverage
	postingCount uint64
	// times has one posting of account 0 for each height, whose change is the block's time.
	accounts, times table
}

func (f *footer) encode() []byte {
	buffer := append(store.RangeSet{f.heights}.AppendTo([]byte{formatVersion}), slices.Concat(f.parentHash[:], f.lastHash[:])...)
	buffer = codec.AppendList(buffer, f.omittedFirms, func(firm *types.FirmID, buffer []byte) []byte {
		return binary.BigEndian.AppendUint16(buffer, uint16(*firm))
	})
	buffer = binary.AppendUvarint(buffer, f.postingCount)
	for _, written := range []table{f.accounts, f.times} {
		buffer = append(written.root.appendTo(buffer), byte(written.depth))
	}
	checksum := crc32.Checksum(buffer, checksumTable)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(len(buffer))), checksum)
}

func readFooter(source *vfs.Reader) (footer, error) {
	var trailer [trailerSize]byte
	if _, err := io.ReadFull(io.NewSectionReader(source, source.Size()-trailerSize, trailerSize), trailer[:]); err != nil {
		return footer{}, err
	}
	length := int64(min(binary.BigEndian.Uint32(trailer[:]), maxFooterBytes))
	c := cursor{source: source}
	data := c.readPage(nil, pointer{offset: source.Size() - trailerSize - length, length: uint32(length), checksum: binary.BigEndian.Uint32(trailer[4:])})
	if c.err != nil {
		return footer{}, c.err
	}
	return codec.Decode(data, func(reader *codec.Reader) (f footer) {
		reader.ExpectVersion("statement file", formatVersion)
		f.heights, f.parentHash, f.lastHash = store.ReadRangeSet(reader).GetLastRange(), types.ReadHash(reader), types.ReadHash(reader)
		f.omittedFirms = codec.ReadList(reader, math.MaxUint16+1, func(reader *codec.Reader) types.FirmID { return types.FirmID(reader.ReadUint16()) })
		f.postingCount = reader.ReadUvarint()
		for _, read := range []*table{&f.accounts, &f.times} {
			*read = table{root: readPointer(reader), depth: int(reader.ReadUint8()), baseHeight: f.heights.First}
		}
		return f
	})
}

// file is one immutable file. Files may overlap, so every set of them is a valid index, and none needs a manifest.
type file struct {
	footer
	path string
	// source is nil if the file could not be opened. It then has only its heights, and is never verified.
	source *vfs.Reader
	// isVerified is set once lastHash is known to be on the branch of the log. Only such a file is read.
	isVerified atomic.Bool
	// isDamaged is set by a failed read. The other pages serve until the file is rebuilt.
	isDamaged atomic.Bool
	// readerCount is the number of references besides that of Index.files.
	readerCount atomic.Int32
}

// releaseReference closes the file if the reference is the last.
func (f *file) releaseReference() {
	if f.readerCount.Add(-1) < 0 && f.source != nil {
		_ = f.source.Close() // It was only read.
	}
}

// openFile returns a file even with an error.
func openFile(fileSystem vfs.FS, path string, heights store.Range) (*file, error) {
	opened := &file{path: path, footer: footer{coverage: coverage{heights: heights}}}
	source, err := vfs.OpenReader(fileSystem, path)
	if err != nil {
		return opened, err
	}
	read, err := readFooter(source)
	if err == nil && read.heights != heights {
		err = fmt.Errorf("the footer has heights %d to %d", read.heights.First, read.heights.Last)
	}
	if err != nil {
		return opened, errors.Join(err, source.Close())
	}
	opened.footer, opened.source = read, source
	return opened, nil
}

// postingStream calls add for each posting of a table, in order.
type postingStream func(add func(*posting)) error

// writeFile durably writes a file of blocks that are on the branch of the log, and opens it.
func (x *Index) writeFile(covered coverage, accounts, times postingStream) (*file, error) {
	fileSystem, heights := x.config.FileSystem, covered.heights
	path := filepath.Join(x.config.Directory, fmt.Sprintf(fileNameFormat, heights.First, heights.Last, x.lastSequenceNumber.Add(1)))
	if err := fileSystem.CreateDirectory(x.config.Directory); err != nil {
		return nil, err
	}
	err := vfs.WriteAtomically(fileSystem, path, func(output io.Writer) error {
		writer, written := &tableWriter{output: output, pageBytes: x.limits.pageBytes, baseHeight: heights.First}, footer{coverage: covered}
		if err := accounts(func(added *posting) { writer.addPosting(added); written.postingCount++ }); err != nil {
			return err
		}
		written.accounts = writer.endTable()
		if err := times(writer.addPosting); err != nil {
			return err
		}
		written.times = writer.endTable()
		writer.writePage(written.encode(), pointer{})
		return writer.err
	})
	var opened *file
	if err == nil {
		opened, err = openFile(fileSystem, path, heights)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("write %s: %w", path, err), vfs.RemoveIfExists(fileSystem, path))
	}
	opened.isVerified.Store(true)
	return opened, nil
}
