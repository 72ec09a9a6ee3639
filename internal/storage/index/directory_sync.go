package index

import (
	"fmt"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// directorySyncGuard turns the failed sync of a directory, at which Pebble panics, into a failure of the database.
// The monitor then rejects every write, so nothing can rely on the sync that Pebble takes for successful.
type directorySyncGuard struct {
	pebblevfs.FS
	monitor *databaseMonitor
}

func (g directorySyncGuard) OpenDir(name string) (pebblevfs.File, error) {
	directory, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedDirectory{File: directory, monitor: g.monitor}, nil
}

type guardedDirectory struct {
	pebblevfs.File
	monitor *databaseMonitor
}

func (d guardedDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.monitor.fail(fmt.Errorf("sync directory: %w", err))
	}
	return nil
}
