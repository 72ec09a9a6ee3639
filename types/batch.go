package types

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// BatchKind says how a batch executes.
type BatchKind uint8

// The batch kinds.
const (
	// TransferBatch holds independent rows of one signer.
	TransferBatch BatchKind = iota + 1
	// GroupBatch holds rows that settle all or none, each authorized by its entry of RowSigners.
	GroupBatch
	// ActionBatch holds one administrative action. Its reference belongs to the first signer.
	ActionBatch
)

const (
	batchVersion1 = 1
	// batchVersion2 adds the checked block's hash and a nonce.
	batchVersion2 = 2
	signatureSize = len(crypto.Ed25519Signature{})
	signerSize    = 2 + len(crypto.Ed25519PublicKey{})
)

// Signer is a key that claims to act for a firm. Execution checks the claim.
type Signer struct {
	Firm FirmID                  `json:"firm"`
	Key  crypto.Ed25519PublicKey `json:"key"`
}

// Nonce distinguishes the submissions of the same rows.
type Nonce [16]byte

// BatchBody is what every signer of a batch signs, through its hash.
type BatchBody struct {
	Kind BatchKind
	// CheckedHeight is a height up to which the signers found their references unused.
	CheckedHeight Height
	// CheckedHash is the hash of the block at CheckedHeight, or the chain id at height 0. It makes the batch invalid on any
	// branch without that block. If it is zero, the batch has version 1, which encodes neither it nor Nonce.
	CheckedHash Hash
	// Nonce is random, so that two submissions of the same rows are two batches.
	Nonce     Nonce
	Signers   []Signer
	Transfers []Transfer
	// RowSigners holds, in a group, the index into Signers for each row.
	RowSigners []uint8
	// ActionReference and Action are set in an action batch. Execution decodes Action.
	ActionReference string
	Action          []byte
}

// Batch is an immutable, structurally valid body with one signature for each signer.
type Batch struct {
	BatchBody
	// ID is the SHA-256 of the encoded body.
	ID Hash
	// Bytes is the encoded body followed by the signatures, and by the attestations if there are any.
	Bytes        []byte
	Attestations []Attestation

	attestationByteCount int
	// hasOnlyCommonRows is the result of readFields.
	hasOnlyCommonRows bool
}

// Encode returns the canonical encoding of the body.
func (b *BatchBody) Encode() []byte {
	const maxFixedSize = 192 // The fields of fixed size, the counts and an action's reference.
	size := maxFixedSize + len(b.Signers)*(signerSize+signatureSize) + len(b.RowSigners) + len(b.Action)
	for index := range b.Transfers {
		size += b.Transfers[index].getEncodedSize()
	}
	buffer := make([]byte, 0, size)
	buffer = binary.BigEndian.AppendUint64(append(buffer, batchVersion1, byte(b.Kind)), uint64(b.CheckedHeight))
	if b.HasCheckedHash() {
		buffer[0] = batchVersion2
		buffer = append(append(buffer, b.CheckedHash[:]...), b.Nonce[:]...)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(b.Signers)))
	for _, signer := range b.Signers {
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(signer.Firm)), signer.Key[:]...)
	}
	if b.Kind == ActionBatch {
		return codec.AppendBytes(codec.AppendBytes(buffer, b.ActionReference), b.Action)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(b.Transfers)))
	for index := range b.Transfers {
		buffer = b.Transfers[index].AppendTo(buffer)
	}
	return append(buffer, b.RowSigners...)
}

// getRowsOffset returns the offset of the first row in the encoding of a transfer batch or a group.
func (b *BatchBody) getRowsOffset() int {
	prefixSize := 10 // The version, the kind and the checked height.
	if b.HasCheckedHash() {
		prefixSize += len(b.CheckedHash) + len(b.Nonce)
	}
	return prefixSize + codec.GetUvarintSize(uint64(len(b.Signers))) + len(b.Signers)*signerSize +
		codec.GetUvarintSize(uint64(len(b.Transfers)))
}

// HasCheckedHash reports whether the batch has version 2, which is valid from Protocol4 on.
func (b *BatchBody) HasCheckedHash() bool { return !b.CheckedHash.IsZero() }

// GetRowFirm returns the firm that authorizes the row at index.
func (b *BatchBody) GetRowFirm(index int) FirmID {
	if b.Kind == GroupBatch {
		return b.Signers[b.RowSigners[index]].Firm
	}
	return b.Signers[0].Firm
}

// IsInWindow reports whether a block at height may include the batch.
func (b *BatchBody) IsInWindow(height Height, referenceWindow uint64) bool {
	return b.CheckedHeight < height && uint64(height-b.CheckedHeight) <= referenceWindow
}

// GetBatchSigningBytes returns the message that each signer of the batch with id signs.
func GetBatchSigningBytes(chainID, id Hash) []byte {
	return appendBatchSigningBytes(nil, &chainID, &id)
}

