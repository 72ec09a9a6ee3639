package crypto

import (
	"crypto"
	"crypto/rand"
	"crypto/sha512"
	"encoding/hex"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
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
	seed Seed
	// scalar and noncePrefix are the expanded seed, which the library would compute again for each signature.
	scalar      scalar.Scalar
	noncePrefix [32]byte
	publicKey   Ed25519PublicKey
	// external replaces seed, scalar and noncePrefix for a key from NewExternalEd25519Key.
	external crypto.Signer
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
	expanded := sha512.Sum512(seed[:])
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64
	key := &Ed25519PrivateKey{seed: seed, noncePrefix: [32]byte(expanded[32:])}
	_, _ = key.scalar.SetBytesModOrder(expanded[:32]) // It fails only for another length.
	key.publicKey = multiplyBasepoint(&key.scalar)
	return key
}

// multiplyBasepoint takes constant time.
func multiplyBasepoint(factor *scalar.Scalar) (product [32]byte) {
	(*curve.CompressedEdwardsY)(&product).SetEdwardsPoint(new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor))
	return product
}

// GetSeed returns the secret seed of the key.
func (k *Ed25519PrivateKey) GetSeed() Seed {
	k.requireSeed()
	return k.seed
}

// GetPublicKey returns the public key.
func (k *Ed25519PrivateKey) GetPublicKey() Ed25519PublicKey { return k.publicKey }

// Sign signs message as in RFC 8032.
func (k *Ed25519PrivateKey) Sign(message []byte) Ed25519Signature {
	return k.signWithNoise(nil, message)
}

// SignRandomized returns a signature of message that differs in every call. It is an ordinary Ed25519 signature whose
// nonce also depends on the operating system's random source.
func (k *Ed25519PrivateKey) SignRandomized(message []byte) Ed25519Signature {
	noise := GenerateSeed()
	return k.signWithNoise(noise[:], message)
}

// signWithNoise hashes noise before the secret prefix, so that even a known noise never repeats the nonce of another message.
func (k *Ed25519PrivateKey) signWithNoise(noise, message []byte) (signature Ed25519Signature) {
	k.requireSeed()
	nonce := hashToScalar(noise, k.noncePrefix[:], message)
	commitment := multiplyBasepoint(&nonce)
	response := hashToScalar(commitment[:], k.publicKey[:], message)
	copy(signature[:], commitment[:])
	_ = response.Add(response.Mul(&response, &k.scalar), &nonce).ToBytes(signature[len(commitment):]) // It fails only for another length.
	return signature
}

func hashToScalar(first, second, message []byte) (result scalar.Scalar) {
	digest := sha512.Sum512(append(append(append(make([]byte, 0, 256), first...), second...), message...))
	_, _ = result.SetBytesModOrderWide(digest[:]) // It fails only for another length.
	return result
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
