package crypto

import (
	"slices"
	"unsafe"

	"github.com/prysmaticlabs/gohashtree"
)

// maxPairsPerCall bounds the time for which the assembly, which cannot be preempted, delays the garbage collector.
const maxPairsPerCall = 1024

func hashPairs(parents, children []Hash) {
	for chunk := range slices.Chunk(parents, maxPairsPerCall) {
		gohashtree.HashChunks(viewAsArrays(chunk), viewAsArrays(children[:2*len(chunk)]))
		children = children[2*len(chunk):]
	}
}

// viewAsArrays reinterprets hashes as their underlying array type without copying.
func viewAsArrays(hashes []Hash) [][HashSize]byte {
	return unsafe.Slice((*[HashSize]byte)(unsafe.SliceData(hashes)), len(hashes)) //nolint:gosec // Identical layouts.
}
