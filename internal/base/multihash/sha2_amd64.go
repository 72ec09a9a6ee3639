package multihash

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/prysmaticlabs/gohashtree"
	"golang.org/x/sys/cpu"
)

const (
	maxLaneCount = 16
	// maxLaneBytes keeps the bit length of a message within 32 bits.
	maxLaneBytes = 1 << 28
	// With fewer busy lanes than these, hashing one message at a time is faster.
	minBusyLanes256, minBusyLanes512, minBusyPairLanes = 7, 2, 8
	// maxPairsPerCall bounds the time for which gohashtree's assembly, which cannot be preempted, delays the garbage collector.
	maxPairsPerCall = 1024
)

// hasAVX512 is false under GODEBUG=cpu.avx512f=off.
var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// laneSet holds one message in each lane. The assembly reads its layout from go_asm.h.
type laneSet struct {
	state    [8][64]byte //nolint:unused // Only the assembly uses it.
	digests  [8 * 64]byte
	messages [maxLaneCount]*byte
	// offsets counts the bytes, padding included, that each lane has compressed.
	offsets, lengths [maxLaneCount]int32
}

// compressLanes256 compresses the next block of each lane, and reads no byte outside its message. It returns a bit for each
// lane whose last block that was, and whose digest it wrote. The bits and digests of idle lanes mean nothing.
//
//go:noescape
func compressLanes256(set *laneSet) (finishedLanes uint32)

// compressLanes512 is compressLanes256 for SHA-512 and 8 lanes.
//
//go:noescape
func compressLanes512(set *laneSet) (finishedLanes uint32)

//go:noescape
func hashPairLanes(parents *[maxLaneCount][32]byte, children *[2 * maxLaneCount][32]byte)

// HashPairs sets parents[i] to SHA-256(children[2i] || children[2i+1]). Both may start at the same address.
func HashPairs(parents, children [][32]byte) {
	if hasAVX512 {
		for ; len(parents) >= maxLaneCount; parents, children = parents[maxLaneCount:], children[2*maxLaneCount:] {
			hashPairLanes((*[maxLaneCount][32]byte)(parents), (*[2 * maxLaneCount][32]byte)(children))
		}
		if len(parents) >= minBusyPairLanes {
			var nodes [2 * maxLaneCount][32]byte
			copy(nodes[:], children[:2*len(parents)])
			hashPairLanes((*[maxLaneCount][32]byte)(nodes[:]), &nodes)
			copy(parents, nodes[:])
			return
		}
	}
	for chunk := range slices.Chunk(parents, maxPairsPerCall) {
		gohashtree.HashChunks(chunk, children[:2*len(chunk)])
		children = children[2*len(chunk):]
	}
}

func hashInLanes256(digests [][32]byte, messages [][]byte) (laneLimit int) {
	if laneLimit = hashInLanes(digests, messages, minBusyLanes256); laneLimit < 0 && hasSHA {
		return hashTwoAtATime(digests, messages)
	}
	return laneLimit
}

func hashInLanes512(digests [][64]byte, messages [][]byte) (laneLimit int) {
	if !hasAVX512 && hasAVX2 {
		return hashFourAtATime(digests, messages)
	}
	return hashInLanes(digests, messages, minBusyLanes512)
}

// hashInLanes hashes the messages of at most laneLimit bytes. A longer one would run with fewer than minBusyLanes lanes busy.
func hashInLanes[Digest [32]byte | [64]byte](digests []Digest, messages [][]byte, minBusyLanes int) (laneLimit int) {
	if !hasAVX512 || len(messages) < minBusyLanes {
		return -1
	}
	for _, message := range messages {
		laneLimit += len(message) + 64 // The padding makes even an empty message a block.
	}
	laneLimit = min(laneLimit/minBusyLanes, maxLaneBytes)
	var set laneSet
	var messageIndexes [maxLaneCount]int
	laneDigests := unsafe.Slice((*Digest)(unsafe.Pointer(&set.digests)), len(set.digests)/len(digests[0]))
	for lane := range set.messages {
		set.messages[lane] = &idleMessage // A masked load from nil reads nothing either, but takes hundreds of cycles.
	}
	allLanes := uint32(1)<<len(laneDigests) - 1
	for idleLanes, next := allLanes, 0; ; {
		for ; idleLanes != 0 && next < len(messages); next++ {
			if message := messages[next]; len(message) <= laneLimit {
				lane := bits.TrailingZeros32(idleLanes) % maxLaneCount
				set.messages[lane], set.offsets[lane], set.lengths[lane] = unsafe.SliceData(message), 0, int32(len(message))
				messageIndexes[lane], idleLanes = next, idleLanes&(idleLanes-1)
			}
		}
		if idleLanes == allLanes {
			return laneLimit
		}
		var finishedLanes uint32
		if len(laneDigests) == maxLaneCount {
			finishedLanes = compressLanes256(&set)
		} else {
			finishedLanes = compressLanes512(&set)
		}
		for lanes := finishedLanes & allLanes &^ idleLanes; lanes != 0; lanes &= lanes - 1 {
			lane := bits.TrailingZeros32(lanes)
			digests[messageIndexes[lane]] = laneDigests[lane]
		}
		idleLanes |= finishedLanes & allLanes
	}
}

var idleMessage byte
