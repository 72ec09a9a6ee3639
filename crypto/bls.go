package crypto

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// BLSSignature is an uncompressed point of G1. Uncompressed points aggregate without a square root each.
type BLSSignature [96]byte

// BLSPublicKey is a compressed point of G2.
type BLSPublicKey [96]byte

// BLSPrivateKey is a consensus key.
type BLSPrivateKey struct {
	scalar    *blst.SecretKey
	publicKey BLSPublicKey
}

// BLSVerificationKey is a decompressed public key that lies in the subgroup and is not infinity.
type BLSVerificationKey struct {
	point *blst.P2Affine
}

// The domain separation tags of the minimal-signature-size ciphersuite with proof of possession.
var (
	signatureDomain  = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionDomain = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// randomWeightBits is the length of the weights that keep invalid signatures of a batch from cancelling.
const randomWeightBits = 64

// maxPointsPerAddition bounds the thread stack that one bulk addition of blst takes, at 288 bytes for each point of G2.
// musl gives a thread only 128 KiB.
const maxPointsPerAddition = 256

// NewBLSPrivateKey derives a key from seed.
func NewBLSPrivateKey(seed Seed) *BLSPrivateKey {
	scalar := blst.KeyGen(seed[:])
	return &BLSPrivateKey{scalar: scalar, publicKey: BLSPublicKey(new(blst.P2Affine).From(scalar).Compress())}
}

// GetPublicKey returns the public key.
func (k *BLSPrivateKey) GetPublicKey() BLSPublicKey { return k.publicKey }

// Sign signs message.
func (k *BLSPrivateKey) Sign(message []byte) BLSSignature {
	return BLSSignature(new(blst.P1Affine).Sign(k.scalar, message, signatureDomain).Serialize())
}

// ProvePossession signs the key's own public key under the proof-of-possession tag.
func (k *BLSPrivateKey) ProvePossession() BLSSignature {
	return BLSSignature(new(blst.P1Affine).Sign(k.scalar, k.publicKey[:], possessionDomain).Serialize())
}

// String keeps the secret out of logs.
func (k *BLSPrivateKey) String() string { return "BLSPrivateKey(" + k.publicKey.String() + ")" }

// Decompress returns the key's point. It refuses infinity and points outside the subgroup.
func (k BLSPublicKey) Decompress() (BLSVerificationKey, error) {
	point := new(blst.P2Affine).Uncompress(k[:])
	if point == nil || !point.KeyValidate() {
		return BLSVerificationKey{}, fmt.Errorf("BLS public key %s is not a point of the subgroup other than infinity", k)
	}
	return BLSVerificationKey{point: point}, nil
}

// parsePoint returns nil unless the bytes are the uncompressed encoding of a finite point on the curve.
func (s *BLSSignature) parsePoint() *blst.P1Affine {
	const flagBits = 0xe0
	if s[0]&flagBits != 0 {
		return nil
	}
	return new(blst.P1Affine).Deserialize(s[:])
}

// AggregateBLS adds signatures. It checks that each is on the curve; verification checks the subgroup of the sum.
func AggregateBLS(signatures []BLSSignature) (BLSSignature, error) {
	if len(signatures) == 0 {
		return BLSSignature{}, errors.New("no BLS signature to aggregate")
	}
	points := make(blst.P1Affines, len(signatures))
	for index := range signatures {
		point := signatures[index].parsePoint()
		if point == nil {
			return BLSSignature{}, fmt.Errorf("BLS signature %d is not a finite point on the curve", index)
		}
		points[index] = *point
	}
	var sum blst.P1
	for chunk := range slices.Chunk(points, maxPointsPerAddition) {
		sum.AddAssign(chunk.Add())
	}
	return BLSSignature(sum.ToAffine().Serialize()), nil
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
	const success = 0
	if len(checks) == 0 {
		return true
	}
	pairing := blst.PairingCtx(true, domain)
	for index := range checks {
		check := &checks[index]
		signature := check.Signature.parsePoint()
		if signature == nil || len(check.Keys) == 0 {
			return false
		}
		// Both calls check the signature's subgroup and refuse a key sum of infinity.
		var status int
		if len(checks) == 1 {
			status = blst.PairingAggregatePkInG2(pairing, sumKeys(check.Keys), false, signature, true, check.Message)
		} else {
			status = blst.PairingMulNAggregatePkInG2(pairing, sumKeys(check.Keys), false, signature, true,
				generateWeight(), randomWeightBits, check.Message)
		}
		if status != success {
			return false
		}
	}
	blst.PairingCommit(pairing)
	return blst.PairingFinalVerify(pairing)
}

func sumKeys(keys []BLSVerificationKey) *blst.P2Affine {
	if len(keys) == 1 {
		return keys[0].point
	}
	points := make(blst.P2Affines, len(keys))
	for index, key := range keys {
		points[index] = *key.point
	}
	var sum blst.P2
	for chunk := range slices.Chunk(points, maxPointsPerAddition) {
		sum.AddAssign(chunk.Add())
	}
	return sum.ToAffine()
}

func generateWeight() *blst.Scalar {
	var weight [blst.BLST_SCALAR_BYTES]byte
	_, _ = rand.Read(weight[:randomWeightBits/8]) // Documented never to fail.
	weight[0] |= 1
	return new(blst.Scalar).FromLEndian(weight[:])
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
