package client

import (
	"errors"
	"math"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"
)

// minBodyLimitBytes bounds how far a faulty endpoint can shrink the client's batches.
const minBodyLimitBytes = 7 << 10

// errBodyTooLarge means that the endpoint's bodyLimit has fallen below the size of the request.
var errBodyTooLarge = errors.New("413 Request Entity Too Large")

// bodyLimit is the request size that a proxy before a node lets pass, as far as its refusals show.
type bodyLimit struct{ byteCount atomic.Int64 }

func (l *bodyLimit) getBytes() int {
	if byteCount := l.byteCount.Load(); byteCount > 0 {
		return int(byteCount)
	}
	return math.MaxInt
}

// getBodyLimit returns the size of a request that every node takes.
func (p *nodePool) getBodyLimit() int {
	byteCount := math.MaxInt
	for _, n := range p.nodes {
		byteCount = min(byteCount, n.bodyLimit.getBytes())
	}
	return byteCount
}

// limitedClient bounds the responses of one endpoint, and learns its limit on requests.
type limitedClient struct {
	connect.HTTPClient
	limit *bodyLimit
}

func (c limitedClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusRequestEntityTooLarge && request.ContentLength > minBodyLimitBytes {
		c.limit.byteCount.Store(max(min(request.ContentLength/2, int64(c.limit.getBytes())), minBodyLimitBytes))
		return nil, errors.Join(errBodyTooLarge, response.Body.Close())
	}
	limitResponseBody(request, response)
	return response, nil
}
