package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// unreadableAttemptCount failed reads, each followed by a successful read of another object, make an object unreadable.
const unreadableAttemptCount = 2

// probedSegmentCount segments with the same failure decide for the whole archive.
const probedSegmentCount = 3

// outageProbeTimeout bounds the search for a readable object, which allows two reads to time out.
const outageProbeTimeout = 150 * time.Second

// errUnreadableObject matches ErrInvalid, so the object is repaired. Its bytes may be intact, so it is never dropped.
var errUnreadableObject = fmt.Errorf("%w: the object is unreadable while others are readable", ErrInvalid)

// readError is a failure of the storage to open or read an object. It can be of that object or of the whole archive.
type readError struct{ error }

func (e readError) Unwrap() error { return e.error }

// markReadError returns err as a readError, unless it says nothing about the stored object.
func markReadError(err error) error {
	unrelated := []error{nil, io.EOF, context.Canceled, errObjectReplaced, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}
	if slices.ContainsFunc(unrelated, func(target error) bool { return errors.Is(err, target) }) {
		return err
	}
	return readError{err}
}

func isReadError(err error) bool {
	_, isFound := errors.AsType[readError](err)
	return isFound
}

// readErrorMarker applies markReadError to the reads of an object.
type readErrorMarker struct{ object io.ReaderAt }

func (m readErrorMarker) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := m.object.ReadAt(buffer, offset)
	return count, markReadError(err)
}

// checkObject returns the error of check, which reads the object with name. That matches errUnreadableObject if
// the reads keep failing and the archive has no outage.
func (s Source) checkObject(ctx context.Context, name string, check func() error) (err error) {
	for range unreadableAttemptCount {
		if err = check(); !isReadError(err) || ctx.Err() != nil {
			return err
		}
		if s.archiver.reportFailedRead(name, err); !s.canReadOtherObject(ctx, name) {
			s.archiver.reportOutage()
			return err
		}
	}
	return fmt.Errorf("%w: %w", errUnreadableObject, err)
}

// canReadOtherObject rules out an outage. It tries several objects besides failedName, because each can be lost too.
func (s Source) canReadOtherObject(ctx context.Context, failedName string) bool {
	ctx, cancel := context.WithTimeout(ctx, outageProbeTimeout)
	defer cancel()
	isReadable := func(name string) bool {
		if name == failedName {
			return false
		}
		object, err := s.Bucket.OpenObject(ctx, name)
		if err != nil {
			return false
		}
		defer object.Close()
		_, err = readRange(object, 0, 1)
		return err == nil
	}
	if slices.ContainsFunc([]string{manifestName, genesisName, accountsName}, isReadable) {
		return true
	}
	segments, err := listSegments(ctx, s.Bucket)
	return err == nil && slices.ContainsFunc(segments[:min(len(segments), probedSegmentCount)], func(heights store.Range) bool {
		return isReadable(getSegmentName(heights))
	})
}

// readOwnManifest is ReadManifest, for which an unreadable manifest is a damaged one.
func (s Source) readOwnManifest(ctx context.Context, chainID types.Hash) (manifest *Manifest, err error) {
	err = s.checkObject(ctx, manifestName, func() (err error) {
		manifest, err = ReadManifest(ctx, s.Bucket, chainID)
		return err
	})
	if errors.Is(err, errUnreadableObject) {
		err = fmt.Errorf("%w: %w", errDamagedManifest, err)
	}
	return manifest, err
}
