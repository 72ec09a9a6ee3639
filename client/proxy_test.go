package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

// serveOverHTTP1 moves the first node to a listener that, like a default proxy, speaks only HTTP/1.1. It returns a
// config with only that endpoint.
func (f *fixture) serveOverHTTP1(usesTLS bool, wrap func(http.Handler) http.Handler) client.Config {
	node, roots := f.nodes[0], x509.NewCertPool()
	node.kill()
	node.server = httptest.NewUnstartedServer(wrap(node.server.Config.Handler))
	node.server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	if usesTLS {
		node.server.StartTLS()
		roots.AddCert(node.server.Certificate())
	} else {
		node.server.Start()
	}
	f.t.Cleanup(node.kill)
	config := f.newConfig(0)
	config.Endpoints, config.RootCAs = config.Endpoints[:1], roots
	return config
}

func TestTransfersSettleBehindAnHTTP1Proxy(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		f := newFixture(t, longWindow)
		c := f.openClient(f.serveOverHTTP1(usesTLS, func(handler http.Handler) http.Handler { return handler }), client.Options{Timeout: 10 * time.Second})
		f.requireStatus(client.StatusSettled, f.settleEach(c, newRows(0, "row", 100))...)
	}
}

// A submission holds an HTTP/1.1 connection until its block commits.
func TestHTTP1RequestsDoNotWaitForEachOther(t *testing.T) {
	const callCount = 16
	f, allArrived := newFixture(t, longWindow), make(chan struct{})
	var arrivedCount atomic.Int64
	config := f.serveOverHTTP1(true, func(handler http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if arrivedCount.Add(1) == callCount {
				close(allArrived)
			}
			select {
			case <-allArrived:
				handler.ServeHTTP(writer, request)
			case <-time.After(10 * time.Second):
			}
		})
	})
	c := f.openClient(config, client.Options{})
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			if _, err := c.GetStatus(t.Context(), config.Endpoints[0].URL); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}

// net/http reads the proxy variables once, so the test runs in a child process. The endpoint is on loopback,
// under a name that only the proxy resolves.
func TestHTTPSProxyVariableIsUsed(t *testing.T) {
	const childVariable = "ZUVARO_TEST_PROXY_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "NO_PROXY=", "no_proxy=")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v:\n%s", err, output)
		}
		return
	}
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("the test resolves no name")
	}}
	var nodeAddress atomic.Value
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		upstream, err := new(net.Dialer).DialContext(request.Context(), "tcp", nodeAddress.Load().(string))
		if err != nil {
			return
		}
		downstream, _, _ := http.NewResponseController(writer).Hijack()
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(upstream, downstream) }()
		_, _ = io.Copy(downstream, upstream)
	}))
	t.Setenv("HTTPS_PROXY", proxy.URL)
	plainProxy := httptest.NewUnstartedServer(http.NotFoundHandler())
	plainProxy.Config.ConnState = func(net.Conn, http.ConnState) { t.Error("a request without TLS went through HTTP_PROXY") }
	plainProxy.Start()
	t.Setenv("HTTP_PROXY", plainProxy.URL)
	f := newFixture(t, longWindow)
	config := f.newConfig(0)
	config.Endpoints[0].URL = strings.Replace(config.Endpoints[0].URL, "127.0.0.1", "LOCALHOST", 1)
	if _, err := f.openClient(config, client.Options{}).GetStatus(t.Context(), config.Endpoints[0].URL); err != nil {
		t.Error(err)
	}
	config = f.serveOverTLS(tls.VersionTLS13)
	nodeAddress.Store(strings.TrimPrefix(config.Endpoints[0].URL, "https://"))
	config.Endpoints[0].URL = "https://example.com" // The name in httptest's certificate.
	if _, err := f.openClient(config, client.Options{}).GetStatus(t.Context(), config.Endpoints[0].URL); err != nil {
		t.Error(err)
	}
}
