package blackbox

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

// readOnlyFS discards every write, so that the store's recovery repairs nothing on an audited disk.
type readOnlyFS struct{}

func (readOnlyFS) Open(path string) (vfs.File, error) {
	file, err := vfs.OS{}.Open(path)
	return readOnlyFile{file}, err
}

func (readOnlyFS) ListDirectory(path string) ([]string, error) {
	names, err := vfs.OS{}.ListDirectory(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // CreateDirectory would have made it.
	}
	return names, err
}

func (f readOnlyFS) Create(string) (vfs.File, error)              { return f.Open(os.DevNull) }
func (f readOnlyFS) OpenForWriting(path string) (vfs.File, error) { return f.Open(path) }
func (readOnlyFS) Remove(string) error                            { return nil }
func (readOnlyFS) Rename(string, string) error                    { return nil }
func (readOnlyFS) CreateDirectory(string) error                   { return nil }
func (readOnlyFS) SyncDirectory(string) error                     { return nil }
func (readOnlyFS) Lock(string) (io.Closer, error)                 { return io.NopCloser(nil), nil }

type readOnlyFile struct{ vfs.File }

func (readOnlyFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (readOnlyFile) Truncate(int64) error                      { return nil }
func (readOnlyFile) Sync() error                               { return nil }
func (readOnlyFile) StartWriteback(int64, int64)               {}
func (readOnlyFile) Preallocate(int64, int64)                  {}
