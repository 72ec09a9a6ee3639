package ledger

import (
	"iter"
	"math/bits"
	"slices"
)

const (
	bucketSlotCount = 10
	// segmentBucketCount makes a segment 12 MiB.
	segmentBucketCount = 3 << 16
	// A doubling of the table starts at a load of splitPercent, and ends before the load of any segment
	// has risen by splitSpanPercent more.
	minSplitPercent, maxSplitPercent, splitSpanPercent = 52, 64, 16
)

// splitPercent differs between processes, so that validators do not take their page faults at the same height.
var splitPercent = minSplitPercent + int(tableSeeds[0]%(maxSplitPercent-minSplitPercent+1))

// windowBucket fills one cache line. A slot names an entry by its sequence number and is free once
// that entry has expired, so expiry never touches the table.
type windowBucket struct {
	tags [bucketSlotCount]uint16
	// overflowSequence is the newest entry that found the bucket full and moved on to the next one.
	overflowSequence uint32
	sequences        [bucketSlotCount]uint32
}

// windowTable maps a key to the sequence numbers of the entries that may have it. Sequence numbers below
// the oldestSequence of a call have expired. The table grows and shrinks by one segment at a time (linear
// hashing): the low bits of a key's tag select the segment, so a split reads no entry and moves no slot.
type windowTable struct {
	// segments have equal lengths. Only a single segment can be shorter than maxSegmentLength.
	segments         [][]windowBucket
	maxSegmentLength int
	// capacity is the number of slots that may be used.
	capacity int
}

func getKeyTag(hash uint64) uint16 { return uint16(hash >> 16) }

func roundDownToPowerOfTwo(value int) int { return 1 << (bits.Len(uint(value)) - 1) }

// findBucket returns the segment for a key's table hash, and the index of the first bucket to search.
func (t *windowTable) findBucket(hash uint64) (segment []windowBucket, index int) {
	base := roundDownToPowerOfTwo(len(t.segments))
	segmentIndex := int(getKeyTag(hash)) & (2*base - 1)
	segment = t.segments[segmentIndex-base*toInteger(segmentIndex >= len(t.segments))]
	return segment, selectSlot(hash, len(segment))
}

// prefetchBuckets brings into the cache the first two buckets that a search for each of hashes reads.
// It overwrites hashes.
func (t *windowTable) prefetchBuckets(hashes []uint64, oldestSequence uint32) {
	var buckets [prefetchRowCount]*windowBucket
	var loaded uint32
	for len(hashes) > 0 {
		run := takePrefix(&hashes, min(len(hashes), len(buckets)))
		for offset, hash := range run {
			segment, index := t.findBucket(hash)
			buckets[offset] = &segment[index]
		}
		for _, bucket := range buckets[:len(run)] {
			loaded += bucket.overflowSequence
		}
		overflowCount := 0
		for offset, bucket := range buckets[:len(run)] {
			run[overflowCount] = run[offset]
			overflowCount += toInteger(bucket.overflowSequence >= oldestSequence)
		}
		for _, hash := range run[:overflowCount] {
			segment, index := t.findBucket(hash)
			loaded += segment[getNextSlot(index, len(segment))].overflowSequence
		}
	}
	keepLoaded(loaded)
}

// findSequences iterates over the unexpired sequence numbers in the slots that have the tag of key.
func (t *windowTable) findSequences(key *windowKey, oldestSequence uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		hash := key.getTableHash()
		segment, index := t.findBucket(hash)
		for range segment {
			bucket := &segment[index]
			for slot, tag := range &bucket.tags {
				if tag == getKeyTag(hash) && bucket.sequences[slot] >= oldestSequence && !yield(bucket.sequences[slot]) {
					return
				}
			}
			if bucket.overflowSequence < oldestSequence {
				return
			}
			index = getNextSlot(index, len(segment))
		}
	}
}

func (t *windowTable) insertKey(key *windowKey, sequence, oldestSequence uint32) {
	hash := key.getTableHash()
	segment, index := t.findBucket(hash)
	insertSlot(segment, index, getKeyTag(hash), sequence, oldestSequence)
}

// insertNewTag is insertKey if no slot that findSequences reads has the tag of key. Otherwise it reports false.
func (t *windowTable) insertNewTag(key *windowKey, sequence, oldestSequence uint32) bool {
	hash := key.getTableHash()
	segment, first := t.findBucket(hash)
	for index := first; !segment[index].hasTag(getKeyTag(hash)); {
		if segment[index].overflowSequence < oldestSequence {
			insertSlot(segment, first, getKeyTag(hash), sequence, oldestSequence)
			return true
		}
		if index = getNextSlot(index, len(segment)); index == first {
			break
		}
	}
	return false
}

