package vfs

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
)

// TemporarySuffix ends the name of a file that WriteAtomically has not completed. The owner of a
// directory may remove such files at start-up.
const TemporarySuffix = ".tmp"

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem FS, path string) ([]byte, error) {
	reader, err := OpenReader(fileSystem, path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, reader.Size())
	_, err = io.ReadFull(reader, data)
	return data, errors.Join(err, reader.Close())
}

// Reader reads one file, sequentially or at offsets.
type Reader struct {
	*io.SectionReader
	io.Closer
}

// OpenReader opens the file at path for reading up to its current length.
func OpenReader(fileSystem FS, path string) (*Reader, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	size, err := file.GetSize()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Reader{io.NewSectionReader(file, 0, size), file}, nil
}

// WriteFileAtomically durably replaces the file at path with data. After a crash the file has either
// its old or its new content.
func WriteFileAtomically(fileSystem FS, path string, data []byte) error {
	return WriteAtomically(fileSystem, path, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// WriteAtomically is WriteFileAtomically for the content that writeContent streams to a buffered writer.
func WriteAtomically(fileSystem FS, path string, writeContent func(io.Writer) error) error {
	return WriteAtomicallyInChunks(fileSystem, path, writeContent, ChunkBytes, func() error { return nil })
}

// WriteAtomicallyInChunks is WriteAtomically with a call of afterChunk each time that chunkBytes more are
// synced. An error of afterChunk fails the write.
func WriteAtomicallyInChunks(fileSystem FS, path string, writeContent func(io.Writer) error, chunkBytes int64, afterChunk func() error) error {
	temporaryPath := path + TemporarySuffix
	err := writeAndSync(fileSystem, temporaryPath, writeContent, chunkBytes, afterChunk)
	if err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, RemoveIfExists(fileSystem, temporaryPath))
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// RemoveIfExists removes the file at path; a missing file is not an error.
func RemoveIfExists(fileSystem FS, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// EvictFromPageCache is a hint to free the cached pages of a range of the file at path. It keeps those that are not written back yet.
func EvictFromPageCache(fileSystem FS, path string, offset, length int64) {
	if file, err := fileSystem.Open(path); err == nil {
		evictFromPageCache(file, offset, length)
		_ = file.Close() // Nothing was written.
	}
}

// WriteAndSync creates the file at path, and syncs its content as WriteAtomically does. After an error, the file can hold a part.
func WriteAndSync(fileSystem FS, path string, writeContent func(io.Writer) error) error {
	return writeAndSync(fileSystem, path, writeContent, ChunkBytes, func() error { return nil })
}

func writeAndSync(fileSystem FS, path string, writeContent func(io.Writer) error, chunkBytes int64, afterChunk func() error) error {
	file, err := fileSystem.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(&chunkWriter{file: file, chunkBytes: chunkBytes, afterChunk: afterChunk})
	if err = writeContent(writer); err == nil {
		err = writer.Flush()
	}
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// ChunkBytes is the most that WriteAtomically writes between two syncs, and so the most that it queues in front
// of a sync of a block log on the same disk. journal/log-sync.md has the measurements.
const ChunkBytes = 1 << 20

type chunkWriter struct {
	file       File
	offset     int64
	chunkBytes int64
	afterChunk func() error
}

func (w *chunkWriter) Write(data []byte) (writtenCount int, err error) {
	for err == nil && writtenCount < len(data) {
		var count int
		count, err = w.file.WriteAt(data[writtenCount:min(len(data), writtenCount+int(w.chunkBytes-w.offset%w.chunkBytes))], w.offset)
		writtenCount, w.offset = writtenCount+count, w.offset+int64(count)
		if err == nil && w.offset%w.chunkBytes == 0 {
			if err = w.file.Sync(); err == nil {
				evictFromPageCache(w.file, w.offset-w.chunkBytes, w.chunkBytes)
				err = w.afterChunk()
			}
		}
	}
	return writtenCount, err
}
