package crypto

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/bls"
)

// BLSSignature is an uncompressed point of G1. Uncompressed points aggregate without a square root each.
type BLSSignature [96]byte

// BLSPublicKey is a compressed point of G2.
type BLSPublicKey [96]byte

// BLSPrivateKey is a consensus key. It signs in constant time only in the zuvaro binary.
type BLSPrivateKey struct {
	scalar    bls.PrivateKey
	publicKey BLSPublicKey
}

// BLSVerificationKey is a decompressed public key that lies in the subgroup and is not infinity.
type BLSVerificationKey struct {
	point bls.PublicKey
}

// The domain separation tags of the minimal-signature-size ciphersuite with proof of possession.
var (
	signatureDomain  = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionDomain = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// NewBLSPrivateKey derives a key from seed.
func NewBLSPrivateKey(seed Seed) *BLSPrivateKey {
	scalar := bls.Selected.DeriveKey(seed[:])
	return &BLSPrivateKey{scalar: scalar, publicKey: BLSPublicKey(scalar.GetPublicKey().Compress())}
}

// GetPublicKey returns the public key.
func (k *BLSPrivateKey) GetPublicKey() BLSPublicKey { return k.publicKey }

// Sign signs message.
func (k *BLSPrivateKey) Sign(message []byte) BLSSignature {
	return k.scalar.Sign(message, signatureDomain)
}

// ProvePossession signs the key's own public key under the proof-of-possession tag.
func (k *BLSPrivateKey) ProvePossession() BLSSignature {
	return k.scalar.Sign(k.publicKey[:], possessionDomain)
}

// String keeps the secret out of logs.
func (k *BLSPrivateKey) String() string { return "BLSPrivateKey(" + k.publicKey.String() + ")" }

// Decompress returns the key's point. It refuses infinity and points outside the subgroup.
func (k BLSPublicKey) Decompress() (BLSVerificationKey, error) {
	point := bls.Selected.DecompressKey(k)
	if point == nil {
		return BLSVerificationKey{}, fmt.Errorf("BLS public key %s is not a point of the subgroup other than infinity", k)
	}
	return BLSVerificationKey{point: point}, nil
}

// AggregateBLS adds signatures. It checks that each is on the curve; verification checks the subgroup of the sum.
func AggregateBLS(signatures []BLSSignature) (BLSSignature, error) {
	if len(signatures) == 0 {
		return BLSSignature{}, errors.New("no BLS signature to aggregate")
	}
	sum, invalidIndex := bls.Selected.Aggregate(len(signatures), func(index int) *bls.Signature { return (*bls.Signature)(&signatures[index]) })
	if invalidIndex >= 0 {
		return BLSSignature{}, fmt.Errorf("BLS signature %d is not a finite point on the curve", invalidIndex)
	}
	return sum, nil
}

// BLSCheck is one aggregate signature of Keys over Message. Every key needs a verified proof of possession.
type BLSCheck struct {
	Keys      []BLSVerificationKey
	Message   []byte
	Signature BLSSignature
}

// VerifyBLS reports whether every check is valid. Several checks share one final exponentiation.
func VerifyBLS(checks ...BLSCheck) bool { return verifyInDomain(signatureDomain, checks) }

// VerifyBLSPossession reports whether proofs[i] is the proof of possession of keys[i] for every i.
func VerifyBLSPossession(keys []BLSVerificationKey, proofs []BLSSignature) bool {
	checks := make([]BLSCheck, len(keys))
	for index, key := range keys {
		checks[index] = BLSCheck{Keys: keys[index : index+1], Message: key.point.Compress(), Signature: proofs[index]}
	}
	return verifyInDomain(possessionDomain, checks)
}

func verifyInDomain(domain []byte, checks []BLSCheck) bool {
	converted := make([]bls.Check, len(checks))
	for index, check := range checks {
		if len(check.Keys) == 0 {
			return false
		}
		converted[index] = bls.Check{Keys: make([]bls.PublicKey, len(check.Keys)), Message: check.Message, Signature: check.Signature}
		for keyIndex, key := range check.Keys {
			converted[index].Keys[keyIndex] = key.point
		}
	}
	return len(checks) == 0 || bls.Selected.Verify(domain, converted)
}

// String returns the key in lower-case hexadecimal.
func (k BLSPublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k BLSPublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *BLSPublicKey) UnmarshalText(text []byte) error { return DecodeHex(k[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (s BLSSignature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *BLSSignature) UnmarshalText(text []byte) error { return DecodeHex(s[:], text) }
