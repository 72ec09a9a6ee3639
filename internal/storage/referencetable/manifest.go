package referencetable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The manifest names everything that is durable. Bytes of a log beyond it, and tables that it omits, do not count after a restart.
const (
	manifestName    = "manifest"
	lockName        = "LOCK"
	manifestVersion = 2
	checksumSize    = 4
	// unreadableTimeout is how long the disk must fail to read the manifest before all logs are built again.
	unreadableTimeout = 30 * time.Second
)

func (c *cursor) appendTo(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(c.AppendTo(buffer), uint64(c.height)), c.blockHash[:]...)
}

func readCursor(reader *codec.Reader) cursor {
	return cursor{Digest: referencelog.ReadDigest(reader), height: types.ReadHeight(reader), blockHash: types.ReadHash(reader)}
}

func (s *logState) appendTo(buffer []byte) []byte {
	if buffer = codec.AppendBool(s.head.appendTo(buffer), s.gap != nil); s.gap != nil {
		buffer = s.gap.target.appendTo(s.gap.end.AppendTo(buffer))
	}
	return codec.AppendList(buffer, s.tables, func(element **table, buffer []byte) []byte {
		t := *element
		for _, field := range []int64{int64(t.number), t.pages.first, t.pages.end, t.pairCount, t.blockCount} {
			buffer = binary.BigEndian.AppendUint64(buffer, uint64(field))
		}
		return append(buffer, t.startHash[:]...)
	})
}

func readLogState(reader *codec.Reader) (s logState) {
	if s.head = readCursor(reader); reader.ReadBool() {
		s.gap = &gap{end: referencelog.ReadDigest(reader), target: readCursor(reader)}
	}
	s.tables = codec.ReadList(reader, math.MaxInt32, func(reader *codec.Reader) *table {
		t := newTable(reader.ReadUint64(), pageRange{int64(reader.ReadUint64()), int64(reader.ReadUint64())}, types.Hash{}, int64(reader.ReadUint64()))
		t.blockCount, t.startHash, t.isSynced = int64(reader.ReadUint64()), types.ReadHash(reader), true
		return t
	})
	return s
}

func (t *Tables) getManifestPrefix() []byte {
	return append([]byte{manifestVersion}, t.config.State.GetView().ChainID[:]...)
}

// saveManifest makes the current logs and tables durable, and then deletes the files that they have replaced.
func (t *Tables) saveManifest() error {
	d := t.files
	// A file is obsolete only after it has left its log, and is unsynced before it enters one. That gives the order of these steps.
	d.mutex.Lock()
	obsoleteNames, obsoleteBytes := d.obsoleteNames, d.obsoleteBytes
	d.mutex.Unlock()
	manifest, tables := t.getManifestPrefix(), []*table(nil)
	for _, log := range t.listLogs() {
		if state := log.getState(); log.baseHeight == 0 {
			manifest, tables = state.appendTo(log.id.AppendTo(manifest)), append(tables, state.tables...)
		}
	}
	if !bytes.Equal(manifest, t.savedManifest) {
		if err := d.syncFiles(tables); err != nil {
			return err
		}
		if err := vfs.WriteFileAtomically(d.fileSystem, d.getPath(manifestName), binary.BigEndian.AppendUint32(manifest, crc32.Checksum(manifest, crcTable))); err != nil {
			return err
		}
		t.savedManifest = manifest
	}
	for _, name := range obsoleteNames {
		if err := vfs.RemoveIfExists(d.fileSystem, d.getPath(name)); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.obsoleteNames, d.obsoleteBytes = slices.Clone(d.obsoleteNames[len(obsoleteNames):]), d.obsoleteBytes-obsoleteBytes
	return nil
}

// syncFiles makes tables and all written segments durable. Bytes that a failed sync has lost fail their checksum when they are read.
func (d *directory) syncFiles(tables []*table) error {
	d.mutex.Lock()
	names := slices.Sorted(maps.Keys(d.unsyncedNames))
	clear(d.unsyncedNames)
	d.mutex.Unlock()
	for index, name := range names {
		if err := d.syncFile(name); err != nil {
			d.markUnsynced(names[index:]...)
			return err
		}
	}
	for _, t := range tables {
		if !t.isSynced {
			if err := d.syncFile(t.getFileName()); err != nil {
				return err
			}
			t.isSynced = true
		}
	}
	return d.fileSystem.SyncDirectory(d.path)
}

// readManifest returns the stored logs, or errDamaged.
func (t *Tables) readManifest() (logs []*firmLog, err error) {
	data, err := vfs.ReadFile(t.files.fileSystem, t.files.getPath(manifestName))
	if err != nil {
		return nil, err
	}
	end := len(data) - checksumSize
	if end < 0 || crc32.Checksum(data[:end], crcTable) != binary.BigEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("the manifest is %w", errDamaged)
	}
	records, hasPrefix := bytes.CutPrefix(data[:end], t.getManifestPrefix())
	reader := codec.NewReader(records)
	for hasPrefix && reader.GetRemainingCount() > 0 && reader.GetError() == nil {
		log := t.newLog(referencelog.ReadID(reader), 0)
		log.logState = readLogState(reader)
		logs = append(logs, log)
	}
	if !hasPrefix || reader.Finish() != nil {
		return nil, fmt.Errorf("the manifest is of another version or chain, or %w", errDamaged)
	}
	return logs, nil
}

