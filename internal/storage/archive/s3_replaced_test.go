package archive

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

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
