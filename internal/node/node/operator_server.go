package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
)

// The operator listener has no authentication. These limits keep its clients from taking the node's descriptors.
const (
	maxOperatorConnections = 128
	// operatorTimeout also closes idle connections. net/http/pprof extends it for a profile.
	operatorTimeout = 30 * time.Second
)

// operatorServer is the listener for metrics and health checks. It outlives a run of the node, so it can say why none is running.
type operatorServer struct {
	// address is empty if the listener is disabled.
	address string
	handler atomic.Pointer[http.ServeMux]
	server  *http.Server
}

// setHandler replaces the handler, and opens the listener on the first call.
func (s *operatorServer) setHandler(ctx context.Context, handler *http.ServeMux) error {
	if s.handler.Store(handler); s.server != nil || s.address == "" {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", s.address)
	if err != nil {
		return err
	}
	s.server = &http.Server{ReadTimeout: operatorTimeout, WriteTimeout: operatorTimeout, Handler: http.HandlerFunc(
		func(writer http.ResponseWriter, request *http.Request) { s.handler.Load().ServeHTTP(writer, request) })}
	go func() { _ = s.server.Serve(netutil.LimitListener(listener, maxOperatorConnections)) }() // It retries until close.
	return nil
}

func (s *operatorServer) close() {
	if s.server != nil {
		_ = s.server.Close() // Nothing is buffered.
	}
}

// newFullDiskHandler answers for a node that waits for space. A restart would not help, so the node is live.
func newFullDiskHandler(settings *config.Config, cause error) *http.ServeMux {
	mux, registry := http.NewServeMux(), prometheus.NewRegistry()
	registerDiskGauges(registry, settings.DataDirectory, true)
	mux.Handle("/metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	checkServing := func() error { return fmt.Errorf("the disk is full: %w", cause) }
	registerHealthHandlers(mux, func() error { return nil }, checkServing, []readinessCheck{{"serving", checkServing}}, func() *health.Report {
		availableBytes, _ := getDiskSpace(settings.DataDirectory)
		return health.NewFullDiskReport(settings.Name, availableBytes, cause)
	})
	return mux
}
