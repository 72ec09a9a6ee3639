package archive

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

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
