// Package api implements the public service: gRPC, gRPC-Web and JSON over HTTP on one port.
// docs/api.md describes its calls, codes and limits.
package api

import (
	"context"
	"log/slog"
	"net/http"
	"runtime"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/index"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
	"github.com/zuvaro-exchange-union/zuvaro/web/status"
)

const (
	// defaultCatchUpTimeout bounds the wait for a height, the index or the read barrier.
	defaultCatchUpTimeout = 3 * time.Second
	// queryTimeout bounds every call except a submission.
	queryTimeout = 30 * time.Second
)

// Dependencies are the parts of a node that the API uses. All must be safe for concurrent use.
type Dependencies struct {
	State       *chain.State
	History     *history.History
	LightClient *verify.LightClient
	// Index is nil on a node that indexes no firm.
	Index *index.Index
	// PredecessorFiles is empty unless the chain is a successor.
	PredecessorFiles references.PredecessorFiles
	// FetchReferenceUses is references.Service.FetchUses.
	FetchReferenceUses func(context.Context, types.FirmID, []types.ReferenceQuery, types.Height) ([]references.Use, error)
	// Replayer is nil on a node that proves no past balance.
	Replayer *history.Replayer
	Evidence *evidencenet.Service
	// SubmitBatch is mempool.Mempool.Submit.
	SubmitBatch func(*types.Batch) error
	// WaitUntilCurrent is the read barrier blocksync.Syncer.WaitUntilCurrent.
	WaitUntilCurrent func(done func(types.Height)) (cancel func())
	// CheckReadiness returns why the node cannot settle a batch soon, such as that it is catching up.
	// The node admits no batch meanwhile, so that clients use another one.
	CheckReadiness func() error
	// ValidatorName is empty for a follower.
	ValidatorName string

	// The remaining fields are optional.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// StatusPage enables the page at "/".
	StatusPage *StatusPage
	// CatchUpTimeout is how long a call waits for a lagging node. The default is 3 s.
	CatchUpTimeout time.Duration
}

// service implements the handler interfaces of all services.
type service struct {
	Dependencies
	chainID types.Hash
	metrics *metrics
	tokens  *tokenCache
	// verificationSlots leaves at least half of the cores to consensus, whatever callers submit.
	verificationSlots *semaphore.Weighted
	evidenceLimiter   *evidenceLimiter
	// Submissions need no credential, so they have their own queue and cannot displace reference checks.
	admissionQueue, checkQueue *workQueue
}

// NewHandler returns the handler of all services. Serve it with Serve.
func NewHandler(dependencies Dependencies) http.Handler {
	if dependencies.Logger == nil {
		dependencies.Logger = slog.New(slog.DiscardHandler)
	}
	if dependencies.CatchUpTimeout <= 0 {
		dependencies.CatchUpTimeout = defaultCatchUpTimeout
	}
	s := &service{
		Dependencies: dependencies, chainID: dependencies.LightClient.GetAnchor().GetChainID(),
		metrics: newMetrics(dependencies.Registerer), tokens: newTokenCache(), evidenceLimiter: newEvidenceLimiter(),
		verificationSlots: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2))),
		admissionQueue:    newWorkQueue("admission"), checkQueue: newWorkQueue("the reference lookup"),
	}
	options := connect.WithHandlerOptions(
		connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")),
		// Hashes and signatures do not compress, and without gzip the request budget counts real memory.
		connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(s.interceptUnaryCall)),
		connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
			return []connect.HandlerOption{connect.WithReadMaxBytes(getMaxRequestBytes(spec.Procedure))}
		}),
	)
	mux := http.NewServeMux()
	// Each service has its own budget, so a flood of evidence delays no submission or status probe.
	addService := func(path string, handler http.Handler) {
		budget := &requestBudget{limit: maxInFlightBytes, convertError: s.convertError}
		mux.Handle(path, budget.wrapHandler(handler))
	}
	addService(zuvarov1connect.NewLedgerServiceHandler(s, options))
	addService(zuvarov1connect.NewChainServiceHandler(s, options))
	addService(zuvarov1connect.NewQueryServiceHandler(s, options))
	addService(zuvarov1connect.NewEvidenceServiceHandler(s, options))
	addService(zuvarov1connect.NewGovernanceServiceHandler(&governanceService{service: s, previewSlot: semaphore.NewWeighted(1)}, options))
	if s.StatusPage != nil {
		status.RegisterHandlers(mux, status.Source{GetSnapshot: s.getStatusSnapshot, ListLatestEvidence: s.listLatestEvidence})
	}
	return mux
}

func getMaxRequestBytes(procedure string) int {
	switch procedure {
	case zuvarov1connect.LedgerServiceSubmitBatchesProcedure, zuvarov1connect.LedgerServiceSubmitBatchProcedure:
		return zuvarov1.MaxSubmitBytes
	case zuvarov1connect.EvidenceServiceSubmitEvidenceProcedure:
		return zuvarov1.MaxEvidenceBytes
	default:
		return zuvarov1.MaxRequestBytes
	}
}

// interceptUnaryCall applies queryTimeout and gives every error its public form.
func (s *service) interceptUnaryCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if request.Spec().Procedure != zuvarov1connect.LedgerServiceSubmitBatchProcedure {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, queryTimeout)
			defer cancel()
		}
		response, err := next(ctx, request)
		return response, s.convertError(err)
	}
}
