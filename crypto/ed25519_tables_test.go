package crypto

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ed25519table"
)

func listKeys(checks []Ed25519Check) (keys []Ed25519PublicKey) {
	for _, check := range checks {
		keys = append(keys, check.Key)
	}
	return keys
}

// newRegistries returns a registry without keys, and one for each path with tables for the keys of checks.
func newRegistries(checks []Ed25519Check) map[string]*keyRegistry {
	withTables := newKeyRegistry(nil, maxTableCount)
	withTables.registerKeys(listKeys(checks))
	for key, registered := range *withTables.keys.Load() {
		withTables.buildTable(key, registered)
	}
	registries := map[string]*keyRegistry{"no-tables": newKeyRegistry(ed25519table.GetFastestPath(), maxTableCount)}
	for _, path := range ed25519table.ListPaths() {
		registries[path.Name] = newKeyRegistry(path, maxTableCount)
		registries[path.Name].keys.Store(withTables.keys.Load())
	}
	return registries
}

// useKeys counts useCount uses of each of keys in turn, waits for the builds, and returns the indexes of the keys with a table.
func useKeys(r *keyRegistry, allKeys, keys []Ed25519PublicKey, useCount int) (tableIndexes []int) {
	for range useCount {
		for _, key := range keys {
			r.findTable(&key)
			synctest.Wait()
		}
	}
	for index, key := range allKeys {
		if registered := (*r.keys.Load())[key]; registered != nil && registered.table.Load() != nil {
			tableIndexes = append(tableIndexes, index)
		}
	}
	return tableIndexes
}

func TestOnlyTheMostUsedRegisteredKeysHaveTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, keys := newKeyRegistry(ed25519table.GetFastestPath(), 2), listKeys(newValidChecks(4, 4))
		requireTables := func(situation string, actual []int, expected ...int) {
			if t.Helper(); !slices.Equal(actual, expected) {
				t.Fatalf("%s: keys %v have tables, expected %v", situation, actual, expected)
			}
		}
		r.registerKeys(keys[:2])
		r.registerKeys(keys[2:3])
		requireTables("unregistered key", useKeys(r, keys, keys[3:], 100))
		requireTables("rare use", useKeys(r, keys, keys[:3], usesPerBuild-1))
		requireTables("equal use", useKeys(r, keys, keys[:3], 200), 0, 1)
		requireTables("one key idle", useKeys(r, keys, keys[1:3], 400), 1, 2)

		(*r.keys.Load())[keys[1]].useCount.Store(1 << 40)
		(*r.keys.Load())[keys[2]].useCount.Store(1 << 30)
		requireTables("old uses", useKeys(r, keys, keys[:1], 3000), 0, 1)
	})
}

func TestOnlyBusyKeysHaveLargeTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checks := newValidChecks(3, 3)
		r, keys := newKeyRegistry(ed25519table.GetFastestPath(), 2), listKeys(checks)
		requireLargeTables := func(situation string, expected ...bool) {
			t.Helper()
			for index, key := range keys {
				if hasTable := (*r.keys.Load())[key].largeTable.Load() != nil; hasTable != expected[index] {
					t.Fatalf("%s: key %d has a large table: %v, expected %v", situation, index, hasTable, expected[index])
				}
			}
		}
		r.registerKeys(keys)
		for range 3 {
			useKeys(r, keys, keys, busyUseCount)
			time.Sleep(2 * busyPeriod)
		}
		requireLargeTables("rare use", false, false, false)
		useKeys(r, keys, keys, 3*busyUseCount)
		requireLargeTables("more busy keys than tables", true, true, false)
		time.Sleep(2 * largeTableLifetime)
		useKeys(r, keys, keys[1:], 3*busyUseCount)
		requireLargeTables("one key idle", false, true, true)
		checks = append(checks, checks[1])
		checks[3].Message = nil
		if invalidIndexes := r.verifyChecks(checks); !slices.Equal(invalidIndexes, []int{3}) {
			t.Errorf("invalid indexes are %v, expected [3]", invalidIndexes)
		}
	})
}

func TestTablesThatAreBuiltAheadStayWithinTheLimitAndYieldToUsedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, keys := newKeyRegistry(ed25519table.GetFastestPath(), 2), listKeys(newValidChecks(5, 5))
		r.registerKeys(keys[:4])
		r.buildAllTables()
		if tableIndexes := useKeys(r, keys, nil, 0); len(tableIndexes) != 2 {
			t.Fatalf("keys %v have tables, expected 2 keys", tableIndexes)
		}
		r.registerKeys(keys)
		if tableIndexes := useKeys(r, keys, keys[4:], usesPerBuild); len(tableIndexes) != 2 || tableIndexes[1] != 4 {
			t.Errorf("keys %v have tables, expected 2 keys with key 4", tableIndexes)
		}
	})
}

func TestVerdictsDoNotChangeWhileTablesAreBuiltAndDropped(t *testing.T) {
	r, checks := newKeyRegistry(ed25519table.GetFastestPath(), 2), newValidChecks(160, 4)
	checks[5].Message, checks[150].Key = nil, Ed25519PublicKey{2}
	var callers sync.WaitGroup
	for caller := range 4 {
		callers.Go(func() {
			r.registerKeys(listKeys(checks[caller:]))
			for round := range 6 {
				r.verifyChecks(slices.Repeat(checks[round%4:][:1], 8<<round))
				if invalidIndexes := r.verifyChecks(checks); !slices.Equal(invalidIndexes, []int{5, 150}) {
					t.Errorf("invalid indexes are %v, expected [5 150]", invalidIndexes)
				}
			}
		})
	}
	callers.Wait()
}
