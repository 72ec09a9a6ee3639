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

	"golang.org/x/sys/unix"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// ErrOtherContent means that the output would destroy a file.
var ErrOtherContent = errors.New("it exists and has other content; choose another name, or delete it")

// Matcher reports whether the content of an existing file, cut at verify.MaxFileBytes, is an earlier version of the output.
type Matcher func(existing []byte) bool

// MatchPrefix matches a file that starts with prefix.
func MatchPrefix(prefix string) Matcher {
	return func(existing []byte) bool { return bytes.HasPrefix(existing, []byte(prefix)) }
}

// Check fails unless path is absent, empty, a device or a pipe, or a file that isReplaceable matches.
func Check(path string, isReplaceable Matcher) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.IsDir():
		return fmt.Errorf("%s is a directory, expected a file", path)
	case !info.Mode().IsRegular() || info.Size() == 0:
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	existing, err := verify.ReadFile(file)
	if err == nil && !isReplaceable(existing) {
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
	// A device, a pipe or an empty file may be open in another process, which a rename would cut off.
	if info, err := os.Stat(path); err == nil && (!info.Mode().IsRegular() || info.Size() == 0) {
		return os.WriteFile(path, data, permissions)
	}
	return Replace(path, permissions, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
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

// ResolveLinks returns the target of path, or path itself if it leads to no file.
func ResolveLinks(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}
