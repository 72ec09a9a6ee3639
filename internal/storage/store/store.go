package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// DefaultSegmentBytes bounds the part of the log that Open reads.
const DefaultSegmentBytes = 128 << 20

var (
	// ErrNotFound means that the store does not hold the height, candidate or snapshot.
	ErrNotFound = errors.New("not in the store")
	// ErrDamaged means that stored bytes failed their checksum or are unreadable. It also matches ErrNotFound.
	ErrDamaged = fmt.Errorf("damaged on disk, so %w", ErrNotFound)
	// ErrConflict means that the store holds a different block for the height.
	ErrConflict = errors.New("conflicts with the stored commit")
	// ErrClosed is the error of a write after Close.
	ErrClosed = errors.New("store is closed")
	// ErrSnapshotCanceled is the result of a SnapshotWriter that was canceled.
	ErrSnapshotCanceled = errors.New("snapshot was canceled")
)

// Options configures a store. The zero value is valid.
type Options struct {
	// SegmentBytes is the size from which Sync seals a segment. The default is DefaultSegmentBytes.
	SegmentBytes int64
	// SnapshotCount is the number of newest regular snapshots to keep. The default is 2.
	SnapshotCount int
	// SnapshotChunkBytes is the size of a snapshot's writes between two syncs. The default is vfs.ChunkBytes.
	SnapshotChunkBytes int64
	// LogID identifies a new log and marks its records. It must be unknown to peers and clients, so
	// the default is random; deterministic tests set it.
	LogID uint64
	// GetAvailableBytes returns the free space of the disk. The default is unlimited.
	GetAvailableBytes func() uint64
	// Logger receives reports of damage. The default discards them.
	Logger *slog.Logger
}

// Store is an open data directory.
type Store struct {
	fileSystem vfs.FS
	directory  string
	options    Options
	lock       io.Closer
	// deferredSegments lacked the space for their compaction. Only Prune uses them.
	deferredSegments []mixedSegment

	// syncMutex serializes Sync and is taken before mutex, which is released during the fsync.
	syncMutex sync.Mutex
	// snapshotMutex serializes the writers of snapshot files, guards cancelSnapshot, and is taken before syncMutex.
	snapshotMutex sync.Mutex
	// cancelSnapshot ends the last SnapshotWriter, unless that is complete.
	cancelSnapshot func()
	// epochMutex serializes access to the epoch proof files.
	epochMutex sync.Mutex
	// digestMutex serializes the writes of the snapshot digests.
	digestMutex sync.Mutex
	// stagedHash is the SHA-256 of the staged snapshot, or nil.
	stagedHash atomic.Pointer[types.Hash]

	mutex       sync.Mutex
	log         *segmentLog
	state       *logState
	archive     Archive
	damageCount int
}

const lockFileName = "LOCK"

// ListOriginPaths returns the lock file and the active segment. A start creates neither anew, and a restore of the directory mostly does.
func (s *Store) ListOriginPaths() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return []string{filepath.Join(s.directory, lockFileName), s.log.getSegmentPath(s.log.segment)}
}