// loadManifest reads the stored logs and deletes all other files. After the loss of the manifest, that is all files.
func (t *Tables) loadManifest() error {
	if err := t.lockDirectory(); err != nil {
		return err
	}
	logs, err := t.readManifest()
	if isMediaError(err) {
		t.unreadableSince = cmp.Or(t.unreadableSince, time.Now())
	}
	if err != nil && !isContentLost(err) && (!isMediaError(err) || time.Since(t.unreadableSince) < unreadableTimeout) {
		return err
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.damageCount.Add(1)
		t.config.Logger.Warn("rebuilding the reference tables", "directory", t.files.path, "cause", err.Error())
		if err := vfs.RemoveIfExists(t.files.fileSystem, t.files.getPath(manifestName)); err != nil {
			return err
		}
	}
	if err := t.removeUnusedFiles(logs); err != nil {
		return err
	}
	for _, log := range logs {
		for _, stored := range log.tables {
			t.files.keepOpen(stored)
		}
		if log.id.IsLegacy {
			t.verifyLegacyLog(log)
		}
	}
	t.setLogs(logs)
	return nil
}

// verifyLegacyLog empties a log whose last block the block log has lost or replaced. The state has no digest for it.
func (t *Tables) verifyLegacyLog(log *firmLog) {
	last := &log.head
	if log.head.isVerified = true; log.gap != nil {
		last = &log.gap.target
		last.isVerified = true
	}
	commit, err := t.config.Store.ReadCommit(last.height)
	if last.height > t.config.Store.GetTip() || (err == nil && !last.blockHash.IsZero() && commit.Header.GetHash() != last.blockHash) {
		log.clearState()
	}
}

func (t *Tables) removeUnusedFiles(logs []*firmLog) error {
	// The key of a file is its name up to the first dot.
	usedKeys := map[string]bool{}
	addName := func(name string) { key, _, _ := strings.Cut(name, "."); usedKeys[key] = true }
	for _, log := range logs {
		addName(getSegmentName(log.name, 0))
		for _, stored := range log.tables {
			addName(stored.getFileName())
		}
	}
	names, err := t.files.fileSystem.ListDirectory(t.files.path)
	for _, name := range names {
		if key, _, hasSuffix := strings.Cut(name, "."); hasSuffix && !usedKeys[key] {
			err = errors.Join(err, vfs.RemoveIfExists(t.files.fileSystem, t.files.getPath(name)))
		}
	}
	return err
}

func (t *Tables) lockDirectory() (err error) {
	if t.lock != nil {
		return nil
	}
	if err := t.files.fileSystem.CreateDirectory(t.files.path); err != nil {
		return err
	}
	t.lock, err = t.files.fileSystem.Lock(t.files.getPath(lockName))
	return err
}
