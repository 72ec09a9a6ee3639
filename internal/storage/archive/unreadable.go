package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
)

// unreadableAttemptCount failed reads, each followed by a successful read of another object, make an object unreadable.
const unreadableAttemptCount = 2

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
func (a *Archiver) checkObject(ctx context.Context, name string, check func() error) error {
	probeName := manifestName
	if name == manifestName {
		probeName = genesisName
	}
	return checkWithProbe(ctx, a.Bucket, probeName, check)
}

// checkWithProbe is checkObject, for which a failed read of the object probeName shows an outage.
func checkWithProbe(ctx context.Context, bucket Bucket, probeName string, check func() error) (err error) {
	for range unreadableAttemptCount {
		if err = check(); !isReadError(err) || ctx.Err() != nil {
			return err
		}
		if _, probeErr := readSmallObject(ctx, bucket, probeName); probeErr != nil {
			return err
		}
	}
	return fmt.Errorf("%w: %w", errUnreadableObject, err)
}

// readOwnManifest is ReadManifest, for which an unreadable manifest is a damaged one.
func (a *Archiver) readOwnManifest(ctx context.Context) (manifest *Manifest, err error) {
	err = a.checkObject(ctx, manifestName, func() (err error) {
		manifest, err = ReadManifest(ctx, a.Bucket, a.chainID)
		return err
	})
	if errors.Is(err, errUnreadableObject) {
		err = fmt.Errorf("%w: %w", errDamagedManifest, err)
	}
	return manifest, err
}
