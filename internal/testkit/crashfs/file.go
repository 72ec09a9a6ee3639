package crashfs

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
)

// sectorSize is the unit in which unsynced writes reach the disk out of order.
const sectorSize = 512

// inode is the content of a file. The durable content is data[:cleanSize] followed by durableTail, so
// an append and a sync copy nothing.
type inode struct {
	data        []byte
	cleanSize   int
	durableTail []byte
}

// markDirty saves the durable bytes from offset on, before they are changed.
func (n *inode) markDirty(offset int) {
	if offset < n.cleanSize {
		n.durableTail = slices.Concat(n.data[offset:n.cleanSize], n.durableTail)
		n.cleanSize = offset
	}
}

func (n *inode) truncate(size int) {
	n.markDirty(size)
	n.data = resizeBytes(n.data, size)
}

func resizeBytes(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	return append(data, make([]byte, size-len(data))...)
}

func (n *inode) writeAt(data []byte, offset int) {
	n.markDirty(offset)
	n.data = resizeBytes(n.data, max(len(n.data), offset+len(data)))
	copy(n.data[offset:], data)
}

func (n *inode) clone() *inode {
	return &inode{data: slices.Clone(n.data), cleanSize: n.cleanSize, durableTail: slices.Clone(n.durableTail)}
}

// crash returns the file as a power loss leaves it. With a nil random, all unsynced data is lost.
func (n *inode) crash(random *rand.Rand) *inode {
	tail, unsynced := slices.Clone(n.durableTail), n.data[n.cleanSize:]
	if random != nil && len(tail)+len(unsynced) > 0 {
		tail = tearWrites(tail, unsynced, n.cleanSize, random)
	}
	data := slices.Concat(n.data[:n.cleanSize], tail)
	return &inode{data: data, cleanSize: len(data)}
}

// tearWrites mixes the durable and the unsynced content of a file from fileOffset on.
func tearWrites(durable, unsynced []byte, fileOffset int, random *rand.Rand) []byte {
	switch random.IntN(4) {
	case 0: // Nothing reached the disk.
		return durable
	case 1: // Everything reached the disk.
		return unsynced
	case 2: // A prefix of any length reached the disk.
		length := random.IntN(len(unsynced) + 1)
		durable = resizeBytes(durable, max(len(durable), length))
		copy(durable, unsynced[:length])
		return durable
	default: // The length and a subset of the sectors reached the disk.
		durable = resizeBytes(durable, len(unsynced))
		for start := 0; start < len(unsynced); {
			end := min(len(unsynced), start+sectorSize-(fileOffset+start)%sectorSize)
			if random.IntN(2) == 0 {
				copy(durable[start:end], unsynced[start:end])
			}
			start = end
		}
		return durable
	}
}

// handle is an open file.
type handle struct {
	fileSystem *FS
	file       *inode
	path       string
	isWritable bool
	isClosed   bool
}

// runOperation calls operation under the lock of the file system, if the handle is usable.
func (h *handle) runOperation(name string, isWrite bool, operation func() error) error {
	h.fileSystem.mutex.Lock()
	defer h.fileSystem.mutex.Unlock()
	var err error
	switch {
	case h.fileSystem.faults.isCrashed:
		err = ErrCrashed
	case h.isClosed:
		err = fs.ErrClosed
	case isWrite && !h.isWritable:
		err = fs.ErrPermission
	default:
		err = operation()
	}
	if err != nil {
		return newPathError(name, h.path, err)
	}
	return nil
}

func (h *handle) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = h.runOperation("read", false, func() error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		if readFault := h.fileSystem.faults.readFault; readFault != nil {
			if err := readFault(h.path, offset, int64(len(buffer))); err != nil {
				return err
			}
		}
		count = copy(buffer, h.file.data[min(offset, int64(len(h.file.data))):])
		return nil
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (h *handle) WriteAt(data []byte, offset int64) (count int, err error) {
	err = h.runOperation("write", true, func() error {
		if err := h.fileSystem.faults.countWrite(); err != nil {
			return err
		}
		count = len(data)
		if capacity := h.fileSystem.faults.capacity; capacity > 0 {
			maxFileSize := int64(len(h.file.data)) + max(0, capacity-h.fileSystem.sumFileSizes())
			count = int(max(0, min(int64(count), maxFileSize-offset)))
		}
		if count > 0 {
			h.file.writeAt(data[:count], int(offset))
		}
		if count < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return count, err
}

func (h *handle) GetSize() (size int64, err error) {
	err = h.runOperation("stat", false, func() error {
		size = int64(len(h.file.data))
		return nil
	})
	return size, err
}

func (h *handle) Truncate(size int64) error {
	return h.runOperation("truncate", true, func() error {
		err := h.fileSystem.faults.countWrite()
		if err == nil {
			h.file.truncate(int(size))
		}
		return err
	})
}

func (h *handle) Sync() error {
	return h.runOperation("sync", false, func() error {
		err := h.fileSystem.faults.countSync()
		if err == nil {
			h.file.cleanSize, h.file.durableTail = len(h.file.data), nil
		}
		return err
	})
}

func (h *handle) StartWriteback(_, _ int64) {}

func (h *handle) StartReadahead(_, _ int64) {}

func (h *handle) Preallocate(_, _ int64) {}

func (h *handle) Close() error {
	return h.runOperation("close", false, func() error {
		h.isClosed = true
		return nil
	})
}
