package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

const (
	// fileTimeout and s3ReadTimeout restart after each readChunkBytes, so that the minimum rate does not grow with the size of a read.
	readChunkBytes = 64 << 10
	// fileTimeout bounds one read, and the time for which a write makes no progress.
	fileTimeout = time.Minute
	// maxPendingReads bounds the threads that a hung mount can block.
	maxPendingReads = 64
)

// errIncompleteContent ends the content of a write that must not take effect.
var errIncompleteContent = errors.New("the content of the object is incomplete")

var errFileTimeout = fmt.Errorf("the file system has not answered for %v", fileTimeout)

// timeoutBucket makes a Bucket whose calls cannot be interrupted, such as a network mount, obey their context and
// fileTimeout. It abandons an overdue call, which keeps its slot until it returns.
type timeoutBucket struct {
	bucket    Bucket
	readSlots chan struct{}
	// writeSlot keeps an abandoned write from replacing a later one.
	writeSlot chan struct{}
}

func newTimeoutBucket(bucket Bucket) Bucket {
	return &timeoutBucket{bucket: bucket, readSlots: make(chan struct{}, maxPendingReads), writeSlot: make(chan struct{}, 1)}
}

// runRead returns the result of read, or passes it to discard if it is late.
func runRead[T any](ctx context.Context, slots chan struct{}, read func() (T, error), discard func(T)) (T, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, fileTimeout, errFileTimeout)
	defer cancel()
	var value, zero T
	var err error
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
	done := make(chan struct{})
	go func() {
		defer func() { <-slots }()
		value, err = read()
		select {
		case done <- struct{}{}:
		case <-ctx.Done():
			if err == nil && discard != nil {
				discard(value)
			}
		}
	}()
	select {
	case <-done:
		return value, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

func (b *timeoutBucket) ListObjects(ctx context.Context, directory string) ([]string, error) {
	return runRead(ctx, b.readSlots, func() ([]string, error) { return b.bucket.ListObjects(ctx, directory) }, nil)
}

func (b *timeoutBucket) OpenObject(ctx context.Context, name string) (*vfs.Reader, error) {
	file, err := runRead(ctx, b.readSlots, func() (*vfs.Reader, error) { return b.bucket.OpenObject(ctx, name) },
		func(late *vfs.Reader) { _ = late.Close() })
	if err != nil {
		return nil, err
	}
	object := &timeoutObject{ctx: ctx, slots: b.readSlots, file: file}
	return &vfs.Reader{SectionReader: io.NewSectionReader(object, 0, file.Size()), Closer: object}, nil
}

type timeoutObject struct {
	ctx   context.Context
	slots chan struct{}
	file  *vfs.Reader
}

func (o *timeoutObject) ReadAt(buffer []byte, offset int64) (int, error) {
	for chunk := range slices.Chunk(buffer, readChunkBytes) {
		// An abandoned read must not write to buffer.
		data, err := runRead(o.ctx, o.slots, func() ([]byte, error) { return readRange(o.file, offset, int64(len(chunk))) }, nil)
		if err != nil {
			return 0, err
		}
		offset += int64(copy(chunk, data))
	}
	return len(buffer), nil
}

// Close does not wait, because closing a file can hang too.
func (o *timeoutObject) Close() error {
	go o.file.Close()
	return nil
}

func (b *timeoutBucket) WriteObject(ctx context.Context, name string, mode WriteMode, writeContent func(io.Writer) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(fileTimeout, func() { cancel(errFileTimeout) })
	defer timer.Stop()
	select {
	case b.writeSlot <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { reader.CloseWithError(context.Cause(ctx)) })
	result := make(chan error, 1)
	go func() {
		defer func() { <-b.writeSlot }()
		err := b.bucket.WriteObject(ctx, name, mode, func(file io.Writer) error {
			_, err := io.Copy(file, reader)
			return err
		})
		reader.CloseWithError(err)
		result <- err
	}()
	timer.Stop()
	err := writeContent(timedWriter{writer, timer})
	if err != nil {
		writer.CloseWithError(errIncompleteContent)
	}
	writer.Close()
	timer.Reset(fileTimeout)
	select {
	case writeErr := <-result:
		return cmp.Or(err, writeErr)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// timedWriter runs timer during each write.
type timedWriter struct {
	writer io.Writer
	timer  *time.Timer
}

func (w timedWriter) Write(data []byte) (int, error) {
	w.timer.Reset(fileTimeout)
	defer w.timer.Stop()
	return w.writer.Write(data)
}
