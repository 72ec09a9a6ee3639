package evidencenet

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// removalFixture has minRemovedEntries equivocations of one key at even heights, in the blocks 2, 4, 6 and 8.
type removalFixture struct {
	t           *testing.T
	lightClient *verify.LightClient
	setHash     types.Hash
}

const removalTip, entriesPerBlock = 8, minRemovedEntries / 4

func newRemovalFixture(t *testing.T) *removalFixture {
	genesis := proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1).Genesis
	lightClient, err := verify.NewLightClient(genesis, types.BLSScheme{})
	requireNoError(t, err)
	return &removalFixture{t: t, lightClient: lightClient, setHash: genesis.Validators.GetHash()}
}

func (f *removalFixture) newEquivocation(height types.Height, signers ...int) (pair types.Evidence) {
	pair.First.ValidatorsHash, pair.First.Signers = f.setHash, types.NewBitmap(4, signers...)
	pair.First.Statement = types.Statement{Type: types.Prevote, Height: height}
	pair.Second = pair.First
	pair.Second.ValueHash[0] = 1
	return pair
}

func (f *removalFixture) openLog(disk *crashfs.FS) *committedLog {
	directory := openTestDirectory(f.t, disk, types.ContextVersion2)
	directory.config.LightClient = f.lightClient
	log, err := openCommittedLog(directory, 0)
	requireNoError(f.t, err)
	return log
}

func (f *removalFixture) createLog(disk *crashfs.FS) *committedLog {
	log := f.openLog(disk)
	for height := types.Height(2); height <= removalTip; height += 2 {
		var list []types.Evidence
		for index := range types.Height(entriesPerBlock) {
			list = append(list, f.newEquivocation(height*entriesPerBlock-2*index, 0))
		}
		log.add(height-1, nil)
		log.add(height, list)
	}
	requireNoError(f.t, log.close())
	return f.openLog(disk)
}

func (f *removalFixture) isCommitted(log *committedLog, pair types.Evidence) bool {
	isCommitted, err := log.hasOffenses(new(f.lightClient.DescribeEvidence(&pair)))
	requireNoError(f.t, err)
	return isCommitted
}

// expectKnownOrUncovered fails if log lacks an offense of a block that it would not read again.
func (f *removalFixture) expectKnownOrUncovered(log *committedLog) {
	f.t.Helper()
	for height := types.Height(2); height <= removalTip; height += 2 {
		if log.coverage.heights.Contains(height) && !f.isCommitted(log, f.newEquivocation(height*entriesPerBlock, 0)) {
			f.t.Errorf("block %d is covered, but its offense is unknown", height)
		}
	}
}

func TestExactlyTheRemovedOffensesAreCommittedAfterARestart(t *testing.T) {
	f, disk := newRemovalFixture(t), crashfs.New()
	newForwardLunatic := func(height types.Height) types.Evidence {
		pair := f.newEquivocation(height, 0)
		pair.First.ParentTime, pair.Second.Height = 1, height+1
		return pair
	}
	log := f.createLog(disk)
	log.add(removalTip+1, []types.Evidence{f.newEquivocation(3000, 1)})
	log.add(removalTip+2, []types.Evidence{newForwardLunatic(5)})
	log.removeExpired(removalTip + 3)
	if log = f.openLog(disk.CrashLosingUnsynced()); len(log.blocks) != 2 || len(log.removed.blockHeights) != 2 {
		t.Fatalf("%d blocks remain and the heights %v are removed, expected 2 blocks and 2 ranges", len(log.blocks), log.removed.blockHeights)
	}
	for height := types.Height(3000); height < 3000+2*heightsPerWord; height++ {
		if actual := f.isCommitted(log, f.newEquivocation(height, 0)); actual != (height%2 == 0) {
			t.Errorf("isCommitted is %t at height %d", actual, height)
		}
	}
	lunatic := f.newEquivocation(3000, 0)
	lunatic.Second.ContextHash[0] = 1
	for name, test := range map[string]struct {
		pair     types.Evidence
		expected bool
	}{
		"removed and listed culprits":     {f.newEquivocation(3000, 0, 1), true},
		"removed and uncommitted culprit": {f.newEquivocation(3000, 0, 2), false},
		"other class":                     {lunatic, false},
		"same epoch":                      {newForwardLunatic(7), true},
		"next epoch":                      {newForwardLunatic(f.lightClient.GetAnchor().GetEpochLength().GetFirstHeight(1)), false},
	} {
		if actual := f.isCommitted(log, test.pair); actual != test.expected {
			t.Errorf("%s: isCommitted is %t", name, actual)
		}
	}
}

func TestInvalidEntryHasNoOffenseAfterItsRemovalAndDisplacesNoProof(t *testing.T) {
	f := newRemovalFixture(t)
	log, invalid, valid := f.createLog(crashfs.New()), f.newEquivocation(5, 1), f.newEquivocation(7, 1)
	log.invalidIDs[newCaseID(&invalid)] = true
	for offset, entry := range []types.Evidence{invalid, invalid, valid} {
		log.add(removalTip+1+types.Height(offset), []types.Evidence{entry})
	}
	log.removeExpired(removalTip + 4)
	if _, isKept := log.findHeight(removalTip + 3); !isKept || len(log.blocks) != 3 || f.isCommitted(log, invalid) {
		t.Errorf("of %d blocks the valid entry is kept: %t, expected it in 3 blocks and no offense of the invalid entry", len(log.blocks), isKept)
	}
}

func TestBlocksOfLostRemovedOffensesAreReadAgain(t *testing.T) {
	f := newRemovalFixture(t)
	for _, isDeleted := range []bool{false, true} {
		disk := crashfs.New()
		log := f.createLog(disk)
		log.removeExpired(removalTip + 1)
		requireNoError(t, log.close())
		path := log.removed.log.getPath()
		content, err := vfs.ReadFile(disk, path)
		requireNoError(t, err)
		content[len(content)/2] ^= 1
		if requireNoError(t, vfs.WriteFileAtomically(disk, path, content)); isDeleted {
			requireNoError(t, disk.Remove(path))
		}
		f.expectKnownOrUncovered(f.openLog(disk))
	}
}

func TestCrashAtEveryWriteOfARemovalLosesNoOffense(t *testing.T) {
	f, original := newRemovalFixture(t), crashfs.New()
	f.createLog(original)
	for writeCount, hasCrashed := 1, true; hasCrashed; writeCount++ {
		disk := original.CrashLosingUnsynced()
		log := f.openLog(disk)
		disk.CrashAtWrite(writeCount)
		log.removeExpired(removalTip + 1)
		hasCrashed = disk.IsCrashed()
		f.expectKnownOrUncovered(f.openLog(disk.Crash(uint64(writeCount))))
	}
}

// The height of this offense is that of neither statement.
func TestOffenseOfTwoConfirmsIsCommittedBeforeAndAfterItsRemoval(t *testing.T) {
	f := newRemovalFixture(t)
	log, confirms := f.createLog(crashfs.New()), f.newEquivocation(5, 0)
	confirms.First.Type, confirms.Second.Type = types.Confirm, types.Confirm
	if log.add(removalTip+1, []types.Evidence{confirms}); !f.isCommitted(log, confirms) {
		t.Error("the listed offense is not committed")
	}
	if log.removeExpired(removalTip + 2); !f.isCommitted(log, confirms) {
		t.Error("the removed offense is not committed")
	}
}
