package vfs_test

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runOnBothFileSystems keeps the in-memory model equivalent to the operating system.
func runOnBothFileSystems(t *testing.T, test func(t *testing.T, fileSystem vfs.FS, directory string)) {
	for name, fileSystem := range map[string]vfs.FS{"os": vfs.OS{}, "crashfs": crashfs.New()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "parent", "child")
			requireNoError(t, fileSystem.CreateDirectory(directory))
			test(t, fileSystem, directory)
		})
	}
}

func TestFileOperations(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, fileSystem vfs.FS, directory string) {
		path := filepath.Join(directory, "file")
		file, err := fileSystem.Create(path)
		requireNoError(t, err)
		file.Preallocate(0, 1<<16)
		_, err = file.WriteAt([]byte("abcdef"), 2)
		requireNoError(t, err)
		file.StartWriteback(0, 8)
		requireNoError(t, errors.Join(file.Truncate(5), file.Truncate(6), file.Sync()))
		requireNoError(t, fileSystem.Remove(path))

		buffer := make([]byte, 10)
		count, err := file.ReadAt(buffer, 0)
		if expected := "\x00\x00abc\x00"; string(buffer[:count]) != expected || !errors.Is(err, io.EOF) {
			t.Fatalf("ReadAt returned %q and %v, expected %q and EOF", buffer[:count], err, expected)
		}
		requireNoError(t, file.Close())
		if _, err := fileSystem.Open(path); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("Open of a removed file returned %v", err)
		}
	})
}

func TestFailedAtomicWriteKeepsOldContent(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, fileSystem vfs.FS, directory string) {
		path := filepath.Join(directory, "file")
		requireNoError(t, fileSystem.CreateDirectory(filepath.Join(directory, "directory")))
		requireNoError(t, vfs.WriteFileAtomically(fileSystem, path, []byte("old")))
		err := vfs.WriteAtomically(fileSystem, path, func(io.Writer) error { return io.ErrShortWrite })
		if !errors.Is(err, io.ErrShortWrite) {
			t.Fatalf("WriteAtomically returned %v", err)
		}
		data, err := vfs.ReadFile(fileSystem, path)
		requireNoError(t, err)
		names, err := fileSystem.ListDirectory(directory)
		requireNoError(t, err)
		if string(data) != "old" || !slices.Equal(names, []string{"directory", "file"}) {
			t.Fatalf("content is %q and the directory holds %q", data, names)
		}
	})
}

func TestLockIsExclusive(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, fileSystem vfs.FS, directory string) {
		path := filepath.Join(directory, "LOCK")
		for range 2 {
			lock, err := fileSystem.Lock(path)
			requireNoError(t, err)
			if _, err := fileSystem.Lock(path); !errors.Is(err, vfs.ErrLocked) {
				t.Fatalf("second Lock returned %v", err)
			}
			requireNoError(t, lock.Close())
		}
	})
}

func TestAtomicWriteSurvivesCrashAtEveryWrite(t *testing.T) {
	for crashIndex, isComplete := 1, false; !isComplete; crashIndex++ {
		fileSystem := crashfs.New()
		requireNoError(t, fileSystem.CreateDirectory("data"))
		requireNoError(t, vfs.WriteFileAtomically(fileSystem, "data/file", []byte("old")))
		fileSystem.CrashAtWrite(crashIndex)
		isComplete = vfs.WriteFileAtomically(fileSystem, "data/file", []byte("new content")) == nil
		for seed := range uint64(50) {
			data, err := vfs.ReadFile(fileSystem.Crash(seed), "data/file")
			requireNoError(t, err)
			if string(data) != "new content" && (isComplete || string(data) != "old") {
				t.Fatalf("crash at write %d with seed %d left %q", crashIndex, seed, data)
			}
		}
	}
}
