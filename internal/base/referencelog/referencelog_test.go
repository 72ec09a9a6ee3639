package referencelog

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var testID = ID{Firm: 7}

// generateLog returns several pages with heights of every size, and with runs, repeats and jumps of the index.
func generateLog(seed uint64) (data []byte, digest Digest, entriesByHeight map[types.Height][]Entry) {
	random, entriesByHeight := rand.New(rand.NewPCG(seed, 0)), map[types.Height][]Entry{}
	for height := types.Height(1); len(data) < 3*PageSize; height += 1 + types.Height(random.Uint64N(1<<random.UintN(40))) {
		entries, index := make([]Entry, random.IntN(2<<random.IntN(12))), uint32(0)
		for offset := range entries {
			index = []uint32{index + 1, index + 1, index, random.Uint32()}[random.IntN(4)] &^ endBit
			entries[offset] = Entry{random.Uint64N(1 << FingerprintBits), index, uint16(random.IntN(1 << TagBits)), uint16(random.IntN(1 << TagBits))}
			if random.IntN(9) == 0 {
				entries[offset] = entries[offset].MarkAsEnd()
			}
		}
		data, digest = digest.AppendEntries(data, testID, height, entries)
		entriesByHeight[height] = entries
	}
	return data, digest, entriesByHeight
}

func TestPagesYieldTheirEntriesAndChainToTheDigest(t *testing.T) {
	for seed := range uint64(100) {
		data, digest, expected := generateLog(seed)
		actual, previous := map[types.Height][]Entry{}, Digest{}
		for page := range slices.Chunk(data, PageSize) {
			before, after, err := VisitFragments(testID, previous.Length, page, func(f Fragment) { actual[f.Height] = f.AppendEntries(actual[f.Height]) })
			if err != nil || before != previous {
				t.Fatalf("seed %d: the page at offset %d starts with %v, error = %v, expected %v", seed, previous.Length, before, err, previous)
			}
			previous = after
		}
		for height, entries := range expected {
			if !slices.Equal(actual[height], entries) || previous != digest {
				t.Fatalf("seed %d: height %d has %d entries and the log ends with %v, expected %d and %v", seed, height, len(actual[height]), previous, len(entries), digest)
			}
		}
	}
}

func TestNoOtherBytesLeadToTheSameDigest(t *testing.T) {
	data, _, _ := generateLog(1)
	page := data[PageSize : 2*PageSize]
	_, expected, _ := CheckPages(testID, PageSize, page)
	isAccepted := func(id ID, start int64, data []byte) bool {
		_, after, err := CheckPages(id, start, data)
		if err != nil && !errors.Is(err, ErrInvalid) {
			t.Errorf("error = %v, expected %v", err, ErrInvalid)
		}
		return err == nil && after.Hash == expected.Hash && after.Length%PageSize == 0
	}
	for offset := range page {
		changed := slices.Clone(page)
		if changed[offset] ^= 1 << (offset % 8); isAccepted(testID, PageSize, changed) || isAccepted(testID, PageSize, page[:offset]) {
			t.Fatalf("a page that is changed or cut at offset %d is accepted", offset)
		}
	}
	if !isAccepted(testID, PageSize, page) || isAccepted(testID, 0, page) || isAccepted(ID{Firm: 8}, PageSize, page) || isAccepted(ID{7, true}, PageSize, page) {
		t.Error("expected that a page is accepted exactly at its own offset of its own log")
	}
}
