package node

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/zuvaro-exchange-union/zuvaro/internal/api"
)

func (n *node) serveAPI(ctx context.Context) error {
	settings := n.home.Config.API
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.ListenAddress)
	if err != nil {
		return err
	}
	dependencies := api.Dependencies{
		State: n.replica.State, History: n.history, LightClient: n.replica.LightClient, Index: n.index, Replayer: n.newReplayer(),
		SubmitBatch: n.replica.Mempool.Submit, Evidence: n.replica.Evidence,
		WaitUntilCurrent: n.replica.Syncer.WaitUntilCurrent, CheckReadiness: n.checkReadiness,
		Logger: n.logger, Registerer: n.metrics.registry,
		StatusPage: &api.StatusPage{
			ChainName: n.home.Genesis.Name, NodeName: n.home.Config.Name,
			CheckSettling: n.checkSettling, Diagnose: n.diagnose, GetMeanInterval: n.commits.getMeanInterval,
		},
	}
	if validator := n.findOwnValidator(); validator != nil {
		dependencies.ValidatorName = validator.Name
	}
	return api.Serve(ctx, listener, api.NewHandler(dependencies), api.ServerConfig{
		TLSCertificateFile: settings.TLSCertificateFile, TLSKeyFile: settings.TLSKeyFile, PublicAddresses: settings.PublicAddresses, Logger: n.logger,
	})
}

func (n *node) serveMetrics(ctx context.Context) error {
	settings := n.home.Config.Metrics
	if settings.ListenAddress == "" {
		return nil
	}
	n.registerCollectors()
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{}))
	n.registerHealthHandlers(mux)
	if settings.EnableProfiling {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	server := &http.Server{Addr: settings.ListenAddress, Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
