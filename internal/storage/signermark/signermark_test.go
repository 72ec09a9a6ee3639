package signermark

import (
	"errors"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const markPath = "/mark/signer.mark"

var chainID = types.Hash{1}

func newRecord(height types.Height) consensus.VotingState {
	return consensus.VotingState{Position: consensus.Position{Height: height}, ContextHash: types.Hash{byte(height)}}
}

// openMark returns the file and the marked height, or 0 without a mark.
func openMark(t *testing.T, disk vfs.FS) (*File, types.Height) {
	t.Helper()
	file, mark, err := Open(disk, markPath, chainID)
	if err != nil {
		t.Fatal(err)
	}
	if mark == nil {
		return file, 0
	}
	return file, mark.Position.Height
}

func TestPowerLossAtAnyWriteKeepsTheLastCompletedMark(t *testing.T) {
	for writeCount := 1; writeCount <= 24; writeCount++ {
		disk := crashfs.New()
		file, completedHeight := openMark(t, disk)
		disk.CrashAtWrite(writeCount)
		for file.Write(newRecord(completedHeight+1)) == nil {
			if completedHeight++; completedHeight == 3 {
				file.handle = nil // As in a new process.
			}
		}
		for seed := range uint64(50) {
			if _, height := openMark(t, disk.Clone().Crash(seed)); height != completedHeight && height != completedHeight+1 {
				t.Fatalf("crash at write %d, seed %d: the mark is at height %d, expected %d or the next", writeCount, seed, height, completedHeight)
			}
		}
	}
}

func TestLargestRecordIsKeptWithoutItsLock(t *testing.T) {
	disk, record := crashfs.New(), newRecord(7)
	record.Admission = &types.SignedStatement{
		Statement: types.Statement{Type: types.Precommit, Height: 6}, Aggregate: types.Aggregate{Signers: types.NewBitmap(types.MaxValidators, types.MaxValidators-1)},
	}
	record.Lock, record.Jumps, record.MinValidatorsEpoch = record.Admission, make([]consensus.Jump, consensus.MaxJumps), new(types.Epoch(3))
	file, _ := openMark(t, disk)
	chaintest.Must(0, errors.Join(file.Write(record), file.Close()))
	record.Lock = nil
	if _, mark, err := Open(disk, markPath, chainID); err != nil || !reflect.DeepEqual(mark, &record) {
		t.Errorf("the mark is %+v with error %v, expected %+v", mark, err, record)
	}
}

func TestMarkOfAnotherChainIsIgnoredAndKeptUntilTheFirstWrite(t *testing.T) {
	disk := crashfs.New()
	file, _ := openMark(t, disk)
	chaintest.Must(0, errors.Join(file.Write(newRecord(900)), file.Close()))
	successorFile, mark, err := Open(disk, markPath, types.Hash{2})
	if _, height := openMark(t, disk.Clone()); err != nil || mark != nil || height != 900 {
		t.Fatalf("the successor has mark %+v with error %v, and the predecessor height %d; expected no mark and 900", mark, err, height)
	}
	chaintest.Must(0, errors.Join(successorFile.Write(newRecord(1)), successorFile.Close()))
	if _, mark, err = Open(disk, markPath, types.Hash{2}); err != nil || mark.Position.Height != 1 {
		t.Errorf("the successor has mark %+v with error %v, expected height 1", mark, err)
	}
}

func TestUnreadableOrSharedFileIsNotTakenForAMissingMark(t *testing.T) {
	disk := crashfs.New()
	file, _ := openMark(t, disk)
	if _, _, err := Open(disk, markPath, chainID); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("a second Open returns %v, expected ErrLocked", err)
	}
	chaintest.Must(0, errors.Join(file.Write(newRecord(5)), file.Close()))
	disk.SetReadFault(func(string, int64, int64) error { return syscall.EIO })
	if _, _, err := Open(disk, markPath, chainID); !errors.Is(err, syscall.EIO) {
		t.Errorf("Open of an unreadable file returns %v, expected EIO", err)
	}
}

func BenchmarkWrite(b *testing.B) {
	file, _, err := Open(vfs.OS{}, filepath.Join(b.TempDir(), "signer.mark"), chainID)
	chaintest.Must(0, err)
	defer file.Close()
	for height := types.Height(1); b.Loop(); height++ {
		chaintest.Must(0, file.Write(newRecord(height)))
	}
}
