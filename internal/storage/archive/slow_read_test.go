package archive

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
)

const slowObjectBytes = 1 << 20

// openThrottledBucket serves objects of slowObjectBytes. If bytesPerSecond is 0, a GET receives no headers.
func openThrottledBucket(t *testing.T, bytesPerSecond int) Bucket {
	return openPipeBucket(t, func(request *http.Request, writer io.Writer) bool {
		isGet := request.Method == http.MethodGet
		if isGet && bytesPerSecond == 0 {
			return true
		}
		_, err := fmt.Fprintf(writer, "HTTP/1.1 200 OK\r\nLast-Modified: %s\r\nContent-Length: %d\r\n\r\n", time.Now().UTC().Format(http.TimeFormat), slowObjectBytes)
		for offset := 0; isGet && offset < slowObjectBytes && err == nil && wait.ForDelay(t.Context(), time.Second) == nil; offset += bytesPerSecond {
			_, err = writer.Write(make([]byte, bytesPerSecond))
		}
		return true
	})
}

func TestSlowS3ReadThatMakesProgressSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := readSmallObject(t.Context(), openThrottledBucket(t, 4<<10), "object")
		requireNoError(t, err)
	})
}

func TestSilentOrTricklingS3ReadFailsAfterAMinute(t *testing.T) {
	for _, bytesPerSecond := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			_, err := readSmallObject(t.Context(), openThrottledBucket(t, bytesPerSecond), "object")
			if elapsed := time.Since(startTime); !isReadError(err) || elapsed != time.Minute {
				t.Errorf("%d bytes per second give %v after %v, expected a read error after a minute", bytesPerSecond, err, elapsed)
			}
		})
	}
}

// throttledMount reads objects of slowObjectBytes at 4 KiB per second.
type throttledMount struct{ Bucket }

func (m throttledMount) OpenObject(context.Context, string) (*vfs.Reader, error) {
	return &vfs.Reader{SectionReader: io.NewSectionReader(m, 0, slowObjectBytes), Closer: io.NopCloser(nil)}, nil
}

func (throttledMount) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(len(buffer)) * time.Second / (4 << 10))
	for index := range buffer {
		buffer[index] = byte((int(offset) + index) % 251)
	}
	return len(buffer), nil
}

func TestSlowReadOfAMountThatMakesProgressSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content, err := readSmallObject(t.Context(), newTimeoutBucket(throttledMount{}), "object")
		requireNoError(t, err)
		for offset := range slowObjectBytes {
			if expected := byte(offset % 251); content[offset] != expected {
				t.Fatalf("byte %d is %d, expected %d", offset, content[offset], expected)
			}
		}
	})
}
