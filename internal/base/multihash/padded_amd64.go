package multihash

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"math"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

// This file has the paths without AVX-512, whose kernels take whole blocks.

const (
	paddedMessageBytes = 256
	// maxBytesPerCall bounds the time for which compressTwo, which cannot be preempted, delays the garbage collector.
	maxBytesPerCall = 64 << 10
)

var (
	// hasSHA needs another library, since package cpu does not report that extension.
	hasSHA  = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3)
	hasAVX2 = cpu.X86.HasAVX2

	// initialState is that of SHA-256, in the byte order of a digest.
	initialState = [32]byte([]byte("\x6a\x09\xe6\x67\xbb\x67\xae\x85\x3c\x6e\xf3\x72\xa5\x4f\xf5\x3a\x51\x0e\x52\x7f\x9b\x05\x68\x8c\x1f\x83\xd9\xab\x5b\xe0\xcd\x19"))
)

// paddedMessage holds a short message, or the end of a long one, with its padding.
type paddedMessage [paddedMessageBytes]byte

// compressTwo updates two states of SHA-256, which have the byte order of a digest. They may be the same, if the blocks are.
//
//go:noescape
func compressTwo(firstState, secondState *[32]byte, first, second *byte, blockCount int)

//go:noescape
func hashFourPadded(digests *[4][64]byte, messages *[4]paddedMessage, blockCount int)

// getPaddedLength returns length plus the padding byte and the length field, in whole blocks.
func getPaddedLength(length, blockBytes int) int {
	return (length + blockBytes/8 + blockBytes) &^ (blockBytes - 1)
}

// setSuffix stores suffix, which ends a message of messageLength bytes, with padding up to paddedLength.
func (p *paddedMessage) setSuffix(suffix []byte, messageLength, paddedLength int) {
	for offset := len(suffix) &^ 63; offset < paddedLength; offset += 64 {
		*(*[64]byte)(p[offset:]) = [64]byte{}
	}
	p[copy(p[:], suffix)] = 0x80
	binary.BigEndian.PutUint64(p[paddedLength-8:], 8*uint64(messageLength))
}

// stream is a message that one lane of compressTwo hashes: its whole blocks in place, and then its padded suffix.
type stream struct {
	index  int
	blocks []byte
	suffix paddedMessage
	// The bytes of suffix from suffixOffset to suffixEnd remain.
	suffixOffset, suffixEnd int
}

func (s *stream) setMessage(message []byte, index int) {
	s.index, s.blocks = index, message[:len(message)&^(sha256.BlockSize-1)]
	s.suffixOffset, s.suffixEnd = 0, getPaddedLength(len(message)-len(s.blocks), sha256.BlockSize)
	s.suffix.setSuffix(message[len(s.blocks):], len(message), s.suffixEnd)
}

func (s *stream) isFinished() bool { return s.suffixOffset == s.suffixEnd }

func (s *stream) peekBlocks() []byte {
	if len(s.blocks) > 0 {
		return s.blocks
	}
	return s.suffix[s.suffixOffset:s.suffixEnd]
}

func (s *stream) skipBytes(byteCount int) {
	if len(s.blocks) > 0 {
		s.blocks = s.blocks[byteCount:]
	} else {
		s.suffixOffset += byteCount
	}
}

// compressStreams runs until one of first and second, which may be the same, is finished.
func compressStreams(digests [][32]byte, first, second *stream) {
	for !first.isFinished() && !second.isFinished() {
		firstBlocks, secondBlocks := first.peekBlocks(), second.peekBlocks()
		byteCount := min(len(firstBlocks), len(secondBlocks), maxBytesPerCall)
		compressTwo(&digests[first.index], &digests[second.index], &firstBlocks[0], &secondBlocks[0], byteCount/sha256.BlockSize)
		if first.skipBytes(byteCount); second != first {
			second.skipBytes(byteCount)
		}
	}
}

// hashTwoAtATime hashes all messages with the SHA extension, whose latency one message alone cannot hide.
func hashTwoAtATime(digests [][32]byte, messages [][]byte) (laneLimit int) {
	var first, second paddedMessage
	var streams [2]stream
	idle, busy := &streams[0], &streams[1]
	for index := range digests {
		digests[index] = initialState
	}
	for index := 0; index < len(messages); index++ {
		// Most calls have short messages of similar lengths, which one call of the kernel finishes.
		message, length := messages[index], getPaddedLength(len(messages[index]), sha256.BlockSize)
		if next := index + 1; length <= paddedMessageBytes && next < len(messages) && getPaddedLength(len(messages[next]), sha256.BlockSize) == length {
			first.setSuffix(message, len(message), length)
			second.setSuffix(messages[next], len(messages[next]), length)
			compressTwo(&digests[index], &digests[next], &first[0], &second[0], length/sha256.BlockSize)
			index = next
			continue
		}
		idle.setMessage(message, index)
		if compressStreams(digests, idle, busy); !idle.isFinished() {
			idle, busy = busy, idle
		}
	}
	compressStreams(digests, busy, busy)
	return math.MaxInt
}

// hashFourAtATime hashes the messages that fit a paddedMessage, each together with three others of its block count.
func hashFourAtATime(digests [][64]byte, messages [][]byte) (laneLimit int) {
	const maxLength = paddedMessageBytes - sha512.BlockSize/8 - 1
	var padded [4]paddedMessage
	var laneDigests [4][64]byte
	for blockCount := 1; blockCount <= paddedMessageBytes/sha512.BlockSize; blockCount++ {
		indexes := make([]int, 0, len(padded))
		for index, message := range messages {
			if getPaddedLength(len(message), sha512.BlockSize) == blockCount*sha512.BlockSize {
				padded[len(indexes)].setSuffix(message, len(message), blockCount*sha512.BlockSize)
				indexes = append(indexes, index)
			}
			if len(indexes) == len(padded) || (index == len(messages)-1 && len(indexes) == len(padded)-1) {
				hashFourPadded(&laneDigests, &padded, blockCount)
				for lane, hashed := range indexes {
					digests[hashed] = laneDigests[lane]
				}
				indexes = indexes[:0]
			}
		}
		for _, index := range indexes {
			digests[index] = sha512.Sum512(messages[index])
		}
	}
	return maxLength
}
