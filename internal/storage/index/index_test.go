package index

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type firmReference struct {
	firm      types.FirmID
	reference string
}

// fixture holds a chain, its store and the first position of each reference.
type fixture struct {
	*historygen.Generator
	t         testing.TB
	config    Config
	index     *Index
	positions map[firmReference]types.Position
}

func newFixture(t testing.TB, scope Scope) *fixture {
	parameters := types.NewDefaultParameters()
	parameters.ReferenceWindow = 4
	generator := historygen.New(historygen.Options{Parameters: parameters})
	f := &fixture{Generator: generator, t: t, positions: map[firmReference]types.Position{}, config: Config{
		Directory: t.TempDir(), Genesis: generator.Genesis, Scope: scope, Store: chaintest.Must(store.Open(crashfs.New(), "data", store.Options{})),
	}}
	f.index = chaintest.Must(Open(f.config))
	t.Cleanup(func() { requireNoError(t, f.index.Close()) })
	return f
}

func (f *fixture) reopenIndex(whileClosed func()) {
	requireNoError(f.t, f.index.Close())
	whileClosed()
	f.index = chaintest.Must(Open(f.config))
}

// generateHeight commits random batches after the given ones, without storing them.
func (f *fixture) generateHeight(batches ...*types.Batch) *historygen.Height {
	generated, index := f.CommitBatches(append(batches, f.GenerateBatches(4, 10)...)...), uint32(0)
	for _, batch := range generated.Block.Slices[0].Batches {
		for _, transfer := range batch.Transfers {
			key := firmReference{batch.Signers[0].Firm, transfer.Reference}
			if _, isUsed := f.positions[key]; !isUsed {
				f.positions[key] = types.Position{Height: generated.GetHeight(), Index: index}
			}
			index++
		}
	}
	return generated
}

func (f *fixture) commitHeights(count int, batches ...*types.Batch) {
	for range count {
		generated := f.generateHeight(batches...)
		requireNoError(f.t, generated.AppendTo(f.config.Store))
		f.index.HandleCommit(generated.Result)
	}
}

func (f *fixture) waitForCoverage(first types.Height) {
	f.t.Helper()
	expected := store.Range{First: first, Last: f.GetHeight()}
	for deadline := time.Now().Add(30 * time.Second); f.index.GetCoverage() != expected; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("coverage is %v, expected %v", f.index.GetCoverage(), expected)
		}
	}
}

// compareReferences asks each indexed firm for the references of all firms.
func (f *fixture) compareReferences() error {
	references := []string{"", "unused"}
	for key := range f.positions {
		references = append(references, key.reference, key.reference[:len(key.reference)-1])
	}
	for firm := range types.FirmID(historygen.FirmCount) {
		if !f.index.IndexesFirm(firm) {
			continue
		}
		positions, covered, err := f.index.FindReferences(f.t.Context(), firm, getExactQueries(references))
		if err != nil {
			return err
		}
		for index, actual := range positions {
			expected := f.positions[firmReference{firm, references[index]}]
			if actual != expected && (actual != types.Position{} || covered.Contains(expected.Height)) {
				f.t.Fatalf("reference %q of firm %d is at %v, expected %v; coverage %v", references[index], firm, actual, expected, covered)
			}
		}
	}
	return nil
}

func (f *fixture) requireComplete() {
	f.t.Helper()
	f.waitForCoverage(1)
	requireNoError(f.t, f.compareReferences())
}

func TestAnswersAreRightWhileIndexingAndAfterARestart(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	for range 5 {
		f.commitHeights(3 * commitQueueLength)
		requireNoError(t, f.compareReferences())
	}
	f.requireComplete()
	f.reopenIndex(func() {})
	if coverage := f.index.GetCoverage(); coverage.Last != f.GetHeight() {
		t.Fatalf("coverage after a restart is %v", coverage)
	}
	f.reopenIndex(func() { f.commitHeights(10) })
	f.requireComplete()
}

func TestFirstUseOfAReferenceWinsInAnyIndexingOrder(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	for range 3 {
		transfer := chaintest.NewTransfer(0, 1, 1, "reused")
		f.commitHeights(1, f.SignTransfers(0, f.GetHeight(), transfer, transfer))
		f.commitHeights(12)
		f.reopenIndex(func() {})
		f.requireComplete()
	}
	f.reopenIndex(func() { requireNoError(t, os.RemoveAll(f.config.Directory)) })
	f.requireComplete()
}

