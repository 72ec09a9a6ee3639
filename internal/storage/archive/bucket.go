package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrInvalid is the cause of every error for an object that is missing, damaged or not authentic. Other
// errors mean that the storage is unavailable.
var ErrInvalid = errors.New("invalid archive")

var errMissingObject = fmt.Errorf("%w: the object is missing", ErrInvalid)

var errRepairFailed = errors.New("cannot write")

func newInvalidError(cause error) error {
	if cause == nil || errors.Is(cause, ErrInvalid) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrInvalid, cause)
}

// WriteMode says what a write does to an existing object.
type WriteMode struct {
	isReplacement bool
	// expectedHash, unless it is zero, is the SHA-256 of the only content that may be replaced.
	expectedHash types.Hash
}

var (
	// CreateObject fails with fs.ErrExist if the object exists when the write completes.
	CreateObject = WriteMode{}
	// ReplaceObject is for an object that was read and found invalid.
	ReplaceObject = WriteMode{isReplacement: true}
)

// newSwapMode returns the mode of a compare-and-swap of a small object. The write fails with errObjectReplaced
// unless the object has expectedHash when it completes.
func newSwapMode(expectedHash types.Hash) WriteMode {
	return WriteMode{isReplacement: true, expectedHash: expectedHash}
}

// getRepairMode returns the mode for an object whose check has failed with checkErr.
func getRepairMode(checkErr error) WriteMode {
	return WriteMode{isReplacement: !errors.Is(checkErr, errMissingObject)}
}

// checkReplacedContent fails unless object, which it closes, has m.expectedHash.
func (m WriteMode) checkReplacedContent(object *vfs.Reader) error {
	defer object.Close()
	data, err := readRange(object, 0, min(object.Size(), maxSmallObjectBytes))
	if err == nil && crypto.HashBytes(data) != m.expectedHash {
		return errObjectReplaced
	}
	return err
}

const (
	// lockFileName is the file that serializes the renames of all processes in a DirectoryBucket. With a dot and a number, it reserves
	// the temporary files that have that number.
	lockFileName     = "archive.lock"
	lockTimeout      = time.Minute
	lockPollInterval = 10 * time.Millisecond
	maxUploadSlots   = 64
)

// Bucket stores named objects. Names use forward slashes.
type Bucket interface {
	// WriteObject atomically and durably stores what writeContent writes. If that
	// fails, the object is unchanged.
	WriteObject(ctx context.Context, name string, mode WriteMode, writeContent func(io.Writer) error) error
	// OpenObject opens an object; the error matches fs.ErrNotExist if there is none. Reads use ctx.
	OpenObject(ctx context.Context, name string) (*vfs.Reader, error)
	// ListObjects returns the sorted names, relative to directory, of the objects in it.
	ListObjects(ctx context.Context, directory string) ([]string, error)
}

// DirectoryBucket is a Bucket of files below Path.
type DirectoryBucket struct {
	FileSystem vfs.FS
	Path       string
}

// WriteObject implements Bucket. writeContent can take minutes, so it runs without the lock of the directory.
func (b DirectoryBucket) WriteObject(ctx context.Context, name string, mode WriteMode, writeContent func(io.Writer) error) error {
	path := filepath.Join(b.Path, filepath.FromSlash(name))
	if err := b.FileSystem.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	slot, slotLock, err := b.lockUploadSlot()
	if err != nil {
		return err
	}
	defer slotLock.Close()
	temporaryPath := fmt.Sprintf("%s.%d%s", path, slot, vfs.TemporarySuffix)
	if err = vfs.WriteAndSync(b.FileSystem, temporaryPath, writeContent); err == nil {
		err = b.renameUpload(ctx, temporaryPath, path, mode)
	}
	if err != nil {
		return errors.Join(err, vfs.RemoveIfExists(b.FileSystem, temporaryPath))
	}
	return b.FileSystem.SyncDirectory(filepath.Dir(path))
}

// lockUploadSlot returns the lowest number that no other write uses. Unlike a random name, that lets a retry overwrite the temporary
// file of a process that has crashed.
func (b DirectoryBucket) lockUploadSlot() (slot int, lock io.Closer, err error) {
	for ; ; slot++ {
		lock, err = b.FileSystem.Lock(filepath.Join(b.Path, fmt.Sprintf("%s.%d", lockFileName, slot)))
		if !errors.Is(err, vfs.ErrLocked) || slot == maxUploadSlots-1 {
			return slot, lock, err
		}
	}
}

