package ledger

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// modelExecution is an open execution with the keys that it has used according to a map.
type modelExecution struct {
	overlay windowOverlay
	used    map[windowKey]types.Position
}

// Keys repeat across executions and heights, and any execution can win, also one that used no key.
func TestInterleavedExecutionsAgreeWithAMap(t *testing.T) {
	for seed := range uint64(12) {
		random, window := rand.New(rand.NewPCG(seed, 4)), newTestWindow()
		length, keys := 1+random.Uint64N(8), drawKeys(random, 50<<random.IntN(9))
		committed := map[windowKey]types.Position{}
		for height := types.Height(1); height < 100; height++ {
			if random.IntN(20) == 0 {
				raiseSequences(window, maxPendingSequence-min(window.getPendingSequence(), maxPendingSequence))
			}
			findCommitted := func(key *windowKey) (types.Position, bool) {
				position, isFound := committed[*key]
				return position, isFound && uint64(height-position.Height) <= length
			}
			executions := make([]modelExecution, 1+random.IntN(6))
			for index := range executions {
				executions[index] = modelExecution{windowOverlay{base: window}, map[windowKey]types.Position{}}
			}
			for step := range random.IntN(1 << random.IntN(14)) {
				key, execution := &keys[random.IntN(len(keys))], &executions[random.IntN(1+random.IntN(len(executions)))]
				expected, isCommitted := findCommitted(key)
				if position, isFound := window.findKey(key); isFound != isCommitted || (isFound && position != expected) {
					t.Fatalf("seed %d, height %d: key is found: %t, at %v; expected %t, at %v", seed, height, isFound, position, isCommitted, expected)
				}
				_, isOwn := execution.used[*key]
				execution.overlay.lockTable(1)
				isFree := (step%4 > 0 && execution.overlay.addUnrelatedKey(key, step)) || execution.overlay.useKey(key, step)
				execution.overlay.unlockTable()
				if isFree == (isOwn || isCommitted) {
					t.Fatalf("seed %d, height %d: key is free: %t, used by the execution: %t, committed: %t", seed, height, isFree, isOwn, isCommitted)
				}
				if isFree {
					execution.used[*key] = types.Position{Height: height, Index: uint32(step)}
				}
			}
			winner := &executions[random.IntN(len(executions))]
			commitOverlay(&winner.overlay, height, length)
			maps.Copy(committed, winner.used)
		}
	}
}
