package referencetable

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// forgeLog returns a log that is consistent in itself, and in which edit has changed the entries of each height.
func (c *testChain) forgeLog(id referencelog.ID, edit func(types.Height, []referencelog.Entry) []referencelog.Entry) (data []byte, digest referencelog.Digest) {
	for _, result := range c.results {
		if height := result.Block.GetHeight(); id.IsLegacy == (result.View.Protocol < types.Protocol4) {
			entries := result.Results.ListReferenceEntries(func(types.FirmID) bool { return true }, id.IsLegacy).GetEntries(id.Firm)
			data, digest = digest.AppendEntries(data, id, height, edit(height, entries))
		}
	}
	return data, digest
}

// changeEntryAt hides one reference of changedHeight.
func changeEntryAt(changedHeight types.Height) func(types.Height, []referencelog.Entry) []referencelog.Entry {
	return func(height types.Height, entries []referencelog.Entry) []referencelog.Entry {
		if height == changedHeight {
			entries[0].Fingerprint ^= 1
		}
		return entries
	}
}

func TestForgedShardsAreRefusedAtEveryStageOfAnImport(t *testing.T) {
	c, source := newDamageFixture(t)
	tables := chaintest.Must(c.openWipedTables(crashfs.New()))
	genuine, _ := c.forgeLog(firstLog, changeEntryAt(0))
	changed, _ := c.forgeLog(firstLog, changeEntryAt(1))
	for gaps := tables.ListGaps(); len(gaps) > 0; gaps = tables.ListGaps() {
		start, end := (gaps[0].End-1)/pageSize*pageSize, gaps[0].End
		forgeries := [][]byte{changed[start:end], make([]byte, end-start), genuine[pageSize-min(start, pageSize):][:end-start]}
		for offset := range end - start {
			if offset < 64 || offset > end-start-80 || offset%97 == 0 {
				forgeries = append(forgeries, slices.Clone(genuine[start:end]))
				forgeries[len(forgeries)-1][offset] ^= 1 << (offset % 8)
			}
		}
		for index, forged := range forgeries {
			if err := tables.ImportShard(firstLog, start, forged); !errors.Is(err, ErrForged) {
				t.Fatalf("forgery %d at offset %d has the error %v, expected %v", index, start, err, ErrForged)
			}
		}
		if err := tables.ImportShard(firstLog, start, genuine[start:end-1]); !errors.Is(err, ErrOutOfOrder) {
			t.Fatalf("a short shard has the error %v, expected %v", err, ErrOutOfOrder)
		}
		if requireNoError(t, tables.runSteps()); tables.GetCoverage(0) != 0 {
			t.Fatalf("coverage is %d with the gaps %v", tables.GetCoverage(0), gaps)
		}
		chaintest.Must(importLastPages(tables.Tables, source.Tables, 1))
	}
	c.requireComplete(tables)
	if served := chaintest.Must(tables.ReadShard(firstLog, 0, int64(len(genuine)))); !slices.Equal(served, genuine) {
		t.Error("the imported log differs from that of the blocks")
	}
	for _, bounds := range [][2]int64{{0, int64(len(genuine)) + 1}, {1, 2}, {-pageSize, 1}, {pageSize, pageSize}} {
		if _, err := tables.ReadShard(firstLog, bounds[0], bounds[1]); !errors.Is(err, ErrNotHeld) {
			t.Errorf("the range %v has the error %v, expected %v", bounds, err, ErrNotHeld)
		}
	}
}

// A wiped node that had only sealed shards and the window would pay a reference of the open shard again.
func TestWipedNodeImportsTheOpenShardFromAPeerThatIsAhead(t *testing.T) {
	c, source := newDamageFixture(t)
	tables := chaintest.Must(c.openWipedTables(crashfs.New()))
	snapshotHeight := c.getHeight()
	c.commitHeights(2, 1500)
	c.requireComplete(source)
	for _, status := range source.ListLogs() {
		requireNoError(t, tables.ImportShard(status.Log, 0, chaintest.Must(source.ReadShard(status.Log, 0, status.Length))))
	}
	if requireNoError(t, tables.runSteps()); c.compareAnswers(tables.Tables) != snapshotHeight {
		t.Errorf("coverage is %d, expected %d", tables.GetLowestCoverage(), snapshotHeight)
	}
}

func TestBlocksAndShardsFillOneGapFromBothEnds(t *testing.T) {
	c, source := newDamageFixture(t)
	for pageCount := range int64(6) {
		disk := crashfs.New()
		wiped := chaintest.Must(c.openWipedTables(disk))
		chaintest.Must(importLastPages(wiped.Tables, source.Tables, pageCount+1))
		requireNoError(t, errors.Join(wiped.runSteps(), wiped.saveManifest()))
		if tables := c.openCompleteTables(disk.Clone()); tables.findLog(firstLog).resetCount > 0 {
			t.Errorf("the import of %d pages was discarded", pageCount+1)
		}
	}
}

func TestImportedPagesAreCoveredOnlyOnceTheyAreIndexed(t *testing.T) {
	c, source := newDamageFixture(t)
	tables := chaintest.Must(c.openWipedTables(crashfs.New()))
	chaintest.Must(importLastPages(tables.Tables, source.Tables, 100))
	chaintest.Must(tables.catchUp(t.Context()))
	stepCount := 0
	for ; c.compareAnswers(tables.Tables) < c.getHeight(); stepCount++ {
		if !chaintest.Must(tables.runIndexing(t.Context(), new(sortBuffers))) {
			t.Fatal("the imported pages are not indexed")
		}
	}
	if stepCount < 2 {
		t.Errorf("coverage came after %d tables, expected several", stepCount)
	}
}

