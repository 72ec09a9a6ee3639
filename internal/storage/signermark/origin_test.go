package signermark

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signHeights marks the heights from first to last as one process does that is then killed.
func signHeights(directory string, first, last types.Height) {
	file, _, err := Open(vfs.OS{}, filepath.Join(directory, "signer.mark"), chainID)
	chaintest.Must(0, err)
	witnesses := OpenWitnesses(vfs.OS{}, []string{directory}, chainID, crypto.Ed25519PublicKey{})
	for height := first; height <= last; height++ {
		record := newRecord(height)
		record.ParentTime = types.Time(time.Now().UnixMilli())
		chaintest.Must(0, file.Write(record))
		witnesses.Advance(height)
	}
	chaintest.Must(0, errors.Join(file.releaseHandle(), file.Close()))
}

func checkRecordAt(directory string, height types.Height) error {
	file, mark, err := Open(vfs.OS{}, filepath.Join(directory, "signer.mark"), chainID)
	chaintest.Must(0, errors.Join(err, file.Close()))
	witnesses := OpenWitnesses(vfs.OS{}, []string{directory}, chainID, crypto.Ed25519PublicKey{})
	return file.CheckRecord(new(newRecord(height)), mark, &witnesses, &types.Context{Version: types.ContextVersion4})
}

// waitForNextTimestamp exceeds the granularity of a file's times.
func waitForNextTimestamp() { time.Sleep(minLegacyLifetime + 10*time.Millisecond) }

func TestRecordIsUsedOnlyWithTheOriginalMark(t *testing.T) {
	original, renamed, copied := filepath.Join(t.TempDir(), "mark"), filepath.Join(t.TempDir(), "mark"), filepath.Join(t.TempDir(), "mark")
	signHeights(original, 5, 7)
	waitForNextTimestamp()
	chaintest.Must(0, errors.Join(os.CopyFS(copied, os.DirFS(original)), os.Rename(original, renamed)))
	for directory, isUsed := range map[string]bool{renamed: true, copied: false, t.TempDir(): false} {
		if err := checkRecordAt(directory, 7); (err == nil) != isUsed {
			t.Errorf("CheckRecord of %s returns %v, expected the record to be used: %t", directory, err, isUsed)
		}
	}
	if signHeights(copied, 9, 9); checkRecordAt(copied, 9) != nil {
		t.Errorf("the copy is refused after the next signature: %v", checkRecordAt(copied, 9))
	}
}

func TestWitnessExposesABackupThatIsWrittenIntoTheOriginalFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "signer.mark")
	file, _, err := Open(vfs.OS{}, path, chainID)
	chaintest.Must(0, errors.Join(err, file.Write(newRecord(5))))
	backup, witnesses := chaintest.Must(os.ReadFile(path)), OpenWitnesses(vfs.OS{}, []string{directory}, chainID, crypto.Ed25519PublicKey{})
	chaintest.Must(0, errors.Join(file.Write(newRecord(6)), file.releaseHandle(), file.Close()))
	witnesses.Advance(6)
	if chaintest.Must(0, os.WriteFile(path, backup, 0o600)); checkRecordAt(directory, 5) == nil || checkRecordAt(directory, 6) != nil {
		t.Errorf("CheckRecord returns %v at height 5 and %v at height 6, expected an error only at 5", checkRecordAt(directory, 5), checkRecordAt(directory, 6))
	}
}

func TestBackupThatIsWrittenIntoTheFileIsACopyAfterItsReplacement(t *testing.T) {
	for name, replaceFile := range map[string]func(*File) error{
		"stop": func(file *File) error { return file.Close() },
		"age": func(file *File) error {
			file.creationTime = file.creationTime.Add(-2 * maxFileAge)
			return errors.Join(file.Write(newRecord(7)), file.releaseHandle(), file.Close())
		},
	} {
		directory := t.TempDir()
		path := filepath.Join(directory, "signer.mark")
		file, _, err := Open(vfs.OS{}, path, chainID)
		chaintest.Must(0, errors.Join(err, file.Write(newRecord(5))))
		backup := chaintest.Must(os.ReadFile(path))
		waitForNextTimestamp()
		chaintest.Must(0, errors.Join(file.Write(newRecord(6)), replaceFile(file)))
		originalErr := checkRecordAt(directory, 6)
		if chaintest.Must(0, os.WriteFile(path, backup, 0o600)); originalErr != nil || checkRecordAt(directory, 5) == nil {
			t.Errorf("%s: the original gives %v and the backup %v, expected an error only for the backup", name, originalErr, checkRecordAt(directory, 5))
		}
	}
}

