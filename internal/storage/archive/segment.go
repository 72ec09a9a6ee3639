package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sort"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A segment object is a run of Zstandard frames, each of whole entries, then the outline, a table of both, and
// the table's length and SHA-256. Reading one height reads the table and one frame.
const (
	// segmentVersion adds the outline to version 1.
	segmentVersion = 2
	// minFrameBytes is the uncompressed size from which a frame ends.
	minFrameBytes = 128 << 10
	// maxFrameBytes allows the largest block with its evidence and results, which can be 2.5 times its size.
	maxFrameBytes = 5 * types.MaxBlockBytesLimit
	frameInfoSize = 4 + 4 + crypto.HashSize
	trailerSize   = 4 + crypto.HashSize
	tableHeadSize = 1 + 8 + frameInfoSize
)

var errChecksum = errors.New("checksum mismatch")

// The constructors fail only for invalid options.
var (
	getFrameEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20))
		return encoder
	})
	getFrameDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxFrameBytes))
		return decoder
	})
)

// HeightError names the first height that an archive cannot supply, and the object that should hold it.
type HeightError struct {
	Height types.Height
	Object string
	Cause  error
}

func (e *HeightError) Error() string {
	return fmt.Sprintf("height %d: %s: %v", e.Height, e.Object, e.Cause)
}

func (e *HeightError) Unwrap() error { return e.Cause }

func getSegmentName(heights store.Range) string {
	return fmt.Sprintf("segments/%016d-%016d.segment", heights.First, heights.Last)
}

// newSegmentError returns nil for a nil cause.
func newSegmentError(segment store.Range, height types.Height, cause error) error {
	if cause == nil {
		return nil
	}
	return &HeightError{Height: height, Object: getSegmentName(segment), Cause: cause}
}

type frameInfo struct {
	heights        store.Range
	offset, length int64
	hash           types.Hash
}

// writeSegment writes the entries that readHeight returns for heights.
func writeSegment(writer io.Writer, heights store.Range, readHeight func(types.Height) (*entry, error)) error {
	table := binary.BigEndian.AppendUint64([]byte{segmentVersion}, uint64(heights.First))
	var content, frameBuffer, outlineContent []byte
	compressFrame := func(content []byte) []byte {
		frameBuffer = getFrameEncoder().EncodeAll(content, frameBuffer[:0])
		return frameBuffer
	}
	writeFrame := func(frame []byte, heightCount types.Height) error {
		hash := crypto.HashBytes(frame)
		table = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(table, uint32(heightCount)), uint32(len(frame))), hash[:]...)
		_, err := writer.Write(frame)
		return err
	}
	for height, frameStart := heights.First, heights.First; height <= heights.Last; height++ {
		archived, err := readHeight(height)
		if err != nil {
			return err
		}
		if outlineContent = archived.Header.AppendTo(outlineContent); height == heights.Last {
			outlineContent = archived.Certificate.AppendTo(outlineContent)
		}
		frame := archived.frame
		if frame == nil || len(content) > 0 {
			if content = archived.appendTo(content); len(content) < minFrameBytes && height < heights.Last {
				continue
			}
			frame = compressFrame(content)
		}
		if err := writeFrame(frame, height-frameStart+1); err != nil {
			return err
		}
		content, frameStart = content[:0], height+1
	}
	if err := writeFrame(compressFrame(outlineContent), 0); err != nil {
		return err
	}
	_, err := writer.Write(appendTrailer(table))
	return err
}

func appendTrailer(table []byte) []byte {
	hash := crypto.HashBytes(table)
	return append(binary.BigEndian.AppendUint32(table, uint32(len(table))), hash[:]...)
}

// segmentReader is an open segment object. Its read methods are safe for concurrent use.
type segmentReader struct {
	*vfs.Reader
	*segmentTable
	// keepsFrames makes readFrame set entry.frame.
	keepsFrames bool
}

// segmentTable is immutable.
type segmentTable struct {
	heights    store.Range
	objectSize int64
	frames     []frameInfo
	// outlineFrame has no bytes in a segment of version 1.
	outlineFrame frameInfo
}

func openSegment(ctx context.Context, bucket Bucket, heights store.Range) (*segmentReader, error) {
	object, err := openObject(ctx, bucket, getSegmentName(heights))
	if err != nil {
		return nil, newSegmentError(heights, heights.First, err)
	}
	segment := &segmentReader{Reader: object, segmentTable: &segmentTable{heights: heights, objectSize: object.Size()}}
	if err := segment.readTable(); err != nil {
		object.Close()
		return nil, newSegmentError(heights, heights.First, err)
	}
	return segment, nil
}

