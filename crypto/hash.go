// Package crypto wraps the primitives that Zuvaro uses: SHA-256, Merkle trees, Ed25519 and BLS12-381.
package crypto

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"unsafe"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/multihash"
)

// HashSize is the length of a Hash in bytes.
const HashSize = sha256.Size

// Hash is a SHA-256 digest.
type Hash [HashSize]byte

// HashBytes returns the SHA-256 digest of data.
func HashBytes(data []byte) Hash { return sha256.Sum256(data) }

// HashTagged returns SHA-256(tag || 0x00 || data). The tag separates the hashes of different structures.
func HashTagged(tag string, data []byte) Hash {
	buffer := make([]byte, 0, 384)
	buffer = append(append(buffer, tag...), 0)
	return sha256.Sum256(append(buffer, data...))
}

// HashMessages sets digests[i] to the SHA-256 digest of messages[i], without allocating. With AVX-512 it hashes 16 messages
// of any lengths at once. digests overlaps no message.
func HashMessages(digests []Hash, messages [][]byte) {
	multihash.HashMessages256(viewAsArrays(digests), messages)
}

// viewAsArrays reinterprets hashes as their underlying array type without copying.
func viewAsArrays(hashes []Hash) [][HashSize]byte {
	return unsafe.Slice((*[HashSize]byte)(unsafe.SliceData(hashes)), len(hashes)) //nolint:gosec // Identical layouts.
}

// IsZero reports whether every byte of the hash is zero.
func (h Hash) IsZero() bool { return h == Hash{} }

// String returns the hash in lower-case hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return DecodeHex(h[:], text) }

// DecodeHex fills destination from lower-case hexadecimal text of exactly the matching length.
func DecodeHex(destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("expected %d hexadecimal digits, got %d", 2*len(destination), len(text))
	}
	if bytes.ContainsAny(text, "ABCDEF") {
		return fmt.Errorf("hexadecimal text %q is not lower-case", text)
	}
	_, err := hex.Decode(destination, text)
	return err
}
