package crypto

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// The tests of this file pin the behavior of libraries that journal/library-assumptions.md lists.

func TestHashPairsEqualsSHA256AndStaysInBounds(t *testing.T) {
	pairCounts := []int{511, 512, 528, 1023, 1024, 1025, 2049} // The library splits its input after 1,024 pairs.
	for pairCount := range 70 {
		pairCounts = append(pairCounts, pairCount)
	}
	for _, pairCount := range pairCounts {
		children, parents := newLeaves(2*pairCount), make([]Hash, pairCount+1)
		HashPairs(parents, children)
		for index := range pairCount {
			if parents[index] != sha256.Sum256(slices.Concat(children[2*index][:], children[2*index+1][:])) {
				t.Fatalf("parent %d of %d is not the SHA-256 of its children", index, pairCount)
			}
		}
		if !parents[pairCount].IsZero() {
			t.Fatalf("hashing %d pairs wrote a further parent", pairCount)
		}
	}
}

// listSmallOrderEncodings returns the 14 encodings of ZIP-215's test vectors, six of them non-canonical.
func listSmallOrderEncodings(t *testing.T) (encodings [][32]byte) {
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, *new(curve.CompressedEdwardsY).SetEdwardsPoint(point))
	}
	filler := hex.EncodeToString(bytes.Repeat([]byte{0xff}, 30))
	for _, text := range []string{
		"01" + hex.EncodeToString(make([]byte, 30)) + "80", "ec" + filler + "ff",
		"ed" + filler + "7f", "ed" + filler + "ff", "ee" + filler + "7f", "ee" + filler + "ff",
	} {
		var encoding [32]byte
		if err := DecodeHex(encoding[:], []byte(text)); err != nil {
			t.Fatal(err)
		}
		encodings = append(encodings, encoding)
	}
	return encodings
}

// requireEd25519Verdict checks one signature alone, and in batches below and above the library's
// threshold between its two algorithms.
func requireEd25519Verdict(t *testing.T, check Ed25519Check, expectedIsValid bool) {
	t.Helper()
	if check.Key.Verify(check.Message, check.Signature) != expectedIsValid {
		t.Errorf("key %s, signature %x: Verify is not %v", check.Key, check.Signature, expectedIsValid)
	}
	for name, registry := range newRegistries([]Ed25519Check{check}) {
		if registry.verifyCheck(&check) != expectedIsValid {
			t.Errorf("key %s, signature %x: the verdict with %s is not %v", check.Key, check.Signature, name, expectedIsValid)
		}
	}
	key := NewEd25519PrivateKey(Seed{1})
	for _, validCount := range []int{0, 3, 100} {
		checks := append(slices.Repeat([]Ed25519Check{{Key: key.GetPublicKey(), Signature: key.Sign(nil)}}, validCount), check)
		invalidIndexes := VerifyEd25519Batch(checks)
		if (expectedIsValid && invalidIndexes != nil) || (!expectedIsValid && !slices.Equal(invalidIndexes, []int{validCount})) {
			t.Errorf("key %s, signature %x after %d valid ones: invalid indexes are %v", check.Key, check.Signature, validCount, invalidIndexes)
		}
	}
}

func TestEd25519KeyOfSmallOrderHasNoValidSignature(t *testing.T) {
	for _, encoding := range listSmallOrderEncodings(t) {
		check := Ed25519Check{Key: encoding, Message: []byte("message")}
		if !ed25519.VerifyWithOptions(check.Key[:], check.Message, check.Signature[:], &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}) {
			t.Errorf("ZIP-215 refuses the zero signature for key %s", check.Key)
		}
		if requireEd25519Verdict(t, check, false); !check.Key.HasSmallOrder() {
			t.Errorf("key %s is not reported to have small order", check.Key)
		}
	}
}

