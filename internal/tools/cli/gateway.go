package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/net/netutil"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/gateway"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
)

const (
	agentsFlag            = "agents"
	gatewayHeaderTimeout  = 10 * time.Second
	gatewayIdleTimeout    = 2 * time.Minute
	maxGatewayHeaderBytes = 16 << 10
	// maxGatewayStreams replaces Go's 250 for each HTTP/2 connection. Every request waits for its block, and a caller
	// at the limit opens a connection for each further request, or fails it.
	maxGatewayStreams = 1 << 15
	// reservedDescriptorCount file descriptors are kept from callers, for the SDK's connections and state files.
	reservedDescriptorCount = 512
)

// gatewayRun is one run of the gateway.
type gatewayRun struct {
	command                     *cobra.Command
	clientFlags                 *clientFlags
	firm, listenAddress         string
	metricsAddress              string
	agentsPath, tokenPath       string
	certificatePath, tlsKeyPath string
	queueTime                   time.Duration
}

func newGatewayCommand() *cobra.Command {
	r := new(gatewayRun)
	r.command = &cobra.Command{
		Use:   "gateway --token-file FILE",
		Short: "Serve a firm's back office over HTTP, in ISO 20022 and in plain JSON",
		Long: `Settles pacs.008, pacs.009, pacs.004 and JSON payments with the firm's key, cancels on camt.056, and answers with
pacs.002, camt.029, camt.053, camt.054 and receipts. GET /openapi.json describes the interface. The gateway keeps no state:
after any failure, send the same message to any copy, which pays nothing twice.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return r.runGateway() },
	}
	r.clientFlags = addClientFlags(r.command, defaultReadTimeout)
	r.command.Flags().StringVar(&r.firm, "firm", "", "`NAME` of the paying firm (default: that of the config's only firm key)")
	r.command.Flags().StringVar(&r.listenAddress, "listen", "127.0.0.1:7410", "`HOST:PORT` to listen on; beyond loopback it needs TLS")
	r.command.Flags().StringVar(&r.metricsAddress, "metrics-listen", "", "`HOST:PORT` on which to serve /metrics, without TLS or a token")
	addFileFlag(r.command, &r.agentsPath, agentsFlag, "toml", "`FILE` with accounts by agent and currency, in place of the ledger's BICs and default accounts")
	r.command.Flags().DurationVar(&r.queueTime, "queue-time", 0, "`DURATION` for which a payment without a deadline of its own waits for funds (default: it fails at once)")
	r.command.Flags().StringVar(&r.tokenPath, "token-file", "", "`FILE` with one bearer token of a caller on each line")
	r.command.Flags().StringVar(&r.certificatePath, "tls-certificate", "", "PEM `FILE` with the certificate chain")
	r.command.Flags().StringVar(&r.tlsKeyPath, "tls-key", "", "PEM `FILE` with the certificate's private key")
	r.command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	requireFlags(r.command, "token-file")
	return r.command
}

// buildServer returns a server whose Addr is resolved, and which has no handler yet.
func (r *gatewayRun) buildServer() (*http.Server, error) {
	address, err := net.ResolveTCPAddr("tcp", r.listenAddress)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	server := &http.Server{
		Addr: address.String(), MaxHeaderBytes: maxGatewayHeaderBytes, ReadHeaderTimeout: gatewayHeaderTimeout, IdleTimeout: gatewayIdleTimeout,
		ReadTimeout: gateway.TransferTimeout + r.clientFlags.timeout, WriteTimeout: 2*gateway.TransferTimeout + r.clientFlags.timeout,
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxGatewayStreams}, ConnContext: gateway.NewConnectionContext,
	}
	if r.certificatePath == "" {
		if !address.IP.IsLoopback() {
			return nil, fmt.Errorf("--listen %s is beyond loopback, so it needs --tls-certificate and --tls-key", r.listenAddress)
		}
		return server, nil
	}
	certificate, err := tls.LoadX509KeyPair(r.certificatePath, r.tlsKeyPath)
	server.TLSConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
	return server, err
}

// openConfig returns a config whose client the caller must close.
func (r *gatewayRun) openConfig() (config gateway.Config, err error) {
	if config.Timeout = r.clientFlags.timeout; config.Timeout <= 0 {
		return config, fmt.Errorf("--timeout is %s, expected a positive duration", config.Timeout)
	}
	if config.QueueTime = r.queueTime; r.queueTime < 0 {
		return config, fmt.Errorf("--queue-time is %s, expected a positive duration", r.queueTime)
	}
	if config.Tokens, err = gateway.ReadTokens(r.tokenPath); err != nil {
		return config, err
	}
	if r.agentsPath != "" {
		if config.Agents, err = iso20022.ReadAgents(r.agentsPath); err != nil {
			return config, err
		}
	}
	clientConfig, err := r.clientFlags.loadConfig()
	if err != nil {
		return config, err
	}
	if minTime := 3 * clientConfig.Genesis.Parameters.GetBlockInterval(); r.queueTime > 0 && r.queueTime < minTime {
		return config, fmt.Errorf("--queue-time is %s, expected at least three block intervals, %s; even a funded payment could expire", r.queueTime, minTime)
	}
	key, err := selectFirmKey(clientConfig.Keys, r.firm)
	if err != nil {
		return config, err
	}
	config.Genesis, config.Firm, config.Key, clientConfig.Keys = clientConfig.Genesis, key.Firm, key.PrivateKey, []client.FirmKey{key}
	// The client's timeout ends first, because only its result has the cause.
	config.Client, err = client.New(clientConfig, client.Options{Timeout: config.Timeout - min(config.Timeout/10, time.Second)})
	return config, err
}

func (r *gatewayRun) runGateway() (err error) {
	server, err := r.buildServer()
	if err != nil {
		return newUsageError(err)
	}
	config, err := r.openConfig()
	if err != nil {
		return newUsageError(err)
	}
	defer func() { err = errors.Join(err, config.Client.Close()) }()
	listener, err := new(net.ListenConfig).Listen(r.command.Context(), "tcp", server.Addr)
	if err != nil {
		return err
	}
	defer listener.Close()
	if limit := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, limit) == nil {
		descriptorCount := int(min(limit.Cur, math.MaxInt32))
		listener = netutil.LimitListener(listener, max(descriptorCount-reservedDescriptorCount, descriptorCount/2))
	}
	failure := make(chan error, 2)
	if r.metricsAddress != "" {
		metricsListener, err := new(net.ListenConfig).Listen(r.command.Context(), "tcp", r.metricsAddress)
		if err != nil {
			return fmt.Errorf("--metrics-listen: %w", err)
		}
		metricsServer := &http.Server{ReadHeaderTimeout: gatewayHeaderTimeout, IdleTimeout: gatewayIdleTimeout}
		config.Registerer, metricsServer.Handler = gateway.NewMetricsHandler()
		defer metricsServer.Close()
		go func() { failure <- metricsServer.Serve(metricsListener) }()
	}
	server.Handler = gateway.NewHandler(config)
	scheme, serve := "http", server.Serve
	if server.TLSConfig != nil {
		scheme, serve = "https", func(listener net.Listener) error { return server.ServeTLS(listener, "", "") }
	}
	fmt.Fprintf(r.command.OutOrStdout(), "The gateway of %s listens on %s://%s\n", config.Firm, scheme, listener.Addr())
	go func() { failure <- serve(listener) }()
	select {
	case err := <-failure:
		return err
	case <-r.command.Context().Done():
	}
	ctx, cancel := context.WithTimeout(context.Background(), config.Timeout+time.Second)
	defer cancel()
	_ = server.Shutdown(ctx) // A caller whose request is cut off sends it again.
	return server.Close()
}
