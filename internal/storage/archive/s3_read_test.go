package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

func TestS3ReadGivesTheRequestedBytesOrAStorageError(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	const offset, length, always = readChunkBytes + 7, 5 * readChunkBytes, 1000
	content := make([]byte, offset+length+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for name, test := range map[string]struct {
		// The first cutCount responses end after cutBytes.
		cutCount, cutBytes int
		// rangeHeader, unless it is nil, replaces that of the request.
		rangeHeader          []string
		expectedRequestCount int
		expectsError         bool
	}{
		"one cut response":     {cutCount: 1, cutBytes: 10, expectedRequestCount: 2},
		"one chunk a response": {cutCount: always, cutBytes: readChunkBytes, expectedRequestCount: 5},
		"no progress":          {cutCount: always, cutBytes: 10, expectedRequestCount: s3AttemptCount, expectsError: true},
		"ignored range":        {rangeHeader: []string{}, expectedRequestCount: 1},
		"cut before the range": {rangeHeader: []string{}, cutCount: 1, cutBytes: 10, expectedRequestCount: 2},
		"other range":          {rangeHeader: []string{"bytes=1-"}, expectedRequestCount: 1, expectsError: true},
	} {
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if test.rangeHeader != nil {
				request.Header["Range"] = test.rangeHeader
			}
			response := httptest.NewRecorder()
			response.Header().Set("ETag", `"tag"`)
			http.ServeContent(response, request, "", time.Now(), bytes.NewReader(content))
			if request.Method == http.MethodGet && int(requestCount.Add(1)) <= test.cutCount {
				response.Body.Truncate(test.cutBytes)
			}
			maps.Copy(writer.Header(), response.Header())
			writer.WriteHeader(response.Code)
			_, _ = response.Body.WriteTo(writer)
		}))
		bucket := chaintest.Must(OpenBucket(Settings{Location: "s3://bucket/prefix", S3Endpoint: server.URL}))
		actual, err := readRange(chaintest.Must(bucket.OpenObject(t.Context(), "segment")), offset, length)
		server.Close()
		if (err != nil) != test.expectsError || errors.Is(err, ErrInvalid) || int(requestCount.Load()) != test.expectedRequestCount {
			t.Errorf("%s: got error %v after %d requests, expected %d requests", name, err, requestCount.Load(), test.expectedRequestCount)
		}
		if err == nil && !bytes.Equal(actual, content[offset:offset+length]) {
			t.Errorf("%s: the read returned other bytes", name)
		}
	}
}

func TestObjectThatIsReplacedAfterItWasOpenedIsNotReadInPart(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		content := "longer"
		if requestCount.Add(1) == 1 {
			content = "old"
		}
		writer.Header().Set("ETag", `"`+content+`"`)
		http.ServeContent(writer, request, "", time.Now(), strings.NewReader(content))
	}))
	defer server.Close()
	bucket := chaintest.Must(OpenBucket(Settings{Location: "s3://bucket/prefix", S3Endpoint: server.URL}))
	if content, err := readSmallObject(t.Context(), bucket, manifestName); string(content) != "longer" {
		t.Errorf("the content is %q and the error %v, expected the new version", content, err)
	}
	requestCount.Store(0)
	if _, err := readRange(chaintest.Must(bucket.OpenObject(t.Context(), "segment")), 1, 2); err == nil || errors.Is(err, ErrInvalid) {
		t.Errorf("a range of the new version gave the error %v, expected one that is not ErrInvalid", err)
	}
}

func TestS3ListingRebuildsADamagedManifest(t *testing.T) {
	bucket, _ := createS3Bucket(t)
	n := createArchivedNode(t, bucket)
	expected := chaintest.Must(readSmallObject(t.Context(), bucket, manifestName))
	requireNoError(t, writeSmallObject(t.Context(), bucket, manifestName, ReplaceObject, nil))
	requireNoError(t, n.openNode(t, n.fileSystem.Clone(), bucket, testSettings).archiver.ArchiveAndPrune(t.Context()))
	if actual := chaintest.Must(readSmallObject(t.Context(), bucket, manifestName)); string(actual) != string(expected) {
		t.Fatalf("the manifest is %s, expected %s", actual, expected)
	}
}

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
