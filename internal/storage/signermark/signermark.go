// Package signermark stores a validator's signer mark: a copy of the signer record, without its lock, at the last
// position at which the key signed. It is kept outside the data directory, so a wipe or a restored backup does not
// lower it. See journal/signer-mark.md.
//
// The file has two slots, which are overwritten in turn, so a torn write leaves the previous mark. A slot is
//
//	CRC-32C of the rest (u32) | chain id | record length (u16) | record | zero padding | id of the file (u64)
package signermark

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// slotBytes is a file system block. A record of 1,000 validators with all its jumps takes under 1,300 bytes.
	slotBytes     = 4096
	chainIDOffset = crc32.Size
	lengthOffset  = chainIDOffset + len(types.Hash{})
	recordOffset  = lengthOffset + 2
	fileIDOffset  = slotBytes - 8
)

// maxFileAge is how long a file keeps its identity. A backup that is written into the same file is known as a copy only after that.
const maxFileAge = 10 * time.Second

const lockSuffix = ".lock"

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// File is an open mark file. It is not thread-safe.
type File struct {
	fileSystem vfs.FS
	path       string
	chainID    types.Hash
	lock       io.Closer
	// handle is nil until the first Write.
	handle   vfs.File
	nextSlot int64
	// fileID is the Origin id of handle.
	fileID uint64
	// creationTime is when the file of handle was created, and lastSlot what was last written to it.
	creationTime time.Time
	lastSlot     []byte
	isCopy       bool
}

// Open locks the mark file at path and returns its mark of chainID. The mark is nil if the file is missing, has no
// intact slot, or belongs to another chain. dataPaths are files that a restore of the signer record creates anew.
func Open(fileSystem vfs.FS, path string, chainID types.Hash, dataPaths ...string) (*File, *consensus.VotingState, error) {
	file := &File{fileSystem: fileSystem, path: path, chainID: chainID}
	err := fileSystem.CreateDirectory(filepath.Dir(path))
	if err == nil {
		file.lock, err = fileSystem.Lock(path + lockSuffix)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open the signer mark %s: %w", path, err)
	}
	mark, err := file.readMark(append([]string{path + lockSuffix}, dataPaths...))
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("read the signer mark %s: %w", path, err), file.Close())
	}
	return file, mark, nil
}

// ReadMark returns the mark of Open, without locking or creating a file.
func ReadMark(fileSystem vfs.FS, path string, chainID types.Hash) (*consensus.VotingState, error) {
	return (&File{fileSystem: fileSystem, path: path, chainID: chainID}).readMark(nil)
}

func (f *File) readMark(lockPaths []string) (highest *consensus.VotingState, err error) {
	content, err := vfs.ReadFile(f.fileSystem, f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var storedID uint64
	var earlier *consensus.VotingState
	for slot := range slices.Chunk(content, slotBytes) {
		if len(slot) < slotBytes || binary.BigEndian.Uint32(slot) != computeChecksum(slot) || types.Hash(slot[chainIDOffset:]) != f.chainID {
			continue
		}
		end := min(recordOffset+int(binary.BigEndian.Uint16(slot[lengthOffset:])), slotBytes)
		mark, err := consensus.DecodeVotingState(slot[recordOffset:end])
		if err != nil {
			return nil, err
		}
		if earlier = mark; highest == nil || mark.Position.Compare(highest.Position) > 0 {
			earlier, highest, storedID = highest, mark, binary.BigEndian.Uint64(slot[fileIDOffset:])
		}
	}
	if highest == nil {
		return nil, nil
	}
	origin, err := ReadOrigin(f.fileSystem, f.path)
	for _, path := range lockPaths {
		lockOrigin, lockErr := ReadOrigin(f.fileSystem, path)
		if err = errors.Join(err, lockErr); !lockOrigin.isEmpty {
			lockOrigin.modificationTime = time.Time{}
		}
		origin.lockTime = slices.MaxFunc([]time.Time{origin.lockTime, lockOrigin.BirthTime, lockOrigin.modificationTime}, time.Time.Compare)
	}
	f.isCopy = origin.isCopy(storedID, highest, earlier)
	return highest, err
}

// IsCopy reports whether Open found the mark in a copy of the file that the validator wrote. The original may have risen since.
func (f *File) IsCopy() bool { return f.isCopy }

func computeChecksum(slot []byte) uint32 { return crc32.Checksum(slot[chainIDOffset:], checksumTable) }

// Write makes record the mark, durably. Its position must not be below the mark.
func (f *File) Write(record consensus.VotingState) error {
	// A lock without its block, which only the data directory holds, could stall the height for ever.
	record.Lock = nil
	encoded, slot := record.Encode(), make([]byte, slotBytes)
	copy(slot[chainIDOffset:], f.chainID[:])
	binary.BigEndian.PutUint16(slot[lengthOffset:], uint16(len(encoded)))
	copy(slot[recordOffset:recordOffset+len(encoded)], encoded)
	if err := f.writeSlot(slot); err != nil {
		return fmt.Errorf("write the signer mark %s: %w", f.path, err)
	}
	return nil
}

func sealSlot(slot []byte, fileID uint64) []byte {
	binary.BigEndian.PutUint64(slot[fileIDOffset:], fileID)
	binary.BigEndian.PutUint32(slot, computeChecksum(slot))
	return slot
}

// releaseHandle makes the next write replace the file.
func (f *File) releaseHandle() (err error) {
	if f.handle != nil {
		err, f.handle = f.handle.Close(), nil
	}
	return err
}

// replaceFile writes lastSlot to both slots of a new file.
func (f *File) replaceFile() error {
	var origin Origin
	f.creationTime = time.Now()
	err := vfs.WriteAtomically(f.fileSystem, f.path, func(writer io.Writer) (err error) {
		if origin, err = ReadOrigin(f.fileSystem, f.path+vfs.TemporarySuffix); err == nil {
			_, err = writer.Write(slices.Repeat(sealSlot(f.lastSlot, origin.getID()), 2))
		}
		return err
	})
	if err == nil {
		f.fileID, err = origin.getID(), f.releaseHandle()
	}
	if err == nil {
		f.handle, err = f.fileSystem.OpenForWriting(f.path)
	}
	return err
}

// isHandleCurrent reports whether path still names the file of handle.
func (f *File) isHandleCurrent() bool {
	origin, err := ReadOrigin(f.fileSystem, f.path)
	return f.handle != nil && err == nil && origin.getID() == f.fileID
}

func (f *File) writeSlot(slot []byte) error {
	// A killed process may have left either slot unsynced, so the first write replaces the file.
	if f.lastSlot = slot; f.handle == nil || (f.fileID != 0 && time.Since(f.creationTime) > maxFileAge) {
		// A full file system has no space for a new file, but the slots of the open one are allocated.
		if err := f.replaceFile(); err == nil || !f.isHandleCurrent() {
			if err != nil {
				err = errors.Join(err, f.releaseHandle())
			}
			return err
		}
	}
	if _, err := f.handle.WriteAt(sealSlot(slot, f.fileID), f.nextSlot*slotBytes); err != nil {
		return err
	}
	f.nextSlot = 1 - f.nextSlot
	return f.handle.Sync()
}

// Close gives the file a new identity, so that any earlier backup is a copy, and releases it. It does nothing if f is nil.
func (f *File) Close() (err error) {
	if f == nil {
		return nil
	}
	if f.handle != nil && f.fileID != 0 {
		f.creationTime = time.Time{}
		err = f.writeSlot(f.lastSlot)
	}
	return errors.Join(err, f.releaseHandle(), f.lock.Close())
}
