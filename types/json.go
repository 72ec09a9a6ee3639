package types

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"reflect"
)

// DecodeJSON decodes one JSON value into value. It refuses unknown fields, trailing data, and lists that would take more memory than
// the length of data justifies.
func DecodeJSON(data []byte, value any) error {
	if err := checkDecodedSize(data, reflect.TypeOf(value)); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("data follows the JSON value")
	}
	return nil
}
