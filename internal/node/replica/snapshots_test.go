package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	diskBytesPerSecond = 10 << 20
	// diskSyncTime is three operations at 100 a second.
	diskSyncTime = 30 * time.Millisecond
)

// throttledFS is a disk that serves all files from one FIFO queue. It needs the clock of package synctest.
type throttledFS struct {
	vfs.FS
	mutex    sync.Mutex
	idleTime time.Time
}

// queueRequest returns the delay after which the disk has completed a request that takes serviceTime.
func (f *throttledFS) queueRequest(serviceTime time.Duration) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delay := max(time.Until(f.idleTime), 0) + serviceTime
	f.idleTime = time.Now().Add(delay)
	return delay
}

func (f *throttledFS) Create(path string) (vfs.File, error) {
	file, err := f.FS.Create(path)
	return &throttledFile{File: file, disk: f}, err
}

type throttledFile struct {
	vfs.File
	disk       *throttledFS
	dirtyBytes atomic.Int64
}

func getTransferTime(byteCount int64) time.Duration {
	return time.Duration(byteCount) * time.Second / diskBytesPerSecond
}

func (f *throttledFile) WriteAt(data []byte, offset int64) (int, error) {
	f.dirtyBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *throttledFile) StartWriteback(_, _ int64) {
	f.disk.queueRequest(getTransferTime(f.dirtyBytes.Swap(0)))
}

func (f *throttledFile) Sync() error {
	time.Sleep(f.disk.queueRequest(getTransferTime(f.dirtyBytes.Swap(0)) + diskSyncTime))
	return f.File.Sync()
}

// startSnapshot starts the background save of byteCount bytes in a new store.
func startSnapshot(t *testing.T, disk vfs.FS, kind store.SnapshotKind, byteCount int) *store.Store {
	blockStore, loop := chaintest.Must(store.Open(disk, "data", store.Options{})), eventloop.NewRunner()
	loop.Start()
	t.Cleanup(func() {
		loop.Stop()
		chaintest.Must(0, blockStore.Close())
	})
	writer := blockStore.BeginSnapshot(kind, 1, bytes.NewReader(make([]byte, byteCount)))
	replica := &Replica{Store: blockStore, loop: loop, config: Config{Logger: slog.New(slog.DiscardHandler)}}
	replica.writeSnapshotChunks(&snapshotSave{kind: kind, writer: writer})
	return blockStore
}

func TestLogSyncWaitsForAtMostOneSnapshotChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &throttledFS{FS: crashfs.New()}
		blockStore := startSnapshot(t, disk, store.RegularSnapshot, 12*vfs.ChunkBytes+1)
		logFile := chaintest.Must(disk.Create("data/other-log"))
		var delays []time.Duration
		for len(chaintest.Must(blockStore.ListSnapshots())) == 0 {
			if len(delays) == 1000 {
				t.Fatal("the snapshot is incomplete after 1000 syncs of the log")
			}
			time.Sleep(10 * time.Millisecond)
			startTime := time.Now()
			chaintest.Must(0, logFile.Sync())
			delays = append(delays, time.Since(startTime)-diskSyncTime)
		}
		slices.Sort(delays)
		if chunkTime := getTransferTime(vfs.ChunkBytes) + diskSyncTime; slices.Max(delays) > chunkTime || delays[len(delays)/2] > 0 {
			t.Errorf("the snapshot delayed the log's syncs by %v, expected a median of 0 and at most %v", delays, chunkTime)
		}
	})
}

func TestRestartSnapshotIsCanceledOnlyOnASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for expectedCount, disk := range []vfs.FS{&throttledFS{FS: crashfs.New()}, crashfs.New()} {
			startSnapshot(t, disk, store.RestartSnapshot, 12*vfs.ChunkBytes)
			time.Sleep(2 * time.Second)
			if names := chaintest.Must(disk.ListDirectory("data/snapshots")); len(names) != expectedCount {
				t.Errorf("%T has the snapshot files %v, expected %d", disk, names, expectedCount)
			}
		}
	})
}

func TestDownloadedSnapshotIsWrittenCancelablyAndSavedInConstantTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const byteCount = 40 * vfs.ChunkBytes
		disk := &throttledFS{FS: crashfs.New()}
		blockStore := chaintest.Must(store.Open(disk, "data", store.Options{}))
		defer blockStore.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := blockStore.StageSnapshot(store.CancelableSnapshot{Context: ctx, Snapshot: bytes.NewReader(make([]byte, byteCount))})
		if names := chaintest.Must(disk.ListDirectory("data/snapshots")); !errors.Is(err, context.DeadlineExceeded) || len(names) > 0 {
			t.Fatalf("the canceled write returns %v and leaves %v, expected DeadlineExceeded and no file", err, names)
		}
		chaintest.Must(0, blockStore.StageSnapshot(bytes.NewReader(make([]byte, byteCount))))
		if heights := chaintest.Must(blockStore.ListAllSnapshots()); len(heights) > 0 {
			t.Fatalf("a staged snapshot is listed at the heights %v, which a restart would take for a loss of the log", heights)
		}
		startTime := time.Now()
		chaintest.Must(0, blockStore.SaveStagedSnapshot(7))
		if elapsed, size := time.Since(startTime), chaintest.Must(blockStore.OpenSnapshot(7)).Size(); elapsed > 2*diskSyncTime || size != byteCount {
			t.Errorf("saving took %v for %d bytes, expected at most %v for %d", elapsed, size, 2*diskSyncTime, byteCount)
		}
	})
}

func TestSnapshotScheduleFollowsTheBytesToReplay(t *testing.T) {
	const interval = 200
	for name, test := range map[string]struct {
		blockBytes, snapshotBytes int64
		savingHeights             types.Height
		expected                  string
	}{
		"small blocks":   {50 << 10, 1 << 20, 1, " 200.snapshot"},
		"large blocks":   {600 << 10, 58 << 20, 1, " 50.restart 100.restart 150.restart 200.snapshot"},
		"large snapshot": {600 << 10, 246 << 20, 1, " 150.restart 200.snapshot"},
		"slow save":      {600 << 10, 58 << 20, 60, " 50.restart 150.restart 210.snapshot"},
	} {
		schedule, actual, endHeight := snapshotSchedule{snapshotBytes: test.snapshotBytes}, "", types.Height(0)
		for height := types.Height(1); height < 250; height++ {
			schedule.replayBytes, schedule.isSaving = schedule.replayBytes+test.blockBytes, height < endHeight
			if kind, isDue := schedule.beginDueSnapshot(height%interval, interval); isDue {
				actual, endHeight = fmt.Sprintf("%s %d%s", actual, height, kind), height+test.savingHeights
			}
		}
		if actual != test.expected {
			t.Errorf("%s: the snapshots are%s, expected%s", name, actual, test.expected)
		}
	}
}
