package crypto

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func newValidChecks(checkCount, keyCount int) []Ed25519Check {
	keys := make([]*Ed25519PrivateKey, keyCount)
	for index := range keys {
		keys[index] = NewEd25519PrivateKey(Seed{byte(index), byte(index >> 8)})
	}
	checks := make([]Ed25519Check, checkCount)
	for index := range checks {
		key, message := keys[index%keyCount], fmt.Appendf(nil, "%080d", index)
		checks[index] = Ed25519Check{Key: key.GetPublicKey(), Message: message, Signature: key.Sign(message)}
	}
	return checks
}

// A wrong sum would not change any verdict, because single verification follows it.
func TestSumOfValidSignaturesIsValid(t *testing.T) {
	for _, checkCount := range []int{1, 2, 150, 200, 600, 1100} { // The library changes its algorithm at 190, 500 and 800 points.
		for _, keyCount := range []int{1, 7, checkCount} {
			if terms, malformedIndexes := decodeTerms(newValidChecks(checkCount, keyCount)); malformedIndexes != nil || !isSumValid(terms) {
				t.Errorf("the sum of %d signatures of %d keys is refused; malformed indexes are %v", checkCount, keyCount, malformedIndexes)
			}
		}
	}
}

func TestBatchVerificationEqualsSingleVerification(t *testing.T) {
	random, smallOrderEncodings := rand.New(rand.NewPCG(1, 2)), listSmallOrderEncodings(t)
	validChecks := newValidChecks(900, 5)
	registries := newRegistries(validChecks[:4]) // The fifth key has no table.
	corruptions := []func(*Ed25519Check){
		func(check *Ed25519Check) { check.Signature[random.IntN(64)] ^= 1 << random.IntN(8) },
		func(check *Ed25519Check) { check.Signature[63] |= 0x80 },
		func(check *Ed25519Check) { check.Key[random.IntN(32)] ^= 1 << random.IntN(8) },
		func(check *Ed25519Check) { check.Key = validChecks[random.IntN(5)].Key },
		func(check *Ed25519Check) { check.Key = smallOrderEncodings[random.IntN(len(smallOrderEncodings))] },
		func(check *Ed25519Check) {
			copy(check.Signature[:], smallOrderEncodings[random.IntN(len(smallOrderEncodings))][:])
		},
		func(check *Ed25519Check) { check.Message = check.Message[1:] },
	}
	for _, checkCount := range []int{0, 1, 2, retryChunkSize, retryChunkSize + 1, 200, 900} {
		for _, corruptionCount := range []int{0, 1, 1, 1, 3, checkCount} {
			checks := slices.Clone(validChecks[:checkCount])
			for range min(corruptionCount, checkCount) {
				corruptions[random.IntN(len(corruptions))](&checks[random.IntN(checkCount)])
			}
			var expectedIndexes []int
			for index, check := range checks {
				if !check.verifyWithoutTable() {
					expectedIndexes = append(expectedIndexes, index)
				}
			}
			for name, registry := range registries {
				if invalidIndexes := registry.verifyChecks(checks); !slices.Equal(invalidIndexes, expectedIndexes) {
					t.Errorf("%s, %d checks: invalid indexes are %v, expected %v", name, checkCount, invalidIndexes, expectedIndexes)
				}
			}
		}
	}
}

// With equal weights, the errors of these two signatures of one key would cancel in the sum.
func TestBatchVerificationRefusesErrorsThatCancel(t *testing.T) {
	for _, checkCount := range []int{2, 300} {
		checks := newValidChecks(checkCount, 1)
		for index, offset := range []*scalar.Scalar{scalar.One(), scalar.New().Neg(scalar.One())} {
			encoded := checks[index].Signature[32:]
			response, err := scalar.NewFromCanonicalBytes(encoded)
			if err != nil || response.Add(response, offset).ToBytes(encoded) != nil {
				t.Fatalf("cannot change the response of signature %d: %v", index, err)
			}
		}
		if invalidIndexes := VerifyEd25519Batch(checks); !slices.Equal(invalidIndexes, []int{0, 1}) {
			t.Errorf("%d checks: invalid indexes are %v, expected [0 1]", checkCount, invalidIndexes)
		}
	}
}

func BenchmarkVerifyEd25519Batch(b *testing.B) {
	const keyCount, checkCount = 240, 4096
	valid := newValidChecks(checkCount, keyCount)
	invalid, registries := slices.Clone(valid), newRegistries(valid[:keyCount])
	for index := range invalid {
		invalid[index].Message = make([]byte, len(valid[index].Message))
	}
	for _, name := range slices.Sorted(maps.Keys(registries)) {
		for _, size := range []struct{ checkCount, invalidCount int }{{1, 0}, {2, 0}, {8, 0}, {32, 0}, {256, 0}, {4096, 0}, {256, 256}} {
			b.Run(fmt.Sprintf("%s/signatures=%d/invalid=%d", name, size.checkCount, size.invalidCount), func(b *testing.B) {
				checks := valid
				if size.invalidCount > 0 {
					checks = invalid
				}
				for first := 0; b.Loop(); first = (first + size.checkCount) % checkCount {
					if invalidIndexes := registries[name].verifyChecks(checks[first:][:size.checkCount]); len(invalidIndexes) != size.invalidCount {
						b.Fatalf("%d signatures are refused", len(invalidIndexes))
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*size.checkCount), "ns/signature")
			})
		}
	}
}
