package signermark

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// minLegacyLifetime is less than the time in which a validator marks two heights, and more than a copy of the file takes.
const minLegacyLifetime = 20 * time.Millisecond

// maxLegacyBirthDelay is how much later than the parent of its marked height an original file can be born.
const maxLegacyBirthDelay = 2 * time.Second

// Origin holds the metadata of a file that tells it from its copies. It is zero on a file system other than vfs.OS.
type Origin struct {
	// BirthTime is zero if the file system does not store it.
	BirthTime, modificationTime time.Time
	inode                       uint64
	isEmpty                     bool
	// lockTime is the latest birth of the mark's lock file and of the dataPaths of Open, or modification of an empty one, which no release writes.
	lockTime time.Time
}

// ReadOrigin returns the origin of the file at path.
func ReadOrigin(fileSystem vfs.FS, path string) (Origin, error) {
	if _, isOS := fileSystem.(vfs.OS); !isOS {
		return Origin{}, nil
	}
	return statOrigin(path)
}

func statInode(path string) (Origin, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return Origin{inode: status.Ino}, err
}

// getID prefers the birth time, because a new file often gets the inode number of a deleted one, and a mount can change it.
func (o Origin) getID() uint64 {
	if o.BirthTime.IsZero() {
		return o.inode
	}
	return uint64(o.BirthTime.UnixNano())
}

// isCopy reports whether the file is not the one into which storedID was written with mark. earlier is the other slot, or nil.
// Release 0.5.0 wrote 0. Its file is a copy if it was modified before its birth, got two heights at once, or was born after both were marked.
// An original is born late too if it was replaced during a stall, and a power loss can undo its modification time.
func (o Origin) isCopy(storedID uint64, mark, earlier *consensus.VotingState) bool {
	if storedID != 0 {
		return storedID != o.getID() && storedID != o.inode // An older kernel reports no birth time.
	}
	lifetime := o.modificationTime.Sub(o.BirthTime)
	if o.BirthTime.IsZero() || earlier == nil {
		return !o.BirthTime.IsZero() && lifetime < 0
	}
	birthDelay, lockDelay := o.BirthTime.Sub(mark.ParentTime.ToTime()), o.lockTime.Sub(mark.ParentTime.ToTime())
	isLate := mark.Position.Height > 1 && birthDelay > maxLegacyBirthDelay
	switch {
	case lifetime < 0 || (isLate && lockDelay > maxLegacyBirthDelay):
		return true
	case earlier.Position.Height == mark.Position.Height:
		return isLate && earlier.Position != mark.Position && lifetime < minLegacyLifetime
	case isLate:
		// A restore over the existing files can leave the lock files alone. So this passes only what a restart leaves that has
		// committed a block from before it: a lost round, and the next height soon after the birth.
		return earlier.Position.Round == 0 || lifetime < minLegacyLifetime || lifetime > maxFileAge
	default:
		return lifetime < minLegacyLifetime && birthDelay > 0 && lockDelay > 0
	}
}

// CheckRecord returns why the signer record may be older than the validator's last signature, or nil. mark is the result of Open,
// and context that of the node's next height: no release wrote a mark before types.Protocol4.
func (f *File) CheckRecord(record, mark *consensus.VotingState, witnesses *Witnesses, context *types.Context) error {
	switch {
	case witnesses.Height > record.Position.Height && (mark == nil || witnesses.Height > mark.Position.Height):
		return fmt.Errorf("%s shows that this validator signed at height %d, above its signer record and its signer mark", witnesses.Path, witnesses.Height)
	case f.isCopy:
		return fmt.Errorf("the signer mark %s is a copy, as after a restore or a move", f.path)
	case mark == nil && record.Position.Height > 1 && context.Version >= types.ContextVersion4:
		return fmt.Errorf("the signer mark %s is missing or damaged", f.path)
	default:
		return nil
	}
}
