package archive

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// s3ProgressTimeout bounds the time in which a request neither sends nor receives a byte.
const s3ProgressTimeout = time.Minute

// s3ResponseTimeout bounds the body of a response. S3 can send only whitespace for several minutes while it completes an upload.
const s3ResponseTimeout = 15 * time.Minute

var (
	errS3Timeout         = fmt.Errorf("the request has made no progress for %v", s3ProgressTimeout)
	errS3ResponseTimeout = fmt.Errorf("the response has not ended after %v", s3ResponseTimeout)
)

// progressTransport applies s3ProgressTimeout and s3ResponseTimeout to each request. An http.Transport limits only the wait for the response headers.
type progressTransport struct{ transport http.RoundTripper }

func (t progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(s3ProgressTimeout, func() { cancel(errS3Timeout) })
	context.AfterFunc(ctx, func() { timer.Stop() })
	if request = request.WithContext(ctx); request.Body != nil && request.Body != http.NoBody {
		request.Body = progressBody{ReadCloser: request.Body, timer: timer}
	}
	response, err := t.transport.RoundTrip(request)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	timer.Reset(s3ProgressTimeout)
	responseTimer := time.AfterFunc(s3ResponseTimeout, func() { cancel(errS3ResponseTimeout) })
	context.AfterFunc(ctx, func() { responseTimer.Stop() })
	response.Body = responseBody{progressBody{ReadCloser: response.Body, timer: timer}, cancel}
	return response, nil
}

// progressBody restarts timer after each read.
type progressBody struct {
	io.ReadCloser
	timer *time.Timer
}

func (b progressBody) Read(buffer []byte) (int, error) {
	defer b.timer.Reset(s3ProgressTimeout)
	return b.ReadCloser.Read(buffer)
}

// responseBody releases the context of its request when it is closed.
type responseBody struct {
	progressBody
	cancel context.CancelCauseFunc
}

func (b responseBody) Close() error {
	defer b.cancel(nil)
	return b.progressBody.Close()
}
