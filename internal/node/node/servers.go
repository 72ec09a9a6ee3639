package node

import (
	"context"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/api"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/bundler"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
)

func (n *node) serveAPI(ctx context.Context) error {
	settings := n.home.Config.API
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.ListenAddress)
	if err != nil {
		return err
	}
	batchBundler := bundler.New(bundler.Config{
		State: n.replica.State, History: n.history, NodeKey: n.home.NodeKey, GetQuorumDelay: n.prober.GetQuorumDelay,
		FetchAttestations: n.referenceService.FetchAttestations,
		SubmitBundle:      n.replica.Mempool.SubmitBundle,
		AreLinksSlow:      n.replica.Broadcast.AreLinksSlow,
		WasHeightLight:    n.replica.Mempool.WasHeightLight,
	})
	defer batchBundler.Close()
	n.handover.bundler.Store(batchBundler)
	n.spareCapacity.isCongested.Store(new(batchBundler.IsCongested))
	dependencies := api.Dependencies{
		State: n.replica.State, History: n.history, LightClient: n.replica.LightClient, Index: n.index,
		IsFollower: n.home.ValidatorKey == nil, Statements: n.statements, Replayer: n.newReplayer(),
		VerifyBatches: n.replica.Signatures.VerifyBatches, Bundler: batchBundler, Evidence: n.replica.Evidence,
		PredecessorFiles: n.predecessorFiles, FetchReferenceUses: n.referenceService.FetchUses,
		WaitUntilCurrent: n.replica.Syncer.WaitUntilCurrent, CheckReadiness: n.checkReadiness, CheckStopping: n.handover.checkStopping, GetQuorumDelay: n.prober.GetQuorumDelay,
		GetValidatorName: n.getValidatorName, Logger: n.logger, Registerer: n.metrics.registry,
		ProveHistory: n.replica.Syncer.ProveHistory,
		StatusPage: &api.StatusPage{
			ChainName: n.home.Genesis.Name, NodeName: n.home.Config.Name,
			CheckSettling: n.checkSettling, Diagnose: n.buildHealthReport, GetMeanInterval: n.commits.getMeanInterval,
		},
	}
	return api.Serve(ctx, listener, api.NewHandler(dependencies), api.ServerConfig{
		Certificate: n.certificate, PublicAddresses: settings.PublicAddresses, Logger: n.logger, Registerer: n.metrics.registry,
		IsCongested: batchBundler.IsCongested, IsFollower: dependencies.IsFollower,
	})
}

func (n *node) newOperatorHandler() *http.ServeMux {
	n.registerCollectors()
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{}))
	registerHealthHandlers(mux, n.checkLiveness, n.checkServing, n.listReadinessChecks(), n.buildHealthReport)
	if n.home.Config.Metrics.EnableProfiling {
		registerProfileHandlers(mux)
	}
	return mux
}

// registerProfileHandlers serves net/http/pprof to loopback clients only: a profile slows the node, and
// goroutine dumps show the values of arguments.
func registerProfileHandlers(mux *http.ServeMux) {
	for path, handler := range map[string]http.HandlerFunc{
		"/debug/pprof/": pprof.Index, "/debug/pprof/profile": pprof.Profile, "/debug/pprof/trace": pprof.Trace,
	} {
		mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
			if !config.IsLoopbackAddress(request.RemoteAddr) {
				http.Error(writer, "profiles are served only to clients on loopback", http.StatusForbidden)
				return
			}
			handler(writer, request)
		})
	}
}
