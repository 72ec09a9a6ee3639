package store

import (
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

// SkippedStopFileName marks a data directory that state sync or a restore may have taken above the stop of an undeclared upgrade.
const SkippedStopFileName = "SKIPPED_STOP"

// GetSideFile returns the location of a file with name in the data directory, for data that is derived from the log.
func (s *Store) GetSideFile(name string) (vfs.FS, string) {
	return s.fileSystem, filepath.Join(s.directory, name)
}

// MarkSkippedStop writes the file SkippedStopFileName. A start removes it unless the node lacks the upgrade of a passed stop.
func (s *Store) MarkSkippedStop() error {
	return vfs.WriteFileAtomically(s.fileSystem, filepath.Join(s.directory, SkippedStopFileName), nil)
}
