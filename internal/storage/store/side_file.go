package store

import (
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

// GetSideFile returns the location of a file with name in the data directory, for data that is derived from the log.
func (s *Store) GetSideFile(name string) (vfs.FS, string) {
	return s.fileSystem, filepath.Join(s.directory, name)
}
