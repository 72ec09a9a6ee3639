package client

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// A response that is still arriving after slowDownloadTime shows that the client's link is full.
	slowDownloadTime = 200 * time.Millisecond
	// downloadMemory is how long that evidence holds. It outlasts the retransmissions of a full link.
	downloadMemory = 2 * time.Second
)

// downloadMeter notices slow downloads. A further copy of a request would then only slow down the first.
type downloadMeter struct {
	// arrivalTime is when bytes of a slow download last arrived.
	arrivalTime atomic.Pointer[time.Time]
}

func (m *downloadMeter) isDownloading() bool {
	arrivalTime := m.arrivalTime.Load()
	return arrivalTime != nil && time.Since(*arrivalTime) < downloadMemory
}

type downloadMetersKey struct{}

// withDownloadMeters makes the responses to the calls with the returned context count in meters.
func withDownloadMeters(ctx context.Context, meters ...*downloadMeter) context.Context {
	return context.WithValue(ctx, downloadMetersKey{}, meters)
}

// meteredTransport reports the arrival of response bodies to the meters in a request's context.
type meteredTransport struct{ http.RoundTripper }

func (t meteredTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if meters, isMetered := request.Context().Value(downloadMetersKey{}).([]*downloadMeter); isMetered && err == nil {
		response.Body = &meteredBody{ReadCloser: response.Body, meters: meters, startTime: time.Now()}
	}
	return response, err
}

type meteredBody struct {
	io.ReadCloser
	meters    []*downloadMeter
	startTime time.Time
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if now := time.Now(); count > 0 && now.Sub(b.startTime) > slowDownloadTime {
		for _, meter := range b.meters {
			meter.arrivalTime.Store(&now)
		}
	}
	return count, err
}
