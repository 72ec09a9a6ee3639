package referencetable

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestEntriesOfStoredResultsEqualThoseOfTheExecution(t *testing.T) {
	c := newTestChain(t, types.Protocol4)
	c.commitHeights(12, 10)
	batch := c.SignTransfers(0, c.getHeight(), chaintest.NewTransfer(0, 1, 1, "twice"))
	group := c.SignBody(types.BatchBody{Kind: types.GroupBatch, CheckedHeight: c.getHeight(), Transfers: []types.Transfer{
		chaintest.NewTransfer(0, 1, 1, "łeg"), chaintest.NewTransfer(0, 1, 99999, "unfunded"),
	}, RowSigners: []uint8{0, 0}}, chaintest.GetSigners(0)...)
	expiring := newPost(9)
	expiring.Deadline = c.state.GetView().Context.ParentTime + 1500
	c.commitBatches(batch, batch, group, c.SignAction(chaintest.GetSigners(0)[0], c.getHeight(), "łate", expiring))
	c.commitHeights(3, 1)
	for _, result := range c.results {
		expected, _ := result.GetReferenceChanges()
		stored := chaintest.Must(ledger.DecodeResults(result.Block, result.Results.Encode()))
		if actual := stored.ListReferenceEntries(func(types.FirmID) bool { return true }, false); len(expected) == 0 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("height %d has the entries %v, expected %v", result.Block.GetHeight(), actual, expected)
		}
	}
}

func TestAnswersEqualAMapWhileWorkersRunAndAfterRestarts(t *testing.T) {
	c, disk := newTestChain(t, types.Protocol4), crashfs.New()
	for range 3 {
		tables := chaintest.Must(Open(c.getConfig(disk)))
		if height := c.compareAnswers(tables); height != c.getHeight() {
			t.Fatalf("coverage after Open is %d, expected %d", height, c.getHeight())
		}
		c.onCommit = tables.HandleCommit
		for range 4 {
			c.commitHeights(3, 900)
			c.compareAnswers(tables)
		}
		requireNoError(t, tables.WaitUntilCovered(t.Context(), c.getHeight()))
		requireNoError(t, errors.Join(tables.GetFailure(), tables.Close()))
		c.onCommit = nil
		c.commitHeights(2, 100)
	}
}

func TestSavedProgressSurvivesAPowerLossWithoutTheBlocks(t *testing.T) {
	c, disk := newTestChain(t, types.Protocol4), crashfs.New()
	c.commitHeights(3, 100)
	tables := chaintest.Must(Open(c.getConfig(disk)))
	defer tables.Close()
	requireNoError(t, errors.Join(tables.WaitUntilCovered(t.Context(), c.getHeight()), tables.SaveProgress(t.Context())))
	logs := chaintest.Must(newTables(c.getConfig(disk.Clone().CrashLosingUnsynced())).readManifest())
	if len(logs) == 0 || logs[0].getState().head.height != c.getHeight() {
		t.Errorf("the durable manifest has %d logs, expected some that end at height %d", len(logs), c.getHeight())
	}
}

func TestLookupsNeverFailWhileTablesAreReplaced(t *testing.T) {
	c := newTestChain(t, types.Protocol4)
	c.commitHeights(3, 900)
	tables, queries := chaintest.Must(Open(c.getConfig(crashfs.New()))), slices.Clone(c.queries[0])
	expected := tables.ConfirmUses(t.Context(), chaintest.Must(tables.FindCandidates(t.Context(), 0, queries[:1])), nil)[0]
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for !isDone.Load() {
				found, err := tables.FindCandidates(t.Context(), 0, queries)
				if err != nil || found.CoveredHeight < 3 || found.byQuery[0][0].Position != expected.Position {
					t.Errorf("candidates = %+v, error = %v, expected %v first", found, err, expected)
					return
				}
			}
		})
	}
	c.onCommit = tables.HandleCommit
	c.commitHeights(20, 900)
	requireNoError(t, tables.WaitUntilCovered(t.Context(), c.getHeight()))
	isDone.Store(true)
	readers.Wait()
	requireNoError(t, tables.Close())
}

func TestSecondOpenFails(t *testing.T) {
	config := newTestChain(t, types.Protocol4).getConfig(crashfs.New())
	tables := chaintest.Must(Open(config))
	if _, err := Open(config); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("error = %v, expected %v", err, vfs.ErrLocked)
	}
	requireNoError(t, tables.Close())
}

