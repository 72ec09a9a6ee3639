package types

import (
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// MaxBatchAttestations bounds the attestations of one bundle.
const MaxBatchAttestations = 1024

const attestationSize = signerSize + signatureSize

// Attestation is a validator's statement that Firm has used no reference of its rows in a bundle, and no lookalike, up to each
// batch's checked height. It signs the id of the bundle, which in Protocol3 is that of the one batch.
type Attestation struct {
	Firm      FirmID
	NodeKey   crypto.Ed25519PublicKey
	Signature crypto.Ed25519Signature
}

// NewAttestation signs for the rows of firm in the batch with batchID. No two calls return the same signature.
func NewAttestation(chainID, batchID Hash, firm FirmID, nodeKey *crypto.Ed25519PrivateKey) Attestation {
	attestation := Attestation{Firm: firm, NodeKey: nodeKey.GetPublicKey()}
	attestation.Signature = nodeKey.SignRandomized(attestation.GetSignatureCheck(chainID, batchID).Message)
	return attestation
}

// GetSignatureCheck returns the check that holds if the attestation was signed for the batch with batchID.
func (a *Attestation) GetSignatureCheck(chainID, batchID Hash) crypto.Ed25519Check {
	message := binary.BigEndian.AppendUint16(append(NewSigningBytes("zuvaro/attestation/v1", chainID), batchID[:]...), uint16(a.Firm))
	return crypto.Ed25519Check{Key: a.NodeKey, Message: message, Signature: a.Signature}
}

func (a *Attestation) appendTo(buffer []byte) []byte {
	return append(append(binary.BigEndian.AppendUint16(buffer, uint16(a.Firm)), a.NodeKey[:]...), a.Signature[:]...)
}

// readAttestations reads what follows the signatures of a batch: nothing, or a nonempty list.
func readAttestations(reader *codec.Reader) []Attestation {
	if reader.GetRemainingCount() == 0 {
		return nil
	}
	attestations := readAttestationList(reader)
	if len(attestations) == 0 {
		reader.Fail("the bytes after the signatures hold no attestation")
	}
	return attestations
}

func appendAttestationChecks(checks []crypto.Ed25519Check, chainID, id Hash, attestations []Attestation) []crypto.Ed25519Check {
	for index := range attestations {
		checks = append(checks, attestations[index].GetSignatureCheck(chainID, id))
	}
	return checks
}

func readAttestationList(reader *codec.Reader) (attestations []Attestation) {
	if count := reader.ReadCount(MaxBatchAttestations, attestationSize); count > 0 {
		attestations = make([]Attestation, count)
	}
	for index := range attestations {
		attestations[index].Firm = FirmID(reader.ReadUint16())
		reader.ReadInto(attestations[index].NodeKey[:])
		reader.ReadInto(attestations[index].Signature[:])
	}
	return attestations
}

// GetSignedBytes returns the encoding of the batch without its attestations, which the caller must not modify.
func (b *Batch) GetSignedBytes() []byte {
	return slices.Clip(b.Bytes[:len(b.Bytes)-b.attestationByteCount])
}

// WithAttestations returns a copy of the batch in which attestations replace its own.
func (b *Batch) WithAttestations(attestations ...Attestation) (*Batch, error) {
	if len(attestations) == 0 {
		return decodeBatchInPlace(b.GetSignedBytes())
	}
	return decodeBatchInPlace(codec.AppendList(b.GetSignedBytes(), attestations, (*Attestation).appendTo))
}

// ListRowFirms returns each firm that owns a reference of the batch, once.
func (b *BatchBody) ListRowFirms() []FirmID {
	firms := []FirmID{b.GetRowFirm(0)}
	for row := range b.RowSigners {
		if firm := b.GetRowFirm(row); !slices.Contains(firms, firm) {
			firms = append(firms, firm)
		}
	}
	return firms
}
