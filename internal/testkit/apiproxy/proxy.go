// Package apiproxy stands between the SDK and a node's API, and delays, drops or falsifies the answers.
package apiproxy

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

// Middleware wraps the reverse proxy of one node. It may set the proxy's ModifyResponse.
type Middleware func(*httputil.ReverseProxy) http.Handler

// Group is a set of proxies on loopback. A credential names the address that the client dialed, so the
// proxies sign it again for the node, with the same key and expiry.
type Group struct {
	transport http.RoundTripper
	// keys maps a crypto.Ed25519PublicKey to its private key, and headers a headerKey to the translated header.
	keys, headers sync.Map
	servers       []*http.Server
}

type headerKey struct{ audience, header string }

// NewGroup returns a group that reaches the nodes through transport. The caller must Close it.
func NewGroup(transport http.RoundTripper) *Group { return &Group{transport: transport} }

// AddKey lets the proxies forward the credentials of key.
func (g *Group) AddKey(key *crypto.Ed25519PrivateKey) { g.keys.Store(key.GetPublicKey(), key) }

// StartProxy returns the URL of a new proxy for the node at nodeURL. It is not safe for concurrent use.
func (g *Group) StartProxy(nodeURL string, middleware Middleware) (string, error) {
	target, err := url.Parse(nodeURL)
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	server := &http.Server{Protocols: new(http.Protocols), ReadHeaderTimeout: time.Minute, Handler: bufferRequest(middleware(&httputil.ReverseProxy{
		Transport: g.transport, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target)
			if header, err := g.translateHeader(headerKey{target.Host, request.In.Header.Get("Authorization")}); err == nil {
				request.Out.Header.Set("Authorization", header)
			}
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}))}
	server.Protocols.SetUnencryptedHTTP2(true)
	g.servers = append(g.servers, server)
	go func() { _ = server.Serve(listener) }() // It ends with Close.
	return "http://" + listener.Addr().String(), nil
}

// bufferRequest reads the whole request first, so that a handler that waits does not stall the connection's flow control.
func bufferRequest(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil {
			request.Body = io.NopCloser(bytes.NewReader(body))
			next.ServeHTTP(writer, request)
		}
	})
}

func (g *Group) translateHeader(source headerKey) (string, error) {
	if header, isCached := g.headers.Load(source); isCached {
		return header.(string), nil
	}
	tokens, err := credential.ParseHeader(source.header)
	if err != nil {
		return "", err
	}
	for index, token := range tokens {
		claims, publicKey, err := credential.VerifyToken(token)
		key, isKnown := g.keys.Load(publicKey)
		if err != nil || !isKnown {
			return "", errors.Join(fmt.Errorf("token %d is not signed by a key of AddKey", index), err)
		}
		claims.Audience = source.audience
		if tokens[index], err = credential.SignToken(key.(*crypto.Ed25519PrivateKey), claims); err != nil {
			return "", err
		}
	}
	header := credential.FormatHeader(tokens...)
	g.headers.Store(source, header)
	return header, nil
}

// Close stops the proxies.
func (g *Group) Close() (err error) {
	for _, server := range g.servers {
		err = errors.Join(err, server.Close())
	}
	return err
}
