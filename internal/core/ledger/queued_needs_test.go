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

func TestNeedsAreSummedWhileQueuesGrowAndShrink(t *testing.T) {
	random, set, indexedCount := rand.New(rand.NewPCG(3, 4)), &InstructionSet{hasCycleQueues: true}, 0
	var queued []*Instruction
	for block := range 400 {
		set = set.beginEdit()
		for id := range types.AccountID(3) {
			account, maxNeed, expected := &accountRecord{id: id + 1, firm: types.FirmID(id)}, random.Uint64N(12), uint64(0)
			for _, instruction := range queued {
				if instruction.Legs[0].Debit == account.id && instruction.queue.need <= maxNeed {
					expected += instruction.queue.need
				}
			}
			if sum := set.sumNeeds(account, maxNeed); sum != (wideAmount{0, expected}) {
				t.Fatalf("block %d: the needs of account %d sum to %v, expected %d", block, account.id, sum, expected)
			}
			indexedCount += toInteger(set.needs.hasAccount(account.id))
		}
		for range 20 {
			if isGrowing := block%40 < 12; len(queued) > 0 && (random.IntN(4) == 0) == isGrowing {
				index := random.IntN(len(queued))
				set.updateQueueEntry(queued[index], -1, random.IntN(2) == 0)
				queued = slices.Delete(queued, index, index+1)
				continue
			}
			added, id := &Instruction{sequence: set.takeSequence(), queue: queuePosition{isQueued: true, need: random.Uint64N(10)}}, random.IntN(3)
			added.Kind, added.Firm = []InstructionKind{RowInstruction, CycleInstruction}[random.IntN(2)], types.FirmID(random.IntN(2))
			added.Legs = []Leg{{Transfer: types.Transfer{Debit: types.AccountID(id + 1)}, DebitFirm: types.FirmID(id)}}
			set.updateQueueEntry(added, 1, false)
			queued = append(queued, added)
		}
		set.seal()
	}
	if indexedCount < 100 || indexedCount > 1100 {
		t.Errorf("%d of 1200 sums came from needs, expected both kinds", indexedCount)
	}
}
