package blocksync

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxServedSnapshots bounds the disk space that peers can keep in use.
	maxServedSnapshots = 4
	// servedSnapshotTimeout exceeds the longest time for which a client waits for a chunk.
	servedSnapshotTimeout = 2 * time.Minute
)

// servedSnapshot is an open snapshot file, which a slow download can read after the store has removed it.
type servedSnapshot struct {
	height     types.Height
	file       *vfs.Reader
	expiryTime time.Duration
}

// retainSnapshot returns the snapshot of height, which stays open for servedSnapshotTimeout. It returns nil if
// that cannot be opened, or maxServedSnapshots others are open.
func (s *Syncer) retainSnapshot(height types.Height) *vfs.Reader {
	state, expiryTime := &s.server, s.config.Loop.GetMonotonicTime()+servedSnapshotTimeout
	for _, served := range state.snapshots {
		if served.height == height {
			served.expiryTime = expiryTime
			return served.file
		}
	}
	if len(state.snapshots) >= maxServedSnapshots {
		return nil
	}
	file, err := s.config.Store.OpenSnapshot(height)
	if err != nil {
		return nil
	}
	served := &servedSnapshot{height: height, file: file, expiryTime: expiryTime}
	state.snapshots = append(state.snapshots, served)
	s.closeSnapshotAtExpiry(served)
	return file
}

func (s *Syncer) closeSnapshotAtExpiry(served *servedSnapshot) {
	if remaining := served.expiryTime - s.config.Loop.GetMonotonicTime(); remaining > 0 {
		s.config.Loop.PostAfter(remaining, func() { s.closeSnapshotAtExpiry(served) })
		return
	}
	s.server.snapshots = slices.DeleteFunc(s.server.snapshots, func(other *servedSnapshot) bool { return other == served })
	s.config.Loop.RunInBackground(func() { _ = served.file.Close() }, nil)
}
