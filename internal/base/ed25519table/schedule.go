package ed25519table

import "math/bits"

const (
	laneCount        = 8
	maxStepsPerPlane = smallCombCount + baseCombCount
	// prefetchDistance is the number of steps by which the assembly loads entries ahead.
	prefetchDistance = 4
)

// step selects the entry that each lane adds, or subtracts if its bit of negatedLanes is set.
type step struct {
	entries      [laneCount]*entry
	negatedLanes uint64
}

// schedule has stepsPerPlane steps for each plane, from the highest. The assembly only prefetches those after them.
type schedule struct {
	steps         [planeCount*maxStepsPerPlane + prefetchDistance]step
	stepsPerPlane int
	// loadedSum keeps the compiler from removing the loads of loadFirstEntries.
	loadedSum byte
}

// recodeScalar returns the digits of value, which is below L, or of value + L if it is even. Bit i of word j is
// digit i of plane j, and 1 means +1.
func recodeScalar(value *scalar) (planes [planeCount]uint64) {
	var words [5]uint64
	var carry uint64
	evenMask := value[0]&1 - 1
	for index := range value {
		words[index], carry = bits.Add64(value[index], groupOrder[index]&evenMask, carry)
	}
	words[4] = 1 // The sum of (2*b[i] - 1) * 2^i is an odd value v for b = (v + 2^256 - 1) / 2.
	for index := range value {
		word := words[index]>>1 | words[index+1]<<63
		// These four exchanges move bit 4i+j to 16j+i.
		word = exchangeBits(word, 0x0a0a0a0a0a0a0a0a, 3)
		word = exchangeBits(word, 0x00cc00cc00cc00cc, 6)
		word = exchangeBits(word, 0x0000f0f00000f0f0, 12)
		word = exchangeBits(word, 0x00000000ff00ff00, 24)
		for plane := range planes {
			planes[plane] |= word >> (16 * plane) & 0xffff << (16 * index)
		}
	}
	return planes
}

// exchangeBits swaps the bits of word at mask with those at mask << distance.
func exchangeBits(word, mask uint64, distance uint) uint64 {
	difference := (word ^ word>>distance) & mask
	return word ^ difference ^ difference<<distance
}

// setLanes makes lane i sum to [responses[i]]B - [challenges[i]]A of the key of tables[i], apart from a point of small order.
func (s *schedule) setLanes(tables []*Table, responses, challenges *[laneCount]scalar) {
	s.stepsPerPlane = 0
	for _, table := range tables {
		s.stepsPerPlane = max(s.stepsPerPlane, baseCombCount+len(table.keyCombs))
	}
	for index := range planeCount * s.stepsPerPlane {
		s.steps[index].negatedLanes = 0
	}
	for lane, table := range tables {
		s.selectEntries(lane, 0, table.baseCombs, recodeScalar(&responses[lane]))
		s.selectEntries(lane, baseCombCount, table.keyCombs, recodeScalar(&challenges[lane]))
		for offset := baseCombCount + len(table.keyCombs); offset < s.stepsPerPlane; offset++ {
			for rank := range planeCount {
				s.steps[rank*s.stepsPerPlane+offset].entries[lane] = &identityEntry
			}
		}
	}
	s.loadFirstEntries(len(tables))
}

// loadFirstEntries overlaps the cache misses of the steps that the assembly cannot prefetch.
func (s *schedule) loadFirstEntries(busyLaneCount int) {
	var sum byte
	for index := range prefetchDistance {
		for _, selected := range s.steps[index].entries[:busyLaneCount] {
			sum += selected[0][0] + selected[2][31]
		}
	}
	s.loadedSum = sum
}

// selectEntries sets lane in the steps of each plane from firstOffset, one for each of combs.
func (s *schedule) selectEntries(lane, firstOffset int, combs []comb, planes [planeCount]uint64) {
	lane &= laneCount - 1
	for offset := range combs {
		entries, firstDigit, lastTooth := combs[offset].entries, combs[offset].firstDigit&63, (combs[offset].toothCount-1)&63
		for plane, index := planeCount-1, firstOffset+offset; plane >= 0; plane, index = plane-1, index+s.stepsPerPlane {
			// If the last tooth is -1, the entry of the opposite digits is subtracted.
			digits := planes[plane] >> firstDigit
			isNegated, target := ^digits>>lastTooth&1, &s.steps[index]
			target.entries[lane] = &entries[(digits^-isNegated)&uint64(len(entries)-1)]
			target.negatedLanes |= isNegated << lane
		}
	}
}

// fillIdleLanes gives the lanes from first to end-1 the entries of lane 0, since the assembly reads them.
func (s *schedule) fillIdleLanes(first, end int) {
	for lane := first; lane < end; lane++ {
		for index := range planeCount * s.stepsPerPlane {
			s.steps[index].entries[lane] = s.steps[index].entries[0]
		}
	}
}

// accumulator is a point in extended coordinates for each of its lanes.
type accumulator interface {
	getLaneCount() int
	setIdentity()
	// addEntries runs steps, which has the spare capacity prefetchDistance, and leaves t undefined. It takes their lanes
	// from firstLane, a multiple of its lane count.
	addEntries(steps []step, firstLane int)
	// doublePoint does not read t.
	doublePoint()
	// getPoints returns the first len(points) lanes.
	getPoints(points []projectivePoint)
}

// sumEntries sets points to the sums of the lanes from firstLane.
func (s *schedule) sumEntries(sum accumulator, firstLane int, points []projectivePoint) {
	sum.setIdentity()
	for rank := range planeCount {
		if rank > 0 {
			sum.doublePoint()
		}
		sum.addEntries(s.steps[rank*s.stepsPerPlane:][:s.stepsPerPlane], firstLane)
	}
	sum.getPoints(points)
}
