package native

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/bls"
)

// listEncodings returns valid, with each combination of flags, with each coordinate raised by the modulus, and with random bit errors.
func listEncodings(valid [96]byte, random *rand.Rand) [][96]byte {
	encodings := [][96]byte{valid, {95: 2}}
	for flags := range byte(8) {
		flagged := valid
		flagged[0] = flagged[0]&^bls.FlagBits | flags<<5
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

type outcome struct {
	key            string
	signature, sum bls.Signature
	invalidIndex   int
	isValid        [2]bool
}

func listOutcomes(library bls.Library, seed byte) []outcome {
	domain, message, random := []byte("domain"), bytes.Repeat([]byte{seed}, 9*int(seed)), rand.New(rand.NewPCG(uint64(seed), 0))
	key := library.DeriveKey(bytes.Repeat([]byte{seed}, 32))
	valid := bls.Check{Keys: []bls.PublicKey{key.GetPublicKey()}, Message: message, Signature: key.Sign(message, domain)}
	var negated, outsideSubgroup curve.G1Affine
	_, _ = negated.SetBytes(valid.Signature[:])
	outsideSubgroup.FromJacobian(new(curve.GeneratePointNotInG1(fp.NewElement(uint64(seed) + 1))))
	var outcomes []outcome
	for _, signature := range append(listEncodings(valid.Signature, random), negated.Neg(&negated).RawBytes(), outsideSubgroup.RawBytes()) {
		check := bls.Check{Keys: valid.Keys, Message: message, Signature: signature}
		result := outcome{signature: signature, isValid: [2]bool{library.Verify(domain, []bls.Check{check}), library.Verify(domain, []bls.Check{valid, check})}}
		result.sum, result.invalidIndex = library.Aggregate(2, func(index int) *bls.Signature { return []*bls.Signature{&valid.Signature, &signature}[index] })
		outcomes = append(outcomes, result)
	}
	for _, compressed := range listEncodings([96]byte(key.GetPublicKey().Compress()), random) {
		var result outcome
		if point := library.DecompressKey(compressed); point != nil {
			result.key = string(point.Compress())
		}
		outcomes = append(outcomes, result)
	}
	return outcomes
}

func TestLibrariesAcceptAndReturnTheSameBytes(t *testing.T) {
	for seed := range byte(24) {
		expected, actual := listOutcomes(Library{}, seed), listOutcomes(bls.Portable{}, seed)
		if expected[0].isValid != [2]bool{true, true} {
			t.Fatalf("seed %d: blst refuses its own signature", seed)
		}
		for index := range expected {
			if actual[index] != expected[index] {
				t.Fatalf("seed %d, input %d: the portable library gives %+v, and blst %+v", seed, index, actual[index], expected[index])
			}
		}
	}
}
