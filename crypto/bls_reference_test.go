//go:build cgo

package crypto

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"testing"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	blst "github.com/supranational/blst/bindings/go"
)

// flagBits are the bits of a point's first byte that mark compression, infinity and the sign.
const flagBits = 0xe0

// listEncodings returns valid, with each combination of flags, with each coordinate raised by the modulus, and with random bit errors.
func listEncodings(valid [96]byte, random *rand.Rand) [][96]byte {
	encodings := [][96]byte{valid, {95: 2}}
	for flags := range byte(8) {
		flagged := valid
		flagged[0] = flagged[0]&^flagBits | flags<<5
		encodings = append(encodings, flagged, [96]byte{flags << 5}, [96]byte{flags << 5, 95: 1})
	}
	for _, offset := range []int{0, fp.Bytes} {
		raised := valid
		coordinate := raised[offset : offset+fp.Bytes]
		new(big.Int).Add(new(big.Int).SetBytes(coordinate), fp.Modulus()).FillBytes(coordinate)
		encodings = append(encodings, raised)
	}
	for range 8 {
		damaged := valid
		damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
		encodings = append(encodings, damaged)
	}
	return encodings
}

// parseReferenceSignature is how validators up to release 0.4.0 read a signature.
func parseReferenceSignature(signature BLSSignature) *blst.P1Affine {
	if signature[0]&flagBits != 0 {
		return nil
	}
	return new(blst.P1Affine).Deserialize(signature[:])
}

// Validators up to release 0.4.0 used blst, so their keys and the certificates that they accepted must stay as they are.
func TestBLSAcceptsAndReturnsTheSameBytesAsBlst(t *testing.T) {
	for seedByte := range byte(16) {
		seed, message := Seed(bytes.Repeat([]byte{seedByte}, 32)), bytes.Repeat([]byte{seedByte}, 9*int(seedByte))
		key, referenceKey := NewBLSPrivateKey(seed), blst.KeyGen(seed[:])
		referencePoint, random := new(blst.P2Affine).From(referenceKey), rand.New(rand.NewPCG(uint64(seedByte), 0))
		signReference := func(message []byte, domain string) BLSSignature {
			return BLSSignature(new(blst.P1Affine).Sign(referenceKey, message, []byte(domain)).Serialize())
		}
		point, err := key.GetPublicKey().Decompress()
		valid := BLSCheck{[]BLSVerificationKey{point}, message, signReference(message, signatureDomain)}
		if err != nil || !VerifyBLS(valid) || key.Sign(message) != valid.Signature || key.GetPublicKey() != BLSPublicKey(referencePoint.Compress()) ||
			key.ProvePossession() != signReference(referencePoint.Compress(), possessionDomain) {
			t.Fatalf("seed %d: the key or a signature differs from that of blst; error %v", seedByte, err)
		}
		var negated, outsideSubgroup gnark.G1Affine
		negated.Neg(parseSignature(&valid.Signature))
		outsideSubgroup.FromJacobian(new(gnark.GeneratePointNotInG1(fp.NewElement(uint64(seedByte) + 1))))
		for _, signature := range append(listEncodings(valid.Signature, random), negated.RawBytes(), outsideSubgroup.RawBytes()) {
			check, parsed := BLSCheck{valid.Keys, message, signature}, parseReferenceSignature(signature)
			expectedIsValid := parsed != nil && parsed.Verify(true, referencePoint, false, message, []byte(signatureDomain))
			if VerifyBLS(check) != expectedIsValid || VerifyBLS(valid, check) != expectedIsValid {
				t.Errorf("seed %d: the verdict on signature %x is not %v", seedByte, signature, expectedIsValid)
			}
			var expectedSum BLSSignature
			if parsed != nil {
				expectedSum = BLSSignature(blst.P1Affines{*parseReferenceSignature(valid.Signature), *parsed}.Add().ToAffine().Serialize())
			}
			if sum, err := AggregateBLS([]BLSSignature{valid.Signature, signature}); sum != expectedSum || (err == nil) != (parsed != nil) {
				t.Errorf("seed %d: the sum with %x is %x with error %v, expected %x", seedByte, signature, sum, err, expectedSum)
			}
		}
		for _, compressed := range listEncodings(key.GetPublicKey(), random) {
			expected := new(blst.P2Affine).Uncompress(compressed[:])
			actual, err := BLSPublicKey(compressed).Decompress()
			if (err == nil) != (expected != nil && expected.KeyValidate()) || (err == nil && actual.point.Bytes() != [96]byte(expected.Compress())) {
				t.Errorf("seed %d: key %x decompresses unlike in blst; error %v", seedByte, compressed, err)
			}
		}
	}
}