func TestMarkOfRelease050IsToldFromItsCopies(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "signer.mark")
	if signHeights(directory, 5, 6); chaintest.Must(ReadOrigin(vfs.OS{}, path)).BirthTime.IsZero() {
		t.Skip("the file system stores no birth time")
	}
	content := chaintest.Must(os.ReadFile(path))
	for slot := range slices.Chunk(content, slotBytes) {
		clear(slot[fileIDOffset:])
		binary.BigEndian.PutUint32(slot, computeChecksum(slot))
	}
	waitForNextTimestamp()
	if chaintest.Must(0, os.WriteFile(path, content, 0o600)); checkRecordAt(directory, 6) != nil {
		t.Errorf("the original is refused: %v", checkRecordAt(directory, 6))
	}
	// A plain copy is modified at its birth, and one that preserves times before it. Only the former needs a new lock file.
	for _, lifetime := range []time.Duration{-time.Hour, 0} {
		if lifetime == 0 {
			chaintest.Must(0, os.Remove(path+lockSuffix))
		}
		chaintest.Must(0, errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600)))
		chaintest.Must(0, os.Chtimes(path, time.Time{}, chaintest.Must(ReadOrigin(vfs.OS{}, path)).BirthTime.Add(lifetime)))
		if checkRecordAt(directory, 6) == nil {
			t.Errorf("a copy that was modified %v after its birth is accepted", lifetime)
		}
	}
}

func TestSlowCopyOfAMarkOfRelease050IsBornAfterItsHeights(t *testing.T) {
	mark, birthTime := newRecord(6), time.Now()
	origin := Origin{BirthTime: birthTime, modificationTime: birthTime.Add(time.Second), lockTime: birthTime}
	for _, earlier := range []types.Height{5, 6} {
		for parentDelay, expected := range map[time.Duration]bool{time.Hour: false, -time.Second: false, -time.Minute: true} {
			if mark.ParentTime = types.Time(birthTime.Add(parentDelay).UnixMilli()); origin.isCopy(0, &mark, new(newRecord(earlier))) != expected {
				t.Errorf("with the heights %d and 6, and a parent %v after the birth, isCopy is not %t", earlier, parentDelay, expected)
			}
		}
	}
}

func TestMarkOfRelease050ThatWasReplacedDuringAStallIsTheOriginal(t *testing.T) {
	mark, birthTime := newRecord(6), time.Now()
	mark.ParentTime = types.Time(birthTime.Add(-time.Minute).UnixMilli())
	origin := Origin{BirthTime: birthTime, modificationTime: birthTime, lockTime: birthTime.Add(-time.Hour)}
	if origin.isCopy(0, &mark, &mark) {
		t.Error("a file with one height beside an old lock file is a copy, expected the original")
	}
}

func TestMarkIsWrittenInPlaceIfItsFileCannotBeReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "signer.mark")
	file, _, err := Open(vfs.OS{}, path, chainID)
	chaintest.Must(0, errors.Join(err, file.Write(newRecord(5)), os.MkdirAll(filepath.Join(path+vfs.TemporarySuffix, "entry"), 0o700)))
	file.creationTime = file.creationTime.Add(-2 * maxFileAge)
	if err := errors.Join(file.Write(newRecord(6)), file.Close()); err != nil {
		t.Fatalf("the write fails with %v, expected one in place", err)
	}
	file, mark, err := Open(vfs.OS{}, path, chainID)
	if chaintest.Must(0, errors.Join(err, file.Close())); mark.Position.Height != 6 || file.IsCopy() {
		t.Errorf("the mark has the height %d and IsCopy is %t, expected the original at 6", mark.Position.Height, file.IsCopy())
	}
}

func BenchmarkAdvanceWitnesses(b *testing.B) {
	witnesses := OpenWitnesses(vfs.OS{}, []string{b.TempDir(), b.TempDir()}, chainID, crypto.Ed25519PublicKey{})
	for height := types.Height(1); b.Loop(); height++ {
		witnesses.Advance(height)
	}
}
