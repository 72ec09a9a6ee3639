package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func appendTreeKey(key *treeKey, buffer []byte) []byte { return fmt.Append(buffer, *key) }

func compareTreeKeys(left, right treeKey) int {
	return cmp.Or(cmp.Compare(left.high, right.high), cmp.Compare(left.low, right.low))
}

func listTreeKeys(tree radixTree[treeKey], first treeKey) (keys []treeKey) {
	for _, value := range tree.getValuesFrom(first) {
		keys = append(keys, *value)
	}
	return keys
}

func TestRadixTreeIsAnOrderedMapWhoseCopiesAndRootIgnoreItsHistory(t *testing.T) {
	random, isPresent := rand.New(rand.NewPCG(1, 2)), map[treeKey]bool{}
	drawKey := func() treeKey {
		return treeKey{random.Uint64N(4) << (62 * random.UintN(2)), random.Uint64N(8) << (61 * random.UintN(2))}
	}
	var tree radixTree[treeKey]
	for range 500 {
		previous, previousKeys, editor := tree, listTreeKeys(tree, treeKey{}), new(treeEditor)
		for range random.IntN(10) {
			if key := drawKey(); isPresent[key] && random.IntN(4) > 0 {
				tree.deleteKey(editor, key)
				delete(isPresent, key)
			} else {
				tree.setValue(editor, key, &key)
				isPresent[key] = true
			}
			tree.getRoot(appendTreeKey)
		}
		keys, first := slices.SortedFunc(maps.Keys(isPresent), compareTreeKeys), drawKey()
		var rebuilt radixTree[treeKey]
		for index := range keys {
			rebuilt.setValue(editor, keys[index], &keys[index])
		}
		start, isFound := slices.BinarySearchFunc(keys, first, compareTreeKeys)
		if !slices.Equal(listTreeKeys(tree, first), keys[start:]) || (tree.findValue(first) != nil) != isFound {
			t.Fatalf("keys from %v are %v, expected %v", first, listTreeKeys(tree, first), keys[start:])
		}
		if !slices.Equal(listTreeKeys(previous, treeKey{}), previousKeys) || tree.getRoot(appendTreeKey) != rebuilt.getRoot(appendTreeKey) {
			t.Fatalf("an edit changed a copy, or the root of keys %v depends on their history", keys)
		}
	}
}

func TestSettledTradeIsRememberedUntilEachDebitedFirmHasReplacedIt(t *testing.T) {
	var set WaitingSet
	for number, holders := range [][]types.FirmID{{0, 1}, {0}, {0}, {0}, {1}, {1}} {
		set.addSettledTrade(trade{key: types.Hash{byte(number)}, holders: holders}, 2)
		if isRemembered := set.findTrade(types.Hash{}) != nil; isRemembered != (number < 5) {
			t.Errorf("after trade %d, the first is remembered: %t", number, isRemembered)
		}
	}
	if set.findTrade(types.Hash{1}) != nil {
		t.Error("firm 0 has 3 settled trades, expected 2")
	}
}

func TestWaitingSetWithARepeatedKeyIsMalformed(t *testing.T) {
	value := codec.AppendBool(nil, true)
	value = (&trade{holders: []types.FirmID{0}}).appendTo(value)
	empty := (&WaitingSet{lastSequence: 1}).appendTo(nil)
	for count, expected := range map[int]error{1: nil, 2: types.ErrMalformed} {
		if _, err := codec.Decode(slices.Insert(slices.Clone(empty), len(empty)-1, slices.Repeat(value, count)...), readWaitingSet); !errors.Is(err, expected) {
			t.Errorf("%d copies of a trade give error %v, expected %v", count, err, expected)
		}
	}
}
