package types

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// slicePrefix is the first byte of a slice from Protocol4 on. No earlier slice and no evidence part starts with it,
// because each starts with a count that is not 0.
const slicePrefix = 0

// Slice is an immutable, non-empty run of bundles: the unit in which a proposer streams its block.
type Slice struct {
	Bundles []*Bundle
	// Batches are those of the bundles, in order.
	Batches []*Batch
	// Bytes is a zero byte unless the bundles are legacy ones, the bundle count, and each length-prefixed bundle.
	Bytes []byte
	// Hash is HashPart of Bytes.
	Hash Hash
}

// NewBundleSlice encodes bundles, of which all or none are legacy ones. The caller keeps the size within MaxSliceBytes.
func NewBundleSlice(bundles []*Bundle) *Slice {
	slice, encoded := &Slice{Bundles: bundles, Batches: ListBatches(bundles)}, ListEncodedBundles(bundles)
	if slice.Bytes, slice.Hash = EncodeSlice(encoded); len(bundles) > 0 && bundles[0].IsLegacy() {
		slice.Bytes = slice.Bytes[1:]
		slice.Hash = crypto.HashBytes(slice.Bytes)
	}
	return slice
}

// ListEncodedBundles returns Bundle.GetEncoded of each of bundles.
func ListEncodedBundles(bundles []*Bundle) []EncodedBundle {
	encoded := make([]EncodedBundle, len(bundles))
	for index, bundle := range bundles {
		encoded[index] = bundle.GetEncoded()
	}
	return encoded
}

// GetSliceSize returns the length of the data that EncodeSlice returns.
func GetSliceSize(bundles []EncodedBundle) int {
	size := 1 + codec.GetUvarintSize(uint64(len(bundles)))
	for index := range bundles {
		size += codec.GetUvarintSize(uint64(len(bundles[index].Bytes))) + len(bundles[index].Bytes)
	}
	return size
}

// EncodeSlice returns the slice of Protocol4 that holds bundles, which may be malformed, and its HashPart.
func EncodeSlice(bundles []EncodedBundle) (data []byte, hash Hash) {
	data = binary.AppendUvarint(append(make([]byte, 0, GetSliceSize(bundles)), slicePrefix), uint64(len(bundles)))
	for index := range bundles {
		data = codec.AppendBytes(data, bundles[index].Bytes)
	}
	return data, hashSlice(data, bundles)
}

// HashPart returns the hash by which a block names data, which is a slice or an evidence list, or any malformed bytes.
// bundles is empty unless data has the prefix and the lengths of a slice of Protocol4.
func HashPart(data []byte) (hash Hash, bundles []EncodedBundle) {
	if isLegacySlice(data) {
		return crypto.HashBytes(data), nil
	}
	bundles, _ = splitSlice(data) // Malformed data has a hash too.
	return hashSlice(data, bundles), bundles
}

func isLegacySlice(data []byte) bool { return len(data) == 0 || data[0] != slicePrefix }

// hashSlice hashes a preimage that starts with slicePrefix, so it differs from that of every other part.
func hashSlice(data []byte, bundles []EncodedBundle) Hash {
	preimage := binary.AppendUvarint(append(make([]byte, 0, 8+len(bundles)*crypto.HashSize), slicePrefix), uint64(len(bundles)))
	for index := range bundles {
		preimage = append(preimage, bundles[index].digest[:]...)
	}
	if len(bundles) == 0 {
		preimage = append(preimage, data...)
	}
	return crypto.HashBytes(preimage)
}

// splitSlice returns the bundles of data. Those of a legacy slice have no hashes, which their Decode does not need.
func splitSlice(data []byte) ([]EncodedBundle, error) {
	encoded, err := codec.Decode(data, func(reader *codec.Reader) [][]byte {
		reader.SkipPrefix(slicePrefix)
		return codec.ReadList(reader, MaxSliceBytes/MinBatchBytes, func(reader *codec.Reader) []byte { return reader.ReadBytes(MaxBundleBytes) })
	})
	if !isLegacySlice(data) {
		return HashBundles(encoded), err
	}
	bundles := make([]EncodedBundle, len(encoded))
	for index := range bundles {
		bundles[index].Bytes = encoded[index]
	}
	return bundles, err
}

// ListBatches returns the batches of bundles, in order.
func ListBatches(bundles []*Bundle) []*Batch {
	batchCount := 0
	for _, bundle := range bundles {
		batchCount += len(bundle.Batches)
	}
	batches := make([]*Batch, 0, batchCount)
	for _, bundle := range bundles {
		batches = append(batches, bundle.Batches...)
	}
	return batches
}

// DecodeSlice decodes a slice.
func DecodeSlice(data []byte) (*Slice, error) { return decodeSliceInPlace(slices.Clone(data)) }

func decodeSliceInPlace(data []byte) (*Slice, error) {
	hash, bundles := HashPart(data)
	return DecodeHashedSlice(data, hash, bundles)
}

// ReadSlice reads the rest of outer, whose HashPart is hash, as a slice. The slice aliases the reader's bytes.
func ReadSlice(outer *Reader, hash Hash) (*Slice, error) {
	return DecodeHashedSlice(outer.ReadFixed(outer.GetRemainingCount()), hash, nil)
}

// DecodeHashedSlice decodes data, which the slice aliases. hash and bundles are the results of HashPart, or the hash and the
// argument of EncodeSlice. If bundles is empty, it hashes them again.
func DecodeHashedSlice(data []byte, hash Hash, bundles []EncodedBundle) (slice *Slice, err error) {
	if len(data) > MaxSliceBytes {
		return nil, fmt.Errorf("%w: slice has %d bytes, the limit is %d", ErrMalformed, len(data), MaxSliceBytes)
	}
	if len(bundles) == 0 {
		if bundles, err = splitSlice(data); err != nil {
			return nil, err
		}
	}
	slice = &Slice{Bundles: make([]*Bundle, len(bundles)), Bytes: data, Hash: hash}
	reader := codec.NewReader(data)
	if reader.SkipPrefix(slicePrefix); reader.ReadUvarint() == 0 {
		reader.Fail("slice has no bundle")
	}
	for index, encoded := range bundles {
		encoded.Bytes = reader.ReadBytes(MaxBundleBytes) // A decoded block must not retain a second copy.
		if slice.Bundles[index], err = encoded.Decode(); err != nil {
			reader.Fail("bundle %d: %w", index, err)
			break
		}
		if slice.Bundles[index].IsLegacy() != isLegacySlice(data) {
			reader.Fail("bundle %d has another protocol than its slice", index)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	slice.Batches = ListBatches(slice.Bundles)
	return slice, nil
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
