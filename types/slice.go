package types

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// Slice is an immutable, non-empty run of batches: the unit in which a proposer streams its block.
type Slice struct {
	Batches []*Batch
	// Bytes is the batch count and each length-prefixed batch.
	Bytes []byte
	// Hash is the SHA-256 of Bytes.
	Hash Hash
}

// NewSlice encodes batches. The caller keeps the size within MaxSliceBytes.
func NewSlice(batches []*Batch) *Slice {
	size := binary.MaxVarintLen32
	for _, batch := range batches {
		size += binary.MaxVarintLen32 + len(batch.Bytes)
	}
	buffer := binary.AppendUvarint(make([]byte, 0, size), uint64(len(batches)))
	for _, batch := range batches {
		buffer = codec.AppendBytes(buffer, batch.Bytes)
	}
	return &Slice{Batches: batches, Bytes: buffer, Hash: crypto.HashBytes(buffer)}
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
		batches := make([]*Batch, reader.ReadCount(MaxSliceBytes, signerSize+signatureSize))
		if len(batches) == 0 {
			reader.Fail("slice has no batch")
		}
		for index := 0; index < len(batches) && reader.GetError() == nil; index++ {
			var err error
			if batches[index], err = decodeBatchInPlace(reader.ReadBytes(MaxBatchBytes)); err != nil {
				reader.Fail("batch %d: %w", index, err)
			}
		}
		return &Slice{Batches: batches, Bytes: data, Hash: hash}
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
