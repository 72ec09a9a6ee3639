package index

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
)

const filterCleanupInterval = time.Minute

// filterCleaner deletes the filter files whose tables were compacted away or never finished.
type filterCleaner struct {
	files *filterFiles
	// fileIDs caches the filter file of each table name, or 0.
	fileIDs map[string]filterFileID
}

// startCleaner returns the function that stops the cleaner and closes the open files.
func (f *filterFiles) startCleaner() (closeFiles func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		cleaner := filterCleaner{files: f}
		for wait.ForDelay(ctx, filterCleanupInterval) == nil {
			if err := cleaner.removeUnusedFiles(ctx); err != nil && ctx.Err() == nil {
				f.monitor.logger.Warn("deleting unused index filters failed and will be retried", "error", err)
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
		f.openFiles.Purge()
	}
}

// removeUnusedFiles lists the filter files before the tables. A table is created before its filter file,
// so a file that none of those tables names will never be used.
func (c *filterCleaner) removeUnusedFiles(ctx context.Context) error {
	names, err := c.files.fileSystem.List(c.files.directory)
	unusedIDs := map[filterFileID]struct{}{}
	for _, name := range names {
		var id filterFileID
		if _, err := fmt.Sscanf(name, filterFileNameFormat, &id); err == nil {
			unusedIDs[id] = struct{}{}
		}
	}
	if err != nil || len(unusedIDs) == 0 {
		return err
	}
	if err := c.updateFileIDs(ctx); err != nil {
		return err
	}
	for _, id := range c.fileIDs {
		delete(unusedIDs, id)
	}
	for id := range unusedIDs {
		c.files.openFiles.Remove(id)
		err = errors.Join(err, os.Remove(c.files.getPath(id)))
	}
	return err
}

// updateFileIDs waits until each table that is being written is finished or deleted.
func (c *filterCleaner) updateFileIDs(ctx context.Context) error {
	names, err := c.files.fileSystem.List(c.files.directory)
	if err != nil {
		return err
	}
	fileIDs := map[string]filterFileID{}
	for _, name := range names {
		if !isTableFile(name) {
			continue
		}
		id, isKnown := c.fileIDs[name]
		for delay := time.Duration(0); !isKnown; delay = idleInterval {
			if err := wait.ForDelay(ctx, delay); err != nil {
				return err
			}
			id, err = c.readFileID(ctx, name)
			isKnown = err == nil || errors.Is(err, fs.ErrNotExist)
		}
		fileIDs[name] = id
	}
	c.fileIDs = fileIDs
	return nil
}

// readFileID seeks in a table, because Pebble passes a filter block only to the filter policy.
func (c *filterCleaner) readFileID(ctx context.Context, tableName string) (filterFileID, error) {
	file, err := c.files.fileSystem.Open(filepath.Join(c.files.directory, tableName))
	if err != nil {
		return 0, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return 0, errors.Join(err, file.Close())
	}
	recorder := new(fileIDRecorder)
	reader, err := sstable.NewReader(ctx, readable, sstable.ReaderOptions{Merger: tableMerger, Filters: map[string]pebble.FilterPolicy{filterPolicyName: recorder}})
	if err != nil {
		return 0, errors.Join(err, readable.Close())
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err == nil {
		iterator.SeekPrefixGE(sentinelKey, sentinelKey, 0)
		err = errors.Join(iterator.Error(), iterator.Close())
	}
	return recorder.id, errors.Join(err, reader.Close())
}

// fileIDRecorder is a pebble.FilterPolicy that records the file ID of the filter block that it is asked about.
type fileIDRecorder struct {
	filterPolicy
	id filterFileID
}

func (r *fileIDRecorder) MayContain(_ pebble.FilterType, block, _ []byte) bool {
	r.id = getFilterFileID(block)
	return false
}