func TestMissReadsAtMostThreeTablesAndHitOnePageMore(t *testing.T) {
	c, disk := newTestChain(t, types.Protocol4), crashfs.New()
	tables := c.openCompleteTables(disk)
	var readCount int
	for range 25 {
		c.commitHeights(1, 1900)
		requireNoError(t, tables.runSteps())
		disk.SetReadFault(func(string, int64, int64) error { readCount++; return nil })
		for reference, maxCount := range map[string]int{"unused": maxTableCount, "row-0-7": maxTableCount + 1} {
			readCount = 0
			if chaintest.Must(tables.FindCandidates(t.Context(), 0, []types.ReferenceQuery{{Reference: reference}})); readCount > maxCount {
				t.Fatalf("the lookup of %q at height %d made %d reads, expected at most %d", reference, c.getHeight(), readCount, maxCount)
			}
		}
		disk.SetReadFault(nil)
	}
	if count := len(tables.findLog(firstLog).tables); count < 2 {
		t.Errorf("the log has %d tables, expected several", count)
	}
	c.requireComplete(tables)
}

func TestResolutionIsFoundAfterTheWindow(t *testing.T) {
	c := newTestChain(t, types.Protocol4)
	c.commitHeights(12, 10)
	tables := c.openCompleteTables(crashfs.New())
	expected := map[string]types.Position{"trade-2": {}, "TRADE-0": {}}
	for _, result := range c.results {
		for index, outcome := range result.Results.GetResolutions() {
			expected[outcome.GetReference()] = types.Position{Height: result.Block.GetHeight(), Index: uint32(index)}
		}
	}
	if expected["trade-0"].Height != 2 || expected["trade-1"].Height != 4 {
		t.Fatalf("resolutions = %v, expected an approval and a withdrawal", expected)
	}
	for reference, position := range expected {
		if actual, height, err := tables.FindResolutions(t.Context(), 0, []string{"unused", reference}, nil); !slices.Equal(actual, []Use{{}, {Position: position}}) ||
			height != c.getHeight() || err != nil {
			t.Errorf("resolution of %q = %v up to height %d, error = %v, expected %v", reference, actual, height, err, position)
		}
	}
}

// prunedStore has lost all blocks to an archive that does not answer.
type prunedStore struct {
	historygen.SilentArchive
	height types.Height
}

func (s prunedStore) GetPrunedHeight() types.Height { return s.height }

func TestSilentArchiveLeavesOnlyProbableDuplicatesUnconfirmed(t *testing.T) {
	c := newTestChain(t, types.Protocol4)
	paid := chaintest.NewTransfer(0, 1, 5, "000123")
	c.commitBatches(c.SignTransfers(0, 0, paid))
	for range 5 {
		c.commitBatches()
	}
	recent := chaintest.NewTransfer(0, 1, 5, "recent")
	c.commitBatches(c.SignTransfers(0, c.getHeight(), recent))
	config := c.getConfig(crashfs.New())
	config.limits.confirmTimeout = time.Millisecond
	config.History = history.New(history.Config{Store: prunedStore{func() { <-t.Context().Done() }, c.getHeight()}, Height: c.getHeight()})
	tables := chaintest.Must(openSteppedTables(config))
	requireNoError(t, tables.runSteps())
	queries := []types.ReferenceQuery{
		paid.GetReferenceQuery(), {Reference: "123", Terms: paid.GetTerms()}, new(chaintest.NewTransfer(0, 1, 6, "123")).GetReferenceQuery(),
		{Reference: "new", Terms: paid.GetTerms()}, recent.GetReferenceQuery(),
	}
	probable := Use{Position: types.Position{Height: 1}, IsUnconfirmed: true}
	expected := []Use{probable, probable, {}, {}, {Position: types.Position{Height: c.getHeight()}}}
	if actual := tables.ConfirmUses(t.Context(), chaintest.Must(tables.FindCandidates(t.Context(), 0, queries)), nil); !slices.Equal(actual, expected) {
		t.Errorf("uses = %+v, expected %+v", actual, expected)
	}
}

func TestCollidingTagsBoundTheOutcomesThatOneRowReads(t *testing.T) {
	c := newTestChain(t, types.Protocol4)
	tables, entries := c.openCompleteTables(crashfs.New()), []referencelog.Entry(nil)
	c.commitBatches()
	requireNoError(t, tables.runSteps())
	query := types.ReferenceQuery{Reference: "123", Terms: 7}
	for index := range 50 * maxCandidates {
		entries = ledger.AppendQueryEntries(entries, 0, query, index)
	}
	requireNoError(t, tables.findLog(firstLog).addHeight(2, types.Hash{}, entries, new(appendBuffers)))
	found := chaintest.Must(tables.FindCandidates(t.Context(), 0, []types.ReferenceQuery{query}))
	if count, use := len(found.byQuery[0]), tables.ConfirmUses(t.Context(), found, nil)[0]; count != maxCandidates+1 || !use.IsUnconfirmed {
		t.Errorf("the row has %d candidates and the use %+v, expected %d and an unconfirmed one", count, use, maxCandidates+1)
	}
}

