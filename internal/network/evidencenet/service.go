// Package evidencenet runs the evidence life cycle on a node: it compares the statements that the node
// sees, keeps them on disk, verifies, stores and gossips evidence, and answers the questions that
// consensus and the API ask about it. docs/evidence-handling.md states the rules and the limits.
//
// The Service is deterministic. Its work runs on its own loop, and at most one signature job runs in
// the background, so no input can take more than two cores or delay a vote.
package evidencenet

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// State is the replicated state. *chain.State implements it.
type State interface {
	GetView() *schedule.View
	GetEvidenceRegistry() *evidence.Registry
}

// BlockStore is the node's committed history. *store.Store implements it.
type BlockStore interface {
	ReadCommit(height types.Height) (*store.Commit, error)
	ReadCommitted(height types.Height) (*store.Committed, error)
	ReadConfirm(height types.Height) (*types.Aggregate, error)
}

// Config holds the dependencies of a Service.
type Config struct {
	Loop    eventloop.Loop
	Network transport.Network
	FS      vfs.FS
	// Directory is the service's own directory. It is created if necessary.
	Directory string
	State     State
	Store     BlockStore
	// LightClient holds the epoch proofs of the node's own chain. Its anchor supplies the signature scheme.
	LightClient *verify.LightClient
	Self        transport.PeerID
	// Peers are gossip targets in addition to the validators, such as a follower's upstream nodes.
	Peers []transport.PeerID
	// Seed drives the choice of gossip peers.
	Seed uint64
	// LogID marks the records of new log files. It must be unknown to peers and clients.
	LogID uint64
	// Logger and Metrics may be nil.
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Service is a node's evidence component. Its exported methods are safe for concurrent use.
//
// It composes components that each have one job. The embedded ones have the methods that consensus and the API call.
type Service struct {
	*environment
	*blockRules
	*caseCatalog
	*submissionHandler

	// The remaining fields belong to the loop.
	scheduler   *scheduler
	follower    *chainFollower
	votes       *voteChecker
	claims      *claimChecker
	gossip      *gossiper
	submissions *submissionTable
}

// New opens the service's files and resumes the gossip of pending evidence. State must be at the
// store's tip.
func New(config Config) (*Service, error) {
	shared := &environment{
		config: config, scheme: config.LightClient.GetAnchor().GetScheme(), pool: evidence.NewPool(),
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), metrics: newMetrics(config.Metrics),
		random: rand.New(rand.NewChaCha8(crypto.HashBytes(fmt.Append(config.Self[:], config.Seed)))),
	}
	service := &Service{environment: shared, follower: &chainFollower{environment: shared}}
	service.scheduler = newScheduler(shared, service.runScheduler)
	content, err := service.follower.openFiles()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open evidence directory %s: %w", config.Directory, err), service.Close())
	}
	service.buildComponents()
	service.restorePending(service.getSection(), content)
	service.updatePendingGauge()
	config.Loop.Post(func() {
		service.runScheduler()
		service.gossip.announceNewEvidence()
		service.follower.committed.repairGaps()
	})
	return service, nil
}

// buildComponents requires the follower's files to be open.
func (s *Service) buildComponents() {
	shared, follower, signatures := s.environment, s.follower, newSignatureCache(s.environment)
	pending, forks := follower.pending, follower.forks
	forwards := &forwarder{environment: shared, detector: follower.detector, budgets: map[forwardBudgetKey]*ratelimit.Bucket{}}
	s.gossip = &gossiper{environment: shared, pending: pending, forwarder: forwards}
	s.claims = &claimChecker{environment: shared, scheduler: s.scheduler, signatures: signatures, pending: pending, forks: forks, gossip: s.gossip}
	s.votes = &voteChecker{
		environment: shared, detector: follower.detector, scheduler: s.scheduler, forwarder: forwards,
		admitClaim: s.claims.admitClaim, storeStatement: follower.storeStatement,
	}
	follower.scheduler, follower.votes, follower.forwarder, follower.gossip = s.scheduler, s.votes, forwards, s.gossip
	s.blockRules = &blockRules{environment: shared, scheduler: s.scheduler, signatures: signatures, claims: s.claims, gossip: s.gossip}
	s.caseCatalog = &caseCatalog{environment: shared, committed: follower.committed, pending: pending, forks: forks}
	s.submissions = &submissionTable{environment: shared, scheduler: s.scheduler, votes: s.votes}
	s.submissionHandler = &submissionHandler{
		environment: shared, submissions: s.submissions, scheduler: s.scheduler, follower: follower, claims: s.claims, catalog: s.caseCatalog,
		pending: pending, forks: forks,
	}
	s.claims.submissions, s.submissions.answer = s.submissions, s.answerSubmission
}

// Close writes what is buffered and closes the files. The caller stops the loop first.
func (s *Service) Close() error { return s.follower.closeFiles() }
