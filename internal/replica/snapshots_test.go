package replica

import (
	"bytes"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/vfs"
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
func startSnapshot(t *testing.T, disk vfs.FS, byteCount int) *store.Store {
	blockStore, loop := chaintest.Must(store.Open(disk, "data", store.Options{})), eventloop.NewRunner()
	loop.Start()
	t.Cleanup(func() {
		loop.Stop()
		chaintest.Must(0, blockStore.Close())
	})
	writer := blockStore.BeginSnapshot(1, bytes.NewReader(make([]byte, byteCount)))
	replica := &Replica{Store: blockStore, loop: loop, config: Config{Logger: slog.New(slog.DiscardHandler)}}
	replica.writeSnapshotChunks(func() *store.SnapshotWriter { return writer })
	return blockStore
}

func TestLogSyncWaitsForAtMostOneSnapshotChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &throttledFS{FS: crashfs.New()}
		blockStore := startSnapshot(t, disk, 12*vfs.ChunkBytes+1)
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
