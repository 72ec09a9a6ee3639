// Package api implements the public service: gRPC, gRPC-Web and JSON over HTTP on one port.
// docs/api.md describes its calls, codes and limits.
package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/bundler"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/statements"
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
	Index *referencetable.Tables
	// PredecessorFiles lists no reference unless the chain is a successor.
	PredecessorFiles references.PredecessorFiles
	// FetchReferenceUses is references.Service.FetchUses.
	FetchReferenceUses func(context.Context, types.FirmID, []types.ReferenceQuery, types.Height) ([]references.Use, error)
	// Statements and Replayer are nil on a node that serves no statements or past balances.
	Statements *statements.Index
	Replayer   *history.Replayer
	Evidence   *evidencenet.Service
	// VerifyBatches is signatures.Verifier.VerifyBatches.
	VerifyBatches func([]*types.Batch) (invalidIndexes []int)
	Bundler       *bundler.Bundler
	// WaitUntilCurrent is the read barrier blocksync.Syncer.WaitUntilCurrent.
	WaitUntilCurrent func(done func(types.Height)) (cancel func())
	// CheckReadiness returns why the node cannot settle a batch soon, such as that it is catching up.
	// The node admits no batch meanwhile, so that clients use another one.
	CheckReadiness func() error
	// CheckStopping, if set, returns an error once the node has been told to stop. The status then asks clients to use another node.
	CheckStopping func() error
	// GetValidatorName returns an empty name on a follower, and until the state has the validator.
	GetValidatorName func() string
	// ProveHistory is blocksync.Syncer.ProveHistory.
	ProveHistory func(heights []types.Height, contextHeight types.Height) ([]*verify.HistoryProof, error)

	// The remaining fields are optional.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// IsFollower lets a feed decode blocks before they are requested.
	IsFollower bool
	// StatusPage enables the page at "/".
	StatusPage *StatusPage
	// CatchUpTimeout is how long a call waits for a lagging node. The default is 3 s.
	CatchUpTimeout time.Duration
	// GetQuorumDelay, which may be nil, returns the time within which a quorum answers this node.
	GetQuorumDelay func() time.Duration
}

// service implements the handler interfaces of all services.
type service struct {
	Dependencies
	chainID types.Hash
	metrics *metrics
	tokens  *tokenCache
	// readAheadSlots has an element for each block that a feed loads in the background.
	readAheadSlots chan struct{}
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
		metrics: newMetrics(dependencies.Registerer, dependencies.Bundler), tokens: newTokenCache(), readAheadSlots: make(chan struct{}, 2*readAheadCount),
	}
	options := connect.WithHandlerOptions(
		connect.WithCodec(protoCodec{}), connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")),
		// Hashes and signatures do not compress, and without gzip a share counts real memory.
		connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(s.interceptUnaryCall)),
		connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
			return []connect.HandlerOption{connect.WithReadMaxBytes(getMaxRequestBytes(spec.Procedure))}
		}),
	)
	mux := http.NewServeMux()
	mux.Handle(zuvarov1connect.NewLedgerServiceHandler(s, options))
	mux.Handle(zuvarov1connect.NewChainServiceHandler(s, options))
	mux.Handle(zuvarov1connect.NewQueryServiceHandler(s, options))
	mux.Handle(zuvarov1connect.NewEvidenceServiceHandler(s, options))
	mux.Handle(zuvarov1connect.NewGovernanceServiceHandler(&governanceService{s}, options))
	if s.StatusPage != nil {
		status.RegisterHandlers(mux, status.Source{GetSnapshot: s.getStatusSnapshot, ListLatestEvidence: s.listLatestEvidence})
	}
	return &gate{service: s, next: mux, errorWriter: connect.NewErrorWriter(options)}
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

// interceptUnaryCall applies queryTimeout, charges the response and gives every error its public form.
func (s *service) interceptUnaryCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if request.Spec().Procedure != zuvarov1connect.LedgerServiceSubmitBatchProcedure {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, queryTimeout)
			defer cancel()
		}
		response, err := s.runWithCurrentRights(ctx, request, next)
		if err == nil {
			err = getCall(ctx).chargeResponse(response.Any().(proto.Message)) //nolint:forcetypeassert // Every response is one.
		}
		// The refusal of a call causes whatever else fails in it.
		if err = cmp.Or(getCall(ctx).getRefusal(), err); err != nil {
			return nil, s.convertError(err)
		}
		return response, nil
	}
}

// getCatchUpTimeout adds three round trips: a read barrier waits for the query in progress, for its own, and for a block.
func (s *service) getCatchUpTimeout() time.Duration {
	if s.GetQuorumDelay == nil {
		return s.CatchUpTimeout
	}
	return s.CatchUpTimeout + 3*s.GetQuorumDelay()
}
