package ledger

import (
	"math/bits"
	"math/rand/v2"
)

// tableSeeds key the hash of every in-memory table, so that nobody can choose account ids or
// references that collide. The layout of a table never affects a result.
var tableSeeds = [2]uint64{rand.Uint64(), rand.Uint64() | 1} // The runtime seeds this generator (ChaCha8) from the system.

// mixBits returns the keyed table hash of value.
func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value^tableSeeds[0], tableSeeds[1])
	return (high ^ low) * 0x9e3779b97f4a7c15
}

// selectSlot maps the high bits of hash to an index below slotCount.
func selectSlot(hash uint64, slotCount int) int {
	index, _ := bits.Mul64(hash, uint64(slotCount))
	return int(index)
}

func getNextSlot(index, slotCount int) int {
	if index+1 == slotCount {
		return 0
	}
	return index + 1
}

// resizeArray returns array with the given length, which is at least its current one.
func resizeArray[T any](array []T, length int) []T {
	if length <= cap(array) {
		return array[:length]
	}
	resized := make([]T, length, length+length/16)
	copy(resized, array)
	return resized
}

// resetBuffer returns an empty slice with room for count elements. It reuses buffer unless that is too
// small or far too large, because the first write to fresh memory costs more than the work on it.
func resetBuffer[T any](buffer []T, count int) []T {
	const maxExcessFactor, minExcessCount = 8, 1 << 12
	if count <= cap(buffer) && cap(buffer) <= maxExcessFactor*count+minExcessCount {
		return buffer[:0]
	}
	return make([]T, 0, count+count/2)
}

// keepLoaded stops the compiler from removing the loads that produced its argument. The cache misses
// of a loop of independent loads overlap; prefetch instructions were slower (journal/ledger-state.md).
//
//go:noinline
func keepLoaded(uint32) {}

// toInteger returns 1 for true and 0 for false, without a branch that the processor could mispredict.
func toInteger(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