// hasTag reports whether a slot, expired or not, has tag. It compares four at once.
func (b *windowBucket) hasTag(tag uint16) bool {
	const lowBits, highBits = 0x0001_0001_0001_0001, 0x8000_8000_8000_8000
	pattern := uint64(tag) * lowBits
	first, second, third := joinTags((*[4]uint16)(b.tags[:]))^pattern, joinTags((*[4]uint16)(b.tags[4:]))^pattern, joinTags((*[4]uint16)(b.tags[6:]))^pattern
	return ((first-lowBits)&^first|(second-lowBits)&^second|(third-lowBits)&^third)&highBits != 0
}

// joinTags compiles to one load.
func joinTags(tags *[4]uint16) uint64 {
	return uint64(tags[0]) | uint64(tags[1])<<16 | uint64(tags[2])<<32 | uint64(tags[3])<<48
}

// insertSlot uses the first free slot from segment[index] on.
func insertSlot(segment []windowBucket, index int, tag uint16, sequence, oldestSequence uint32) {
	for ; ; index = getNextSlot(index, len(segment)) {
		bucket, freeSlots := &segment[index], 0
		for _, used := range &bucket.sequences {
			freeSlots = 2*freeSlots + toInteger(used < oldestSequence)
		}
		if freeSlots != 0 {
			slot := bucketSlotCount - bits.Len(uint(freeSlots))
			bucket.tags[slot], bucket.sequences[slot] = tag, sequence
			return
		}
		bucket.overflowSequence = max(bucket.overflowSequence, sequence)
	}
}

// insertEntries gives entries the sequence numbers from firstSequence on.
func (t *windowTable) insertEntries(entries entryList, firstSequence, oldestSequence uint32) {
	var hashes [prefetchRowCount]uint64
	for first := 0; first < entries.getCount(); first += len(hashes) {
		count := min(len(hashes), entries.getCount()-first)
		for offset := range count {
			hashes[offset] = entries.getKey(first + offset).getTableHash()
		}
		t.prefetchBuckets(hashes[:count], oldestSequence)
		for entry := first; entry < first+count; entry++ {
			t.insertKey(entries.getKey(entry), firstSequence+uint32(entry), oldestSequence)
		}
	}
}

// computeCapacity returns the capacity of segmentCount segments of segmentLength buckets.
func computeCapacity(segmentCount, segmentLength int) int {
	base := roundDownToPowerOfTwo(segmentCount)
	return segmentLength * bucketSlotCount * (base*splitPercent + (segmentCount-base)*splitSpanPercent) / 100
}

func (t *windowTable) setSegments(segments [][]windowBucket) {
	t.segments, t.capacity = segments, computeCapacity(len(segments), len(segments[0]))
}

// allocateSegments empties the table and gives it at least capacity. It takes all page faults now.
func (t *windowTable) allocateSegments(capacity int) {
	length := min(capacity*100/(minSplitPercent*bucketSlotCount)+1, t.maxSegmentLength)
	for t.segments, t.capacity = nil, -1; t.capacity < capacity; {
		segment := make([]windowBucket, length)
		clear(segment)
		t.setSegments(append(t.segments, segment))
	}
}

func (t *windowTable) canSplit() bool { return len(t.segments[0]) == t.maxSegmentLength }

// growSegments splits segments until the table has at least capacity. It needs canSplit.
func (t *windowTable) growSegments(capacity int) {
	for t.capacity < capacity {
		base := roundDownToPowerOfTwo(len(t.segments))
		low := t.segments[len(t.segments)-base]
		high := make([]windowBucket, len(low))
		for index := range low {
			high[index] = low[index]
			for slot, tag := range &low[index].tags {
				isHigh := uint32(toInteger(int(tag)&base != 0))
				low[index].sequences[slot] *= 1 - isHigh
				high[index].sequences[slot] *= isHigh
			}
		}
		t.setSegments(append(t.segments, high))
	}
}

// shrinkSegments undoes the last split if the table then still has capacity.
func (t *windowTable) shrinkSegments(capacity int, oldestSequence uint32) {
	last := len(t.segments) - 1
	if last == 0 || computeCapacity(last, t.maxSegmentLength) < capacity {
		return
	}
	low, high := t.segments[last-roundDownToPowerOfTwo(last)], t.segments[last]
	for index := range high {
		low[index].overflowSequence = max(low[index].overflowSequence, high[index].overflowSequence)
		for slot, sequence := range &high[index].sequences {
			if sequence >= oldestSequence {
				insertSlot(low, index, high[index].tags[slot], sequence, oldestSequence)
			}
		}
	}
	t.setSegments(slices.Delete(t.segments, last, last+1))
}

// lowerSequences subtracts offset from every sequence number, down to 0.
func (t *windowTable) lowerSequences(offset uint32) {
	for _, segment := range t.segments {
		for index := range segment {
			bucket := &segment[index]
			bucket.overflowSequence -= min(bucket.overflowSequence, offset)
			for slot, sequence := range &bucket.sequences {
				bucket.sequences[slot] -= min(sequence, offset)
			}
		}
	}
}