func (b DirectoryBucket) renameUpload(ctx context.Context, temporaryPath, path string, mode WriteMode) error {
	lockPath := filepath.Join(b.Path, lockFileName)
	lock, err := b.FileSystem.Lock(lockPath)
	for deadline := time.Now().Add(lockTimeout); errors.Is(err, vfs.ErrLocked) && time.Now().Before(deadline); {
		if err = wait.ForDelay(ctx, lockPollInterval); err == nil {
			lock, err = b.FileSystem.Lock(lockPath)
		}
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	if mode == CreateObject {
		file, err := b.FileSystem.Open(path)
		if err == nil {
			return errors.Join(fs.ErrExist, file.Close())
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	} else if mode != ReplaceObject {
		file, err := vfs.OpenReader(b.FileSystem, path)
		if err == nil {
			err = mode.checkReplacedContent(file)
		}
		if err != nil {
			return err
		}
	}
	return b.FileSystem.Rename(temporaryPath, path)
}

// OpenObject implements Bucket.
func (b DirectoryBucket) OpenObject(_ context.Context, name string) (*vfs.Reader, error) {
	return vfs.OpenReader(b.FileSystem, filepath.Join(b.Path, filepath.FromSlash(name)))
}

// ListObjects implements Bucket.
func (b DirectoryBucket) ListObjects(_ context.Context, directory string) ([]string, error) {
	names, err := b.FileSystem.ListDirectory(filepath.Join(b.Path, directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func openObject(ctx context.Context, bucket Bucket, name string) (*vfs.Reader, error) {
	object, err := bucket.OpenObject(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errMissingObject
	}
	if err != nil {
		return nil, markReadError(err)
	}
	return &vfs.Reader{SectionReader: io.NewSectionReader(readErrorMarker{object}, 0, object.Size()), Closer: object}, nil
}

// maxSmallObjectBytes bounds the objects that are read whole: the manifest and the epoch proofs.
const maxSmallObjectBytes = 64 << 20

// errObjectReplaced is the error of a read from an object that has been replaced since it was opened.
var errObjectReplaced = errors.New("the object was replaced while it was read")

// maxSmallObjectAttempts bounds the reads of an object that is replaced each time.
const maxSmallObjectAttempts = 10

func readSmallObject(ctx context.Context, bucket Bucket, name string) (data []byte, err error) {
	for range maxSmallObjectAttempts {
		if data, err = readWholeObject(ctx, bucket, name); !errors.Is(err, errObjectReplaced) {
			break
		}
	}
	return data, err
}

func readWholeObject(ctx context.Context, bucket Bucket, name string) ([]byte, error) {
	object, err := openObject(ctx, bucket, name)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	if object.Size() > maxSmallObjectBytes {
		return nil, fmt.Errorf("%w: the object has %d bytes, the limit is %d", ErrInvalid, object.Size(), maxSmallObjectBytes)
	}
	return readRange(object, 0, object.Size())
}

func readRange(object *vfs.Reader, offset, length int64) ([]byte, error) {
	data := make([]byte, length)
	_, err := io.ReadFull(io.NewSectionReader(object, offset, length), data)
	return data, err
}

func writeSmallObject(ctx context.Context, bucket Bucket, name string, mode WriteMode, data []byte) error {
	return bucket.WriteObject(ctx, name, mode, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// ensureObject calls check, and if the object is invalid, replaces it with write and checks it again.
// It replaces an object that it could not read only if check returns errUnreadableObject. A missing object that another
// writer creates meanwhile stays.
func ensureObject(name string, check func() error, write func(WriteMode) error) error {
	err := check()
	if errors.Is(err, ErrInvalid) {
		if writeErr := write(getRepairMode(err)); writeErr != nil && !errors.Is(writeErr, fs.ErrExist) {
			return fmt.Errorf("%w %s: %w (reading it gave: %s)", errRepairFailed, name, writeErr, err.Error())
		}
		err = check()
	}
	return err
}

// describeObject adds the name of an object to a non-nil err.
func describeObject(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", name, err)
}
