package ledger

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOrderedIndexEqualsAMapAndKeepsItsEarlierVersions(t *testing.T) {
	const keyCount = 3000
	random, model := rand.New(rand.NewPCG(1, 1)), map[indexKey]uint64{}
	var index orderedIndex
	var versions []orderedIndex
	var versionEntries [][]indexEntry
	for round := range 60 {
		owner, deletePercent := new(editor), []int{10, 50, 100}[round/10%3]
		for range 2000 {
			key := indexKey{random.Uint64N(3), random.Uint64N(keyCount / 3)}
			if _, isPresent := model[key]; random.IntN(100) >= deletePercent {
				model[key] = 1 + random.Uint64N(1000)
				index.setValue(owner, key, model[key])
			} else if isPresent {
				delete(model, key)
				index.deleteKey(owner, key)
			}
		}
		var entries []indexEntry
		for _, key := range slices.SortedFunc(maps.Keys(model), func(left, right indexKey) int {
			return cmp.Or(cmp.Compare(left.high, right.high), cmp.Compare(left.low, right.low))
		}) {
			entries = append(entries, indexEntry{key, model[key]})
		}
		for range 200 {
			first, maxValue := indexKey{random.Uint64N(3), random.Uint64N(keyCount / 3)}, random.Uint64N(30)
			expected := slices.IndexFunc(entries, func(entry indexEntry) bool { return !entry.key.isLess(first) && entry.value <= maxValue })
			if found, isFound := index.findEntry(first, maxValue); isFound != (expected >= 0) || (isFound && found != entries[expected]) || index.getValue(first) != model[first] {
				t.Fatalf("round %d: findEntry(%v, %d) = %v, %t, expected the entry at index %d", round, first, maxValue, found, isFound, expected)
			}
		}
		versions, versionEntries = append(versions, index), append(versionEntries, entries)
	}
	for round, version := range versions {
		if !slices.Equal(slices.Collect(version.getEntriesFrom(indexKey{})), versionEntries[round]) {
			t.Errorf("the version of round %d has changed", round)
		}
	}
}

func TestRootOfTheInstructionTableDependsOnlyOnItsContent(t *testing.T) {
	random, model := rand.New(rand.NewPCG(2, 2)), map[uint64]*Instruction{}
	var table instructionTable
	for round := range 30 {
		owner, earlier, earlierRoot := new(editor), table, table.getRoot()
		for range 100 {
			sequence := firstSequence + random.Uint64N(40)<<(4*random.UintN(4))
			if delete(model, sequence); random.IntN(2) == 0 {
				model[sequence] = &Instruction{sequence: sequence, Deadline: types.Time(round)}
			}
			table.setInstruction(owner, sequence, model[sequence])
		}
		var rebuilt instructionTable
		for sequence, instruction := range model {
			rebuilt.setInstruction(owner, sequence, instruction.clone())
		}
		if table.getRoot() != rebuilt.getRoot() || table.getRoot() == earlierRoot || earlier.getRoot() != earlierRoot {
			t.Fatalf("round %d: the root is %s, expected %s; the earlier one is %s, expected %s", round, table.getRoot(), rebuilt.getRoot(), earlier.getRoot(), earlierRoot)
		}
		first := firstSequence + random.Uint64N(700)
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(sequence uint64) bool { return sequence < first })
		if !slices.EqualFunc(slices.Collect(table.getInstructionsFrom(first)), expected, func(instruction *Instruction, sequence uint64) bool { return instruction == model[sequence] }) {
			t.Fatalf("round %d: getInstructionsFrom(%d) does not yield %v", round, first, expected)
		}
	}
}
