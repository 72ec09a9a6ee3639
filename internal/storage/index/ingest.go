package index

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const ingestFileName = "references.ingest"

// sentinelKey is above every reference key, because a folded reference is UTF-8 or starts with the byte 1. It ends each ingested table, so that the tables
// overlap and are compacted. Otherwise ascending references could leave one small file for each flush interval.
var sentinelKey = []byte{referenceTable, 0xff, 0xff, 0xff}

// saveProgress moves the buffered references into the database, and starts to flush the coverage. The references are
// durable before the coverage is written, so a crash cannot leave a height covered without them. Indexing them
// again is harmless. An error is a failure of the database.
func (x *Index) saveProgress() (flushed <-chan struct{}, err error) {
	x.unflushedHeightCount = 0
	if err = x.ingestReferences(); err == nil {
		err = x.database.Set([]byte{coverageTable}, x.encodeHeights(x.getCoverage()), pebble.NoSync)
	}
	if err == nil {
		flushed, err = x.database.AsyncFlush()
	}
	if err != nil {
		x.monitor.fail(err)
	}
	return flushed, err
}

// ingestReferences clears the buffer only after the database has its references, so a lookup that reads the buffer
// first misses none. No reference is in a memtable, so Pebble waits for no flush, which could fail without end.
func (x *Index) ingestReferences() error {
	if x.buffer.recordCount == 0 {
		return nil
	}
	path := filepath.Join(x.getDatabasePath(), ingestFileName)
	if err := x.writeReferenceTable(path); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := x.database.Ingest(context.Background(), []string{path}); err != nil {
		return fmt.Errorf("ingest %s: %w", path, err)
	}
	x.buffer.clearRecords()
	return nil
}

func (x *Index) writeReferenceTable(path string) error {
	// After a crash, path can be a hard link to a live table. Create unlinks it instead of truncating it.
	file, err := x.options.FS.Create(path, pebblevfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = pebblevfs.NewSyncingFile(file, pebblevfs.SyncingFileOptions{BytesPerSync: x.options.BytesPerSync})
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), x.options.MakeWriterOptions(0, x.database.TableFormat()))
	if err = x.buffer.visitSorted(writer.Merge); err == nil {
		err = writer.Merge(sentinelKey, appendUse(nil, types.Position{}, types.ReferenceQuery{}))
	}
	return cmp.Or(err, writer.Close())
}