func TestAddedFirmLeavesTheOthersCovered(t *testing.T) {
	c := newTestChain(t, types.Protocol4)
	c.commitHeights(6, 900)
	for c.getHeight() < maxFollowLag+2 {
		c.commitBatches()
	}
	source, config := c.openCompleteTables(crashfs.New()), c.getConfig(crashfs.New())
	config.Scope = Scope{ExtraFirms: []types.FirmID{1}}
	tables := chaintest.Must(openSteppedTables(config))
	requireNoError(t, tables.runSteps())
	if _, err := tables.FindCandidates(t.Context(), 0, nil); !errors.Is(err, ErrFirmNotIndexed) {
		t.Errorf("error = %v, expected %v", err, ErrFirmNotIndexed)
	}
	tables.SetScope(Scope{ExtraFirms: []types.FirmID{0}, KeepsStoredFirms: true})
	tables.skipsRebuild = true
	requireNoError(t, tables.runSteps())
	c.commitHeights(2, 10)
	requireNoError(t, tables.runSteps())
	if tables.GetCoverage(0) != 0 || tables.GetCoverage(1) != c.getHeight() || len(tables.ListGaps()) != 1 {
		t.Fatalf("coverage = %d and %d with the gaps %v, expected a gap for firm 0 only", tables.GetCoverage(0), tables.GetCoverage(1), tables.ListGaps())
	}
	requireNoError(t, tables.importAll(source.Tables))
	c.requireComplete(tables)
	tables.SetScope(Scope{Node: &types.IndexNode{Firm: 1}, KeepsStoredFirms: true, SkipsOwnFirm: true})
	if !tables.IndexesFirm(0) || tables.IndexesFirm(1) {
		t.Error("expected that SkipsOwnFirm leaves out the own firm alone")
	}
}

// A block log that loses its tail lets the chain decide those heights again.
func TestFilesOfAnotherBranchNeverAnswer(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, protocol := range []types.ProtocolVersion{types.Protocol3, types.Protocol4} {
		for _, heightCount := range []int{3, 6, 9, maxFollowLag + 10} {
			t.Run(fmt.Sprint(protocol, "/", heightCount), func(t *testing.T) {
				lost, c, disk := newTestChain(t, protocol), newTestChain(t, protocol), crashfs.New()
				lost.commitHeights(6, 900)
				requireNoError(t, lost.openCompleteTables(disk).saveManifest())
				c.commitBatches(c.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "other")))
				c.commitHeights(min(heightCount, 9)-1, 900)
				for int(c.getHeight()) < heightCount {
					c.commitBatches()
				}
				tables := chaintest.Must(openSteppedTables(c.getConfig(disk.Clone())))
				c.onCommit = func(result *chain.Result) { _ = tables.addCommit(t.Context(), result) } // The conflict is an error.
				for range 4 {
					_ = tables.runSteps()
					c.compareAnswers(tables.Tables)
					c.commitHeights(1, 10)
					c.compareAnswers(tables.Tables)
				}
				c.requireComplete(tables)
			})
		}
	}
}

func TestFullDiskOnlyDelaysTheCoverage(t *testing.T) {
	c, disk := newTestChain(t, types.Protocol4), crashfs.New()
	c.commitHeights(10, 900)
	tables := chaintest.Must(openSteppedTables(c.getConfig(disk)))
	for capacity := int64(1); errors.Join(func() error { disk.SetCapacity(capacity); return tables.runSteps() }(), tables.saveManifest()) != nil; capacity += 3000 {
		c.compareAnswers(tables.Tables)
	}
	c.requireComplete(tables)
}

func TestFiltersStayWithinTheirLimitAndReturnAfterARestart(t *testing.T) {
	c, first := newDamageFixture(t)
	for _, tables := range []*steppedTables{first, c.openCompleteTables(first.disk.Clone())} {
		var byteCount int64
		for _, log := range tables.listLogs() {
			for _, filtered := range log.tables {
				byteCount += 8 * int64(len(filtered.getFilter()))
			}
		}
		if byteCount == 0 || byteCount > testLimits.maxFilterBytes {
			t.Errorf("the filters have %d bytes, expected 1 to %d", byteCount, testLimits.maxFilterBytes)
		}
	}
}

func TestEndedLegacyLogIsMergedIntoOneTable(t *testing.T) {
	c, disk := newTestChain(t, types.Protocol3), crashfs.New()
	tables := c.openCompleteTables(disk)
	legacyLog := referencelog.ID{Firm: 0, IsLegacy: true}
	for c.getHeight() == 0 || len(tables.findLog(legacyLog).tables) < maxTableCount {
		c.commitHeights(1, 1900)
		requireNoError(t, tables.runSteps())
	}
	c.addResults(c.UpgradeToProtocol4(c.state)...)
	c.commitHeights(1, 10)
	c.requireComplete(tables)
	if count := len(tables.findLog(legacyLog).tables); count != 1 {
		t.Errorf("the legacy log has %d tables, expected 1", count)
	}
}
