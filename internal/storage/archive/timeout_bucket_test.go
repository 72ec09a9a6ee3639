package archive

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

// hungFileSystem opens and creates no file until resumed is closed.
type hungFileSystem struct {
	vfs.FS
	resumed chan struct{}
}

func (f hungFileSystem) Open(path string) (vfs.File, error) {
	<-f.resumed
	return f.FS.Open(path)
}

func (f hungFileSystem) Create(path string) (vfs.File, error) {
	<-f.resumed
	return f.FS.Create(path)
}

func TestCallsOfAHungMountEndWithTheirContextOrATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := hungFileSystem{FS: crashfs.New(), resumed: make(chan struct{})}
		bucket := newTimeoutBucket(DirectoryBucket{FileSystem: fileSystem, Path: "archive"})
		for timeout, expected := range map[time.Duration]error{time.Second: context.DeadlineExceeded, time.Hour: errFileTimeout} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			writeErr := writeSmallObject(ctx, bucket, "object", ReplaceObject, []byte("abandoned"))
			_, readErr := readSmallObject(ctx, bucket, "object")
			if cancel(); !errors.Is(writeErr, expected) || !errors.Is(readErr, expected) {
				t.Errorf("errors are %v and %v, expected %v", writeErr, readErr, expected)
			}
		}
		close(fileSystem.resumed)
		synctest.Wait()
		if _, err := readSmallObject(t.Context(), bucket, "object"); !errors.Is(err, errMissingObject) {
			t.Errorf("reading the object of the abandoned write returned %v", err)
		}
		requireNoError(t, bucket.WriteObject(t.Context(), "object", ReplaceObject, func(writer io.Writer) error {
			time.Sleep(2 * fileTimeout) // Slow content is no fault of the mount.
			_, err := writer.Write([]byte("content"))
			return err
		}))
		if content := chaintest.Must(readSmallObject(t.Context(), bucket, "object")); string(content) != "content" {
			t.Errorf("the object holds %q", content)
		}
	})
}