func TestUnauthorizedBatchDoesNotUseAReference(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	body := types.BatchBody{Kind: types.TransferBatch, Transfers: []types.Transfer{chaintest.NewTransfer(0, 1, 1, "unused")}}
	requireNoError(t, f.CommitBatches(f.SignBody(body, chaintest.Signer{Firm: 0, KeyNumber: 1})).AppendTo(f.config.Store))
	f.requireComplete()
}

func TestCoverageFollowsBackfill(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.commitHeights(2)
	skipped := []*historygen.Height{f.generateHeight(), f.generateHeight()}
	requireNoError(t, f.config.Store.ResetTip(skipped[1].Commit))
	f.commitHeights(3)
	f.waitForCoverage(5)
	requireNoError(t, f.config.Store.Backfill(&skipped[1].Committed))
	f.waitForCoverage(4)
	requireNoError(t, f.config.Store.Backfill(&skipped[0].Committed))
	f.requireComplete()
}

func TestFirmOutsideTheScopeIsRefusedAndTheDirectoryIsLocked(t *testing.T) {
	f := newFixture(t, Scope{ExtraFirms: []types.FirmID{0, 2}})
	f.commitHeights(10)
	f.requireComplete()
	if _, _, err := f.index.FindReferences(t.Context(), 3, nil); !errors.Is(err, ErrFirmNotIndexed) || !f.index.IndexesFirm(0) {
		t.Fatalf("a lookup for firm 3 returned %v, or firm 0 is not indexed", err)
	}
	if _, err := Open(f.config); err == nil {
		t.Fatal("the directory was opened twice")
	}
}

func TestDamagedDatabaseIsRebuiltWithoutAWrongAnswer(t *testing.T) {
	for _, pattern := range []string{"*.sst", "MANIFEST-*"} {
		for _, percent := range []int{10, 50, 99} {
			t.Run(fmt.Sprint(pattern, percent), func(t *testing.T) {
				f := newFixture(t, Scope{AllFirms: true})
				f.commitHeights(20)
				f.requireComplete()
				f.reopenIndex(func() {
					for _, path := range chaintest.Must(filepath.Glob(filepath.Join(f.index.getDatabasePath(), pattern))) {
						data := chaintest.Must(os.ReadFile(path))
						data[len(data)*percent/100] ^= 0xff
						requireNoError(t, os.WriteFile(path, data, 0o600))
					}
				})
				for deadline := time.Now().Add(30 * time.Second); f.compareReferences() != nil && time.Now().Before(deadline); {
					time.Sleep(10 * time.Millisecond)
				}
				f.requireComplete()
			})
		}
	}
}

// The index has no write-ahead log, so the copy of an open database lacks its memtable, as after a crash.
func TestCrashLosesKeysAndTheirCoverageTogether(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	f.commitHeights(5)
	f.requireComplete()
	f.reopenIndex(func() {})
	f.commitHeights(5)
	f.requireComplete()
	crashedDirectory := t.TempDir()
	requireNoError(t, os.CopyFS(crashedDirectory, os.DirFS(f.config.Directory)))
	f.reopenIndex(func() { f.config.Directory = crashedDirectory })
	requireNoError(t, f.compareReferences())
	f.requireComplete()
}

func TestWaitUntilCovered(t *testing.T) {
	f := newFixture(t, Scope{})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := f.index.WaitUntilCovered(ctx, 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("WaitUntilCovered returned %v", err)
	}
	f.commitHeights(2)
	requireNoError(t, errors.Join(f.index.WaitUntilCovered(t.Context(), 2), f.index.Close()))
	if err := f.index.WaitUntilCovered(t.Context(), 3); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("WaitUntilCovered after Close returned %v", err)
	}
}

func TestLookupBeyondTheConcurrencyLimitWaitsUntilItIsCanceled(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	for range maxConcurrentLookups {
		f.index.lookupSlots <- struct{}{}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, _, err := f.index.FindReferences(ctx, 0, getExactQueries([]string{"unused"})); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("FindReferences returned %v", err)
	}
	<-f.index.lookupSlots
	f.commitHeights(10)
	f.requireComplete()
}

func TestWritesContinueWhileMemtablesGrowAndFlush(t *testing.T) {
	x, referenceCount := newFixture(t, Scope{AllFirms: true}).index, 0
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for height := range types.Height(10) {
		requireNoError(t, addDrawnHeight(ctx, x, height+1, 20_000, func() string { referenceCount++; return fmt.Sprintf("%064d", referenceCount) }))
	}
}
