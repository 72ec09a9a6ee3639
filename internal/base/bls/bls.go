// Package bls selects the library behind the BLS12-381 signatures of package crypto. The default is pure Go, so that a
// program that imports the SDK needs no C compiler and survives go mod vendor. See journal/portable-sdk.md.
package bls

// Signature is an uncompressed point of G1.
type Signature = [96]byte

// Library implements the minimal-signature-size ciphersuite. All implementations accept and return the same bytes.
type Library interface {
	// DeriveKey is KeyGen of the BLS signature draft, version 4, with empty key information.
	DeriveKey(seed []byte) PrivateKey
	// DecompressKey returns nil unless compressed is a point of the subgroup of G2 other than infinity.
	DecompressKey(compressed [96]byte) PublicKey
	// Aggregate adds count signatures. invalidIndex is that of the first that is no finite point on the curve, or -1.
	Aggregate(count int, getSignature func(index int) *Signature) (sum Signature, invalidIndex int)
	// Verify reports whether all checks are valid. It refuses a signature outside the subgroup, and keys that sum to infinity.
	Verify(domain []byte, checks []Check) bool
}

// PrivateKey is a scalar.
type PrivateKey interface {
	GetPublicKey() PublicKey
	Sign(message, domain []byte) Signature
}

// PublicKey is a point of G2 in the representation of its Library.
type PublicKey interface{ Compress() []byte }

// Check is one aggregate signature of Keys, which is not empty, over Message.
type Check struct {
	Keys      []PublicKey
	Message   []byte
	Signature Signature
}

// FlagBits are the bits of a point's first byte that mark compression, infinity and the sign.
const FlagBits = 0xe0

// RandomWeightBits is the length of the weights that keep invalid signatures of a batch from cancelling.
const RandomWeightBits = 64

// Selected is the library of this program. Only the initialization of package native changes it.
var Selected Library = Portable{}
