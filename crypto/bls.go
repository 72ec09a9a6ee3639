package crypto

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	lru "github.com/hashicorp/golang-lru/v2"
)

// BLSSignature is an uncompressed point of G1. Uncompressed points aggregate without a square root each.
type BLSSignature [96]byte

// BLSPublicKey is a compressed point of G2.
type BLSPublicKey [96]byte

// BLSPrivateKey is a consensus key. Sign takes constant time; deriving the key does not.
type BLSPrivateKey struct {
	scalar    secretScalar
	publicKey BLSPublicKey
}

// BLSVerificationKey is a decompressed public key, or a sum of such keys. It lies in the subgroup.
type BLSVerificationKey struct {
	point *gnark.G2Affine
}

// The domain separation tags of the minimal-signature-size ciphersuite with proof of possession.
const (
	signatureDomain  = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	possessionDomain = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
)

// blsWeightBytes makes the probability 2^-63 that the invalid signatures of one call cancel.
const blsWeightBytes = 8

// messagePoints holds the latest hashes to G1, by the tagged digest of the message. A validator verifies a certificate
// over each message that it signs. New fails only for a size below 1.
var messagePoints, _ = lru.New[Hash, gnark.G1Affine](64)

// NewBLSPrivateKey derives a key from seed with KeyGen of the BLS signature draft, version 4, and empty key information.
// The draft's retry for a zero scalar has a probability of 2^-254, and is omitted.
func NewBLSPrivateKey(seed Seed) *BLSPrivateKey {
	const outputBytes = 48
	salt := sha256.Sum256([]byte("BLS-SIG-KEYGEN-SALT-"))
	output, err := hkdf.Key(sha256.New, append(seed[:], 0), salt[:], string([]byte{0, outputBytes}), outputBytes)
	if err != nil {
		panic(fmt.Sprintf("derive %d bytes for a BLS key: %v", outputBytes, err))
	}
	scalar := new(big.Int).Mod(new(big.Int).SetBytes(output), fr.Modulus())
	return &BLSPrivateKey{scalar: newSecretScalar(scalar), publicKey: new(gnark.G2Affine).ScalarMultiplicationBase(scalar).Bytes()}
}

// GetPublicKey returns the public key.
func (k *BLSPrivateKey) GetPublicKey() BLSPublicKey { return k.publicKey }

// Sign signs message.
func (k *BLSPrivateKey) Sign(message []byte) BLSSignature {
	return k.signInDomain(signatureDomain, message)
}

// ProvePossession signs the key's own public key under the proof-of-possession tag.
func (k *BLSPrivateKey) ProvePossession() BLSSignature {
	return k.signInDomain(possessionDomain, k.publicKey[:])
}

func (k *BLSPrivateKey) signInDomain(domain string, message []byte) BLSSignature {
	signature := k.scalar.multiplyPoint(new(hashToCurve(domain, message)))
	return signature.RawBytes()
}

// String keeps the secret out of logs.
func (k *BLSPrivateKey) String() string { return "BLSPrivateKey(" + k.publicKey.String() + ")" }

// Decompress returns the key's point. It refuses infinity and points outside the subgroup.
func (k BLSPublicKey) Decompress() (BLSVerificationKey, error) {
	point := new(gnark.G2Affine)
	if _, err := point.SetBytes(k[:]); err != nil || point.IsInfinity() { // SetBytes checks the subgroup.
		return BLSVerificationKey{}, fmt.Errorf("BLS public key %s is not a point of the subgroup other than infinity", k)
	}
	return BLSVerificationKey{point: point}, nil
}

// SumBLSKeys returns the sum of added minus the sum of subtracted. In a BLSCheck it stands for all its terms.
func SumBLSKeys(added, subtracted []BLSVerificationKey) BLSVerificationKey {
	if len(added) == 1 && len(subtracted) == 0 {
		return added[0]
	}
	var sum gnark.G2Jac
	for _, key := range subtracted {
		sum.AddMixed(key.point)
	}
	sum.Neg(&sum)
	for _, key := range added {
		sum.AddMixed(key.point)
	}
	return BLSVerificationKey{point: new(gnark.G2Affine).FromJacobian(&sum)}
}

