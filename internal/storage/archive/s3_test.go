package archive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

// createS3Bucket creates a bucket on the server that .ci/s3.sh starts.
func createS3Bucket(t *testing.T) (Bucket, Settings) {
	endpoint := os.Getenv("ZUVARO_TEST_S3_ENDPOINT")
	if endpoint == "" {
		t.Skip("ZUVARO_TEST_S3_ENDPOINT is not set; .ci/s3.sh starts a server and runs this test")
	}
	name := strings.ToLower(rand.Text())
	settings := Settings{Location: S3Scheme + name + "/some/prefix", S3Endpoint: endpoint}
	bucket := chaintest.Must(OpenBucket(settings))
	requireNoError(t, bucket.(*s3Bucket).client.MakeBucket(t.Context(), name, minio.MakeBucketOptions{}))
	return bucket, settings
}

func TestS3ArchivePruneVerifyAndRestore(t *testing.T) {
	bucket, settings := createS3Bucket(t)
	n := createArchivedNode(t, bucket)
	n.requireArchived()
	n.openNode(t, crashfs.New(), bucket, testSettings).requireRestored(5, 27)

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	if _, err := ReadManifest(t.Context(), chaintest.Must(OpenBucket(settings)), n.ChainID); err == nil || errors.Is(err, ErrInvalid) {
		t.Fatalf("a read with a wrong key returned %v", err)
	}
}

func TestS3WriteOfSeveralPartsIsAtomic(t *testing.T) {
	bucket, _ := createS3Bucket(t)
	data := make([]byte, s3PartBytes+1000)
	_, _ = rand.Read(data)
	if _, err := bucket.OpenObject(t.Context(), "object"); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("opening a missing object returned %v", err)
	}
	requireNoError(t, writeSmallObject(t.Context(), bucket, "object", ReplaceObject, data))
	err := bucket.WriteObject(t.Context(), "object", ReplaceObject, func(writer io.Writer) error {
		_, err := writer.Write(data[1:])
		return errors.Join(err, io.ErrUnexpectedEOF)
	})
	if !errors.Is(err, io.ErrUnexpectedEOF) || !bytes.Equal(chaintest.Must(readSmallObject(t.Context(), bucket, "object")), data) {
		t.Fatalf("a failed write returned %v or changed the object", err)
	}
}

func TestS3CreationKeepsAnExistingObject(t *testing.T) {
	bucket, _ := createS3Bucket(t)
	for _, size := range []int{10, s3PartBytes + 1} {
		name := fmt.Sprint("object-", size)
		err := bucket.WriteObject(t.Context(), name, CreateObject, func(writer io.Writer) error {
			_, err := writer.Write(make([]byte, size))
			return errors.Join(err, writeSmallObject(t.Context(), bucket, name, CreateObject, []byte("first")))
		})
		if stored := chaintest.Must(readSmallObject(t.Context(), bucket, name)); !errors.Is(err, fs.ErrExist) || string(stored) != "first" {
			t.Errorf("the later creation of %d bytes returned %v and left %d bytes", size, err, len(stored))
		}
	}
}

func TestServiceWithoutConditionalWritesStoresOnlyAMissingObject(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	var writeCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Header.Get("If-None-Match") != "":
			writer.WriteHeader(http.StatusNotImplemented)
		case request.Method == http.MethodPut:
			writeCount.Add(1)
		case writeCount.Load() == 0:
			writer.WriteHeader(http.StatusNotFound)
		default:
			writer.Header().Set("Last-Modified", "Sat, 09 Jan 2027 20:00:00 GMT")
		}
	}))
	defer server.Close()
	bucket := chaintest.Must(OpenBucket(Settings{Location: "s3://bucket/prefix", S3Endpoint: server.URL}))
	requireNoError(t, writeSmallObject(t.Context(), bucket, "object", CreateObject, []byte("first")))
	if err := writeSmallObject(t.Context(), bucket, "object", CreateObject, []byte("second")); !errors.Is(err, fs.ErrExist) || writeCount.Load() != 1 {
		t.Errorf("the second creation returned %v after %d writes, expected fs.ErrExist and 1", err, writeCount.Load())
	}
}

func TestCredentialsComeOnlyFromTheEnvironment(t *testing.T) {
	var authorization atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		authorization.Store(request.Method + " " + request.URL.Path + " " + request.Header.Get("Authorization"))
		writer.WriteHeader(http.StatusForbidden)
	}))
	defer server.Close()
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"} {
		t.Setenv(name, "")
	}
	settings := Settings{Location: "s3://bucket/prefix", S3Endpoint: server.URL}
	if _, err := OpenBucket(settings); err == nil || authorization.Load() != nil {
		t.Fatalf("OpenBucket without credentials returned %v", err)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	bucket := chaintest.Must(OpenBucket(settings))
	if _, err := openObject(t.Context(), bucket, "object"); err == nil || errors.Is(err, ErrInvalid) {
		t.Fatalf("a refused read returned %v", err)
	}
	if request := authorization.Load().(string); !strings.HasPrefix(request, "HEAD /bucket/prefix/object AWS4-HMAC-SHA256 Credential=id/") {
		t.Fatalf("the request is %q", request)
	}
	if writeSmallObject(t.Context(), bucket, "object", ReplaceObject, make([]byte, 100)) == nil {
		t.Fatal("a refused write returned no error")
	}
}
