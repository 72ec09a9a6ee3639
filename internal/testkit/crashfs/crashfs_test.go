package crashfs

import (
	"bytes"
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

const testPath = "data/file"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createSyncedFile returns a file system with the durable file testPath, which holds "synced".
func createSyncedFile(t *testing.T) (*FS, vfs.File) {
	fileSystem := New()
	requireNoError(t, fileSystem.CreateDirectory("data"))
	requireNoError(t, vfs.WriteFileAtomically(fileSystem, testPath, []byte("synced")))
	file, err := fileSystem.OpenForWriting(testPath)
	requireNoError(t, err)
	return fileSystem, file
}

func readContent(t *testing.T, fileSystem *FS) string {
	t.Helper()
	data, err := vfs.ReadFile(fileSystem, testPath)
	requireNoError(t, err)
	return string(data)
}

func TestCrashIsDeterministicAndReachesEveryOutcome(t *testing.T) {
	fileSystem, file := createSyncedFile(t)
	_, err := file.WriteAt(bytes.Repeat([]byte{1}, 3000), 6)
	requireNoError(t, err)
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		content := readContent(t, fileSystem.Crash(seed))
		if content[:6] != "synced" || content != readContent(t, fileSystem.Crash(seed)) {
			t.Fatalf("seed %d lost synced data or is not deterministic", seed)
		}
		switch {
		case len(content) == 6:
			outcomes["lost"] = true
		case len(content) < 3006:
			outcomes["cut"] = true
		case bytes.Contains([]byte(content), []byte{0, 1}):
			outcomes["reordered"] = true
		default:
			outcomes["kept"] = true
		}
	}
	if len(outcomes) != 4 {
		t.Fatalf("outcomes are %v, expected four", outcomes)
	}
	if err := file.Sync(); !errors.Is(err, ErrCrashed) {
		t.Fatalf("Sync after Crash returned %v", err)
	}
}

func TestCloneKeepsUnsyncedChangesUnsynced(t *testing.T) {
	fileSystem, file := createSyncedFile(t)
	requireNoError(t, file.Truncate(4))
	_, err := file.WriteAt([]byte("X"), 1)
	requireNoError(t, err)
	_, err = fileSystem.Create("data/other")
	requireNoError(t, err)
	clone := fileSystem.Clone()
	requireNoError(t, errors.Join(file.Truncate(0), file.Sync()))

	if content := readContent(t, clone); content != "sXnc" {
		t.Fatalf("the clone holds %q", content)
	}
	crashed := clone.CrashLosingUnsynced()
	if content := readContent(t, crashed); content != "synced" {
		t.Fatalf("the crashed clone holds %q", content)
	}
	if _, err := crashed.Open("data/other"); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("Open of an unsynced directory entry returned %v", err)
	}
}

func TestInjectedFaults(t *testing.T) {
	fileSystem, file := createSyncedFile(t)
	fileSystem.SetCapacity(8)
	if count, err := file.WriteAt([]byte("abcd"), 6); count != 2 || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("WriteAt on a full disk returned %d and %v", count, err)
	}
	fileSystem.SetSyncError(syscall.EIO)
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync returned %v", err)
	}
	path, offset := fileSystem.CorruptRandomByte(1)
	if readContent(t, fileSystem) == "syncedab" {
		t.Fatal("CorruptRandomByte changed nothing")
	}
	requireNoError(t, fileSystem.CorruptByte(path, offset))
	fileSystem.CrashAtWrite(2)
	requireNoError(t, file.Truncate(7))
	if err := file.Truncate(0); !errors.Is(err, ErrCrashed) || !fileSystem.IsCrashed() {
		t.Fatalf("the second write returned %v", err)
	}
	if content := readContent(t, fileSystem.Clone()); content != "synceda" {
		t.Fatalf("the file holds %q", content)
	}
}
