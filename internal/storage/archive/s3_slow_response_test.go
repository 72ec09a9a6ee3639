package archive

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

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