func appendBatchSigningBytes(buffer []byte, chainID, id *Hash) []byte {
	const tag = "zuvaro/batch/v1"
	return append(appendSigningPrefix(slices.Grow(buffer, len(tag)+1+2*len(id)), tag, chainID), id[:]...)
}

// Sign signs the body with keys, which are in the order of Signers.
func (b *BatchBody) Sign(chainID Hash, keys ...*crypto.Ed25519PrivateKey) (*Batch, error) {
	return b.signWith((*crypto.Ed25519PrivateKey).TrySign, chainID, keys)
}

// SignRandomized is Sign with other signatures in every call, and so with another RowSaltSeed.
// An external key cannot randomize, so its batches differ only by their nonce, which needs protocol 4.
func (b *BatchBody) SignRandomized(chainID Hash, keys ...*crypto.Ed25519PrivateKey) (*Batch, error) {
	return b.signWith(func(key *crypto.Ed25519PrivateKey, message []byte) (crypto.Ed25519Signature, error) {
		if !key.IsExternal() {
			return key.SignRandomized(message), nil
		}
		return key.TrySign(message)
	}, chainID, keys)
}

func (b *BatchBody) signWith(signMessage func(*crypto.Ed25519PrivateKey, []byte) (crypto.Ed25519Signature, error), chainID Hash, keys []*crypto.Ed25519PrivateKey) (*Batch, error) {
	encoded := b.Encode()
	batch := &Batch{ID: crypto.HashBytes(encoded)}
	message := GetBatchSigningBytes(chainID, batch.ID)
	for _, key := range keys {
		signature, err := signMessage(key, message)
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, signature[:]...)
	}
	if err := batch.decodeWithoutID(encoded); err != nil {
		return nil, err
	}
	return batch, nil
}

// DecodeBatch decodes an encoded body followed by its signatures and any attestations.
func DecodeBatch(data []byte) (*Batch, error) { return decodeBatchInPlace(slices.Clone(data)) }

// decodeBatchInPlace keeps data, which the references of the rows alias.
func decodeBatchInPlace(data []byte) (*Batch, error) {
	batch := new(Batch)
	if err := batch.decodeWithoutID(data); err != nil {
		return nil, err
	}
	batch.ID = crypto.HashBytes(data[:len(data)-len(batch.getSuffix())])
	return batch, nil
}

func (b *Batch) decodeWithoutID(data []byte) error {
	if len(data) > MaxBatchBytes {
		return fmt.Errorf("%w: batch has %d bytes, the limit is %d", ErrMalformed, len(data), MaxBatchBytes)
	}
	reader := codec.NewReader(data)
	b.Bytes = data
	b.hasOnlyCommonRows = b.readFields(reader)
	reader.ReadFixed(len(b.Signers) * signatureSize)
	b.attestationByteCount = reader.GetRemainingCount()
	b.Attestations = readAttestations(reader)
	return reader.Finish()
}

// DecodeBatchBody decodes an unsigned body, such as one that another firm asks to co-sign.
func DecodeBatchBody(data []byte) (*BatchBody, error) {
	return codec.Decode(slices.Clone(data), func(reader *codec.Reader) *BatchBody {
		body := new(BatchBody)
		body.readFields(reader)
		return body
	})
}

// readPrefix reads the fields before the signers.
func (b *BatchBody) readPrefix(reader *codec.Reader) {
	isVersion1 := reader.SkipPrefix(batchVersion1)
	if !isVersion1 {
		reader.ExpectVersion("batch", batchVersion2)
	}
	if b.Kind, b.CheckedHeight = BatchKind(reader.ReadUint8()), ReadHeight(reader); isVersion1 {
		return
	}
	b.CheckedHash = ReadHash(reader)
	if reader.ReadInto(b.Nonce[:]); !b.HasCheckedHash() {
		reader.Fail("batch of version %d has a zero checked hash", batchVersion2)
	}
}

// allocateElements returns count zero elements. It uses the capacity of reserved, which is unused, if that is exactly count.
func allocateElements[T any](reserved []T, count int) []T {
	if count == cap(reserved) {
		return reserved[:count]
	}
	return make([]T, count)
}

// readFields reports whether Transfer.readCommonRow has read every row. Signers and Transfers are empty, and may have capacity.
func (b *BatchBody) readFields(reader *codec.Reader) (hasOnlyCommonRows bool) {
	b.readPrefix(reader)
	b.Signers = allocateElements(b.Signers, reader.ReadCount(MaxBatchSigners, signerSize))
	for index := range b.Signers {
		b.Signers[index].Firm = FirmID(reader.ReadUint16())
		reader.ReadInto(b.Signers[index].Key[:])
		if slices.Contains(b.Signers[:index], b.Signers[index]) {
			reader.Fail("signer %d is repeated", index)
		}
	}
	if len(b.Signers) == 0 || (b.Kind == TransferBatch && len(b.Signers) > 1) {
		reader.Fail("batch of kind %d has %d signers", b.Kind, len(b.Signers))
	}
	switch b.Kind {
	case TransferBatch:
		hasOnlyCommonRows = b.readTransfers(reader, MaxBatchTransfers)
	case GroupBatch:
		hasOnlyCommonRows = b.readTransfers(reader, MaxGroupTransfers)
		b.readRowSigners(reader)
	case ActionBatch:
		b.Transfers, b.ActionReference, b.Action = nil, reader.ReadString(MaxReferenceLength), reader.ReadBytes(MaxActionBytes)
		if err := ValidateReference(b.ActionReference); err != nil {
			reader.Fail("%w", err)
		}
	default:
		reader.Fail("unknown batch kind %d", b.Kind)
	}
	return hasOnlyCommonRows
}

