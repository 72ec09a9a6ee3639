package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
)

type item struct{ text string }

func (i *item) AppendTo(buffer []byte) []byte { return AppendBytes(buffer, i.text) }

func readItem(reader *Reader) item { return item{reader.ReadString(4)} }

type record struct {
	optional *item
	list     []item
}

func (r record) encode() []byte {
	return AppendList(AppendOptional([]byte{1}, r.optional), r.list, (*item).AppendTo)
}

func readRecord(reader *Reader) record {
	reader.ExpectVersion("record", 1)
	return record{ReadOptional(reader, readItem), ReadList(reader, 2, readItem)}
}

func TestOptionalValuesAndListsRoundTrip(t *testing.T) {
	for encoded, expected := range map[string]record{
		"\x01\x00\x00":                  {},
		"\x01\x01\x01a\x02\x00\x04bcde": {&item{"a"}, []item{{""}, {"bcde"}}},
	} {
		decoded, err := Decode([]byte(encoded), readRecord)
		if err != nil || !reflect.DeepEqual(decoded, expected) || string(expected.encode()) != encoded {
			t.Errorf("%q decodes to %+v with error %v, and %+v encodes to %q", encoded, decoded, err, expected, expected.encode())
		}
	}
}

func TestOnlyTheCanonicalEncodingDecodes(t *testing.T) {
	for description, encoded := range map[string]string{
		"empty input":            "",
		"unknown version":        "\x02\x00\x00",
		"boolean above 1":        "\x01\x02\x00\x00",
		"padded integer":         "\x01\x00\x80\x00",
		"integer above 64 bits":  "\x01\x00\xff\xff\xff\xff\xff\xff\xff\xff\xff\x7f",
		"count above the limit":  "\x01\x00\x03\x00\x00\x00",
		"count beyond the input": "\x01\x00\x02\x00",
		"text above the limit":   "\x01\x01\x05abcde\x00",
		"trailing byte":          "\x01\x00\x00\x00",
	} {
		if _, err := Decode([]byte(encoded), readRecord); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", description, err)
		}
	}
}

func FuzzDecodedBytesEncodeAlike(f *testing.F) {
	f.Add(record{&item{"a"}, []item{{"bc"}}}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if decoded, err := Decode(data, readRecord); err == nil && !bytes.Equal(decoded.encode(), data) {
			t.Errorf("%x encodes again as %x", data, decoded.encode())
		}
	})
}

func FuzzReadUvarintAcceptsExactlyTheMinimalEncoding(f *testing.F) {
	for bitCount := range 65 {
		for _, value := range []uint64{1<<bitCount - 1, 1 << bitCount, 0x9e3779b97f4a7c15 >> bitCount} {
			minimal := binary.AppendUvarint(nil, value)
			padded := append(bytes.Clone(minimal), 0)
			padded[len(minimal)-1] |= 0x80
			for _, encoded := range [][]byte{minimal, padded, minimal[:len(minimal)-1]} {
				for _, suffix := range [][]byte{nil, make([]byte, 10), bytes.Repeat([]byte{0xff}, 10), bytes.Repeat([]byte{1}, 10)} {
					f.Add(slices.Concat(encoded, suffix))
				}
			}
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		expected, length := binary.Uvarint(data)
		isMinimal := length > 0 && length == len(binary.AppendUvarint(nil, expected))
		reader := NewReader(data)
		value := reader.ReadUvarint()
		if isMinimal != (reader.GetError() == nil) || (isMinimal && (value != expected || reader.GetOffset() != length)) {
			t.Errorf("%x is read as %d in %d bytes with error %v", data, value, reader.GetOffset(), reader.GetError())
		}
	})
}
