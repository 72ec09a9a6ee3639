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
	// On a disk without further space, the oldest open snapshot is closed once the newest is snapshotRotationInterval old.
	// The offered snapshot thus stays open at least that long, and is at most that much older than the store's.
	snapshotRotationInterval = time.Hour
)

// snapshotLeases keeps the snapshots that peers are downloading open.
type snapshotLeases struct {
	config    *Config
	snapshots []*servedSnapshot
	byClient  map[transport.PeerID]*snapshotLease
}

// servedSnapshot is an open snapshot file, which a slow download can read after the store has removed it.
type servedSnapshot struct {
	height     types.Height
	file       *vfs.Reader
	leaseCount int
	openTime   time.Duration
}

// snapshotLease keeps the snapshot that one client requested last open. snapshot is nil if that could not be retained.
type snapshotLease struct {
	snapshot   *servedSnapshot
	expiryTime time.Duration
}

// selectOffer returns the height and the size of the snapshot to offer instead of that of latestHeight, if that could not be
// kept open, or else zeros. Peers can occupy every slot, so they decide which snapshot is offered, but cannot end its downloads.
func (l *snapshotLeases) selectOffer(latestHeight types.Height) (height types.Height, byteCount int64) {
	if len(l.snapshots) < maxServedSnapshots || l.retainSnapshot(l.config.Self, latestHeight) != nil {
		return 0, 0
	}
	if len(l.snapshots) < maxServedSnapshots { // The last offer had the only lease of its snapshot.
		return 0, 0
	}
	newest := l.snapshots[maxServedSnapshots-1]
	if l.config.Loop.GetMonotonicTime() >= newest.openTime+snapshotRotationInterval {
		l.evictSnapshot(l.snapshots[0])
		return l.selectOffer(latestHeight)
	}
	// The node's own lease keeps it open until a download begins.
	return newest.height, l.retainSnapshot(l.config.Self, newest.height).Size()
}

func (l *snapshotLeases) evictSnapshot(served *servedSnapshot) {
	for _, lease := range l.byClient {
		if lease.snapshot == served {
			l.releaseSnapshot(served)
			lease.snapshot = nil
		}
	}
}

// retainSnapshot returns the snapshot of height, which stays open for servedSnapshotTimeout or until client requests
// another. It returns nil if that cannot be opened, or the disk lacks the space to keep it.
func (l *snapshotLeases) retainSnapshot(client transport.PeerID, height types.Height) *vfs.Reader {
	lease, expiryTime := l.byClient[client], l.config.Loop.GetMonotonicTime()+servedSnapshotTimeout
	if lease == nil {
		lease = &snapshotLease{expiryTime: expiryTime}
		l.byClient[client] = lease
		l.endLeaseAtExpiry(client, lease)
	}
	if lease.expiryTime = expiryTime; lease.snapshot == nil || lease.snapshot.height != height {
		l.releaseSnapshot(lease.snapshot)
		if lease.snapshot = l.openServedSnapshot(height); lease.snapshot == nil {
			return nil
		}
		lease.snapshot.leaseCount++
	}
	if !l.hasDiskSpaceFor(lease.snapshot) { // Every request checks, because the space can shrink during a lease.
		l.releaseSnapshot(lease.snapshot)
		lease.snapshot = nil
		return nil
	}
	return lease.snapshot.file
}

// hasDiskSpaceFor reports whether served may stay open in addition to the snapshots that were opened before it.
func (l *snapshotLeases) hasDiskSpaceFor(served *servedSnapshot) bool {
	index := slices.Index(l.snapshots, served)
	if index < maxServedSnapshots {
		return true
	}
	var byteCount uint64
	for _, other := range l.snapshots[maxServedSnapshots : index+1] {
		byteCount += uint64(other.file.Size())
	}
	return l.config.GetAvailableDiskBytes != nil && byteCount <= l.config.GetAvailableDiskBytes()/diskSpaceDivisor
}

// openServedSnapshot returns the entry of height in l.snapshots, which it adds if possible, or nil.
func (l *snapshotLeases) openServedSnapshot(height types.Height) *servedSnapshot {
	for _, served := range l.snapshots {
		if served.height == height {
			return served
		}
	}
	file, err := l.config.Store.OpenSnapshot(height)
	if err != nil {
		return nil
	}
	served := &servedSnapshot{height: height, file: file, openTime: l.config.Loop.GetMonotonicTime()}
	l.snapshots = append(l.snapshots, served)
	return served
}

func (l *snapshotLeases) endLeaseAtExpiry(client transport.PeerID, lease *snapshotLease) {
	if remaining := lease.expiryTime - l.config.Loop.GetMonotonicTime(); remaining > 0 {
		l.config.Loop.PostAfter(remaining, func() { l.endLeaseAtExpiry(client, lease) })
		return
	}
	delete(l.byClient, client)
	l.releaseSnapshot(lease.snapshot)
}

// releaseSnapshot closes served, which may be nil, at the end of its last lease.
func (l *snapshotLeases) releaseSnapshot(served *servedSnapshot) {
	if served == nil {
		return
	}
	if served.leaseCount--; served.leaseCount == 0 {
		l.snapshots = slices.DeleteFunc(l.snapshots, func(other *servedSnapshot) bool { return other == served })
		l.config.Loop.RunInBackground(func() { _ = served.file.Close() }, nil)
	}
}
