package referencetable

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// crashAtEveryWrite runs work on a disk that crashes at its first write, then at its second, and so on. It passes each disk
// that remains to recover, which must find no damage.
func crashAtEveryWrite(t *testing.T, work func(*crashfs.FS) error, recover func(*crashfs.FS) *steppedTables) {
	for writeCount := 1; ; writeCount++ {
		disk := crashfs.New()
		disk.CrashAtWrite(writeCount)
		if err := work(disk); !disk.IsCrashed() {
			if requireNoError(t, err); writeCount < 50 {
				t.Errorf("the work has only %d writes", writeCount)
			}
			return
		}
		for _, remaining := range []*crashfs.FS{disk.Crash(uint64(writeCount)), disk.CrashLosingUnsynced()}[:2-writeCount%4/3] {
			if count := recover(remaining).GetDamageCount(); count > 0 {
				t.Fatalf("a crash at write %d has damaged %d files", writeCount, count)
			}
		}
	}
}

func TestCrashAtEveryWriteOfFollowingAndMerging(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestChain(t, types.Protocol4)
	c.commitHeights(7, 1500)
	crashAtEveryWrite(t, func(disk *crashfs.FS) error {
		tables, err := openSteppedTables(c.getConfig(disk))
		for index := 0; index < len(c.results) && err == nil; index++ {
			err = tables.addCommit(t.Context(), c.results[index])
			for _, log := range tables.listLogs() {
				err = errors.Join(err, log.loadRecent(1))
			}
			_, mergeErr := tables.runMerge(t.Context(), 0)
			err = errors.Join(err, mergeErr, tables.saveManifest())
		}
		return err
	}, c.openCompleteTables)
}

func TestCrashAtEveryWriteOfAnImport(t *testing.T) {
	c := newTestChain(t, types.Protocol4)
	c.commitHeights(7, 1500)
	source := c.openCompleteTables(crashfs.New())
	importAll := func(disk *crashfs.FS) (*steppedTables, error) {
		tables, err := c.openWipedTables(disk)
		if err == nil {
			c.compareAnswers(tables.Tables)
			err = tables.importAll(source.Tables)
		}
		return tables, err
	}
	crashAtEveryWrite(t, func(disk *crashfs.FS) error {
		_, err := importAll(disk)
		return err
	}, func(disk *crashfs.FS) *steppedTables {
		tables := chaintest.Must(importAll(disk))
		c.requireComplete(tables)
		return tables
	})
}

// requireRepair reads every page and makes lookups until the tables have found and repaired all damage that matters.
func (c *testChain) requireRepair(disk *crashfs.FS, source *Tables) *steppedTables {
	c.t.Helper()
	tables := chaintest.Must(openSteppedTables(c.getConfig(disk)))
	tables.skipsRebuild = source != nil
	for range 20 {
		_ = tables.runSteps() // Damage is an error.
		if source != nil {
			_ = tables.importAll(source)
		}
		isComplete := c.compareAnswers(tables.Tables) == c.getHeight()
		for _, status := range tables.ListLogs() {
			_, err := tables.ReadShard(status.Log, 0, status.Length)
			isComplete = isComplete && err == nil
		}
		if isComplete {
			return tables
		}
	}
	c.t.Fatalf("the tables were not repaired; gaps are %v", tables.ListGaps())
	return nil
}

func newDamageFixture(t *testing.T) (*testChain, *steppedTables) {
	c := newTestChain(t, types.Protocol4)
	c.commitHeights(7, 1500)
	source := c.openCompleteTables(crashfs.New())
	requireNoError(t, source.saveManifest())
	return c, source
}

func TestDamagedByteIsNeverAMissAndIsRepaired(t *testing.T) {
	c, source := newDamageFixture(t)
	var damageCount int64
	for seed := range uint64(100) {
		disk := source.disk.Clone()
		for round := range seed%3 + 1 {
			disk.CorruptRandomByte(3*seed + round)
		}
		damageCount += c.requireRepair(disk, []*Tables{nil, source.Tables}[seed%2]).GetDamageCount()
	}
	if damageCount < 100 {
		t.Errorf("only %d damaged bytes were found", damageCount)
	}
}

func TestLostOrTruncatedFileIsNeverAMissAndIsRepaired(t *testing.T) {
	c, source := newDamageFixture(t)
	for _, path := range source.disk.ListFiles() {
		data := chaintest.Must(vfs.ReadFile(source.disk, path))
		for _, content := range [][]byte{nil, data[:len(data)/2], make([]byte, len(data)), append(data[len(data)/2:len(data):len(data)], data[:len(data)/2]...)} {
			disk := source.disk.Clone()
			if requireNoError(t, disk.Remove(path)); content != nil {
				requireNoError(t, vfs.WriteFileAtomically(disk, path, content))
			}
			if c.requireRepair(disk, nil).GetDamageCount() == 0 && !strings.HasSuffix(path, manifestName) {
				t.Errorf("%s with %d bytes was not found to be damaged", path, len(content))
			}
		}
	}
}

