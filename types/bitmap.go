package types

import (
	"encoding/hex"
	"iter"
	"math/bits"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

// Bitmap is a set of validator indexes: index i is bit i%8, from the least significant, of byte i/8.
type Bitmap []byte

// MaxBitmapBytes is the length of the bitmap of the largest validator set.
const MaxBitmapBytes = MaxValidators / 8

// NewBitmap returns the bitmap of a set of validatorCount validators that contains indexes.
func NewBitmap(validatorCount int, indexes ...int) Bitmap {
	bitmap := make(Bitmap, (validatorCount+7)/8)
	for _, index := range indexes {
		bitmap.Add(index)
	}
	return bitmap
}

// Add inserts index, which must be within the bitmap's length.
func (b Bitmap) Add(index int) { b[index/8] |= 1 << (index % 8) }

// Remove deletes index, which must be within the bitmap's length.
func (b Bitmap) Remove(index int) { b[index/8] &^= 1 << (index % 8) }

// Contains reports whether index is in the set. It is false outside the bitmap's length.
func (b Bitmap) Contains(index int) bool {
	return index >= 0 && index/8 < len(b) && b[index/8]&(1<<(index%8)) != 0
}

// GetCount returns the number of indexes in the set.
func (b Bitmap) GetCount() int {
	count := 0
	for _, value := range b {
		count += bits.OnesCount8(value)
	}
	return count
}

// GetIndexes iterates over the set in ascending order.
func (b Bitmap) GetIndexes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for byteIndex, value := range b {
			for ; value != 0; value &= value - 1 {
				if !yield(byteIndex*8 + bits.TrailingZeros8(value)) {
					return
				}
			}
		}
	}
}

// Fits reports whether the bitmap has the length for validatorCount validators and no bit beyond them.
func (b Bitmap) Fits(validatorCount int) bool {
	return len(b) == (validatorCount+7)/8 && (validatorCount%8 == 0 || b[len(b)-1]>>(validatorCount%8) == 0)
}

// MarshalText implements encoding.TextMarshaler.
func (b Bitmap) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bitmap) UnmarshalText(text []byte) error {
	*b = make(Bitmap, min(len(text)/2, MaxBitmapBytes))
	return crypto.DecodeHex(*b, text)
}
