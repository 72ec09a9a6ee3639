package index

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func waitUntil(t testing.TB, condition string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout before %s", condition)
		}
	}
}

// setFirms changes the scope of the running index, and waits until all of its coverage is that of the new scope.
func (f *fixture) setFirms(firms ...types.FirmID) {
	f.config.Scope = Scope{ExtraFirms: firms}
	f.index.SetScope(f.config.Scope)
	expected := f.config.Scope.getFirmSet(new(firmSet))
	waitUntil(f.t, "the scope has changed", func() bool { return *f.index.getCoverage().firms == *expected })
}

func (f *fixture) listAccounts() (accounts []types.Account) {
	for id := range types.AccountID(100) {
		if account, isFound := f.State.GetAccount(id); isFound {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// listChanges returns the sum of each account's entries, as the buckets of changeTable have it.
func (f *fixture) listChanges() (changes []int64) {
	for _, account := range f.listAccounts() {
		change, _, err := f.index.SumChanges(&account, store.Range{Last: bucketHeights - 1})
		requireNoError(f.t, err)
		changes = append(changes, change)
	}
	return changes
}

func TestRunningIndexFollowsItsScopeAndLosesNoCoverage(t *testing.T) {
	for name, knowsOwners := range map[string]bool{"owners are known": true, "the state is behind the store": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Scope{ExtraFirms: []types.FirmID{0}})
			f.reopenIndex(func() {
				f.config.retryInterval = time.Millisecond
				f.config.FindAccount = func(id types.AccountID) (types.Account, bool) {
					account, isFound := f.State.GetAccount(id)
					return account, isFound && knowsOwners
				}
			})
			f.commitHeights(10)
			f.requireComplete()
			f.setFirms(0, 1)
			f.commitHeights(5)
			f.requireComplete()

			fullStore := f.reopenWithoutHistory(f.config.Scope)
			f.setFirms(0, 1, 2)
			f.setFirms(1, 2, 3)
			f.requireLastHeights(map[types.FirmID]types.Height{1: 15, 2: 0, 3: 0})
			f.reopenIndex(func() { f.config.Store = fullStore })
			f.commitHeights(5)
			f.setFirms(0, 1, 2, 3)
			f.requireComplete()

			changes := f.listChanges()
			f.reopenIndex(func() { f.config.Directory = t.TempDir() })
			f.requireComplete()
			if expected := f.listChanges(); !slices.Equal(changes, expected) || slices.Max(expected) == 0 {
				t.Errorf("the changes are %v, and those of a new index %v", changes, expected)
			}
		})
	}
}

// writeVersion1Index replaces the closed database by one of an earlier release, in which firms 0 and 1 have heights 1 to 10,
// and the others 1 to 4. It has no keys for reference of firm 0 other than that of its folded form.
func (f *fixture) writeVersion1Index(reference string) {
	x := f.index
	firms, earlierFirms := x.firms.Load(), selectFirms(func(firm types.FirmID) bool { return firm < historygen.FirmCount/2 })
	value := store.RangeSet{{First: 1, Last: 4}}.AppendTo(store.RangeSet{{First: 1, Last: 10}}.AppendTo(x.computeIdentity(identityTagVersion1, firms[:])))
	monitor := newDatabaseMonitor(x.config.Logger)
	database := chaintest.Must(pebble.Open(x.getDatabasePath(), x.newDatabaseOptions(monitor, newFilterFiles(x.getDatabasePath(), x.fileSystem, monitor))))
	spelling, _ := lookalike.FindExtendedSpelling(reference)
	requireNoError(f.t, errors.Join(
		database.Set([]byte{scopeTable}, slices.Concat(firms[:], earlierFirms[:]), pebble.NoSync), database.Set([]byte{coverageTable}, value, pebble.NoSync),
		database.Delete(appendReferenceKey(nil, 0, spelling), pebble.NoSync), database.Flush(), database.Close(),
	))
}

func TestIndexOfAnEarlierReleaseKeepsItsCoverageWhileItGainsExtendedSpellings(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.commitHeights(1, f.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "Łódź"), chaintest.NewTransfer(0, 1, 1, "Soren")))
	f.commitHeights(9)
	requireUses := func(extendedHeight types.Height, expected ...types.Position) {
		t.Helper()
		waitUntil(t, "the extended height is reached", func() bool { return f.index.GetExtendedHeight(0) == extendedHeight })
		var queries []types.ReferenceQuery
		for _, transfer := range []types.Transfer{chaintest.NewTransfer(0, 1, 1, "Lodz"), chaintest.NewTransfer(0, 1, 1, "Søren"), chaintest.NewTransfer(0, 1, 2, "Lodz")} {
			queries = append(queries, transfer.GetReferenceQuery())
		}
		if positions, _, err := f.index.FindReferences(t.Context(), 0, queries); !slices.Equal(positions, expected) {
			t.Fatalf("the uses are at %v with error %v, expected %v", positions, err, expected)
		}
	}
	first, second, none := types.Position{Height: 1}, types.Position{Height: 1, Index: 1}, types.Position{}
	requireUses(10, first, second, none)

	fullStore := f.config.Store
	f.reopenIndex(func() {
		f.writeVersion1Index("Łódź")
		f.config.Store = f.newStoreWithoutHistory()
	})
	f.requireLastHeights(map[types.FirmID]types.Height{0: 10, 1: 10, 2: 4, 3: 4})
	requireUses(0, first, second, none)
	f.reopenIndex(func() { f.config.Store = fullStore })
	requireUses(10, first, second, none)
	f.requireComplete()
}
