package ed25519table

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func requireLibraryResidue(t *testing.T, digest *[64]byte) {
	t.Helper()
	expected := decodeScalar((*[32]byte)(must(new(edwards25519.Scalar).SetUniformBytes(digest[:])).Bytes()))
	if actual := reduceDigest(digest); actual != expected {
		t.Fatalf("digest %x is reduced to %x, expected %x", *digest, actual, expected)
	}
}

func TestReduceDigestAgreesWithTheLibraryOnExtremeWords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		var digest [64]byte
		for offset := 0; offset < len(digest); offset += 8 {
			words := [...]uint64{0, 1, 1<<60 - 1, 1 << 60, math.MaxUint64, random.Uint64()}
			binary.LittleEndian.PutUint64(digest[offset:], words[random.IntN(len(words))])
		}
		requireLibraryResidue(t, &digest)
	}
}

// Only a residue within 2^192 below L takes the final addition, which no real digest reaches.
func TestReduceDigestAgreesWithTheLibraryNearMultiplesOfTheGroupOrder(t *testing.T) {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	for factorBits := range uint(260) {
		for offsetBits := uint(0); offsetBits < 200; offsetBits += 7 {
			for sign := range int64(3) {
				value := new(big.Int).Lsh(order, factorBits)
				var digest [64]byte
				slices.Reverse(value.Add(value, new(big.Int).Lsh(big.NewInt(sign-1), offsetBits)).FillBytes(digest[:]))
				requireLibraryResidue(t, &digest)
			}
		}
	}
}