// readTable reads the largest table that the segment can have, in one request.
func (s *segmentReader) readTable() error {
	tailSize := min(s.Size(), tableHeadSize+int64(s.heights.Last-s.heights.First+1)*frameInfoSize+trailerSize)
	tail, err := readRange(s.Reader, s.Size()-tailSize, tailSize)
	if err != nil {
		return err
	}
	tableEnd := tailSize - trailerSize
	if tableEnd < 0 || int64(binary.BigEndian.Uint32(tail[tableEnd:])) > tableEnd {
		return fmt.Errorf("%w: the object does not end with a frame table", ErrInvalid)
	}
	table := tail[tableEnd-int64(binary.BigEndian.Uint32(tail[tableEnd:])) : tableEnd]
	if crypto.HashBytes(table) != types.Hash(tail[tableEnd+4:]) {
		return fmt.Errorf("%w: frame table: %w", ErrInvalid, errChecksum)
	}
	s.frames, err = codec.Decode(table, func(reader *codec.Reader) (frames []frameInfo) {
		hasOutline := !reader.SkipPrefix(formatVersion)
		if hasOutline {
			reader.ExpectVersion("segment", segmentVersion)
		}
		first, offset := types.ReadHeight(reader), int64(0)
		next := first
		for reader.GetRemainingCount() > 0 {
			heightCount, length := types.Height(reader.ReadUint32()), int64(reader.ReadUint32())
			frame := frameInfo{store.Range{First: next, Last: next + heightCount - 1}, offset, length, types.ReadHash(reader)}
			isOutline := hasOutline && reader.GetRemainingCount() == 0
			if (heightCount == 0) != isOutline || length == 0 || length > maxFrameBytes {
				reader.Fail("frame has %d heights and %d bytes", heightCount, length)
			}
			if isOutline {
				frame.heights = s.heights
				s.outlineFrame = frame
			} else {
				frames = append(frames, frame)
			}
			next, offset = next+heightCount, offset+length
		}
		if (store.Range{First: first, Last: next - 1}) != s.heights || offset+int64(len(table))+trailerSize != s.Size() {
			reader.Fail("frame table lists heights %d to %d in %d bytes, which does not match the object", first, next-1, offset)
		}
		return frames
	})
	return newInvalidError(err)
}

// findFrame returns the index of the first frame that ends at height or above.
func (s *segmentReader) findFrame(height types.Height) int {
	return sort.Search(len(s.frames), func(index int) bool { return s.frames[index].heights.Last >= height })
}

// readFrame returns one entry for each height of frame. They are intact but not yet authenticated.
func (s *segmentReader) readFrame(frame frameInfo) ([]*entry, error) {
	return decodeFrame(s, frame, func(reader *codec.Reader, compressed []byte) (entries []*entry) {
		contentSize := reader.GetRemainingCount()
		for height := frame.heights.First; height <= frame.heights.Last && reader.GetError() == nil; height++ {
			if entries = append(entries, readEntry(reader)); entries[len(entries)-1].GetHeight() != height {
				reader.Fail("the entry of height %d has another height", height)
			}
		}
		// A frame that exceeds its content may be padded, and is compressed again.
		if s.keepsFrames && len(entries) == 1 && contentSize >= max(minFrameBytes, len(compressed)) {
			entries[0].frame = compressed
		}
		return entries
	})
}

func decodeFrame[T any](segment *segmentReader, frame frameInfo, read func(reader *codec.Reader, compressed []byte) T) (value T, err error) {
	compressed, err := readRange(segment.Reader, frame.offset, frame.length)
	if err != nil {
		return value, newSegmentError(segment.heights, frame.heights.First, err)
	}
	var content []byte
	if crypto.HashBytes(compressed) != frame.hash {
		err = errChecksum
	} else if content, err = getFrameDecoder().DecodeAll(compressed, nil); err == nil {
		value, err = codec.Decode(content, func(reader *codec.Reader) T { return read(reader, compressed) })
	}
	if err != nil {
		err = fmt.Errorf("%w: frame of heights %d to %d at byte %d: %w", ErrInvalid, frame.heights.First, frame.heights.Last, frame.offset, err)
	}
	return value, newSegmentError(segment.heights, frame.heights.First, err)
}
