package referencetable

import (
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// pageOffsetBits follow the key in a packed pair, which counts pages from the start of a range.
	pageOffsetBits = 64 - keyBits
	pageOffsetMask = 1<<pageOffsetBits - 1
	minSlotCount   = 16
	prefetchCount  = 128
)

// slotMultiplier is secret, so that no firm can choose references whose slots collide.
var slotMultiplier = rand.Uint64() | 1

// recentSet indexes the pages from firstPage to the head of a log in memory. It is a hash table with linear probing,
// in which a slot is zero or a packed pair whose page offset counts from 1.
type recentSet struct {
	firstPage int64
	// startHash is the chain hash before firstPage.
	startHash types.Hash
	slots     []uint64
	count     int
}

func newRecentSet(firstPage int64, startHash types.Hash) *recentSet {
	return &recentSet{firstPage: firstPage, startHash: startHash, slots: make([]uint64, minSlotCount)}
}

func (s *recentSet) getHomeSlot(key uint64) uint64 {
	hash := key * slotMultiplier
	slot, _ := bits.Mul64((hash^hash>>32)*slotMultiplier, uint64(len(s.slots)))
	return slot
}

// addPairs adds packed pairs whose page offsets count from 0 at firstPage.
func (s *recentSet) addPairs(packedPairs []uint64, firstPage int64) {
	if neededCount := (s.count + len(packedPairs)) * 4 / 3; neededCount >= len(s.slots) {
		previous := s.slots
		s.slots, s.count = make([]uint64, 1<<bits.Len(uint(neededCount))), 0
		for _, value := range previous {
			if value != 0 {
				s.insertValue(value)
			}
		}
	}
	for run := range slices.Chunk(packedPairs, prefetchCount) {
		s.prefetchSlots(run, pageOffsetBits)
		for _, packed := range run {
			s.insertValue(packed + uint64(firstPage-s.firstPage) + 1)
		}
	}
}

func (s *recentSet) insertValue(value uint64) {
	for slot, mask := s.getHomeSlot(value>>pageOffsetBits), uint64(len(s.slots)-1); s.slots[slot] != value; slot = (slot + 1) & mask {
		if s.slots[slot] == 0 {
			s.slots[slot] = value
			s.count++
			return
		}
	}
}

// findPairs returns the pairs with any of keys.
func (s *recentSet) findPairs(keys []uint64) (matches []pair) {
	mask := uint64(len(s.slots) - 1)
	for run := range slices.Chunk(keys, prefetchCount) {
		s.prefetchSlots(run, 0)
		for _, key := range run {
			for slot := s.getHomeSlot(key); s.slots[slot] != 0; slot = (slot + 1) & mask {
				if value := s.slots[slot]; value>>pageOffsetBits == key {
					matches = append(matches, pair{key: key, page: uint64(s.firstPage) + value&pageOffsetMask - 1})
				}
			}
		}
	}
	return matches
}

// prefetchSlots loads the home slot of each value>>keyShift. No branch depends on a slot, so the cache misses overlap.
func (s *recentSet) prefetchSlots(values []uint64, keyShift uint) {
	var sum uint64
	for _, value := range values {
		sum += s.slots[s.getHomeSlot(value>>keyShift)]
	}
	runtime.KeepAlive(sum)
}
