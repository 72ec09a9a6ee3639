// Package evidencenet runs the evidence life cycle on a node: it compares the statements that the node
// sees, keeps them on disk, verifies, stores and gossips evidence, and answers the questions that
// consensus and the API ask about it. docs/accountability.md states the rules and the limits.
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
	"path/filepath"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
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
	// Logger and Metrics may be nil.
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Service is a node's evidence component. Its exported methods are safe for concurrent use.
type Service struct {
	config  Config
	scheme  types.Scheme
	logger  *slog.Logger
	metrics *metrics
	intake  intake
	// verifiedStatements spares the pairings of a block whose evidence this node has seen.
	verifiedStatements *lru.Cache[types.Hash, struct{}]

	// mutex guards the pool and the position, which consensus reads. No I/O or pairing happens under it.
	mutex   sync.Mutex
	pool    *evidence.Pool
	current chainPosition
	// round is the one that consensus last entered, at roundHeight.
	roundHeight types.Height
	round       types.Round

	// The remaining fields belong to the loop.
	detector      *evidence.Detector
	statements    *statementLog
	pending       *pendingLog
	committed     *committedLog
	forks         *forkStore
	random        *rand.Rand
	scheduler     scheduler
	gossip        gossipState
	dissent       dissentState
	redundant     redundantOffenses
	preview       receivedPreview
	submissions   []*openSubmission
	flushTimer    timer
	admittedCount int
	// skippedHeights wait for their commits; see noteSkippedHeight.
	skippedHeights []types.Height
	lastDecision   evidence.Decision
}

// chainPosition is the replicated state for deciding one height. Nobody modifies section.
type chainPosition struct {
	registry *evidence.Registry
	section  *evidence.Section
	// preview is the evidence that this node has announced for its own block of round 0. Once
	// hasSelected is set, that block is built.
	preview     []types.Evidence
	hasSelected bool
}

// New opens the service's files and resumes the gossip of pending evidence. State must be at the
// store's tip.
func New(config Config) (*Service, error) {
	service := &Service{
		config: config, scheme: config.LightClient.GetAnchor().GetScheme(), pool: evidence.NewPool(),
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), metrics: newMetrics(config.Metrics),
		random: rand.New(rand.NewChaCha8(crypto.HashBytes(fmt.Append(config.Self[:], config.Seed)))),
	}
	service.verifiedStatements, _ = lru.New[types.Hash, struct{}](maxVerifiedStatements) // Fails only for a size below 1.
	service.scheduler.sources = map[transport.PeerID]*source{}
	service.scheduler.claimDelay = minClaimDelay + (maxClaimDelay-minClaimDelay)*service.random.Float64()
	if err := service.openFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("open evidence directory %s: %w", config.Directory, err), service.Close())
	}
	service.updateGauges()
	config.Loop.Post(func() {
		service.runScheduler()
		service.announceNewEvidence()
	})
	return service, nil
}

func (s *Service) openFiles() (err error) {
	getPath := func(name string) string { return filepath.Join(s.config.Directory, name) }
	if s.statements, err = openStatementLog(s.config.FS, getPath("statements")); err != nil {
		return err
	}
	if s.forks, err = openForkStore(s.config.FS, getPath("forks"), s.config.LightClient.GetAnchor(), s.logger); err != nil {
		return err
	}
	if s.committed, err = openCommittedLog(s.config.FS, getPath("committed.log")); err != nil {
		return err
	}
	section := s.getSection()
	s.recoverCommittedEvidence(section.GetView().GetHeight() - 1)
	s.detector = evidence.NewDetector(section.GetView().GetHeight(), s.loadHeight)
	var content pendingContent
	if s.pending, content, err = openPendingLog(s.config.FS, getPath("pending.log")); err != nil {
		return err
	}
	s.restorePending(section, content)
	return nil
}

// Close writes what is buffered and closes the files. The caller stops the loop first.
func (s *Service) Close() error {
	var errs []error
	if s.statements != nil {
		errs = append(errs, s.statements.close())
	}
	if s.committed != nil {
		errs = append(errs, s.committed.log.close())
	}
	if s.pending != nil {
		errs = append(errs, s.pending.log.close())
	}
	return errors.Join(errs...)
}

// getSection returns the empty section of the next block, for reading only.
func (s *Service) getSection() *evidence.Section {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.refreshLocked().section
}

// refreshLocked follows the replicated state, and prunes the pool when it has moved.
func (s *Service) refreshLocked() chainPosition {
	for {
		view := s.config.State.GetView()
		if s.current.section != nil && s.current.section.GetView().GetHeight() == view.GetHeight() {
			return s.current
		}
		// The registry belongs to view only if no commit fell between the two reads.
		if registry := s.config.State.GetEvidenceRegistry(); s.config.State.GetView().GetHeight() == view.GetHeight() {
			s.current = chainPosition{registry: registry, section: registry.BeginSection(view)}
			s.pool.Prune(s.current.section)
		}
	}
}

// withPool calls function with the pool and the empty section of the next block, under the mutex.
func (s *Service) withPool(function func(*evidence.Pool, *evidence.Section)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	function(s.pool, s.refreshLocked().section)
}

// timer is a task that is scheduled at most once at a time.
type timer struct{ isScheduled bool }

func (s *Service) startTimer(state *timer, delay time.Duration, task func()) {
	if state.isScheduled {
		return
	}
	state.isScheduled = true
	s.config.Loop.PostAfter(delay, func() {
		state.isScheduled = false
		task()
	})
}

// reportDiskError logs a failure. The service goes on from memory: consensus never waits for its files.
func (s *Service) reportDiskError(operation string, err error) {
	if err != nil {
		s.metrics.diskErrors.Inc()
		s.logger.Error("evidence storage failed", "operation", operation, "error", err)
	}
}
