package ledger

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Accounts files and snapshots are too large to decode from one buffer. They are streams of
// sections, each with a 4-byte length.

// WriteSection writes data after its length. The caller's Flush reports errors.
func WriteSection(writer *bufio.Writer, data []byte) {
	writeLength(writer, len(data))
	_, _ = writer.Write(data)
}

func writeLength(writer *bufio.Writer, length int) {
	_, _ = writer.Write(binary.BigEndian.AppendUint32(nil, uint32(length)))
}

// DecodeSection reads one section and runs read over the whole of it.
func DecodeSection[T any](reader io.Reader, read func(*codec.Reader) T) (T, error) {
	data, err := readSection(reader)
	if err != nil {
		var zero T
		return zero, err
	}
	return codec.Decode(data, read)
}

// readSection reads one section. Its memory grows with the bytes that really arrive. A decompressor supplies any
// number of those, so its caller passes an *io.LimitedReader, whose limit is checked before any allocation.
func readSection(reader io.Reader) ([]byte, error) {
	const initialSize = 1 << 20
	length, err := readLength(reader)
	if limited, isLimited := reader.(*io.LimitedReader); isLimited && err == nil && int64(length) > limited.N {
		return nil, fmt.Errorf("%w: a section has %d bytes, and at most %d can follow", types.ErrMalformed, length, limited.N)
	}
	var data []byte
	for err == nil && len(data) < length {
		grown := make([]byte, min(length, max(8*len(data), initialSize)))
		err = readFull(reader, grown[copy(grown, data):])
		data = grown
	}
	return data, err
}

func readLength(reader io.Reader) (int, error) {
	var data [4]byte
	err := readFull(reader, data[:])
	return int(binary.BigEndian.Uint32(data[:])), err
}

func readFull(reader io.Reader, data []byte) error {
	_, err := io.ReadFull(reader, data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %w", types.ErrMalformed, io.ErrUnexpectedEOF)
	}
	return err
}

// ExpectEnd fails unless reader has no more bytes.
func ExpectEnd(reader io.Reader) error {
	_, err := io.ReadFull(reader, make([]byte, 1))
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case err == nil:
		return fmt.Errorf("%w: trailing bytes", types.ErrMalformed)
	}
	return err
}
