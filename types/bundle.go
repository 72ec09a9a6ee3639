package types

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// Limits of one bundle. Any one batch fits them with MaxBatchAttestations attestations.
const (
	MaxBundleBatches      = 1024
	MaxBundleBytes        = 768 << 10
	MaxBundleWork    Work = 32_768
)

// bundlePrefix is the first byte of a bundle. No batch starts with it, so no bundle has the id of a batch.
const bundlePrefix = 0x80

// Bundle is the immutable unit of attestation, relay, pools and slices: the transfer batches of one firm, or one group, or
// one action, signed by the entry node that gathered them. It has no height, so each batch keeps its own window.
//
// An entry of a block before Protocol4 is a legacy bundle: one batch that carries its own attestations, and no entry node.
type Bundle struct {
	Batches []*Batch
	// EntryNode is the node key that signed the bundle. For a firm without Attestations, that signature is the attestation,
	// and must be of one of the firm's validators.
	EntryNode crypto.Ed25519PublicKey
	// Attestations sign ID. Each covers every batch up to that batch's checked height.
	Attestations []Attestation
	// ID is HashBundle of EntryNode and Batches. In a legacy bundle it is the id of the batch.
	ID Hash
	// Bytes is the encoding.
	Bytes []byte

	// suffix is the part of Bytes that ID does not cover.
	suffix []byte
	// digest is zero in a legacy bundle.
	digest Hash
}

func encodeBundleBody(entryNode crypto.Ed25519PublicKey, batches []*Batch, spareCapacity int) []byte {
	size := 1 + len(entryNode) + binary.MaxVarintLen32 + spareCapacity
	for _, batch := range batches {
		size += binary.MaxVarintLen32 + len(batch.Bytes)
	}
	buffer := appendContentPrefix(make([]byte, 0, size), entryNode, len(batches))
	for _, batch := range batches {
		buffer = codec.AppendBytes(buffer, batch.Bytes)
	}
	return buffer
}

// NewBundle signs batches, with attestations of their HashBundle, as the entry node with nodeKey. The caller has checked the
// references of each firm for which it passes no attestation.
func NewBundle(chainID Hash, nodeKey *crypto.Ed25519PrivateKey, batches []*Batch, attestations ...Attestation) (*Bundle, error) {
	bundle := &Bundle{Batches: slices.Clone(batches), EntryNode: nodeKey.GetPublicKey(), Attestations: slices.Clone(attestations)}
	body := encodeBundleBody(bundle.EntryNode, batches, binary.MaxVarintLen32+len(attestations)*attestationSize+signatureSize)
	bundle.ID = HashBundle(bundle.EntryNode, batches)
	encoded := codec.AppendList(body, attestations, (*Attestation).appendTo)
	signature := nodeKey.Sign(getBundleSigningBytes(chainID, bundle.ID, encoded[len(body):]))
	bundle.Bytes = append(encoded, signature[:]...)
	bundle.suffix = bundle.Bytes[len(body):]
	bundle.digest = hashWithSuffix(bundle.ID, bundle.suffix)
	if err := bundle.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return bundle, nil
}

// getBundleSigningBytes covers the attestations, so a relay can neither vary them nor make the entry node the attester.
func getBundleSigningBytes(chainID, id Hash, encodedAttestations []byte) []byte {
	return append(append(NewSigningBytes("zuvaro/bundle/v1", chainID), id[:]...), encodedAttestations...)
}

// AsLegacyBundle returns the batch as an entry of a block before Protocol4.
func (b *Batch) AsLegacyBundle() *Bundle {
	return &Bundle{Batches: []*Batch{b}, Attestations: b.Attestations, ID: b.ID, Bytes: b.Bytes, suffix: b.getSuffix()}
}

// IsLegacy reports whether the bundle is an entry of a block before Protocol4.
func (b *Bundle) IsLegacy() bool { return b.Bytes[0] != bundlePrefix }

// DecodeBundle decodes a bundle, legacy or not. The result aliases data, which the caller must not modify afterwards.
func DecodeBundle(data []byte) (*Bundle, error) { return HashBundles([][]byte{data})[0].Decode() }

