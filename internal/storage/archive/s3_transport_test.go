package archive

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

// openPipeBucket returns an S3 bucket whose server is behind in-memory connections. That calls injectFault after the headers of
// each request, and stalls if it returns true.
func openPipeBucket(t *testing.T, injectFault func(*http.Request, io.Writer) bool) Bucket {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	serveRequest := func(connection net.Conn) {
		defer connection.Close()
		request, err := http.ReadRequest(bufio.NewReader(connection))
		if err != nil || injectFault(request, connection) {
			<-t.Context().Done()
			return
		}
		response, _ := new(recordingTransport).RoundTrip(request)
		defer response.Body.Close()
		_ = response.Write(connection)
	}
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go serveRequest(server)
		return client, nil
	}}
	return chaintest.Must(openS3Bucket(Settings{Location: "s3://bucket/prefix", S3Endpoint: "http://storage.test"}, transport))
}

func writeTestObject(ctx context.Context, bucket Bucket) error {
	return writeSmallObject(ctx, bucket, "object", ReplaceObject, make([]byte, 1<<20))
}

// writeTestParts ends with a POST request.
func writeTestParts(ctx context.Context, bucket Bucket) error {
	return writeSmallObject(ctx, bucket, "object", ReplaceObject, make([]byte, s3PartBytes+1))
}

func listTestObjects(ctx context.Context, bucket Bucket) error {
	_, err := bucket.ListObjects(ctx, "segments")
	return err
}

func TestS3CallWhoseBodyStallsFailsInBoundedTime(t *testing.T) {
	for method, callBucket := range map[string]func(context.Context, Bucket) error{http.MethodPut: writeTestObject, http.MethodPost: writeTestParts, http.MethodGet: listTestObjects} {
		synctest.Test(t, func(t *testing.T) {
			bucket := openPipeBucket(t, func(request *http.Request, writer io.Writer) bool {
				isStalled := request.Method == method && !request.URL.Query().Has("uploads")
				if isStalled && method != http.MethodPut {
					_, _ = io.Copy(io.Discard, request.Body)
					_, _ = io.WriteString(writer, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
				}
				return isStalled
			})
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
			defer cancel()
			if err := callBucket(ctx, bucket); err == nil || ctx.Err() != nil {
				t.Errorf("a stalled %s gives the error %v, expected a failure within 4 minutes", method, err)
			}
		})
	}
}

func TestSlowS3UploadThatMakesProgressSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := openPipeBucket(t, func(request *http.Request, _ io.Writer) bool {
			for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, request.Body, 64<<10) {
				time.Sleep(20 * time.Second)
			}
			return false
		})
		requireNoError(t, writeSmallObject(t.Context(), bucket, "object", ReplaceObject, make([]byte, 1<<20)))
	})
}

func TestS3CallThatReceivesSingleBytesFailsInBoundedTime(t *testing.T) {
	for method, callBucket := range map[string]func(context.Context, Bucket) error{http.MethodPost: writeTestParts, http.MethodGet: listTestObjects} {
		synctest.Test(t, func(t *testing.T) {
			bucket := openPipeBucket(t, func(request *http.Request, writer io.Writer) bool {
				if request.Method != method || request.URL.Query().Has("uploads") {
					return false
				}
				_, _ = io.Copy(io.Discard, request.Body)
				_, err := io.WriteString(writer, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
				for ; err == nil; _, err = io.WriteString(writer, "1\r\n \r\n") {
					select {
					case <-time.After(s3ProgressTimeout / 2):
					case <-t.Context().Done():
						return true
					}
				}
				return true
			})
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Minute)
			defer cancel()
			if err := callBucket(ctx, bucket); err == nil || ctx.Err() != nil {
				t.Errorf("a %s response of 2 bytes per minute gives the error %v, expected a failure within 50 minutes", method, err)
			}
		})
	}
}

func TestS3ListingWithoutALastPageFailsInBoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const page = "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken></ListBucketResult>"
		bucket := openPipeBucket(t, func(_ *http.Request, writer io.Writer) bool {
			select {
			case <-time.After(s3ProgressTimeout / 2):
				_, _ = fmt.Fprintf(writer, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(page), page)
			case <-t.Context().Done():
			}
			return true
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		if err := listTestObjects(ctx, bucket); err == nil || ctx.Err() != nil {
			t.Errorf("the error is %v, expected a failure within 2 hours", err)
		}
	})
}

func TestCanceledUploadIsAborted(t *testing.T) {
	var isAborted atomic.Bool
	bucket := openPipeBucket(t, func(request *http.Request, _ io.Writer) bool {
		isAborted.CompareAndSwap(false, request.Method == http.MethodDelete)
		return false
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := bucket.WriteObject(ctx, "object", CreateObject, func(writer io.Writer) error {
		_, err := writer.Write(make([]byte, s3PartBytes+1))
		cancel()
		return errors.Join(err, ctx.Err())
	})
	if !errors.Is(err, context.Canceled) || !isAborted.Load() {
		t.Fatalf("the write returned %v, and the upload was aborted: %v", err, isAborted.Load())
	}
}
