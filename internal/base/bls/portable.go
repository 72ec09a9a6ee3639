package bls

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// Portable is the Library on gnark-crypto. Its signing does not run in constant time, so no validator uses it.
type Portable struct{}

type portablePrivateKey struct{ scalar *big.Int }

type portablePublicKey struct{ point curve.G2Affine }

func (k *portablePublicKey) Compress() []byte { return new(k.point.Bytes())[:] }

// DeriveKey implements Library. The draft's retry for a zero scalar has a probability of 2^-254, and is omitted.
func (Portable) DeriveKey(seed []byte) PrivateKey {
	const outputBytes = 48
	salt := sha256.Sum256([]byte("BLS-SIG-KEYGEN-SALT-"))
	output, err := hkdf.Key(sha256.New, slices.Concat(seed, []byte{0}), salt[:], string([]byte{0, outputBytes}), outputBytes)
	if err != nil {
		panic(fmt.Sprintf("derive a BLS key from a seed of %d bytes: %v", len(seed), err))
	}
	return portablePrivateKey{new(big.Int).Mod(new(big.Int).SetBytes(output), fr.Modulus())}
}

func (k portablePrivateKey) GetPublicKey() PublicKey {
	return &portablePublicKey{*new(curve.G2Affine).ScalarMultiplicationBase(k.scalar)}
}

func (k portablePrivateKey) Sign(message, domain []byte) Signature {
	return new(curve.G1Affine).ScalarMultiplication(hashToCurve(message, domain), k.scalar).RawBytes()
}

func hashToCurve(message, domain []byte) *curve.G1Affine {
	point, err := curve.HashToG1(message, domain)
	if err != nil {
		panic(fmt.Sprintf("hash to G1 in domain %q: %v", domain, err))
	}
	return &point
}

// DecompressKey implements Library.
func (Portable) DecompressKey(compressed [96]byte) PublicKey {
	key := new(portablePublicKey)
	// SetBytes checks the subgroup.
	if _, err := key.point.SetBytes(compressed[:]); err != nil || key.point.IsInfinity() {
		return nil
	}
	return key
}

// parseSignature returns nil unless signature encodes a finite point on the curve. Like blst, it refuses all points with x = 0.
func parseSignature(signature *Signature) *curve.G1Affine {
	point := new(curve.G1Affine)
	// A coordinate with one of FlagBits is above the modulus.
	if point.X.SetBytesCanonical(signature[:fp.Bytes]) != nil || point.Y.SetBytesCanonical(signature[fp.Bytes:]) != nil || point.X.IsZero() || !point.IsOnCurve() {
		return nil
	}
	return point
}

// Aggregate implements Library.
func (Portable) Aggregate(count int, getSignature func(int) *Signature) (Signature, int) {
	var sum curve.G1Jac
	for index := range count {
		point := parseSignature(getSignature(index))
		if point == nil {
			return Signature{}, index
		}
		sum.AddMixed(point)
	}
	return new(curve.G1Affine).FromJacobian(&sum).RawBytes(), -1
}

// Verify implements Library.
func (Portable) Verify(domain []byte, checks []Check) bool {
	var signatureSum curve.G1Jac
	hashes, keys := make([]curve.G1Affine, len(checks)+1), make([]curve.G2Affine, len(checks)+1)
	for index, check := range checks {
		var keySum curve.G2Jac
		for _, key := range check.Keys {
			keySum.AddMixed(&key.(*portablePublicKey).point)
		}
		signature := parseSignature(&check.Signature)
		if signature == nil || !signature.IsInSubGroup() || keys[index].FromJacobian(&keySum).IsInfinity() {
			return false
		}
		if hashes[index] = *hashToCurve(check.Message, domain); index > 0 {
			weight := generateWeight()
			hashes[index].ScalarMultiplication(&hashes[index], weight)
			signature.ScalarMultiplication(signature, weight)
		}
		signatureSum.AddMixed(signature)
	}
	hashes[len(checks)].FromJacobian(signatureSum.Neg(&signatureSum))
	_, _, _, keys[len(checks)] = curve.Generators()
	isValid, err := curve.PairingCheck(hashes, keys)
	return isValid && err == nil
}

func generateWeight() *big.Int {
	var weight [RandomWeightBits / 8]byte
	_, _ = rand.Read(weight[:]) // Documented never to fail.
	weight[0] |= 1
	return new(big.Int).SetBytes(weight[:])
}
