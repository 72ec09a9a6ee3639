package statements

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestTableReturnsSortedEntriesOfAccountsAndChangesOfAnySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	accounts := []types.AccountID{0, math.MaxUint64}
	for range 500 {
		accounts = append(accounts, types.AccountID(random.Uint64()>>random.IntN(64)))
	}
	var b buffer
	for index := range uint32(5000) {
		b.entries = append(b.entries, entry{accounts[random.IntN(1+random.IntN(len(accounts)))], int64(random.Uint64()) >> random.IntN(64), index / 100, index * 1000})
	}
	expected := slices.SortedStableFunc(slices.Values(b.entries), func(left, right entry) int { return cmp.Compare(left.account, right.account) })
	if b.sortEntries(); !slices.Equal(b.entries, expected) {
		t.Fatal("the entries differ from those of a stable sort")
	}
	var output bytes.Buffer
	writer := &tableWriter{output: &output, pageBytes: 100, baseHeight: 7}
	groupEntries(b.entries, writer.baseHeight, writer.addPosting)
	written, sums := writer.endTable(), map[types.AccountID]int64{}
	c := written.openCursor(bytes.NewReader(output.Bytes()), key{})
	for c.advance() {
		if sum, err := written.sumChangesBefore(c.source, c.key); sum != sums[c.account] || err != nil {
			t.Fatalf("the changes before %v are %d (error: %v), expected %d", c.key, sum, err, sums[c.account])
		}
		for _, index := range c.decodeIndexes() {
			next := expected[0]
			if c.key != (key{next.account, 7 + types.Height(next.heightOffset)}) || index != next.index {
				t.Fatalf("the posting %v has index %d, expected %+v", c.key, index, next)
			}
			expected, sums[c.account] = expected[1:], sums[c.account]+next.change
		}
	}
	if c.err != nil || len(expected) > 0 {
		t.Errorf("the table lacks %d entries (error: %v)", len(expected), c.err)
	}
}
