package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

// openMemoryS3Bucket returns a bucket whose service answers a conditional write with conditionStatus, or ignores the condition if that is 0.
func openMemoryS3Bucket(t *testing.T, conditionStatus int) Bucket {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	var objects sync.Map
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		content, isStored := objects.Load(request.URL.Path)
		switch {
		case request.Method == http.MethodPut && conditionStatus != 0 && request.Header.Get("If-Match") != "":
			writer.WriteHeader(conditionStatus)
		case request.Method == http.MethodPut:
			objects.Store(request.URL.Path, chaintest.Must(io.ReadAll(request.Body)))
		case isStored:
			writer.Header().Set("ETag", fmt.Sprintf(`"%s"`, crypto.HashBytes(content.([]byte))))
			http.ServeContent(writer, request, "", time.Unix(1_800_000_000, 0), bytes.NewReader(content.([]byte)))
		case strings.Contains(request.URL.Path, "prefix"):
			writer.WriteHeader(http.StatusNotFound)
		}
	}))
	t.Cleanup(server.Close)
	return chaintest.Must(openS3Bucket(Settings{Location: "s3://bucket/prefix", S3Endpoint: server.URL}, server.Client().Transport))
}

// requireLateWriteFails stores "first" while a write with mode produces its content.
func requireLateWriteFails(t *testing.T, bucket Bucket, mode WriteMode, expectedErr error) {
	t.Helper()
	err := bucket.WriteObject(t.Context(), "object", mode, func(writer io.Writer) error {
		_, err := writer.Write([]byte("late"))
		return errors.Join(err, writeSmallObject(t.Context(), bucket, "object", mode, []byte("first")))
	})
	if stored := chaintest.Must(readSmallObject(t.Context(), bucket, "object")); !errors.Is(err, expectedErr) || string(stored) != "first" {
		t.Errorf("the late write returned %v and left %q, expected %v and \"first\"", err, stored, expectedErr)
	}
}

func TestServiceThatIgnoresIfNoneMatchKeepsAnExistingObject(t *testing.T) {
	requireLateWriteFails(t, openMemoryS3Bucket(t, 0), CreateObject, fs.ErrExist)
}

func requireSwapComparesContent(t *testing.T, bucket Bucket) {
	requireNoError(t, writeSmallObject(t.Context(), bucket, "object", CreateObject, []byte("initial")))
	requireLateWriteFails(t, bucket, newSwapMode(crypto.HashBytes([]byte("initial"))), errObjectReplaced)
}

func TestSwapReplacesOnlyTheExpectedContent(t *testing.T) {
	requireSwapComparesContent(t, DirectoryBucket{FileSystem: crashfs.New(), Path: "archive"})
	for _, conditionStatus := range []int{0, http.StatusNotImplemented, http.StatusPreconditionFailed} {
		requireSwapComparesContent(t, openMemoryS3Bucket(t, conditionStatus))
	}
}

func TestS3SwapReplacesOnlyTheExpectedContent(t *testing.T) {
	bucket, _ := createS3Bucket(t)
	requireSwapComparesContent(t, bucket)
}

func TestLateWriterDoesNotShortenTheManifest(t *testing.T) {
	for writeIndex := 1; ; writeIndex++ {
		first := getTestChain().openNode(t, crashfs.New(), nil, testSettings)
		requireNoError(t, first.appendHeights(5).archiver.ArchiveAndPrune(t.Context()))
		var expected *Manifest
		bucket := &interleavingBucket{Bucket: first.bucket, writeIndex: writeIndex, interleave: func() {
			first = first.cloneNodeWithBucket().appendHeights(testTip)
			requireNoError(t, first.archiver.ArchiveAndPrune(t.Context()))
			expected = first.archiver.manifest
		}}
		if _ = first.openNode(t, crashfs.New(), bucket, testSettings).appendHeights(16).archiver.ArchiveAndPrune(t.Context()); expected == nil {
			return
		}
		actual := chaintest.Must(ReadManifest(t.Context(), first.bucket, first.ChainID))
		if actual.LastHeight != expected.LastHeight || !slices.Equal(actual.Snapshots, expected.Snapshots) {
			t.Fatalf("after write %d the manifest is %+v, expected %+v", writeIndex, actual, expected)
		}
	}
}

func (n *testNode) cloneNodeWithBucket() *testNode {
	return n.openNode(n.t, n.fileSystem.Clone(), n.bucket, testSettings)
}

// Such a segment could replace another writer's, if the storage ignores the condition of the write.
func TestWriterUploadsNoHeightThatDoesNotVerify(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(4)
	damaged := *n.heights[5]
	damaged.Certificate = n.heights[4].Certificate
	requireNoError(t, damaged.AppendTo(n.store))
	if err := n.appendHeights(16).archiver.ArchiveAndPrune(t.Context()); err == nil {
		t.Fatal("the segment was archived")
	}
	if _, err := n.bucket.OpenObject(t.Context(), getSegmentName(firstSegment)); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("opening the segment returned %v, expected fs.ErrNotExist", err)
	}
}

func TestWriterThatKeepsLosingToAnotherDoesNotBackOff(t *testing.T) {
	archiver := getTestChain().openNode(t, crashfs.New(), nil, testSettings).archiver
	for _, err := range []error{errManifestChanged, errObjectReplaced} {
		retry := &retryState{delay: maxRetryDelay}
		if archiver.runTaskIfDue(t.Context(), func(context.Context) error { return err }, retry); retry.delay > time.Second {
			t.Errorf("after %q the delay is %v, expected at most 1s", err, retry.delay)
		}
	}
}
