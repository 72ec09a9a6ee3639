package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/fairshare"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

const (
	maxStreamsPerConnection = 4096
	// receiveWindowBytes is the largest HTTP/2 window that net/http allows: 20 MB a second at a round trip of 200 ms.
	// The gate reads every request at once, so what the window admits is charged to its caller.
	receiveWindowBytes = 4<<20 - 1
	// maxFrameBytes is the size of a buffer that each HTTP/2 connection keeps.
	maxFrameBytes = 32 << 10
	// headerTableBytes is the size of the HPACK table of a connection. A longer value is sent in full in every request.
	headerTableBytes = 4096
	// maxHeaderBytes fits credential.MaxTokensPerRequest tokens of the largest size.
	maxHeaderBytes = 64 << 10
	readTimeout    = 30 * time.Second
	writeTimeout   = readTimeout + zuvarov1.MaxSubmitTimeout
	idleTimeout    = 2 * time.Minute
	// shutdownTimeout is the time that cancelled calls get to send their last message.
	shutdownTimeout = time.Second
)

// ServerConfig configures Serve.
type ServerConfig struct {
	// Certificate is required unless the listener is on loopback.
	Certificate *Certificate
	// PublicAddresses are further host:port values at which clients reach this node, such as a proxy.
	// The node accepts read credentials issued for them.
	PublicAddresses []string
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
	// IsCongested, if set, is bundler.Bundler.IsCongested.
	IsCongested func() bool
	// IsFollower lets reads use most cores, because no vote needs them.
	IsFollower bool
	// changeShares, if set, changes the capacities in tests.
	changeShares func(*fairshare.Config)
}

// serverContextKey is the key of the context that outlives a call and ends with the server.
type serverContextKey struct{}

func getServerContext(ctx context.Context) context.Context {
	return ctx.Value(serverContextKey{}).(context.Context) //nolint:forcetypeassert // newServer sets it.
}

// Serve serves handler on listener over HTTP/1.1 and HTTP/2 until ctx is cancelled, and closes listener.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, config ServerConfig) error {
	defer func() { _ = listener.Close() }() // The server has closed it already, except after an early return.
	server, err := newServer(ctx, listener.Addr(), handler, config)
	if err != nil {
		return err
	}
	limited := sharedListener{listener, newShares(config)}
	serveError := make(chan error, 1)
	go func() {
		if server.TLSConfig != nil {
			serveError <- server.ServeTLS(limited, "", "")
		} else {
			serveError <- server.Serve(limited)
		}
	}()
	select {
	case err := <-serveError:
		return errors.Join(fmt.Errorf("serve API on %s: %w", listener.Addr(), err), server.Close())
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		return server.Close()
	}
	return nil
}

func newServer(ctx context.Context, address net.Addr, handler http.Handler, config ServerConfig) (*http.Server, error) {
	identity := &serverIdentity{publicAddresses: config.PublicAddresses, certificate: config.Certificate}
	baseContext := context.WithValue(context.WithValue(ctx, serverContextKey{}, ctx), serverIdentityKey{}, identity)
	server := &http.Server{
		Handler:     handler,
		BaseContext: func(net.Listener) context.Context { return baseContext },
		Protocols:   new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamsPerConnection, MaxReadFrameSize: maxFrameBytes, WriteByteTimeout: readTimeout,
			MaxReceiveBufferPerConnection: receiveWindowBytes, MaxReceiveBufferPerStream: receiveWindowBytes, MaxDecoderHeaderTableSize: headerTableBytes,
		},
		ConnContext:       addConnection,
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: readTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
	}
	if config.Logger != nil {
		server.ErrorLog = slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug)
	}
	server.Protocols.SetHTTP1(true)
	if config.Certificate == nil {
		if !getAddressPort(address).Addr().IsLoopback() {
			return nil, fmt.Errorf("API address %s is reachable beyond loopback and requires a TLS certificate", address)
		}
		server.Protocols.SetUnencryptedHTTP2(true)
		return server, nil
	}
	server.Protocols.SetHTTP2(true)
	server.TLSConfig = &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &config.Certificate.current.Load().Certificate, nil
	}}
	server.TLSConfig.GetConfigForClient = chargeHandshake
	return server, nil
}
