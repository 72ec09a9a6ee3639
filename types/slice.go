package types

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// Slice is an immutable, non-empty run of bundles: the unit in which a proposer streams its block.
type Slice struct {
	Bundles []*Bundle
	// Batches are those of the bundles, in order.
	Batches []*Batch
	// Bytes is the bundle count and each length-prefixed bundle.
	Bytes []byte
	// Hash is the SHA-256 of Bytes.
	Hash Hash
}

// NewSlice encodes batches as legacy bundles.
func NewSlice(batches []*Batch) *Slice {
	bundles := make([]*Bundle, len(batches))
	for index, batch := range batches {
		bundles[index] = batch.AsLegacyBundle()
	}
	return NewBundleSlice(bundles)
}

// NewBundleSlice encodes bundles. The caller keeps the size within MaxSliceBytes.
func NewBundleSlice(bundles []*Bundle) *Slice {
	size := binary.MaxVarintLen32
	for _, bundle := range bundles {
		size += binary.MaxVarintLen32 + len(bundle.Bytes)
	}
	buffer := binary.AppendUvarint(make([]byte, 0, size), uint64(len(bundles)))
	for _, bundle := range bundles {
		buffer = codec.AppendBytes(buffer, bundle.Bytes)
	}
	return &Slice{Bundles: bundles, Batches: ListBatches(bundles), Bytes: buffer, Hash: crypto.HashBytes(buffer)}
}

// ListBatches returns the batches of bundles, in order.
func ListBatches(bundles []*Bundle) []*Batch {
	batches := make([]*Batch, 0, len(bundles))
	for _, bundle := range bundles {
		batches = append(batches, bundle.Batches...)
	}
	return batches
}

// DecodeSlice decodes a slice.
func DecodeSlice(data []byte) (*Slice, error) {
	return ReadSlice(codec.NewReader(slices.Clone(data)), crypto.HashBytes(data))
}

// ReadSlice reads the rest of outer, whose SHA-256 is hash, as a slice. The slice aliases the reader's bytes.
func ReadSlice(outer *codec.Reader, hash Hash) (*Slice, error) {
	data := outer.ReadFixed(outer.GetRemainingCount())
	if len(data) > MaxSliceBytes {
		return nil, fmt.Errorf("%w: slice has %d bytes, the limit is %d", ErrMalformed, len(data), MaxSliceBytes)
	}
	return codec.Decode(data, func(reader *codec.Reader) *Slice {
		bundles := make([]*Bundle, reader.ReadCount(MaxSliceBytes, MinBatchBytes))
		if len(bundles) == 0 {
			reader.Fail("slice has no bundle")
		}
		for index := range bundles {
			var err error
			if bundles[index], err = DecodeBundle(reader.ReadBytes(MaxBundleBytes)); err != nil {
				reader.Fail("bundle %d: %w", index, err)
				return nil
			}
		}
		return &Slice{Bundles: bundles, Batches: ListBatches(bundles), Bytes: data, Hash: hash}
	})
}

// GetSignatureCount returns the number of batch signatures.
func (s *Slice) GetSignatureCount() int {
	count := 0
	for _, batch := range s.Batches {
		count += len(batch.Signers)
	}
	return count
}

// HashSliceList returns the transaction root of a block whose slices have hashes.
func HashSliceList(hashes []Hash) Hash {
	return crypto.HashTagged("zuvaro/transactions/v1", appendHashes(nil, hashes...))
}
