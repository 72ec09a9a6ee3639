package crypto

import (
	"bytes"
	"crypto/ed25519"
	"testing"
)

func TestEd25519SigningAgreesWithTheStandardLibrary(t *testing.T) {
	for index := range 100 {
		seed, message := Seed(HashBytes([]byte{byte(index)})), bytes.Repeat([]byte{byte(index)}, 3*index)
		key, reference := NewEd25519PrivateKey(seed), ed25519.NewKeyFromSeed(seed[:])
		if key.GetSeed() != seed || key.GetPublicKey() != Ed25519PublicKey(reference[32:]) || key.Sign(message) != Ed25519Signature(ed25519.Sign(reference, message)) {
			t.Fatalf("seed %x: the key or the signature differs from the standard library's", seed)
		}
		first, second := key.SignRandomized(message), key.SignRandomized(message)
		if first == second || !ed25519.Verify(reference.Public().(ed25519.PublicKey), message, first[:]) {
			t.Fatalf("seed %x: randomized signatures are equal or invalid", seed)
		}
	}
}

// Two signatures with one commitment would reveal the key.
func TestEd25519NonceDependsOnKeyAndMessageEvenIfTheNoiseRepeats(t *testing.T) {
	noise, commitments := make([]byte, 32), map[[32]byte]bool{}
	for _, key := range []*Ed25519PrivateKey{NewEd25519PrivateKey(Seed{1}), NewEd25519PrivateKey(Seed{2})} {
		for _, message := range [][]byte{nil, noise} {
			for _, signature := range []Ed25519Signature{key.Sign(message), key.signWithNoise(noise, message)} {
				commitments[[32]byte(signature[:])] = true
			}
		}
	}
	if len(commitments) != 8 {
		t.Errorf("8 signatures have %d distinct commitments", len(commitments))
	}
}

func BenchmarkEd25519SignRandomized(b *testing.B) {
	key, message := NewEd25519PrivateKey(Seed{1}), make([]byte, 80)
	for b.Loop() {
		key.SignRandomized(message)
	}
}
