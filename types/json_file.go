package types

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sort"
)

// These bound the search of DecodeJSONFile for the line of a refused value.
const (
	maxLocatedBytes = 8 << 20
	maxLocatedDepth = 16
)

var closingDelimiters = map[json.Token]string{json.Delim('{'): "}", json.Delim('['): "]"}

// DecodeJSONFile is DecodeJSON for a file that a person may have saved or edited. It skips a byte order
// mark, and its error names the line. value must be a pointer.
func DecodeJSONFile(data []byte, value any) error {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	err := DecodeJSON(data, value)
	if err == nil {
		return nil
	}
	offset := len(data)
	if syntaxError, isSyntax := errors.AsType[*json.SyntaxError](json.Unmarshal(data, new(json.RawMessage))); isSyntax {
		offset = min(int(syntaxError.Offset), offset)
	} else if len(data) > maxLocatedBytes || errors.Is(err, errDecodedSize) {
		return err
	} else {
		offset = findRefusedValue(data, reflect.TypeOf(value).Elem(), err)
	}
	return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:offset], []byte("\n")), err)
}

// findRefusedValue returns the end of the shortest prefix of well-formed data that fails with cause once
// its open objects and arrays are closed. encoding/json gives no offset for an unknown member or for the
// error of an Unmarshaler, and a relative one inside an Unmarshaler.
func findRefusedValue(data []byte, valueType reflect.Type, cause error) int {
	type prefix struct {
		length  int
		closers string
	}
	var prefixes []prefix
	// closers holds the delimiters that close the outermost maxLocatedDepth of the depth open values.
	decoder, closers, depth := json.NewDecoder(bytes.NewReader(data)), "", 0
	decoder.UseNumber()
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		switch token {
		case json.Delim('{'), json.Delim('['):
			if depth++; depth <= maxLocatedDepth {
				closers = closingDelimiters[token] + closers
			}
		case json.Delim('}'), json.Delim(']'):
			if depth--; depth < maxLocatedDepth {
				closers = closers[1:]
			}
		}
		length := int(decoder.InputOffset())
		if isMemberName := bytes.HasPrefix(bytes.TrimLeft(data[length:], " \t\r\n"), []byte(":")); !isMemberName && depth <= maxLocatedDepth {
			prefixes = append(prefixes, prefix{length, closers})
		}
	}
	index := sort.Search(len(prefixes)-1, func(index int) bool {
		err := DecodeJSON(slices.Concat(data[:prefixes[index].length], []byte(prefixes[index].closers)), reflect.New(valueType).Interface())
		return err != nil && err.Error() == cause.Error()
	})
	return prefixes[index].length
}
