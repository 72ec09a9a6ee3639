package types_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// hashDocumentedSlice follows docs/formats.md for a decoded slice of protocol 4, and checks each id on the way.
func hashDocumentedSlice(t *testing.T, slice *types.Slice) types.Hash {
	t.Helper()
	preimage := binary.AppendUvarint([]byte{0}, uint64(len(slice.Bundles)))
	for _, bundle := range slice.Bundles {
		content := binary.AppendUvarint(append([]byte{128}, bundle.EntryNode[:]...), uint64(len(bundle.Batches)))
		suffixOffset := len(content)
		for _, batch := range bundle.Batches {
			body := batch.Encode()
			if batch.ID != sha256.Sum256(body) {
				t.Fatalf("batch %x has the id %s, expected the SHA-256 of its body", batch.Bytes, batch.ID)
			}
			content = codec.AppendBytes(append(content, batch.ID[:]...), batch.Bytes[len(body):])
			suffixOffset += len(codec.AppendBytes(nil, batch.Bytes))
		}
		digest := sha256.Sum256(append(bundle.ID[:], bundle.Bytes[suffixOffset:]...))
		if bundle.ID != sha256.Sum256(content) || bundle.GetDigest() != digest {
			t.Fatalf("bundle %x has another id or digest than docs/formats.md defines", bundle.Bytes)
		}
		preimage = append(preimage, digest[:]...)
	}
	return sha256.Sum256(preimage)
}

func newSampleSlice() *types.Slice {
	fixture, bundle := newSampleBundle()
	return types.NewBundleSlice([]*types.Bundle{bundle, fixture.SignBundle(0, bundle.Batches[:1])})
}

// checkPartHash compares the ways in which a node can hash and decode data, and returns the hash.
func checkPartHash(t *testing.T, data []byte) types.Hash {
	t.Helper()
	hash, bundles := types.HashPart(data)
	if len(bundles) > 0 {
		if encoded, encodedHash := types.EncodeSlice(bundles); !bytes.Equal(encoded, data) || encodedHash != hash {
			t.Fatalf("the bundles of %x give other bytes or another hash", data)
		}
	}
	for index := range bundles {
		if alone := types.HashBundles([][]byte{bundles[index].Bytes})[0]; alone.GetDigest() != bundles[index].GetDigest() {
			t.Fatalf("the digest of bundle %d of %x depends on the other bundles", index, data)
		}
	}
	slice, err := types.DecodeHashedSlice(data, hash, bundles)
	if err == nil && len(bundles) > 0 {
		retired := slice.Bundles[0].GetEncoded()
		if retired.DropDecoded(); !reflect.DeepEqual(chaintest.Must(retired.Decode()), slice.Bundles[0]) {
			t.Fatalf("the first bundle of %x differs after DropDecoded", data)
		}
	}
	if _, storedErr := types.ReadSlice(codec.NewReader(data), hash); (err == nil) != (storedErr == nil) {
		t.Fatalf("%x gives the error %v with its hashes, and %v without", data, err, storedErr)
	}
	if err == nil && !slice.Bundles[0].IsLegacy() && (hashDocumentedSlice(t, slice) != hash || types.NewBundleSlice(slice.Bundles).Hash != hash) {
		t.Fatalf("%x has the hash %s, which differs from that of its decoded bundles", data, hash)
	}
	return hash
}

func FuzzPartHash(f *testing.F) {
	f.Add(newSampleSlice().Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		checkPartHash(t, data)
	})
}

func TestEveryDamagedSliceHasItsOwnHash(t *testing.T) {
	slice := newSampleSlice()
	if checkPartHash(t, slice.Bytes) != slice.Hash {
		t.Fatal("the hash of the slice's bytes differs from that of its bundles")
	}
	dataByHash := map[types.Hash][]byte{slice.Hash: slice.Bytes}
	for offset := range slice.Bytes {
		variants := [][]byte{slice.Bytes[:offset], slice.Bytes[offset:]}
		for _, mask := range []byte{1, 2, 0x80} {
			variants = append(variants, bytes.Clone(slice.Bytes))
			variants[len(variants)-1][offset] ^= mask
		}
		for _, data := range variants {
			hash := checkPartHash(t, data)
			if other, isKnown := dataByHash[hash]; isKnown && !bytes.Equal(other, data) {
				t.Fatalf("%x and %x have the same hash", data, other)
			}
			dataByHash[hash] = data
		}
	}
}

// A peer that could serve such a preimage as the part would make a valid block look malformed.
func TestPreimageOfASliceHashHasAnotherHash(t *testing.T) {
	slice := newSampleSlice()
	first, second := slice.Bundles[0].GetDigest(), slice.Bundles[1].GetDigest()
	preimage := slices.Concat([]byte{0, 2}, first[:], second[:])
	if hash, _ := types.HashPart(preimage); sha256.Sum256(preimage) != slice.Hash || hash == slice.Hash {
		t.Fatalf("the preimage has the part hash %s, and the slice %s; expected them to differ", hash, slice.Hash)
	}
}

func TestSliceOfOneProtocolRefusesBundlesOfAnother(t *testing.T) {
	slice := newSampleSlice()
	legacy := chaintest.NewLegacySlice(slice.Batches)
	if decoded := chaintest.Must(types.DecodeSlice(legacy.Bytes)); decoded.Hash != sha256.Sum256(legacy.Bytes) {
		t.Fatalf("a legacy slice has the hash %s, expected the SHA-256 of its bytes", decoded.Hash)
	}
	for _, data := range [][]byte{slice.Bytes[1:], append([]byte{0}, legacy.Bytes...), {0, 0}, {0}, nil} {
		if _, err := types.DecodeSlice(data); err == nil {
			t.Errorf("%x is accepted", data)
		}
	}
}
