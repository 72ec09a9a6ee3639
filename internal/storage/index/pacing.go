package index

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Compactions write at most compactionBytesPerSecond while L0 has up to pacedSublevels sublevels, at which
	// Pebble starts to compact it. The rate doubles with every sublevelsPerDoubling more, so it rises to what the inserts need.
	compactionBytesPerSecond = 8 << 20
	pacedSublevels           = l0CompactionThreshold / 2
	sublevelsPerDoubling     = 3
	// pacingBytes is written between two delays, which takes about 2 ms of CPU.
	pacingBytes = 128 << 10
	// compactionCategory is what Pebble passes to Create for the output of a compaction, but not of a flush.
	compactionCategory = "pebble-compaction"
)

// pacedFileSystem spreads compactions over time. Otherwise one takes a whole core for seconds, and all nodes
// that index a firm start it at the same height, which delays consensus. See journal/reference-index.md.
type pacedFileSystem struct {
	pebblevfs.FS
	sleep         func(time.Duration)
	sublevelCount atomic.Int32
	// delayMutex makes concurrent compactions share the rate.
	delayMutex sync.Mutex
}

func (s *pacedFileSystem) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return &pacedFile{File: file, fileSystem: s}, nil
}

func (s *pacedFileSystem) waitForBytes(byteCount int) {
	s.delayMutex.Lock()
	defer s.delayMutex.Unlock()
	rate := compactionBytesPerSecond * math.Exp2(float64(max(s.sublevelCount.Load()-pacedSublevels, 0))/sublevelsPerDoubling)
	// A shorter sleep can last a millisecond too, which would bound the rate of a rebuild.
	if delay := time.Duration(float64(byteCount) / rate * float64(time.Second)); delay >= time.Millisecond {
		s.sleep(delay)
	}
}

type pacedFile struct {
	pebblevfs.File
	fileSystem   *pacedFileSystem
	unpacedBytes int
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if f.unpacedBytes += len(data); f.unpacedBytes >= pacingBytes {
		f.fileSystem.waitForBytes(f.unpacedBytes)
		f.unpacedBytes = 0
	}
	return f.File.Write(data)
}