// parseSignature returns nil unless signature encodes a finite point on the curve whose x is not 0.
func parseSignature(signature *BLSSignature) *gnark.G1Affine {
	point := new(gnark.G1Affine)
	// A coordinate with one of the three flag bits is above the modulus.
	if point.X.SetBytesCanonical(signature[:fp.Bytes]) != nil || point.Y.SetBytesCanonical(signature[fp.Bytes:]) != nil ||
		point.X.IsZero() || !point.IsOnCurve() {
		return nil
	}
	return point
}

// AggregateBLS adds signatures. It checks that each is on the curve; verification checks the subgroup of the sum.
func AggregateBLS(signatures []BLSSignature) (BLSSignature, error) {
	if len(signatures) == 0 {
		return BLSSignature{}, errors.New("no BLS signature to aggregate")
	}
	var sum gnark.G1Jac
	for index := range signatures {
		point := parseSignature(&signatures[index])
		if point == nil {
			return BLSSignature{}, fmt.Errorf("BLS signature %d is not a finite point on the curve", index)
		}
		sum.AddMixed(point)
	}
	return new(gnark.G1Affine).FromJacobian(&sum).RawBytes(), nil
}

// BLSCheck is one aggregate signature of Keys over Message. Every key needs a verified proof of possession.
type BLSCheck struct {
	Keys      []BLSVerificationKey
	Message   []byte
	Signature BLSSignature
}

// VerifyBLS reports whether every check is valid. It refuses a signature outside the subgroup, and keys that sum to
// infinity. Several checks share one final exponentiation, and consecutive ones with equal keys one Miller loop.
func VerifyBLS(checks ...BLSCheck) bool { return verifyInDomain(signatureDomain, checks) }

// VerifyBLSPossession reports whether proofs[i] is the proof of possession of keys[i] for every i.
func VerifyBLSPossession(keys []BLSVerificationKey, proofs []BLSSignature) bool {
	checks := make([]BLSCheck, len(keys))
	for index, key := range keys {
		checks[index] = BLSCheck{Keys: keys[index : index+1], Message: new(key.point.Bytes())[:], Signature: proofs[index]}
	}
	return verifyInDomain(possessionDomain, checks)
}

func verifyInDomain(domain string, checks []BLSCheck) bool {
	if len(checks) == 0 {
		return true
	}
	var signatureSum gnark.G1Jac
	hashes, keys := make([]gnark.G1Affine, 0, len(checks)+1), make([]gnark.G2Affine, 0, len(checks)+1)
	for index, check := range checks {
		key, signature := SumBLSKeys(check.Keys, nil).point, parseSignature(&check.Signature)
		if key.IsInfinity() || signature == nil || !signature.IsInSubGroup() {
			return false
		}
		hashed := hashToCurve(domain, check.Message)
		if index > 0 {
			weight := generateBLSWeight()
			hashed.ScalarMultiplication(&hashed, weight)
			signature.ScalarMultiplication(signature, weight)
		}
		signatureSum.AddMixed(signature)
		if last := len(keys) - 1; last >= 0 && keys[last].Equal(key) {
			hashes[last].Add(&hashes[last], &hashed)
		} else {
			hashes, keys = append(hashes, hashed), append(keys, *key)
		}
	}
	_, _, _, generator := gnark.Generators()
	negatedSum := new(gnark.G1Affine).FromJacobian(signatureSum.Neg(&signatureSum))
	isValid, err := gnark.PairingCheck(append(hashes, *negatedSum), append(keys, generator))
	return isValid && err == nil
}

func hashToCurve(domain string, message []byte) gnark.G1Affine {
	digest := HashTagged(domain, message)
	if point, isCached := messagePoints.Get(digest); isCached {
		return point
	}
	point, err := gnark.HashToG1(message, []byte(domain))
	if err != nil {
		panic(fmt.Sprintf("hash to G1 in domain %q: %v", domain, err))
	}
	messagePoints.Add(digest, point)
	return point
}

func generateBLSWeight() *big.Int {
	var weight [blsWeightBytes]byte
	_, _ = rand.Read(weight[:]) // Documented never to fail.
	weight[0] |= 1
	return new(big.Int).SetBytes(weight[:])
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
