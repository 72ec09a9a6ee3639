package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

const (
	// A connection that is silent for connectionTimeout is pinged, and closed after as long again.
	connectionTimeout = 3 * time.Second
	// maxNodeConnections bounds the dials to one node. net/http otherwise starts a TLS handshake for every
	// request that finds no connection, and completes it even if the request is canceled.
	maxNodeConnections = 2
	// maxHTTP1Connections is higher, because each call holds such a connection until its block commits.
	maxHTTP1Connections = 256
	// http1Duration is how long an endpoint is asked over HTTP/1.1 before HTTP/2 is tried again.
	http1Duration = time.Minute
)

// transports holds the connections of one client.
type transports struct{ http2, http1 *http.Transport }

func newTransports(rootCAs *x509.CertPool) transports {
	newTransport := func(maxConnections int) *http.Transport {
		return &http.Transport{
			Protocols: new(http.Protocols), Proxy: selectProxy, DisableCompression: true, TLSHandshakeTimeout: connectionTimeout,
			DialContext:     (&net.Dialer{Timeout: connectionTimeout}).DialContext,
			TLSClientConfig: &tls.Config{RootCAs: rootCAs, MinVersion: tls.VersionTLS13},
			HTTP2:           &http.HTTP2Config{SendPingTimeout: connectionTimeout, PingTimeout: connectionTimeout, WriteByteTimeout: connectionTimeout},
			IdleConnTimeout: time.Minute, MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, MaxResponseHeaderBytes: maxErrorBytes,
		}
	}
	t := transports{http2: newTransport(maxNodeConnections), http1: newTransport(maxHTTP1Connections)}
	t.http2.Protocols.SetHTTP2(true)
	t.http2.Protocols.SetUnencryptedHTTP2(true)
	t.http1.Protocols.SetHTTP1(true)
	// A server that ignores ALPN would otherwise get HTTP/1.1 with the connection limit of HTTP/2.
	t.http2.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != "h2" {
			return errors.New("the server does not offer HTTP/2")
		}
		return nil
	}
	return t
}

// selectProxy uses the environment's proxy only with TLS. Plain text is allowed only because it stays on loopback.
func selectProxy(request *http.Request) (*url.URL, error) {
	if request.URL.Scheme != "https" {
		return nil, nil
	}
	return http.ProxyFromEnvironment(request)
}

func (t transports) closeConnections() {
	t.http2.CloseIdleConnections()
	t.http1.CloseIdleConnections()
}

// newHTTPClient returns the client of one endpoint.
func (t transports) newHTTPClient() *http.Client {
	// A redirect would let a node send the client's requests and credentials to any address.
	return &http.Client{
		Transport:     meteredTransport{&endpointTransport{transports: t}},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// endpointTransport uses HTTP/2, and HTTP/1.1 for an endpoint, such as a proxy, that answers only that.
// Every call of the API may be repeated.
type endpointTransport struct {
	transports
	// speaksHTTP2 holds from an answer over HTTP/2 until the endpoint refuses a connection.
	speaksHTTP2 atomic.Bool
	http1Until  atomic.Pointer[time.Time]
}

func (t *endpointTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if until := t.http1Until.Load(); until != nil && time.Now().Before(*until) {
		return t.http1.RoundTrip(request)
	}
	response, err := t.http2.RoundTrip(request)
	if operationError, isNetwork := errors.AsType[*net.OpError](err); err == nil || (isNetwork && operationError.Op == "dial") {
		t.speaksHTTP2.Store(err == nil)
		return response, err
	}
	if t.speaksHTTP2.Load() || request.Context().Err() != nil || request.GetBody == nil {
		return nil, err
	}
	repeated := request.Clone(request.Context())
	if repeated.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	if response, err = t.http1.RoundTrip(repeated); err == nil {
		t.http1Until.Store(new(time.Now().Add(http1Duration)))
	}
	return response, err
}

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
