package index

import (
	"os"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newStoreWithoutHistory returns a store that has the commits without their blocks, so that an index cannot backfill.
func (f *fixture) newStoreWithoutHistory() *store.Store {
	log := chaintest.Must(store.Open(crashfs.New(), "data", store.Options{}))
	for height := range f.GetHeight() {
		requireNoError(f.t, log.ResetTip(*chaintest.Must(f.config.Store.ReadCommit(height + 1))))
	}
	return log
}

// reopenWithoutHistory gives the index such a store, and returns the full one.
func (f *fixture) reopenWithoutHistory(scope Scope) (fullStore *store.Store) {
	fullStore = f.config.Store
	f.reopenIndex(func() { f.config.Scope, f.config.Store = scope, f.newStoreWithoutHistory() })
	return fullStore
}

// requireLastHeights checks the end of each firm's coverage, and all answers.
func (f *fixture) requireLastHeights(expected map[types.FirmID]types.Height) {
	f.t.Helper()
	for firm, last := range expected {
		if _, covered, err := f.index.FindReferences(f.t.Context(), firm, nil); err != nil || covered != (store.Range{First: min(1, last), Last: last}) {
			f.t.Fatalf("firm %d has coverage %v and error %v, expected heights up to %d", firm, covered, err, last)
		}
	}
	requireNoError(f.t, f.compareReferences())
}

func TestAddedFirmIsBackfilledWhileTheOthersKeepTheirCoverage(t *testing.T) {
	f := newFixture(t, Scope{ExtraFirms: []types.FirmID{0, 1}})
	f.commitHeights(10)
	f.requireComplete()
	fullStore := f.reopenWithoutHistory(Scope{ExtraFirms: []types.FirmID{0, 1, 2}})
	f.requireLastHeights(map[types.FirmID]types.Height{0: 10, 1: 10, 2: 0})
	f.reopenWithoutHistory(Scope{ExtraFirms: []types.FirmID{0, 2, 3}})
	f.requireLastHeights(map[types.FirmID]types.Height{0: 10, 2: 0, 3: 0})
	if coverage := f.index.GetCoverage(); coverage != (store.Range{}) {
		t.Fatalf("the coverage of all firms is %v before the backfill", coverage)
	}
	f.reopenIndex(func() { f.config.Store = fullStore })
	f.commitHeights(5)
	f.requireComplete()

	// Firm 1 has missed heights 11 to 15, and keeps the earlier ones.
	f.reopenWithoutHistory(Scope{AllFirms: true})
	f.requireLastHeights(map[types.FirmID]types.Height{0: 15, 1: 10, 2: 15, 3: 15})
	f.reopenIndex(func() { f.config.Store = fullStore })
	f.requireComplete()
}

func TestDatabaseKeepsTheFirmsThatAreNowAssignedToAnotherNode(t *testing.T) {
	// This node of firm 2 is assigned the indexes of 2 and 3.
	scope := Scope{Node: &types.IndexNode{Firm: 2, SiblingNames: []string{"sibling"}}, KeepsStoredFirms: true}
	for scope.Node.IsAssigned(0) || scope.Node.IsAssigned(1) || !scope.Node.IsAssigned(3) {
		scope.Node.Name += "x"
	}
	f := newFixture(t, scope)
	if f.index.IndexesFirm(0) || f.index.IndexesFirm(1) {
		t.Fatal("a new database has a firm that is assigned to another node")
	}
	f.reopenIndex(func() {
		requireNoError(t, os.RemoveAll(f.config.Directory))
		f.config.Scope = Scope{ExtraFirms: []types.FirmID{0, 1, 2}}
	})
	f.commitHeights(10)
	f.requireComplete()

	fullStore := f.reopenWithoutHistory(scope)
	f.requireLastHeights(map[types.FirmID]types.Height{0: 10, 1: 10, 2: 10, 3: 0})
	f.reopenIndex(func() { f.config.Store = fullStore })
	f.requireComplete()
	f.requireLastHeights(map[types.FirmID]types.Height{0: 10, 1: 10, 2: 10, 3: 10})
}

func TestCoverageStartsAtHeight1WhileHeightsThatACrashLostAreIndexedAgain(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.commitHeights(5)
	f.requireComplete()
	f.reopenIndex(func() { f.commitHeights(40) })
	for range 10 {
		f.commitHeights(1)
		if heights := f.index.getCoverage().heights; !slices.Equal(heights, store.RangeSet{{First: 1, Last: heights[0].Last}}) {
			t.Fatalf("indexed heights are %v, expected one range from 1", heights)
		}
	}
	f.requireComplete()
}
