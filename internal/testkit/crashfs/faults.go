package crashfs

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
)

// ErrCrashed is the error of every operation on a file system that has crashed.
var ErrCrashed = errors.New("file system has crashed")

type faults struct {
	writeCount      int
	crashWriteCount int // The write that makes writeCount reach this value crashes; 0 disables it.
	isCrashed       bool
	capacity        int64
	syncError       error
	readFault       func(path string, offset, length int64) error
}

func (f *faults) countWrite() error {
	if !f.isCrashed {
		f.writeCount++
		f.isCrashed = f.writeCount == f.crashWriteCount
	}
	if f.isCrashed {
		return ErrCrashed
	}
	return nil
}

func (f *faults) countSync() error {
	if err := f.countWrite(); err != nil {
		return err
	}
	return f.syncError
}

// CrashAtWrite makes the count-th write from now (1 is the next), and every operation after it, fail
// with ErrCrashed and have no effect. A count of 0 cancels it. Crash or Clone then returns the disk.
func (f *FS) CrashAtWrite(count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults.crashWriteCount = f.faults.writeCount + count
}

// IsCrashed reports whether the file system has crashed.
func (f *FS) IsCrashed() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.faults.isCrashed
}

// SetCapacity limits the sum of the file sizes to capacity bytes. A write beyond it is partial and
// fails with syscall.ENOSPC. A capacity of 0 removes the limit.
func (f *FS) SetCapacity(capacity int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults.capacity = capacity
}

// SetSyncError makes every Sync and SyncDirectory fail with err, until it is called with nil.
func (f *FS) SetSyncError(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults.syncError = err
}

// SetReadFault makes each read fail with the error that readFault returns for it, if any. A nil readFault ends that.
func (f *FS) SetReadFault(readFault func(path string, offset, length int64) error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults.readFault = readFault
}

// GetUsedBytes returns the sum of the file sizes.
func (f *FS) GetUsedBytes() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.sumFileSizes()
}

func (f *FS) sumFileSizes() (total int64) {
	for _, listed := range f.directories {
		for _, file := range listed.entries {
			total += int64(len(file.data))
		}
	}
	return total
}

// ListFiles returns the sorted paths of all files.
func (f *FS) ListFiles() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var paths []string
	for path, listed := range f.directories {
		for name := range listed.entries {
			paths = append(paths, filepath.Join(path, name))
		}
	}
	slices.Sort(paths)
	return paths
}

// CorruptByte inverts the byte at offset of the file at path, as a media error would.
func (f *FS) CorruptByte(path string, offset int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, _, file := f.findParent(path)
	if file == nil || offset < 0 || offset >= int64(len(file.data)) {
		return newPathError("corrupt", path, fs.ErrInvalid)
	}
	file.data[offset] ^= 0xff
	return nil
}

// CorruptRandomByte inverts one byte, chosen uniformly by seed among the bytes of all files, and
// returns its location. The path is empty if the file system holds no bytes.
func (f *FS) CorruptRandomByte(seed uint64) (path string, offset int64) {
	paths := f.ListFiles()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	offset = newRandom(seed).Int64N(max(1, f.sumFileSizes()))
	for _, path := range paths {
		if _, _, file := f.findParent(path); file != nil {
			if offset < int64(len(file.data)) {
				file.data[offset] ^= 0xff
				return path, offset
			}
			offset -= int64(len(file.data))
		}
	}
	return "", 0
}

func newRandom(seed uint64) *rand.Rand {
	return rand.New(rand.NewPCG(seed, 0)) //nolint:gosec // Faults must replay from a seed.
}

// Crash models a power loss. It returns a new file system, without injected faults, that holds all
// synced data and a share of the unsynced data and directory changes that seed selects. Every later
// operation on f and its open files fails with ErrCrashed. It may be called again with another seed.
func (f *FS) Crash(seed uint64) *FS { return f.crash(newRandom(seed)) }

// CrashLosingUnsynced is Crash with all unsynced data and directory changes lost.
func (f *FS) CrashLosingUnsynced() *FS { return f.crash(nil) }

func (f *FS) crash(random *rand.Rand) *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults.isCrashed = true
	result := New()
	for _, path := range slices.Sorted(maps.Keys(f.directories)) {
		entries := maps.Clone(f.directories[path].durableEntries)
		for _, change := range f.directories[path].changes {
			if random != nil && random.IntN(2) == 0 {
				change.applyTo(entries)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(entries)) {
			entries[name] = entries[name].crash(random)
		}
		result.directories[path] = &directory{entries: entries, durableEntries: maps.Clone(entries)}
	}
	return result
}

// Clone returns an independent copy without locks or injected faults, in which unsynced data is
// present and still unsynced. It models a backup, or the disk after the process was killed.
func (f *FS) Clone() *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clones := map[*inode]*inode{}
	cloneFile := func(file *inode) *inode {
		if clones[file] == nil {
			clones[file] = file.clone()
		}
		return clones[file]
	}
	result := New()
	for path, source := range f.directories {
		target := newDirectory()
		for name, file := range source.durableEntries {
			target.durableEntries[name] = cloneFile(file)
		}
		target.entries = maps.Clone(target.durableEntries)
		for _, change := range source.changes {
			change.file = cloneFile(change.file)
			target.applyChange(change)
		}
		result.directories[path] = target
	}
	return result
}
