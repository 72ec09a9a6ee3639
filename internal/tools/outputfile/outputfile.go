// Package outputfile writes the files that a user names as a command's output. Such a file replaces only an earlier
// version of itself, and so never a key, an input or the proof of something else.
package outputfile

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const lockTimeout, lockRetryDelay = time.Minute, 10 * time.Millisecond

// ErrOtherContent means that the output would destroy a file.
var ErrOtherContent = errors.New("it exists and has other content; choose another name, or delete it")

// Matcher reports whether the content of an existing file, cut at verify.MaxFileBytes, is an earlier version of the output.
type Matcher func(existing []byte) bool

// MatchPrefix matches a file that starts with prefix.
func MatchPrefix(prefix string) Matcher {
	return func(existing []byte) bool { return bytes.HasPrefix(existing, []byte(prefix)) }
}

// Check fails unless path is absent, empty, a stream, or a file that isReplaceable matches.
func Check(path string, isReplaceable Matcher) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.IsDir():
		return fmt.Errorf("%s is a directory, expected a file", path)
	case isStream(info) || info.Size() == 0:
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	existing, err := verify.ReadFile(file)
	// Another run may have emptied the file meanwhile.
	if err == nil && len(existing) > 0 && !isReplaceable(existing) {
		err = fmt.Errorf("%s was not written: %w", path, ErrOtherContent)
	}
	return err
}

// CheckDirectory fails if path does not exist and cannot be created.
func CheckDirectory(path string) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := unix.Access(filepath.Dir(path), unix.W_OK); err != nil {
		return fmt.Errorf("create a file in %s: %w", filepath.Dir(path), err)
	}
	return nil
}

// Write writes data to path if Check allows it. A failed write leaves an earlier version whole.
func Write(path string, data []byte, permissions fs.FileMode, isReplaceable Matcher) error {
	if err := Check(path, isReplaceable); err != nil {
		return err
	}
	writeData := func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	}
	// A stream or an empty file may be open in another process, which a rename would cut off.
	if info, err := os.Stat(path); err != nil || (!isStream(info) && info.Size() > 0) {
		return Replace(path, permissions, writeData)
	}
	file, err := Open(path, permissions, isReplaceable)
	if err != nil {
		return err
	}
	return errors.Join(Rewrite(file, writeData), file.Close())
}

// Open opens path for writing if Check allows it. It appends to a stream, and empties any other file.
func Open(path string, permissions fs.FileMode, isReplaceable Matcher) (*os.File, error) {
	if err := Check(path, isReplaceable); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, permissions)
	if err != nil {
		return nil, err
	}
	if err := Rewrite(file, func(io.Writer) error { return nil }); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// MoveContent copies path durably to destination, and then empties it, so that path keeps its mode and owner.
func MoveContent(path, destination string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := Replace(destination, 0o600, func(writer io.Writer) error {
		_, err := io.Copy(writer, file)
		return err
	}); err != nil {
		return err
	}
	return os.Truncate(path, 0)
}

// Rewrite replaces the content of a file from Open, or appends to a stream. Processes that have opened the same file
// write one at a time, so it holds the whole output of one of them.
func Rewrite(file *os.File, writeContent func(io.Writer) error) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if isStream(info) {
		return writeContent(file)
	}
	for deadline := time.Now().Add(lockTimeout); !trySetLock(file, unix.F_WRLCK); time.Sleep(lockRetryDelay) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s was not written: another process has locked it for %v", file.Name(), lockTimeout)
		}
	}
	defer trySetLock(file, unix.F_UNLCK)
	if err := file.Truncate(0); err != nil {
		return err
	}
	return writeContent(file)
}

// trySetLock returns false only if another process holds the record lock of file, so a file system without locks stays
// usable. Unlike flock, it does not conflict with a script that runs the command under flock(1) on the same file.
func trySetLock(file *os.File, lockType int16) bool {
	err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType})
	return !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EACCES)
}

// isStream reports whether info is of a device, a pipe, or the file to which standard output or standard error is redirected.
func isStream(info fs.FileInfo) bool {
	return !info.Mode().IsRegular() || slices.ContainsFunc([]*os.File{os.Stdout, os.Stderr}, func(stream *os.File) bool {
		streamInfo, err := stream.Stat()
		return err == nil && os.SameFile(info, streamInfo)
	})
}

// Replace durably and atomically replaces the file that path leads to. Concurrent calls share no temporary file.
func Replace(path string, permissions fs.FileMode, writeContent func(io.Writer) error) error {
	path = ResolveLinks(path)
	temporaryPath := filepath.Join(filepath.Dir(path), "."+rand.Text())
	err := vfs.WriteAtomically(vfs.OS{}, temporaryPath, writeContent)
	if err == nil {
		err = os.Chmod(temporaryPath, permissions)
	}
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, vfs.RemoveIfExists(vfs.OS{}, temporaryPath)))
	}
	return vfs.OS{}.SyncDirectory(filepath.Dir(path))
}

// ResolveLinks returns the target of path, which need not exist yet, or path itself if that is no symbolic link.
func ResolveLinks(path string) string {
	const maxLinkCount = 40 // The limit of Linux, at which opening the path fails.
	for range maxLinkCount {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if directory, _ := filepath.Split(path); !filepath.IsAbs(target) {
			target = directory + target // Join would shorten ".." across a linked directory.
		}
		directory, name := filepath.Split(target)
		if resolved, err := filepath.EvalSymlinks(directory + "."); err == nil {
			target = filepath.Join(resolved, name)
		}
		path = target
	}
	return path
}
