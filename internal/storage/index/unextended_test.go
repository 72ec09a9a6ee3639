package index

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func getPaymentQueries(references ...string) (queries []types.ReferenceQuery) {
	for _, reference := range references {
		queries = append(queries, new(chaintest.NewTransfer(0, 1, 1, reference)).GetReferenceQuery())
	}
	return queries
}

// payWithEarlierRelease leaves an index that cannot add the extended spelling of reference, and returns the store with its block.
func (f *fixture) payWithEarlierRelease(reference string) (fullStore *store.Store) {
	f.commitHeights(1, f.SignTransfers(0, f.GetHeight(), chaintest.NewTransfer(0, 1, 1, reference)))
	f.commitHeights(10 - int(f.GetHeight()))
	f.waitForCoverage(1)
	f.reopenIndex(func() {
		f.writeVersion1Index(reference)
		fullStore, f.config.Store = f.config.Store, f.newStoreWithoutHistory()
	})
	return fullStore
}

func TestBlockDecidesWhetherAKeyWithoutAnApostropheIsALookalike(t *testing.T) {
	for reference, expected := range map[string]types.Position{"O´Brien": {Height: 1}, "OBrien": {}} {
		f := newFixture(t, Scope{AllFirms: true})
		fullStore, positions := f.payWithEarlierRelease(reference), make([]types.Position, 1)
		search := unextendedSearch{0, getPaymentQueries("O'Brien"), store.RangeSet{{First: 1, Last: 10}}, map[types.Position][]int{}}
		chaintest.Must(f.index.useDatabase(0, func() error { return search.findCandidates(t.Context(), f.index) }))
		if err := search.fillPositions(t.Context(), fullStore.GetFullHistory(), positions); err != nil || positions[0] != expected {
			t.Errorf("the use of %q answers with %v and error %v, expected %v", reference, positions[0], err, expected)
		}
	}
}

func TestOnlyHashedFormsAreUnsearchableUntilTheirKeysAreAdded(t *testing.T) {
	longReference := "Ł" + strings.Repeat("x", 61)
	for _, test := range []struct {
		used, queried string
		expected      types.Height
	}{{"Łódź", "Lodz", 0}, {longReference, "Lodz", 10}, {"Łódź", longReference, 10}} {
		f, queries := newFixture(t, Scope{AllFirms: true}), getPaymentQueries(test.queried)
		fullStore := f.payWithEarlierRelease(test.used)
		if height := f.index.GetLastUnsearchableHeight(0, queries); height != test.expected {
			t.Errorf("the last unsearchable height is %d for %v", height, test)
		}
		f.reopenIndex(func() { f.config.Store = fullStore })
		waitUntil(t, "every height is searchable", func() bool { return f.index.GetLastUnsearchableHeight(0, queries) == 0 })
	}
}

func BenchmarkFindReferencesWithoutExtendedKeys(b *testing.B) {
	const batchSize = 1000
	f, references := newFixture(b, Scope{AllFirms: true}), make([]string, 91*batchSize)
	for index := range references {
		references[index] = fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, index)))
	}
	for range 9 {
		var batches []*types.Batch
		for ; len(batches) < 10; references = references[batchSize:] {
			var transfers []types.Transfer
			for _, reference := range references[:batchSize] {
				transfers = append(transfers, chaintest.NewTransfer(0, 1, 1, reference))
			}
			batches = append(batches, f.SignTransfers(0, f.GetHeight(), transfers...))
		}
		f.commitHeights(1, batches...)
	}
	queries := getPaymentQueries(references...)
	findReferences := func(b *testing.B) {
		for b.Loop() {
			_, _, err := f.index.FindReferences(b.Context(), 0, queries)
			requireNoError(b, err)
		}
	}
	f.waitForCoverage(1)
	f.reopenIndex(func() {})
	b.Run("extended", findReferences)
	f.payWithEarlierRelease("Łódź")
	b.Run("unextended", findReferences)
}
