package archive

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func TestS3ListingThatReceivesSingleBytesFailsInBoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := openPipeBucket(t, func(_ *http.Request, writer io.Writer) bool {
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
		ctx, cancel := context.WithTimeout(t.Context(), 12*time.Hour)
		defer cancel()
		_, _ = bucket.ListObjects(ctx, "segments")
		var violation error
		if ctx.Err() != nil {
			violation = errors.New("ListObjects has not returned after 12 hours at 2 bytes per minute")
		}
		knownissue.ExpectFailure(t, "stalled-s3-response-stops-archiving", violation)
	})
}
