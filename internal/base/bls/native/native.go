// Package native makes blst the BLS library of every program that imports it. blst signs in constant time. It needs cgo,
// and go mod vendor omits its C sources, so no public package may import this one.
package native

import (
	"crypto/rand"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/bls"
)

func init() { bls.Selected = Library{} }

// maxPointsPerAddition bounds the thread stack that one bulk addition of blst takes, at 288 bytes for each point of G2.
// musl gives a thread only 128 KiB.
const maxPointsPerAddition = 256

// Library is the bls.Library on blst.
type Library struct{}

type privateKey struct{ scalar *blst.SecretKey }

// DeriveKey implements bls.Library.
func (Library) DeriveKey(seed []byte) bls.PrivateKey { return privateKey{blst.KeyGen(seed)} }

func (k privateKey) GetPublicKey() bls.PublicKey { return new(blst.P2Affine).From(k.scalar) }

func (k privateKey) Sign(message, domain []byte) bls.Signature {
	return bls.Signature(new(blst.P1Affine).Sign(k.scalar, message, domain).Serialize())
}

// DecompressKey implements bls.Library.
func (Library) DecompressKey(compressed [96]byte) bls.PublicKey {
	if point := new(blst.P2Affine).Uncompress(compressed[:]); point != nil && point.KeyValidate() {
		return point
	}
	return nil
}

// parseSignature returns nil unless signature is the uncompressed encoding of a finite point on the curve.
func parseSignature(signature *bls.Signature) *blst.P1Affine {
	if signature[0]&bls.FlagBits != 0 {
		return nil
	}
	return new(blst.P1Affine).Deserialize(signature[:])
}

// Aggregate implements bls.Library.
func (Library) Aggregate(count int, getSignature func(int) *bls.Signature) (bls.Signature, int) {
	points := make(blst.P1Affines, count)
	for index := range points {
		point := parseSignature(getSignature(index))
		if point == nil {
			return bls.Signature{}, index
		}
		points[index] = *point
	}
	var sum blst.P1
	for chunk := range slices.Chunk(points, maxPointsPerAddition) {
		sum.AddAssign(chunk.Add())
	}
	return bls.Signature(sum.ToAffine().Serialize()), -1
}

// Verify implements bls.Library.
func (Library) Verify(domain []byte, checks []bls.Check) bool {
	const success = 0
	pairing := blst.PairingCtx(true, domain)
	for index := range checks {
		check := &checks[index]
		signature := parseSignature(&check.Signature)
		if signature == nil {
			return false
		}
		// Both calls check the signature's subgroup and refuse a key sum of infinity.
		var status int
		if len(checks) == 1 {
			status = blst.PairingAggregatePkInG2(pairing, sumKeys(check.Keys), false, signature, true, check.Message)
		} else {
			status = blst.PairingMulNAggregatePkInG2(pairing, sumKeys(check.Keys), false, signature, true,
				generateWeight(), bls.RandomWeightBits, check.Message)
		}
		if status != success {
			return false
		}
	}
	blst.PairingCommit(pairing)
	return blst.PairingFinalVerify(pairing)
}

func sumKeys(keys []bls.PublicKey) *blst.P2Affine {
	if len(keys) == 1 {
		return keys[0].(*blst.P2Affine)
	}
	points := make(blst.P2Affines, len(keys))
	for index, key := range keys {
		points[index] = *key.(*blst.P2Affine)
	}
	var sum blst.P2
	for chunk := range slices.Chunk(points, maxPointsPerAddition) {
		sum.AddAssign(chunk.Add())
	}
	return sum.ToAffine()
}

func generateWeight() *blst.Scalar {
	var weight [blst.BLST_SCALAR_BYTES]byte
	_, _ = rand.Read(weight[:bls.RandomWeightBits/8]) // Documented never to fail.
	weight[0] |= 1
	return new(blst.Scalar).FromLEndian(weight[:])
}
