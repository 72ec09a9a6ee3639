//go:build !amd64

package crypto

import "crypto/sha256"

// hashPairs uses the standard library, because the NEON routines of both hashtree libraries write outside their
// stack frames' local variables. See journal/portable-sdk.md.
func hashPairs(parents, children []Hash) {
	var pair [2 * HashSize]byte
	for index := range parents {
		copy(pair[:], children[2*index][:])
		copy(pair[HashSize:], children[2*index+1][:])
		parents[index] = sha256.Sum256(pair[:])
	}
}
