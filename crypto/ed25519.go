package crypto

import (
	"crypto/rand"
	"encoding/hex"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// Ed25519PublicKey identifies a firm key, an auditor key or a node.
type Ed25519PublicKey [ed25519.PublicKeySize]byte

// Ed25519Signature is an Ed25519 signature.
type Ed25519Signature [ed25519.SignatureSize]byte

// Seed is the 32 secret bytes from which a private key is derived.
type Seed [32]byte

// Ed25519PrivateKey signs batches, credentials and block parts.
type Ed25519PrivateKey struct {
	key ed25519.PrivateKey
}

// expandedKeyCacheSize bounds the cache of decompressed public keys, about 1.5 kB each.
const expandedKeyCacheSize = 1024

var (
	// These are the ZIP-215 rules, under which batch and single verification accept the same signatures,
	// without AllowSmallOrderA: anyone can sign for such a key, and 32 zero bytes are one.
	verifyOptions = &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true, AllowNonCanonicalA: true, AllowNonCanonicalR: true}}
	keyCache      = cache.NewVerifier(cache.NewLRUCache(expandedKeyCacheSize))
)

// GenerateSeed returns a seed from the operating system's random source.
func GenerateSeed() Seed {
	var seed Seed
	_, _ = rand.Read(seed[:]) // Documented never to fail.
	return seed
}

// NewEd25519PrivateKey derives a key from seed.
func NewEd25519PrivateKey(seed Seed) *Ed25519PrivateKey {
	return &Ed25519PrivateKey{key: ed25519.NewKeyFromSeed(seed[:])}
}

// GetSeed returns the secret seed of the key.
func (k *Ed25519PrivateKey) GetSeed() Seed { return Seed(k.key.Seed()) }

// GetPublicKey returns the public key.
func (k *Ed25519PrivateKey) GetPublicKey() Ed25519PublicKey {
	return Ed25519PublicKey(k.key[ed25519.SeedSize:])
}

// Sign signs message.
func (k *Ed25519PrivateKey) Sign(message []byte) Ed25519Signature {
	return Ed25519Signature(ed25519.Sign(k.key, message))
}

// SignRandomized returns a signature of message that differs in every call. It is an ordinary Ed25519 signature whose
// nonce also depends on the operating system's random source.
func (k *Ed25519PrivateKey) SignRandomized(message []byte) Ed25519Signature {
	signature, err := k.key.Sign(rand.Reader, message, &ed25519.Options{AddedRandomness: true})
	if err != nil {
		panic(err) // The options are valid, and rand.Reader is documented never to fail.
	}
	return Ed25519Signature(signature)
}

// String keeps the secret out of logs.
func (k *Ed25519PrivateKey) String() string {
	return "Ed25519PrivateKey(" + k.GetPublicKey().String() + ")"
}

// Verify checks signature under the ZIP-215 rules, and fails if the key has small order.
func (k Ed25519PublicKey) Verify(message []byte, signature Ed25519Signature) bool {
	return registry.verifyCheck(&Ed25519Check{Key: k, Message: message, Signature: signature})
}

func (c *Ed25519Check) verifyWithoutTable() bool {
	return keyCache.VerifyWithOptions(c.Key[:], c.Message, c.Signature[:], verifyOptions)
}

// HasSmallOrder reports whether the key is one of the eight points for which signing needs no secret.
func (k Ed25519PublicKey) HasSmallOrder() bool {
	point, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&k))
	return err == nil && point.IsSmallOrder()
}

// String returns the key in lower-case hexadecimal.
func (k Ed25519PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k Ed25519PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Ed25519PublicKey) UnmarshalText(text []byte) error { return DecodeHex(k[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (s Ed25519Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Ed25519Signature) UnmarshalText(text []byte) error { return DecodeHex(s[:], text) }
