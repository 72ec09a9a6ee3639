//go:build !amd64

package multihash

import "crypto/sha256"

// HashPairs sets parents[i] to SHA-256(children[2i] || children[2i+1]). It uses the standard library, because the NEON
// routines of both hashtree libraries write outside their stack frames' local variables. See journal/portable-sdk.md.
func HashPairs(parents, children [][sha256.Size]byte) {
	var pair [2 * sha256.Size]byte
	for index := range parents {
		copy(pair[:], children[2*index][:])
		copy(pair[sha256.Size:], children[2*index+1][:])
		parents[index] = sha256.Sum256(pair[:])
	}
}

func hashInLanes256([][32]byte, [][]byte) (laneLimit int) { return -1 }

func hashInLanes512([][64]byte, [][]byte) (laneLimit int) { return -1 }