// Decode is DecodeBundle of Bytes.
func (e *EncodedBundle) Decode() (*Bundle, error) {
	if e.decoded != nil {
		return e.decoded, nil
	}
	data := e.Bytes
	reader := codec.NewReader(data)
	if !reader.SkipPrefix(bundlePrefix) {
		batch, err := decodeBatchInPlace(data)
		if err != nil {
			return nil, err
		}
		return batch.AsLegacyBundle(), nil
	}
	if len(data) > MaxBundleBytes {
		return nil, fmt.Errorf("%w: bundle has %d bytes, the limit is %d", ErrMalformed, len(data), MaxBundleBytes)
	}
	bundle := &Bundle{Bytes: data, EntryNode: ReadPublicKey(reader), ID: e.id, digest: e.digest}
	bundle.Batches = make([]*Batch, reader.ReadCount(MaxBundleBatches, MinBatchBytes))
	// With one row a signature, three allocations for each batch would be most of the decoding.
	batches, signers, rows := make([]Batch, len(bundle.Batches)), make([]Signer, len(bundle.Batches)), make([]Transfer, len(bundle.Batches))
	for index := 0; index < len(bundle.Batches) && reader.GetError() == nil; index++ {
		bundle.Batches[index] = &batches[index]
		batches[index].Signers, batches[index].Transfers = signers[index:][:0:1], rows[index:][:0:1]
		if err := bundle.Batches[index].decodeWithoutID(reader.ReadBytes(MaxBatchBytes)); err != nil {
			reader.Fail("batch %d: %w", index, err)
		}
	}
	bodySize := reader.GetOffset()
	bundle.Attestations = readAttestationList(reader)
	reader.ReadFixed(signatureSize)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if len(e.batchIDs) != len(bundle.Batches) {
		return nil, fmt.Errorf("%w: a slice before protocol 4 holds a bundle", ErrMalformed)
	}
	for index, batch := range bundle.Batches {
		batch.ID = e.batchIDs[index] // It is wrong only for a batch with attestations, which validate refuses.
	}
	if err := bundle.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	bundle.suffix = data[bodySize:]
	return bundle, nil
}

// PeekBundle returns the entry node and the first batch of an encoded bundle, without decoding it. Both are arbitrary if data is malformed.
func PeekBundle(data []byte) (entryNode crypto.Ed25519PublicKey, firstBatch []byte) {
	reader := codec.NewReader(data)
	if !reader.SkipPrefix(bundlePrefix) {
		return entryNode, data
	}
	entryNode = ReadPublicKey(reader)
	reader.ReadCount(MaxBundleBatches, MinBatchBytes)
	return entryNode, reader.ReadBytes(MaxBatchBytes)
}

func (b *Bundle) validate() error {
	switch {
	case len(b.Batches) == 0:
		return errors.New("bundle has no batch")
	case len(b.Batches) > MaxBundleBatches || len(b.Attestations) > MaxBatchAttestations || len(b.Bytes) > MaxBundleBytes || b.GetWork() > MaxBundleWork:
		return fmt.Errorf("bundle has %d batches, %d attestations, %d bytes and work %d, the limits are %d, %d, %d and %d",
			len(b.Batches), len(b.Attestations), len(b.Bytes), b.GetWork(), MaxBundleBatches, MaxBatchAttestations, MaxBundleBytes, MaxBundleWork)
	}
	repeatIndex := findRepeatedBatch(b.Batches)
	for index, batch := range b.Batches {
		switch {
		case index == repeatIndex:
			return fmt.Errorf("batch %d of the bundle repeats an earlier one", index)
		case len(batch.Attestations) > 0:
			return fmt.Errorf("batch %d of the bundle has attestations of its own", index)
		case len(b.Batches) > 1 && (batch.Kind != TransferBatch || batch.Signers[0].Firm != b.GetFirm()):
			return fmt.Errorf("batch %d of %d in the bundle is no transfer batch of firm %d", index, len(b.Batches), b.GetFirm())
		}
	}
	return nil
}

// findRepeatedBatch returns the index of the first batch with the id of an earlier one, or -1.
func findRepeatedBatch(batches []*Batch) int {
	prefixes := make([]uint64, 0, 64)
	for _, batch := range batches {
		prefixes = append(prefixes, binary.LittleEndian.Uint64(batch.ID[:]))
	}
	if slices.Sort(prefixes); len(slices.Compact(prefixes)) == len(batches) {
		return -1
	}
	ids := make(map[Hash]struct{}, len(batches))
	return slices.IndexFunc(batches, func(batch *Batch) bool {
		_, isRepeated := ids[batch.ID]
		ids[batch.ID] = struct{}{}
		return isRepeated
	})
}

// GetFirm returns the firm of the first signer.
func (b *Bundle) GetFirm() FirmID { return b.Batches[0].Signers[0].Firm }

// GetKind returns the kind of the batches.
func (b *Bundle) GetKind() BatchKind { return b.Batches[0].Kind }

// ListRowFirms returns each firm that owns a reference of the bundle, once.
func (b *Bundle) ListRowFirms() []FirmID { return b.Batches[0].ListRowFirms() }

// GetDigest returns a hash that covers every byte, unlike ID. Pools and verification caches use it as their key.
func (b *Bundle) GetDigest() Hash {
	if b.IsLegacy() {
		return hashOpaqueBundle(b.Bytes)
	}
	return b.digest
}

// addOwnChecks adds the checks of the entry node's signature and of the attestations, and none of the batches.
// A legacy bundle has none of its own.
func (b *Bundle) addOwnChecks(list *checkList, chainID Hash) {
	if b.IsLegacy() {
		return
	}
	signatureOffset := len(b.suffix) - signatureSize
	list.checks = append(list.checks, crypto.Ed25519Check{
		Key: b.EntryNode, Message: getBundleSigningBytes(chainID, b.ID, b.suffix[:signatureOffset]),
		Signature: crypto.Ed25519Signature(b.suffix[signatureOffset:]),
	})
	list.checks = appendAttestationChecks(list.checks, chainID, b.ID, b.Attestations)
}
