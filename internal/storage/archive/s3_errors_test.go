package archive_test

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
)

func TestMissingS3BucketIsNotAMissingObject(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	// Like Amazon S3, and unlike MinIO, this server gives no reason for a failed HEAD request.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/present/" {
			writer.WriteHeader(http.StatusNotFound)
		}
	}))
	defer server.Close()
	for location, expectedIsMissingObject := range map[string]bool{"s3://present/prefix": true, "s3://absent/prefix": false} {
		bucket, err := archive.OpenBucket(archive.Settings{Location: location, S3Endpoint: server.URL})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := bucket.OpenObject(t.Context(), "archive.json"); err == nil || errors.Is(err, fs.ErrNotExist) != expectedIsMissingObject {
			t.Errorf("location %s has the error %v", location, err)
		}
	}
}

func TestObjectWithoutASizeIsUnreadable(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Last-Modified", "Sun, 10 Jan 2027 10:00:00 GMT")
	}))
	defer server.Close()
	bucket, err := archive.OpenBucket(archive.Settings{Location: "s3://present/prefix", S3Endpoint: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := bucket.OpenObject(t.Context(), "archive.json"); err == nil || !strings.Contains(err.Error(), "Content-Length") {
		t.Errorf("the error is %v, expected one that names Content-Length", err)
	}
}
