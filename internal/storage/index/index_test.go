package index

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// releaseFixture is a copy of a data directory that a release has written.
type releaseFixture struct {
	directory string
	chainID   types.Hash
	store     *store.Store
}

func copyRelease(t *testing.T, release string) releaseFixture {
	directory, home := t.TempDir(), filepath.Join("../../testkit/processtest/testdata/formats", release, "home")
	chaintest.Must(0, os.CopyFS(directory, os.DirFS(filepath.Join(home, "data"))))
	blockStore := chaintest.Must(store.Open(vfs.OS{}, directory, store.Options{}))
	t.Cleanup(func() { _ = blockStore.Close() })
	genesis := chaintest.Must(types.DecodeGenesis(chaintest.Must(os.ReadFile(filepath.Join(home, "genesis.json")))))
	return releaseFixture{filepath.Join(directory, "index"), genesis.GetChainID(), blockStore}
}

func (f releaseFixture) openIndex(t *testing.T) *Index {
	x := Open(f.directory, f.chainID, f.store, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { _ = x.Close() })
	return x
}

var (
	paidTerms   = new(chaintest.NewTransfer(101, 201, 1250, "")).GetTerms()
	testQueries = []types.ReferenceQuery{
		{Reference: "single"}, {Reference: "SINGLE", Terms: paidTerms}, {Reference: "too-large", Terms: 7}, {Reference: "SINGLE", Terms: 7}, {Reference: "new", Terms: paidTerms},
	}
	expectedPositions = []types.Position{{Height: 3}, {Height: 3}, {Height: 3, Index: 1}, {}, {}}
)

func TestIndexOfRelease040AnswersUntilItIsRemoved(t *testing.T) {
	f := copyRelease(t, "0.4.0")
	x := f.openIndex(t)
	if actual, err := x.FindReferences(t.Context(), 0, testQueries); !slices.Equal(actual, expectedPositions) || x.GetCoverage(0) != f.store.GetTip() {
		t.Errorf("positions = %v up to height %d, error = %v, expected %v up to %d", actual, x.GetCoverage(0), err, expectedPositions, f.store.GetTip())
	}
	chaintest.Must(0, x.Remove())
	if _, err := x.FindReferences(t.Context(), 0, testQueries); err == nil || x.GetCoverage(0) != 0 || Open(f.directory, f.chainID, f.store, nil) != nil {
		t.Errorf("after Remove, error = %v and coverage = %d, expected an error and no index", err, x.GetCoverage(0))
	}
}

func TestIndexThatMayMissAUseCoversNothing(t *testing.T) {
	otherChain, lostLog := copyRelease(t, "0.4.0"), copyRelease(t, "0.4.0")
	otherChain.chainID[0] ^= 1
	lostLog.store = chaintest.Must(store.Open(crashfs.New(), "data", store.Options{}))
	for name, f := range map[string]releaseFixture{"0.2.0": copyRelease(t, "0.2.0"), "0.3.0": copyRelease(t, "0.3.0"), "other chain": otherChain, "lost log": lostLog} {
		x := f.openIndex(t)
		if height, err := x.GetCoverage(0), x.Remove(); height != 0 || err != nil || len(x.listDatabases()) > 0 {
			t.Errorf("%s: coverage = %d, error of Remove = %v, expected 0 and no database left", name, height, err)
		}
	}
}

func TestDamagedTableGivesNoWrongAnswer(t *testing.T) {
	f := copyRelease(t, "0.4.0")
	path := chaintest.Must(filepath.Glob(filepath.Join(f.directory, databaseName, "*.sst")))[0]
	intact, failureCount := chaintest.Must(os.ReadFile(path)), 0
	// Each byte of the footer is damaged, and few others, because Pebble searches a failing block for a flipped bit.
	for distance := 1; distance <= len(intact); distance += 1 + distance/64*256 {
		damaged := slices.Clone(intact)
		damaged[len(intact)-distance] ^= 0xff
		chaintest.Must(0, os.WriteFile(path, damaged, 0o600))
		x := f.openIndex(t)
		if actual, err := x.FindReferences(t.Context(), 0, testQueries); err != nil || x.GetCoverage(0) == 0 {
			failureCount++
		} else if !slices.Equal(actual, expectedPositions) {
			t.Fatalf("positions = %v with damage %d bytes before the end, expected %v", actual, distance, expectedPositions)
		}
		chaintest.Must(0, x.Close())
	}
	if failureCount == 0 {
		t.Error("no damage was noticed")
	}
}
