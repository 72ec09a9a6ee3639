package evidencenet

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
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
	commitReader
	GetRanges() store.RangeSet
	GetMissingHeights() store.RangeSet
	GetFullHistory() store.FullHistory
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
	// ListConnectedPeers, which may be nil, includes the followers. They hold the votes that clients submit to them.
	ListConnectedPeers func() []transport.PeerID
	// Seed drives the choice of gossip peers.
	Seed uint64
	// LogID marks the records of new log files. It must be unknown to peers and clients.
	LogID uint64
	// Logger and Metrics may be nil.
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Service is a node's evidence component. Its exported methods are safe for concurrent use.
type Service struct {
	*environment
	// verifiedStatements spares the pairings of a block whose evidence this node has seen.
	verifiedStatements *lru.Cache[types.Hash, struct{}]
	// round is the one that consensus last entered, at roundHeight. The mutex guards both.
	roundHeight types.Height
	round       types.Round

	// longComparisonMutex is held by compareExcessiveFiles.
	longComparisonMutex sync.Mutex

	// The remaining fields belong to the loop.
	detector     *evidence.Detector
	statements   *statementLog
	pending      *pendingLog
	committed    *committedLog
	forks        *forkStore
	deferred     *deferredStore
	scheduler    *scheduler
	votes        *voteChecker
	forwarder    *forwarder
	submissions  *submissionTable
	gossip       gossipState
	resync       resyncState
	redundant    redundantOffenses
	preview      receivedPreview
	flushTimer   timer
	history      historyState
	revisitTimer timer
	// lastFixedHeight is the last height whose validator set was known when followChain last ran.
	lastFixedHeight    types.Height
	lastDecision       evidence.Decision
	lastValidatorsHash types.Hash
}

// New opens the service's files and resumes the gossip of pending evidence. State must be at the
// store's tip.
func New(config Config) (*Service, error) {
	service := &Service{environment: &environment{
		config: config, scheme: config.LightClient.GetAnchor().GetScheme(), anchor: config.LightClient.GetAnchor().WithCachingScheme().WithCachedBranches(),
		pool:   evidence.NewPool(),
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), metrics: newMetrics(config.Metrics),
		random: rand.New(rand.NewChaCha8(crypto.HashBytes(fmt.Append(config.Self[:], config.Seed)))),
	}}
	service.verifiedStatements, _ = lru.New[types.Hash, struct{}](maxVerifiedStatements) // Fails only for a size below 1.
	service.scheduler = newScheduler(service.environment, service.runScheduler)
	content, err := service.openFiles()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open evidence directory %s: %w", config.Directory, err), service.Close())
	}
	service.votes = &voteChecker{
		environment: service.environment, detector: service.detector, scheduler: service.scheduler, forwarder: service.forwarder,
		admitClaim: service.admitClaim, storeStatement: service.storeStatement, timeSearches: map[crypto.BLSPublicKey]*ratelimit.Bucket{},
	}
	service.submissions = &submissionTable{
		environment: service.environment, scheduler: service.scheduler, votes: service.votes, answer: service.answerSubmission, budgets: newCallerBudgets(),
	}
	service.committed.isUnauditedEntryInvalid = service.isInvalidEntry
	section := service.getSection()
	service.restorePending(section, content)
	service.updateGauges()
	config.Loop.Post(func() {
		service.resumeForwards(section.GetView())
		service.runScheduler()
		service.announceNewEvidence()
		service.pollHistory()
		service.auditCommittedLog(1)
		service.verifyNextForkProof()
	})
	return service, nil
}

func (s *Service) openFiles() (content pendingContent, err error) {
	directory, err := openLogDirectory(s.environment, s.config.Directory)
	if err != nil {
		return content, err
	}
	statementDirectory, err := openLogDirectory(s.environment, filepath.Join(s.config.Directory, "statements"))
	if err != nil {
		return content, err
	}
	s.statements = &statementLog{directory: statementDirectory}
	if s.forks, err = openForkStore(s.environment, filepath.Join(s.config.Directory, "forks")); err != nil {
		return content, err
	}
	if s.deferred, err = openDeferredStore(s.environment, filepath.Join(s.config.Directory, "deferred")); err != nil {
		return content, err
	}
	nextHeight := s.getSection().GetView().GetHeight()
	if s.committed, err = openCommittedLog(directory, nextHeight-1); err != nil {
		return content, err
	}
	if s.history.skipped, err = openRangeLog(directory, "skipped"); err != nil {
		return content, err
	}
	if s.resync, err = openResyncState(directory, s.getSection().GetView().Context.ParentTime); err != nil {
		return content, err
	}
	s.recoverCommittedEvidence(nextHeight - 1)
	s.detector = evidence.NewDetector(nextHeight, s.loadHeight)
	forwards, err := openForwardLog(directory)
	if err != nil {
		return content, err
	}
	s.forwarder = &forwarder{environment: s.environment, detector: s.detector, history: forwards, budgets: map[forwardBudgetKey]*ratelimit.Bucket{}}
	s.pending, content, err = openPendingLog(directory, s.detector)
	return content, err
}

// Close writes what is buffered and closes the files. The caller stops the loop first.
func (s *Service) Close() error {
	var errs []error
	if s.forwarder != nil {
		errs = append(errs, s.forwarder.history.log.close())
	}
	if s.resync.coveredLog != nil {
		errs = append(errs, s.resync.coveredLog.close())
	}
	if s.statements != nil {
		errs = append(errs, s.statements.close())
	}
	if s.committed != nil {
		errs = append(errs, s.committed.close())
	}
	if s.pending != nil {
		errs = append(errs, s.saveSkippedHeights())
	}
	if s.history.skipped != nil {
		errs = append(errs, s.history.skipped.log.close())
	}
	if s.pending != nil {
		errs = append(errs, s.pending.log.close())
	}
	return errors.Join(errs...)
}