func TestEd25519BatchAndSingleVerificationAgreeOnEdgeCases(t *testing.T) {
	message := []byte("message")
	// With the secret scalar 1, a signature is (R, k) for any R of small order, where k is the challenge.
	for _, torsion := range curve.EIGHT_TORSION {
		key := Ed25519PublicKey(*new(curve.CompressedEdwardsY).SetEdwardsPoint(new(curve.EdwardsPoint).Add(curve.ED25519_BASEPOINT_POINT, torsion)))
		for _, commitment := range listSmallOrderEncodings(t) {
			challenge := computeChallenge(commitment, key, message)
			requireEd25519Verdict(t, Ed25519Check{key, message, newSignature(commitment, challenge)}, true)
		}
		commitment := [32]byte{1}
		unreduced := new(big.Int).Add(computeChallenge(commitment, key, message), ed25519Order)
		requireEd25519Verdict(t, Ed25519Check{key, message, newSignature(commitment, unreduced)}, false)
	}
	requireEd25519Verdict(t, Ed25519Check{Key: Ed25519PublicKey{2}, Message: message}, false) // No point has y = 2.
}

var ed25519Order, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

func computeChallenge(commitment [32]byte, key Ed25519PublicKey, message []byte) *big.Int {
	digest := sha512.Sum512(slices.Concat(commitment[:], key[:], message))
	slices.Reverse(digest[:])
	return new(big.Int).Mod(new(big.Int).SetBytes(digest[:]), ed25519Order)
}

func newSignature(commitment [32]byte, scalar *big.Int) Ed25519Signature {
	encoded := scalar.FillBytes(make([]byte, 32))
	slices.Reverse(encoded)
	return Ed25519Signature(slices.Concat(commitment[:], encoded))
}

// A pairing ignores a component of G1's cofactor subgroup, so only the subgroup check refuses this signature.
func TestBLSSignatureOutsideTheSubgroupIsRefusedAloneAndInABatch(t *testing.T) {
	privateKeys, keys := newBLSKeys(t, 1)
	message := []byte("message")
	valid := BLSCheck{keys, message, privateKeys[0].Sign(message)}
	cofactorPoint := new(gnark.G1Affine).FromJacobian(new(gnark.GeneratePointNotInG1(fp.NewElement(4))))
	altered, err := AggregateBLS([]BLSSignature{valid.Signature, cofactorPoint.RawBytes()})
	if err != nil || altered == valid.Signature {
		t.Fatalf("adding a cofactor component changed nothing: %v", err)
	}
	if invalid := (BLSCheck{keys, message, altered}); VerifyBLS(invalid) || VerifyBLS(valid, invalid) || VerifyBLS(invalid, valid) {
		t.Error("signature outside the subgroup is accepted")
	}
}

func TestBLSKeysThatSumToInfinityAreRefused(t *testing.T) {
	privateKeys, keys := newBLSKeys(t, 1)
	negatedKey := privateKeys[0].GetPublicKey()
	negatedKey[0] ^= 0x20 // The sign flag.
	negated, err := negatedKey.Decompress()
	if err != nil {
		t.Fatal(err)
	}
	valid := BLSCheck{keys, nil, privateKeys[0].Sign(nil)}
	for _, signature := range []BLSSignature{{0x40}, {}, valid.Signature} {
		if invalid := (BLSCheck{[]BLSVerificationKey{keys[0], negated}, nil, signature}); VerifyBLS(invalid) || VerifyBLS(valid, invalid) {
			t.Errorf("signature %x is accepted for a key sum of infinity", signature)
		}
	}
}

// Equal points take the doubling path of the addition.
func TestBLSAggregationOfManyEqualPointsVerifies(t *testing.T) {
	privateKeys, keys := newBLSKeys(t, 2)
	for _, repeatCount := range []int{2, 383, 384, 2048} {
		sum, err := AggregateBLS(slices.Repeat(signAll(privateKeys, nil), repeatCount))
		if err != nil || !VerifyBLS(BLSCheck{slices.Repeat(keys, repeatCount), nil, sum}) {
			t.Errorf("aggregate of %d signatures is refused: %v", 2*repeatCount, err)
		}
	}
}
