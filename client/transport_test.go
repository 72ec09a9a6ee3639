package client_test

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

// serveOverTLS moves the first node to a TLS listener, and returns a config with only that endpoint.
func (f *fixture) serveOverTLS(maxVersion uint16) client.Config {
	node := f.nodes[0]
	node.kill()
	node.server = httptest.NewUnstartedServer(node.server.Config.Handler)
	node.server.EnableHTTP2, node.server.TLS = true, &tls.Config{MinVersion: tls.VersionTLS12, MaxVersion: maxVersion}
	node.server.StartTLS()
	f.t.Cleanup(node.kill)
	config := f.newConfig(0)
	config.Endpoints, config.RootCAs = config.Endpoints[:1], x509.NewCertPool()
	config.RootCAs.AddCert(node.server.Certificate())
	return config
}

func TestTransferSettlesOverTLS(t *testing.T) {
	f := newFixture(t, longWindow)
	c := f.openClient(f.serveOverTLS(tls.VersionTLS13), client.Options{})
	f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, "row", 1))...)
}

func TestUntrustedTLSServerGetsNoRequest(t *testing.T) {
	for expectedCause, prepare := range map[string]func(*fixture) client.Config{
		"unknown authority": func(f *fixture) client.Config {
			config := f.serveOverTLS(tls.VersionTLS13)
			config.RootCAs = x509.NewCertPool()
			return config
		},
		"not localhost": func(f *fixture) client.Config {
			config := f.serveOverTLS(tls.VersionTLS13)
			config.Endpoints[0].URL = strings.Replace(config.Endpoints[0].URL, "127.0.0.1", "localhost", 1)
			return config
		},
		"protocol version": func(f *fixture) client.Config { return f.serveOverTLS(tls.VersionTLS12) },
	} {
		config := prepare(newFixture(t, longWindow))
		c, err := client.New(config, client.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.GetStatus(t.Context(), config.Endpoints[0].URL); err == nil || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("error is %v, expected the cause %q", err, expectedCause)
		}
		_ = c.Close()
	}
}

func TestPlainTextEndpointIsRefusedBeyondLoopback(t *testing.T) {
	config := newFixture(t, longWindow).newConfig(0)
	for url, expectedIsAccepted := range map[string]bool{ // New makes no request.
		"http://node.test:7401": false, "http://192.0.2.1:7401": false, "http://localhost.test": false,
		"https://node.test:7401": true, "http://LOCALHOST:7401": true, "http://[::1]:7401": true,
	} {
		config.Endpoints[0].URL = url
		c, err := client.New(config, client.Options{})
		if (err == nil) != expectedIsAccepted {
			t.Errorf("endpoint %s has the error %v", url, err)
		}
		if err == nil {
			_ = c.Close()
		}
	}
}