func (b *BatchBody) readTransfers(reader *codec.Reader, maxCount int) (hasOnlyCommonRows bool) {
	b.Transfers = allocateElements(b.Transfers, reader.ReadCount(maxCount, minTransferSize))
	if hasOnlyCommonRows = true; len(b.Transfers) == 0 {
		reader.Fail("batch has no transfer")
	}
	for index := 0; index < len(b.Transfers) && reader.GetError() == nil; index++ {
		if reader.SkipBytes(b.Transfers[index].readCommonRow(reader.PeekRemaining())) {
			continue
		}
		hasOnlyCommonRows = false
		if b.Transfers[index].readFields(reader); !b.Transfers[index].Options.IsZero() && !b.HasCheckedHash() {
			reader.Fail("row %d has optional fields, which need a batch of version %d", index, batchVersion2)
		} else if b.Transfers[index].Options.hasTradeID() {
			reader.Fail("row %d has a trade_id, which needs the action post_instruction", index)
		}
	}
	return hasOnlyCommonRows
}

func (b *BatchBody) readRowSigners(reader *codec.Reader) {
	b.RowSigners = reader.ReadFixed(len(b.Transfers))
	for row, signer := range b.RowSigners {
		if int(signer) >= len(b.Signers) {
			reader.Fail("row %d names signer %d of %d", row, signer, len(b.Signers))
		}
	}
	for signer := range b.Signers {
		if !slices.Contains(b.RowSigners, uint8(signer)) {
			reader.Fail("signer %d authorizes no row", signer)
		}
	}
}

// HasOnlyPlainRows reports true only if no row has options or an extended spelling. It reads no row.
func (b *Batch) HasOnlyPlainRows() bool { return b.hasOnlyCommonRows }

// GetSignatureBytes returns the concatenated signatures, which the caller must not modify.
func (b *Batch) GetSignatureBytes() []byte {
	signed := b.GetSignedBytes()
	return signed[len(signed)-len(b.Signers)*signatureSize:]
}

// GetSignature returns the signature of the signer at index.
func (b *Batch) GetSignature(index int) crypto.Ed25519Signature {
	return crypto.Ed25519Signature(b.GetSignatureBytes()[index*signatureSize:])
}

// GetDigest returns a hash that covers every byte, unlike ID.
func (b *Batch) GetDigest() Hash {
	return hashWithSuffix(b.ID, b.getSuffix())
}

// getSuffix returns the part of Bytes that ID does not cover.
func (b *Batch) getSuffix() []byte {
	return b.Bytes[len(b.GetSignedBytes())-len(b.Signers)*signatureSize:]
}

// addOwnChecks adds the checks of the signatures and of any attestations that the batch carries.
func (b *Batch) addOwnChecks(list *checkList, chainID Hash) {
	start := len(list.messages)
	list.messages = appendBatchSigningBytes(list.messages, &chainID, &b.ID)
	for index := range b.Signers {
		list.checks = append(list.checks, crypto.Ed25519Check{Key: b.Signers[index].Key, Message: list.messages[start:], Signature: b.GetSignature(index)})
	}
	list.checks = appendAttestationChecks(list.checks, chainID, b.ID, b.Attestations)
}

// Signed is a batch, or a bundle without its batches.
type Signed interface {
	addOwnChecks(list *checkList, chainID Hash)
}

// checkList is the scratch space of VerifySignatures. The checks of batches alias messages, and owners has the item of each check.
type checkList struct {
	checks   []crypto.Ed25519Check
	messages []byte
	owners   []int
}

var idleCheckLists = sync.Pool{New: func() any { return new(checkList) }}

// VerifySignatures checks the own signatures of all items together. It returns nil if all are valid, and otherwise the
// ascending indexes of the items with an invalid one.
func VerifySignatures[T Signed](chainID Hash, items []T) (invalidIndexes []int) {
	list := idleCheckLists.Get().(*checkList)
	defer idleCheckLists.Put(list)
	list.checks, list.messages, list.owners = list.checks[:0], list.messages[:0], list.owners[:0]
	for index, item := range items {
		for item.addOwnChecks(list, chainID); len(list.owners) < len(list.checks); {
			list.owners = append(list.owners, index)
		}
	}
	for _, checkIndex := range crypto.VerifyEd25519Batch(list.checks) {
		invalidIndexes = append(invalidIndexes, list.owners[checkIndex])
	}
	return slices.Compact(invalidIndexes)
}
