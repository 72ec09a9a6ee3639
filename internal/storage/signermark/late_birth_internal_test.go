package signermark

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Release 0.5.0 replaces the file after an outage, commits the block that it had locked before, and marks nothing after the next height.
func TestLegacyMarkAfterABlockFromBeforeAnOutageIsNoCopy(t *testing.T) {
	blockTime := time.Unix(1_800_000_000, 0)
	origin := Origin{BirthTime: blockTime.Add(time.Minute), modificationTime: blockTime.Add(61 * time.Second), lockTime: blockTime.Add(-time.Hour)}
	earlier := &consensus.VotingState{Position: consensus.Position{Height: 9, Round: 1}, ParentTime: types.NewTime(blockTime.Add(-time.Second))}
	if origin.isCopy(0, &consensus.VotingState{Position: consensus.Position{Height: 10}, ParentTime: types.NewTime(blockTime)}, earlier) {
		t.Error("the original file counts as a copy")
	}
}

// The quorum returns half a minute after this validator. A restore in place leaves the same metadata.
func TestLegacyMarkThatWaitedForTheQuorumIsNoCopy(t *testing.T) {
	blockTime := time.Unix(1_800_000_000, 0)
	origin := Origin{BirthTime: blockTime.Add(time.Minute), modificationTime: blockTime.Add(90 * time.Second), lockTime: blockTime.Add(-time.Hour)}
	earlier := &consensus.VotingState{Position: consensus.Position{Height: 9, Round: 1}, ParentTime: types.NewTime(blockTime.Add(-time.Second))}
	var violation error
	if origin.isCopy(0, &consensus.VotingState{Position: consensus.Position{Height: 10}, ParentTime: types.NewTime(blockTime)}, earlier) {
		violation = errors.New("the original file counts as a copy")
	}
	knownissue.ExpectFailure(t, "original-legacy-mark-counts-as-copy", violation)
}

func TestLateLegacyMarkIsACopyBesideANewLockOrLogFile(t *testing.T) {
	directory := t.TempDir()
	path, dataLockPath, logPath := filepath.Join(directory, "signer.mark"), filepath.Join(directory, "LOCK"), filepath.Join(directory, "segment")
	chaintest.Must(0, errors.Join(os.WriteFile(path+lockSuffix, nil, 0o600), os.WriteFile(dataLockPath, nil, 0o600), os.WriteFile(logPath, nil, 0o600)))
	lockBirthTime := chaintest.Must(ReadOrigin(vfs.OS{}, logPath)).BirthTime
	if lockBirthTime.IsZero() {
		t.Skip("the file system stores no birth time")
	}
	waitForNextTimestamp()
	file, _, err := Open(vfs.OS{}, path, chainID)
	record := newRecord(5)
	record.Position.Round = 1
	record.ParentTime = types.NewTime(lockBirthTime.Add(time.Millisecond - maxLegacyBirthDelay))
	chaintest.Must(0, errors.Join(err, file.Write(record)))
	waitForNextTimestamp()
	record.Position.Height, file.fileID = 6, 0 // Release 0.5.0 wrote no id.
	chaintest.Must(0, errors.Join(file.Write(record), file.Close()))
	requireCopy := func(expected bool, dataPaths ...string) {
		t.Helper()
		file, _, err := Open(vfs.OS{}, path, chainID, dataPaths...)
		if chaintest.Must(0, errors.Join(err, file.Close())); file.IsCopy() != expected {
			t.Errorf("IsCopy is %t, expected %t", file.IsCopy(), expected)
		}
	}
	chaintest.Must(0, os.WriteFile(logPath, []byte("appended"), 0o600))
	requireCopy(false, dataLockPath, logPath)
	chaintest.Must(0, errors.Join(os.Remove(logPath), os.WriteFile(logPath, []byte("restored"), 0o600), os.WriteFile(dataLockPath, nil, 0o600)))
	requireCopy(true, dataLockPath)
	requireCopy(true, logPath)
}

