package ed25519table

import (
	"encoding/binary"
	"math/bits"
)

const (
	laneCount     = 8
	stepsPerPlane = keyCombCount + baseCombCount
	stepCount     = planeCount * stepsPerPlane
	// prefetchDistance is the number of steps by which the assembly loads entries ahead.
	prefetchDistance = 4
)

// groupOrder is L, from the lowest word.
var groupOrder = [4]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// step selects the entry that each lane adds, or subtracts if its bit of negatedLanes is set.
type step struct {
	entries      [laneCount]*entry
	negatedLanes uint64
}

// schedule has the steps of each plane, from the highest. The assembly only prefetches those after stepCount.
type schedule [stepCount + prefetchDistance]step

// recodeScalar returns the digits of scalar, which is below L, or of scalar + L if it is even. Byte j of word i holds
// the digits 8i to 8i+7 of plane j, and a bit of 1 means +1.
func recodeScalar(scalar *[32]byte) (digits [4]uint64) {
	var words [5]uint64
	var carry uint64
	evenMask := uint64(scalar[0]&1) - 1
	for index := range digits {
		words[index], carry = bits.Add64(binary.LittleEndian.Uint64(scalar[8*index:]), groupOrder[index]&evenMask, carry)
	}
	words[4] = 1 // The sum of (2*b[i] - 1) * 2^i is an odd value v for b = (v + 2^256 - 1) / 2.
	for index := range digits {
		word := words[index]>>1 | words[index+1]<<63
		// These three exchanges transpose the word as a matrix of 8 by 8 bits.
		word = exchangeBits(word, 0x00aa00aa00aa00aa, 7)
		word = exchangeBits(word, 0x0000cccc0000cccc, 14)
		digits[index] = exchangeBits(word, 0x00000000f0f0f0f0, 28)
	}
	return digits
}

// exchangeBits swaps the bits of word at mask with those at mask << distance.
func exchangeBits(word, mask uint64, distance uint) uint64 {
	difference := (word ^ word>>distance) & mask
	return word ^ difference ^ difference<<distance
}

// setLane makes lane sum to [response]B - [challenge]A, apart from a point of small order. Its bits of negatedLanes are 0.
func (s *schedule) setLane(lane int, table *Table, response, challenge *[32]byte) {
	keyDigits, baseDigits := recodeScalar(challenge), recodeScalar(response)
	keyEntries := (*[keyEntryCount]entry)(table.keyEntries)
	baseEntries := (*[baseEntryCount]entry)(table.baseEntries)
	lane &= laneCount - 1
	for plane := range planeCount {
		steps, shift := s[(planeCount-1-plane)*stepsPerPlane:][:stepsPerPlane], 8*plane
		for comb := range keyCombCount {
			index, sign := splitDigits(keyDigits[comb]>>shift&0xff, keyToothCount)
			steps[comb].entries[lane] = &keyEntries[comb<<(keyToothCount-1)|index]
			steps[comb].negatedLanes |= sign << lane
		}
		for comb := range baseCombCount {
			index, sign := splitDigits(baseDigits[2*comb]>>shift&0xff|baseDigits[2*comb+1]>>shift&0xff<<8, baseToothCount)
			steps[keyCombCount+comb].entries[lane] = &baseEntries[comb<<(baseToothCount-1)|index]
			steps[keyCombCount+comb].negatedLanes |= sign << lane
		}
	}
}

// fillIdleLanes gives the lanes from first to end-1 the entries of lane 0, since the assembly reads them.
func (s *schedule) fillIdleLanes(first, end int) {
	for lane := first; lane < end; lane++ {
		for index := range stepCount {
			s[index].entries[lane] = s[index].entries[0]
		}
	}
}

// splitDigits returns the index of the entry for toothCount digits, and a sign of 1 if that entry must be subtracted.
func splitDigits(digits uint64, toothCount uint) (index int, sign uint64) {
	sign = digits>>(toothCount-1) ^ 1
	return int((digits ^ -sign) & (1<<(toothCount-1) - 1)), sign
}

// accumulator is a point in extended coordinates for each of its lanes.
type accumulator interface {
	getLaneCount() int
	setIdentity()
	// addEntries runs the first stepsPerPlane of steps. It takes their lanes from firstLane, a multiple of its lane count.
	addEntries(steps *[stepsPerPlane + prefetchDistance]step, firstLane int)
	doublePoint()
	// getPoints returns the first len(points) lanes.
	getPoints(points []projectivePoint)
}

// sumEntries sets points to the sums of the lanes from firstLane.
func (s *schedule) sumEntries(sum accumulator, firstLane int, points []projectivePoint) {
	sum.setIdentity()
	for first := 0; first < stepCount; first += stepsPerPlane {
		if first > 0 {
			sum.doublePoint()
		}
		sum.addEntries((*[stepsPerPlane + prefetchDistance]step)(s[first:]), firstLane)
	}
	sum.getPoints(points)
}
