package blocksync

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// Peers can always keep maxServedSnapshots open. Further ones may together take 1/diskSpaceDivisor of the available disk space.
	maxServedSnapshots = 4
	diskSpaceDivisor   = 4
	// servedSnapshotTimeout exceeds the longest time for which a client waits for a chunk.
	servedSnapshotTimeout = 2 * time.Minute
)

// servedSnapshot is an open snapshot file, which a slow download can read after the store has removed it.
type servedSnapshot struct {
	height     types.Height
	file       *vfs.Reader
	leaseCount int
}

// snapshotLease keeps the snapshot that one client requested last open. snapshot is nil if that could not be retained.
type snapshotLease struct {
	snapshot   *servedSnapshot
	expiryTime time.Duration
}

// retainSnapshot returns the snapshot of height, which stays open for servedSnapshotTimeout or until client requests
// another. It returns nil if that cannot be opened, or the disk lacks the space to keep it.
func (s *Syncer) retainSnapshot(client transport.PeerID, height types.Height) *vfs.Reader {
	lease, expiryTime := s.server.snapshotLeases[client], s.config.Loop.GetMonotonicTime()+servedSnapshotTimeout
	if lease == nil {
		lease = &snapshotLease{expiryTime: expiryTime}
		s.server.snapshotLeases[client] = lease
		s.endLeaseAtExpiry(client, lease)
	}
	if lease.expiryTime = expiryTime; lease.snapshot == nil || lease.snapshot.height != height {
		s.releaseSnapshot(lease.snapshot)
		if lease.snapshot = s.openServedSnapshot(height); lease.snapshot == nil {
			return nil
		}
		lease.snapshot.leaseCount++
	}
	if !s.hasDiskSpaceFor(lease.snapshot) { // Every request checks, because the space can shrink during a lease.
		s.releaseSnapshot(lease.snapshot)
		lease.snapshot = nil
		return nil
	}
	return lease.snapshot.file
}

// hasDiskSpaceFor reports whether served may stay open in addition to the snapshots that were opened before it.
func (s *Syncer) hasDiskSpaceFor(served *servedSnapshot) bool {
	index := slices.Index(s.server.snapshots, served)
	if index < maxServedSnapshots {
		return true
	}
	var byteCount uint64
	for _, other := range s.server.snapshots[maxServedSnapshots : index+1] {
		byteCount += uint64(other.file.Size())
	}
	return s.config.GetAvailableDiskBytes != nil && byteCount <= s.config.GetAvailableDiskBytes()/diskSpaceDivisor
}

// openServedSnapshot returns the entry of height in s.server.snapshots, which it adds if possible, or nil.
func (s *Syncer) openServedSnapshot(height types.Height) *servedSnapshot {
	state := &s.server
	for _, served := range state.snapshots {
		if served.height == height {
			return served
		}
	}
	file, err := s.config.Store.OpenSnapshot(height)
	if err != nil {
		return nil
	}
	served := &servedSnapshot{height: height, file: file}
	state.snapshots = append(state.snapshots, served)
	return served
}

func (s *Syncer) endLeaseAtExpiry(client transport.PeerID, lease *snapshotLease) {
	if remaining := lease.expiryTime - s.config.Loop.GetMonotonicTime(); remaining > 0 {
		s.config.Loop.PostAfter(remaining, func() { s.endLeaseAtExpiry(client, lease) })
		return
	}
	delete(s.server.snapshotLeases, client)
	s.releaseSnapshot(lease.snapshot)
}

// releaseSnapshot closes served, which may be nil, at the end of its last lease.
func (s *Syncer) releaseSnapshot(served *servedSnapshot) {
	if served == nil {
		return
	}
	if served.leaseCount--; served.leaseCount == 0 {
		s.server.snapshots = slices.DeleteFunc(s.server.snapshots, func(other *servedSnapshot) bool { return other == served })
		s.config.Loop.RunInBackground(func() { _ = served.file.Close() }, nil)
	}
}
