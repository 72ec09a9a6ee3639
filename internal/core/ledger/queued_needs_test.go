package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestQueuedNeedsAgreeWithAListAfterEditsOfCopies(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawKey := func() indexKey { return indexKey{random.Uint64N(3), random.Uint64N(2048) << 53} }
	checkSum := func(needs queuedNeeds, keys []indexKey) {
		last, expected := drawKey(), wideAmount{}
		for _, key := range keys {
			if key.high == last.high && key.low <= last.low {
				expected = expected.add(wideAmount{low: key.low})
			}
		}
		if sum := needs.sumNeeds(types.AccountID(last.high), last.low); sum != expected {
			t.Fatalf("the needs up to %v among %d have the sum %v, expected %v", last, len(keys), sum, expected)
		}
	}
	var needs queuedNeeds
	var keys []indexKey
	for round := range 80 {
		sealed, sealedKeys, owner := needs, slices.Clone(keys), new(editor)
		for range 100 {
			if isRemoval := (random.IntN(10) == 0) == (round < 40); isRemoval && len(keys) > 0 {
				index := random.IntN(len(keys))
				needs.updateCount(owner, types.AccountID(keys[index].high), keys[index].low, -1)
				keys = slices.Delete(keys, index, index+1)
			} else {
				key := drawKey()
				needs.updateCount(owner, types.AccountID(key.high), key.low, 1)
				keys = append(keys, key)
			}
			checkSum(needs, keys)
		}
		needs.cacheSums()
		checkSum(sealed, sealedKeys)
	}
}