func TestDamagedPageCostsOnlyItsNeighbours(t *testing.T) {
	c, source := newDamageFixture(t)
	disk := source.disk.Clone()
	requireNoError(t, disk.CorruptByte(source.files.getPath(getSegmentName("0", 1)), 100))
	tables := chaintest.Must(openSteppedTables(c.getConfig(disk)))
	tables.skipsRebuild = true
	requireNoError(t, tables.runSteps())
	if _, err := tables.ReadShard(firstLog, 0, 5*pageSize); !errors.Is(err, ErrNotHeld) {
		t.Fatalf("error = %v, expected %v", err, ErrNotHeld)
	}
	requireNoError(t, tables.runSteps())
	if gaps := tables.ListGaps(); len(gaps) != 1 || gaps[0].Start < pageSize || gaps[0].End != 4*pageSize {
		t.Errorf("gaps = %v, expected one that ends with page 3", gaps)
	}
}

func TestLackOfFileDescriptorsDiscardsNothing(t *testing.T) {
	c, tables := newDamageFixture(t)
	tables.disk.SetReadFault(func(string, int64, int64) error { return syscall.EMFILE })
	if _, err := tables.FindCandidates(t.Context(), 0, c.queries[0]); !errors.Is(err, ErrUnavailable) {
		t.Errorf("error = %v, expected %v", err, ErrUnavailable)
	}
	_, readErr := tables.ReadShard(firstLog, 0, pageSize)
	unreadable := tables.disk.Clone()
	unreadable.SetReadFault(func(string, int64, int64) error { return syscall.EIO })
	if _, openErr := openSteppedTables(c.getConfig(unreadable)); readErr == nil || tables.runSteps() == nil || openErr == nil {
		t.Error("a failed read is not reported")
	}
	tables.disk.SetReadFault(nil)
	if c.requireComplete(tables); tables.GetDamageCount() > 0 || len(unreadable.ListFiles()) != len(tables.disk.ListFiles()) {
		t.Error("files were discarded")
	}
}

// A half-finished copy of another node's directory leaves files that are intact, and have other content under the same name.
func TestIntactFileOfAnotherHistoryIsNeverAMiss(t *testing.T) {
	c, source := newDamageFixture(t)
	other := newTestChain(t, types.Protocol4)
	other.rowPrefix = "wor-"
	other.commitHeights(7, 1500)
	foreign := other.openCompleteTables(crashfs.New())
	requireNoError(t, foreign.saveManifest())
	ownTable, foreignTable := source.findLog(firstLog).tables[0], foreign.findLog(firstLog).tables[0]
	segment := func(number int64) string { return getSegmentName(firstLog.String(), number) }
	// An empty name stands for a lost file, so that the table is built again from the foreign pages.
	for _, replacements := range []map[string]string{
		{ownTable.getFileName(): foreignTable.getFileName()}, {segment(0): segment(0)}, {segment(1): segment(1)},
		{segment(0): segment(0), ownTable.getFileName(): ""},
	} {
		disk := source.disk.Clone()
		for name, foreignName := range replacements {
			data, _ := vfs.ReadFile(foreign.disk, foreign.files.getPath(foreignName))
			requireNoError(t, vfs.WriteFileAtomically(disk, source.files.getPath(name), data))
		}
		if c.requireRepair(disk, nil).GetDamageCount() == 0 {
			t.Errorf("the replacements %v were not found", replacements)
		}
	}
}

func TestForeignPagesAreFoundWhereverTheyStart(t *testing.T) {
	files := &directory{fileSystem: crashfs.New(), path: testDirectory, segmentSize: 1 << 30, unsyncedNames: map[string]struct{}{}}
	requireNoError(t, files.fileSystem.CreateDirectory(testDirectory))
	log, entries := &firmLog{files: files, name: "0"}, make([]referencelog.Entry, 30_000)
	own, digest := referencelog.Digest{}.AppendEntries(nil, firstLog, 1, entries)
	foreign, _ := referencelog.Digest{}.AppendEntries(nil, firstLog, 2, entries)
	pages := pageRange{0, digest.Length/pageSize + 1}
	for pageCount := range pages.end + 1 {
		requireNoError(t, errors.Join(files.writeLog("0", 0, own), files.writeLog("0", 0, foreign[:min(pageCount*pageSize, digest.Length)])))
		if _, _, err := log.readPairs(nil, pages, digest, digest.Hash); isContentLost(err) != (pageCount > 0) {
			t.Errorf("the error with %d foreign pages of %d is %v", pageCount, pages.end, err)
		}
	}
	if _, err := log.readPages(nil, pages, digest, skipFragment); !isContentLost(err) {
		t.Errorf("the error for a foreign open page is %v", err)
	}
}

func TestDirectoryThatIsRemovedWhileItIsOpenIsRebuilt(t *testing.T) {
	c := newTestChain(t, types.Protocol4)
	c.commitHeights(7, 1500)
	config := c.getConfig(nil)
	config.FS, config.Directory = vfs.OS{}, filepath.Join(t.TempDir(), "index", "references")
	tables := &steppedTables{follower: follower{Tables: newTables(config)}}
	defer func() { requireNoError(t, tables.closeFiles()) }()
	requireNoError(t, tables.loadManifest())
	c.requireComplete(tables)
	requireNoError(t, errors.Join(tables.saveManifest(), os.RemoveAll(filepath.Dir(config.Directory))))
	c.commitHeights(2, 1500)
	for range 10 { // Each round can find further lost files.
		_ = tables.runSteps()
		c.compareAnswers(tables.Tables)
	}
	c.requireComplete(tables)
	requireNoError(t, tables.saveManifest())
}