func TestImportDiscardsAHeadOfAnotherBranch(t *testing.T) {
	c, source := newDamageFixture(t)
	lost, disk := newTestChain(t, types.Protocol4), crashfs.New()
	lost.rowPrefix = "wor-"
	lost.commitHeights(3, 1500)
	requireNoError(t, lost.openCompleteTables(disk).saveManifest())
	tables := chaintest.Must(c.openWipedTables(disk.Clone()))
	if _, err := importLastPages(tables.Tables, source.Tables, 100); !errors.Is(err, errOtherBranch) {
		t.Errorf("error = %v, expected %v", err, errOtherBranch)
	}
	requireNoError(t, errors.Join(tables.runSteps(), tables.importAll(source.Tables)))
	c.requireComplete(tables)
}

func newUpgradedChain(t *testing.T) *testChain {
	c := newTestChain(t, types.Protocol1)
	c.commitHeights(5, 900)
	c.addResults(c.UpgradeToProtocol3(c.state)...)
	for range maxFollowLag { // The follower leaves so long a log to the background.
		c.commitBatches()
	}
	c.commitHeights(5, 900)
	c.addResults(c.UpgradeToProtocol4(c.state)...)
	c.commitHeights(6, 100)
	return c
}

func TestLegacyLogIsImportedOnlyAfterItsDigest(t *testing.T) {
	c := newUpgradedChain(t)
	source, tables := c.openCompleteTables(crashfs.New()), chaintest.Must(c.openWipedTables(crashfs.New()))
	requireNoError(t, tables.importAll(source.Tables))
	if firms := tables.ListUnanchoredFirms(); c.compareAnswers(tables.Tables) != 0 || !slices.Equal(firms, []types.FirmID{0, 1}) {
		t.Fatalf("coverage = %d, unanchored firms = %v, expected 0 and both firms", tables.GetLowestCoverage(), firms)
	}
	for firm := range types.FirmID(testFirmCount) {
		digest, isComplete := source.GetLegacyDigest(firm)
		if _, expected := c.forgeLog(referencelog.ID{Firm: firm, IsLegacy: true}, changeEntryAt(0)); !isComplete || digest != expected {
			t.Fatalf("legacy digest = %v, expected %v", digest, expected)
		}
		tables.SetLegacyDigest(firm, digest)
	}
	requireNoError(t, tables.importAll(source.Tables))
	c.requireComplete(tables)
}

func TestBlocksOverruleAFalseLegacyDigest(t *testing.T) {
	c, disk, id := newUpgradedChain(t), crashfs.New(), referencelog.ID{IsLegacy: true}
	forged, digest := c.forgeLog(id, changeEntryAt(1))
	wiped := chaintest.Must(c.openWipedTables(disk))
	wiped.SetLegacyDigest(0, digest)
	requireNoError(t, errors.Join(wiped.ImportShard(id, 2*pageSize, forged[2*pageSize:]), wiped.runSteps(), wiped.saveManifest()))
	if tables := c.openCompleteTables(disk.Clone()); !tables.findLog(id).hadFalseTarget.Load() {
		t.Error("the false digest was not noticed")
	}
}

// mapIndex is a FormerIndex that has the uses of a testChain up to height.
type mapIndex struct {
	chain     *testChain
	height    types.Height
	isRemoved bool
}

func (m *mapIndex) GetCoverage(types.FirmID) types.Height { return m.height }

func (m *mapIndex) FindReferences(_ context.Context, firm types.FirmID, queries []types.ReferenceQuery) (positions []types.Position, _ error) {
	for _, query := range queries {
		positions = append(positions, m.chain.findExpectedUse(firm, query, m.height))
	}
	return positions, nil
}

func (*mapIndex) FindResolution(types.FirmID, string) (types.Position, error) {
	return types.Position{}, nil
}

func (*mapIndex) Close() error { return nil }

func (m *mapIndex) Remove() error {
	m.height, m.isRemoved = 0, true
	return nil
}

func TestFormerIndexCoversEveryHeightUntilTheConversionIsDurable(t *testing.T) {
	c := newUpgradedChain(t)
	digests, _ := c.state.GetReferenceDigests()
	// A crash of the earlier release leaves its index behind the stop.
	for _, lostCount := range []types.Height{0, 4} {
		former, config := &mapIndex{chain: c, height: digests.FirstHeight - 1 - lostCount}, c.getConfig(crashfs.New())
		config.FormerIndex = former
		tables := chaintest.Must(openSteppedTables(config))
		tables.skipsRebuild = true
		roundCount := 0
		for ; !former.isRemoved; roundCount++ {
			if requireNoError(t, errors.Join(tables.runSteps(), tables.saveProgress())); c.compareAnswers(tables.Tables) != c.getHeight() {
				t.Fatalf("coverage is %d during the conversion, expected %d", tables.GetLowestCoverage(), c.getHeight())
			}
			if _, isConverted := tables.GetLegacyDigest(0); former.isRemoved != isConverted {
				t.Fatalf("the former index is removed: %t, expected %t", former.isRemoved, isConverted)
			}
			for range maxFollowLag / 4 {
				chaintest.Must(tables.runRebuild(t.Context(), new(appendBuffers)))
			}
		}
		if roundCount < 2 {
			t.Fatal("the former index never had to answer")
		}
		restarted := chaintest.Must(c.openWipedTables(tables.disk.CrashLosingUnsynced()))
		c.requireComplete(restarted)
	}
}