// Release 0.5.0 overwrites the slots in place, and fdatasync does not store the modification time.
func TestLegacyMarkThatHasLostItsModificationTimeIsNoCopy(t *testing.T) {
	birthTime := time.Unix(1_800_000_000, 0)
	origin := Origin{BirthTime: birthTime, modificationTime: birthTime, lockTime: birthTime.Add(-time.Hour)}
	for _, parentDelay := range []time.Duration{time.Minute, -time.Second} {
		mark := &consensus.VotingState{Position: consensus.Position{Height: 10}, ParentTime: types.NewTime(birthTime.Add(parentDelay))}
		if origin.isCopy(0, mark, &consensus.VotingState{Position: consensus.Position{Height: 9}}) {
			t.Errorf("with a parent %v after its birth, the original file counts as a copy", parentDelay)
		}
	}
}

// rsync skips the lock files. It gives the mark a new file or, with --inplace, writes into the one of the last start.
func TestLegacyMarkThatIsRestoredBesideItsOldLockFilesIsACopy(t *testing.T) {
	blockTime := time.Unix(1_800_000_000, 0)
	mark := &consensus.VotingState{Position: consensus.Position{Height: 10}, ParentTime: types.NewTime(blockTime)}
	for _, test := range []struct {
		round    types.Round
		lifetime time.Duration
	}{{0, 0}, {0, time.Second}, {0, time.Hour}, {1, 0}, {1, time.Hour}} {
		birthTime := blockTime.Add(time.Minute)
		origin := Origin{BirthTime: birthTime, modificationTime: birthTime.Add(test.lifetime), lockTime: blockTime.Add(-time.Hour)}
		if !origin.isCopy(0, mark, &consensus.VotingState{Position: consensus.Position{Height: 9, Round: test.round}}) {
			t.Errorf("%+v: the restored file counts as the original", test)
		}
	}
}

func TestLateLegacyMarkThatGotTwoRoundsAtOnceIsACopy(t *testing.T) {
	blockTime := time.Unix(1_800_000_000, 0)
	mark := &consensus.VotingState{Position: consensus.Position{Height: 10, Round: 1}, ParentTime: types.NewTime(blockTime)}
	for lifetime, expected := range map[time.Duration]bool{0: true, time.Second: false} {
		birthTime := blockTime.Add(time.Minute)
		origin := Origin{BirthTime: birthTime, modificationTime: birthTime.Add(lifetime), lockTime: blockTime.Add(-time.Hour)}
		if origin.isCopy(0, mark, &consensus.VotingState{Position: consensus.Position{Height: 10}}) != expected {
			t.Errorf("with a lifetime of %v, isCopy is not %t", lifetime, expected)
		}
	}
}

// The file is that of the start after the backup, and the restore has written it an hour later. A validator that was restarted in a stall of an hour has the same.
func TestLegacyMarkOfALostRoundThatIsRestoredInPlaceIsACopy(t *testing.T) {
	blockTime := time.Unix(1_800_000_000, 0)
	origin := Origin{BirthTime: blockTime.Add(time.Minute), modificationTime: blockTime.Add(time.Hour), lockTime: blockTime.Add(-time.Hour)}
	mark := &consensus.VotingState{Position: consensus.Position{Height: 10, Round: 1}, ParentTime: types.NewTime(blockTime)}
	var violation error
	if !origin.isCopy(0, mark, &consensus.VotingState{Position: consensus.Position{Height: 10}}) {
		violation = errors.New("the restored file counts as the original")
	}
	knownissue.ExpectFailure(t, "legacy-home-restored-in-a-stall-passes", violation)
}

// An original that has lost its modification time in a power loss has the same metadata.
func TestLegacyMarkThatIsCopiedAtTheTimeOfItsBlockIsACopy(t *testing.T) {
	blockTime := time.Unix(1_800_000_000, 0)
	mark := &consensus.VotingState{Position: consensus.Position{Height: 10}, ParentTime: types.NewTime(blockTime)}
	for name, delays := range map[string]struct{ birth, lock time.Duration }{
		"within 2 s, beside the old lock file": {time.Second, -time.Hour},
		"under a slow clock":                   {-time.Minute, -time.Minute},
	} {
		origin := Origin{BirthTime: blockTime.Add(delays.birth), modificationTime: blockTime.Add(delays.birth), lockTime: blockTime.Add(delays.lock)}
		var violation error
		if !origin.isCopy(0, mark, &consensus.VotingState{Position: consensus.Position{Height: 9}}) {
			violation = errors.New("a copy " + name + " counts as the original")
		}
		knownissue.ExpectFailure(t, "legacy-home-restored-in-a-stall-passes", violation)
	}
}
