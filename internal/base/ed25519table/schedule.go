package ed25519table

import "math/bits"

const (
	laneCount     = 8
	stepsPerPlane = keyCombCount + baseCombCount
	stepCount     = planeCount * stepsPerPlane
	// prefetchDistance is the number of steps by which the assembly loads entries ahead.
	prefetchDistance = 4
)

// step selects the entry that each lane adds, or subtracts if its bit of negatedLanes is set.
type step struct {
	entries      [laneCount]*entry
	negatedLanes uint64
}

// schedule has the steps of each plane, from the highest. The assembly only prefetches those after stepCount.
type schedule [stepCount + prefetchDistance]step

// recodeScalar returns the digits of value, which is below L, or of value + L if it is even. Byte j of word i holds
// the digits 8i to 8i+7 of plane j, and a bit of 1 means +1.
func recodeScalar(value *scalar) (digits [4]uint64) {
	var words [5]uint64
	var carry uint64
	evenMask := value[0]&1 - 1
	for index := range digits {
		words[index], carry = bits.Add64(value[index], groupOrder[index]&evenMask, carry)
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

// setLanes makes lane i sum to [responses[i]]B - [challenges[i]]A of the key of tables[i], apart from a point of small order.
func (s *schedule) setLanes(tables []*Table, responses, challenges *[laneCount]scalar) {
	// Byte j of an element becomes negatedLanes of that step of plane j.
	var negatedLanes [stepsPerPlane]uint64
	for lane, table := range tables {
		lane &= laneCount - 1
		keyDigits, baseDigits := recodeScalar(&challenges[lane]), recodeScalar(&responses[lane])
		keyEntries, baseEntries := (*[keyEntryCount]entry)(table.keyEntries), (*[baseEntryCount]entry)(table.baseEntries)
		for comb := range keyCombCount {
			signs := getSigns(keyDigits[comb])
			negatedLanes[comb] |= signs << lane
			indexes, entries := keyDigits[comb]^signs*0xff, (*[1 << (keyToothCount - 1)]entry)(keyEntries[comb<<(keyToothCount-1):])
			for index := stepCount - stepsPerPlane + comb; index >= 0; index, indexes = index-stepsPerPlane, indexes>>8 {
				s[index].entries[lane] = &entries[indexes&0x7f]
			}
		}
		for comb := range baseCombCount {
			signs := getSigns(baseDigits[2*comb+1])
			negatedLanes[keyCombCount+comb] |= signs << lane
			low, high := baseDigits[2*comb]^signs*0xff, baseDigits[2*comb+1]^signs*0xff
			entries := (*[1 << (baseToothCount - 1)]entry)(baseEntries[comb<<(baseToothCount-1):])
			for index := stepCount - baseCombCount + comb; index >= 0; index, low, high = index-stepsPerPlane, low>>8, high>>8 {
				s[index].entries[lane] = &entries[high&0x7f<<8|low&0xff]
			}
		}
	}
	for offset, lanes := range negatedLanes {
		for index := stepCount - stepsPerPlane + offset; index >= 0; index, lanes = index-stepsPerPlane, lanes>>8 {
			s[index].negatedLanes = lanes & 0xff
		}
	}
}

// getSigns returns 1 in each byte of digits whose last tooth is -1. The entry of the opposite digits is then subtracted.
func getSigns(digits uint64) uint64 { return ^digits >> 7 & 0x0101010101010101 }

// fillIdleLanes gives the lanes from first to end-1 the entries of lane 0, since the assembly reads them.
func (s *schedule) fillIdleLanes(first, end int) {
	for lane := first; lane < end; lane++ {
		for index := range stepCount {
			s[index].entries[lane] = s[index].entries[0]
		}
	}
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
