// Package multihash computes many independent SHA-2 digests at once, with AVX-512, AVX2 or the SHA extension where the processor has
// them. Every function returns what the standard library does. See journal/multi-buffer-hashing.md.
package multihash

//go:generate sh -c "go run generate.go >sha2_amd64.s"

import (
	"crypto/sha256"
	"crypto/sha512"
)

// HashMessages256 sets digests[i] to the SHA-256 of messages[i]. digests overlaps no message.
func HashMessages256(digests [][sha256.Size]byte, messages [][]byte) {
	laneLimit := hashInLanes256(digests[:len(messages)], messages)
	for index, message := range messages {
		if len(message) > laneLimit {
			digests[index] = sha256.Sum256(message)
		}
	}
}

// HashMessages512 sets digests[i] to the SHA-512 of messages[i]. digests overlaps no message.
func HashMessages512(digests [][sha512.Size]byte, messages [][]byte) {
	laneLimit := hashInLanes512(digests[:len(messages)], messages)
	for index, message := range messages {
		if len(message) > laneLimit {
			digests[index] = sha512.Sum512(message)
		}
	}
}
