package types

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"

// Reader is the input of the Read functions, which decode consecutive values from one byte slice.
// After the first error every read returns zero values, so the caller checks once, with Finish.
type Reader = codec.Reader

// NewReader returns a Reader at the start of data. Values that are read from it can alias data.
func NewReader(data []byte) *Reader { return codec.NewReader(data) }
