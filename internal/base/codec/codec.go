// Package codec reads and writes the primitives of Zuvaro's canonical binary formats. Integers are
// big-endian, and variable-length integers are minimal unsigned LEB128.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

// ErrMalformed is the cause of every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// AppendBytes appends data after its length as a variable-length integer.
func AppendBytes[T ~string | ~[]byte](buffer []byte, data T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// GetUvarintSize returns the length of value as a variable-length integer.
func GetUvarintSize(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }

// AppendBool appends 1 for true and 0 for false.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Reader decodes from a byte slice. After the first error every read returns zero values, so a
// decoder checks once, with Finish or GetError.
type Reader struct {
	data   []byte
	offset int
	err    error
}

// NewReader returns a reader of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Decode runs read over the whole of data and refuses trailing bytes.
func Decode[T any](data []byte, read func(*Reader) T) (T, error) {
	reader := NewReader(data)
	value := read(reader)
	if err := reader.Finish(); err != nil {
		var zero T
		return zero, err
	}
	return value, nil
}

// Fail records an error unless one is recorded already. The format may wrap a cause with %w.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w at byte %d: %w", ErrMalformed, r.offset, fmt.Errorf(format, arguments...))
		r.offset = len(r.data)
	}
}

// GetError returns the first error.
func (r *Reader) GetError() error { return r.err }

// GetOffset returns the number of bytes consumed.
func (r *Reader) GetOffset() int { return r.offset }

// GetRemainingCount returns the number of unread bytes.
func (r *Reader) GetRemainingCount() int { return len(r.data) - r.offset }

// PeekRemaining returns the unread bytes, without consuming or copying them.
func (r *Reader) PeekRemaining() []byte { return r.data[r.offset:] }

// SkipBytes consumes length bytes of PeekRemaining, and reports whether that is any.
func (r *Reader) SkipBytes(length int) bool {
	r.offset += length
	return length > 0
}

// Finish returns the first error, or an error if bytes remain.
func (r *Reader) Finish() error {
	if r.offset < len(r.data) {
		r.Fail("%d trailing bytes", r.GetRemainingCount())
	}
	return r.err
}

// ReadFixed returns the next length bytes without copying, or nil after an error.
func (r *Reader) ReadFixed(length int) []byte {
	if length < 0 || length > r.GetRemainingCount() {
		r.Fail("expected %d bytes, %d remain", length, r.GetRemainingCount())
		return nil
	}
	r.offset += length
	return r.data[r.offset-length : r.offset : r.offset]
}

// ReadInto fills destination.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadFixed(len(destination))) }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if r.offset >= len(r.data) {
		r.Fail("expected 1 byte, 0 remain")
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// ReadUint16 reads a big-endian integer.
func (r *Reader) ReadUint16() uint16 {
	var data [2]byte
	r.ReadInto(data[:])
	return binary.BigEndian.Uint16(data[:])
}

// ReadUint32 reads a big-endian integer.
func (r *Reader) ReadUint32() uint32 {
	var data [4]byte
	r.ReadInto(data[:])
	return binary.BigEndian.Uint32(data[:])
}

// ReadUint64 reads a big-endian integer.
func (r *Reader) ReadUint64() uint64 {
	var data [8]byte
	r.ReadInto(data[:])
	return binary.BigEndian.Uint64(data[:])
}

// ReadBool reads a byte that must be 0 or 1.
func (r *Reader) ReadBool() bool {
	value := r.ReadUint8()
	if value > 1 {
		r.Fail("boolean has value %d", value)
	}
	return value == 1
}

// ReadUvarint reads a minimally encoded variable-length integer.
func (r *Reader) ReadUvarint() uint64 {
	rest := r.data[r.offset:]
	if len(rest) > 0 && rest[0] < 0x80 {
		r.offset++
		return uint64(rest[0])
	}
	if len(rest) >= binary.MaxVarintLen64 {
		if value, size := DecodeUvarint((*[binary.MaxVarintLen64]byte)(rest)); size > 0 {
			r.offset += size
			return value
		}
	}
	value, length := binary.Uvarint(rest)
	if length <= 0 || rest[length-1] == 0 {
		r.Fail("variable-length integer is truncated, too large or not minimal")
		return 0
	}
	r.offset += length
	return value
}

// DecodeUvarint decodes the minimal variable-length integer at the start of data. size is 0 if there is none. It has no
// branch that depends on a length of up to 8 bytes.
func DecodeUvarint(data *[binary.MaxVarintLen64]byte) (value uint64, size int) {
	word := binary.LittleEndian.Uint64(data[:])
	endBits := ^word & 0x8080808080808080
	word &= endBits ^ (endBits - 1)
	value = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	value = value&0x00003fff00003fff | value&0x3fff00003fff0000>>2
	value = value&0x000000000fffffff | value&0x0fffffff00000000>>4
	switch lastShift := uint(bits.TrailingZeros64(endBits)) & 56; {
	case endBits != 0 && (word>>lastShift != 0 || lastShift == 0):
		return value, int(lastShift/8 + 1)
	case endBits == 0 && data[8]-1 < 0x7f:
		return value | uint64(data[8])<<56, 9
	case endBits == 0 && data[8] >= 0x80 && data[9] == 1:
		return value | uint64(data[8])<<56, 10
	}
	return 0, 0
}

// ReadCount reads a variable-length element count of at most maxCount. It refuses a count for which
// the remaining bytes cannot hold elements of minElementSize >= 1 bytes, so the caller may allocate.
func (r *Reader) ReadCount(maxCount, minElementSize int) int {
	count := r.ReadUvarint()
	if count > uint64(maxCount) || count*uint64(minElementSize) > uint64(r.GetRemainingCount()) {
		r.Fail("count %d exceeds the limit %d or the %d remaining bytes", count, maxCount, r.GetRemainingCount())
		return 0
	}
	return int(count)
}

// ReadBytes reads what AppendBytes wrote, without copying.
func (r *Reader) ReadBytes(maxLength int) []byte { return r.ReadFixed(r.ReadCount(maxLength, 1)) }

// ReadString reads what AppendBytes wrote, as a copy.
func (r *Reader) ReadString(maxLength int) string { return string(r.ReadBytes(maxLength)) }

// ExpectVersion reads one byte and fails unless it is version.
func (r *Reader) ExpectVersion(format string, version uint8) {
	if actual := r.ReadUint8(); actual != version {
		r.Fail("%s has format version %d, expected %d", format, actual, version)
	}
}

// SkipPrefix consumes the next byte if it is prefix, and reports whether it did.
func (r *Reader) SkipPrefix(prefix byte) bool {
	if r.err != nil || r.GetRemainingCount() == 0 || r.data[r.offset] != prefix {
		return false
	}
	r.offset++
	return true
}