// Open locks directory, creates it if necessary, and recovers the log. It discards a torn tail, reports
// other damage through GetMissingHeights and GetVotingState, and makes all that it keeps durable.
// It fails, and changes no file, if the part of the log that it replays is unreadable.
func Open(fileSystem vfs.FS, directory string, options Options) (*Store, error) {
	options.SegmentBytes = cmp.Or(options.SegmentBytes, DefaultSegmentBytes)
	options.SnapshotCount = cmp.Or(options.SnapshotCount, 2)
	options.SnapshotChunkBytes = cmp.Or(options.SnapshotChunkBytes, vfs.ChunkBytes)
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	for _, name := range []string{logDirectoryName, snapshotDirectoryName, epochDirectoryName} {
		if err := fileSystem.CreateDirectory(filepath.Join(directory, name)); err != nil {
			return nil, fmt.Errorf("open store %s: %w", directory, err)
		}
	}
	lock, err := fileSystem.Lock(filepath.Join(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", directory, err)
	}
	store := &Store{
		fileSystem: vfs.RecreatingFS{FS: fileSystem}, directory: directory, options: options, lock: lock, state: newLogState(), cancelSnapshot: func() {},
	}
	// The loss of the log's directory must stop the writes.
	store.log = &segmentLog{
		fileSystem: fileSystem, directory: filepath.Join(directory, logDirectoryName), segmentBytes: options.SegmentBytes,
	}
	if err = store.recoverLog(); err == nil {
		store.restoreIntactHeights()
		err = store.retireOrphanedSnapshots()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", directory, err), store.log.closeFile(), lock.Close())
	}
	return store, nil
}

// Close syncs the log and releases the directory lock, which it does even after a write error.
func (s *Store) Close() error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	s.cancelSnapshot()
	err := s.Sync()
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(s.log.err, ErrClosed) {
		return nil
	}
	if err == nil {
		err = s.log.file.Sync() // For the last sync mark.
	}
	s.log.err = ErrClosed
	return errors.Join(err, s.log.closeFile(), s.lock.Close())
}

// Sync makes every earlier append durable. After any write or sync error, all further writes fail with
// that error, because the content of the file is unknown; Close and Open recover.
func (s *Store) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.log.err != nil || !s.log.isDirty:
		return s.log.err
	case s.log.isFull():
		return s.rotateSegment()
	default:
		return s.log.syncUnlocked(&s.mutex)
	}
}

// GetLogError returns the error with which every write fails until the store is opened again, or nil.
func (s *Store) GetLogError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.err
}

// rotateSegment seals the active segment with its height index and starts the next with a checkpoint.
// The new segment needs no sync yet: without it, recovery replays the sealed one.
func (s *Store) rotateSegment() error {
	heights, table := s.state.index.encodeActiveEntries()
	tableLocation, err := s.log.appendRecord(indexRecord, table)
	if err == nil {
		err = s.log.startNextSegment()
	}
	if err != nil {
		return err
	}
	s.state.index.sealActiveEntries(heights, tableLocation)
	_, err = s.log.appendRecord(checkpointRecord, s.state.encodeCheckpoint())
	s.log.isDirty = false
	return err
}

// AppendVotingState appends the signer's opaque record. The latest one wins, and nil drops the record.
func (s *Store) AppendVotingState(state []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.log.appendRecord(votingStateRecord, state)
	if err == nil {
		s.state.votingState = slices.Clone(state)
	}
	return err
}

// GetVotingState returns the latest voting state. It is nil if there is none, and if damage may have
// destroyed a later one than the last that is readable.
func (s *Store) GetVotingState() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.state.votingState)
}

// GetTip returns the highest committed height, or 0.
func (s *Store) GetTip() types.Height {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.tip
}

// GetRanges returns the ascending, disjoint ranges of heights for which ReadCommitted has a block.
func (s *Store) GetRanges() RangeSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.state.storedHeights)
}

// GetMissingHeights returns the ascending ranges up to the tip that need Backfill: the gaps that
// ResetTip left, and the heights that Open or a read found damaged.
func (s *Store) GetMissingHeights() RangeSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state.prunedHeight >= s.state.tip {
		return nil
	}
	return RangeSet{{First: s.state.prunedHeight + 1, Last: s.state.tip}}.Subtract(s.state.storedHeights)
}

// GetDamageCount returns how often damage has been found since, and including, Open.
func (s *Store) GetDamageCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.damageCount
}

// ReportDamage logs and counts damage that was found outside the store, as in the archive.
func (s *Store) ReportDamage(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportDamage(cause)
}

// reportDamage requires s.mutex.
func (s *Store) reportDamage(cause error) {
	s.damageCount++
	s.options.Logger.Error("stored data is damaged", "directory", s.directory, "cause", cause)
}
