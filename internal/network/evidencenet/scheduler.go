package evidencenet

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The work that a source causes is counted in tokens; one is about a signature check.
const (
	comparisonCost = 1.0 / 1024
	diskReadCost   = 0.5
	// invalidCost covers the bisection that isolates one invalid vote among a few hundred.
	invalidCost = 8
)

const (
	// lazyDelay is how long a vote that conflicts with nothing stays unverified. By then a certificate
	// has covered it or made it dormant, unless its round was lost; such votes are folded with one check.
	lazyDelay = 2 * time.Second
	// retryDelay is the pause of a scheduler whose remaining work is not due or has no budget.
	retryDelay = 250 * time.Millisecond
	// comparisonsPerTurn bounds one source's share of one run of the scheduler.
	comparisonsPerTurn = 256
	forwardReserve     = 512
)

type sourceLimits struct {
	tokensPerSecond, tokenBurst float64
	// queueLength bounds a source's unverified observations, and perHeight those of one height.
	queueLength, perHeight int
}

var (
	// An honest peer causes a few checks a height, and only on collectors.
	peerLimits = sourceLimits{tokensPerSecond: 2, tokenBurst: 64, queueLength: 2048, perHeight: 128}
	// submissionLimits take the 25,000 votes of a returning validator at once.
	submissionLimits = sourceLimits{tokensPerSecond: 256, tokenBurst: 8192, queueLength: 1 << 16, perHeight: types.MaxValidators}
	// submissionSource stands for all callers of Submit. It is no valid node key.
	submissionSource = transport.PeerID{0: 0xff, 31: 0xff}
)

// source is the unverified work from one peer, or from all submissions.
type source struct {
	id       transport.PeerID
	limits   *sourceLimits
	tokens   ratelimit.Bucket
	isActive bool
	// uncompared observations wait for the detector. Those that it stores are in lazy, in order of
	// arrival, and also in urgent while they would complete new evidence.
	uncompared []*evidence.Observation
	lazy       []lazyObservation
	urgent     []*evidence.Observation
	claims     []queuedClaim
}

type lazyObservation struct {
	*evidence.Observation
	dueAt time.Duration
}

func (s *source) getFreeCount() int { return s.limits.queueLength - len(s.uncompared) - len(s.lazy) }

// hasRoom keeps a reserve for forwards, which an honest peer's backlog of old votes must not block.
func (s *source) hasRoom(observation *evidence.Observation) bool {
	return s.getFreeCount() > 0 || (observation.IsRelayed && s.getFreeCount() > -forwardReserve)
}

// hasTokens reports whether less than share of the burst is spent.
func (s *source) hasTokens(now time.Duration, share float64) bool {
	return s.tokens.GetRefillTime(now) < ratelimit.GetCost(share*s.limits.tokenBurst, s.limits.tokensPerSecond)
}

// Lazy verification stops at half of the burst, and the comparison of plain votes at three quarters.
// That leaves the rest for forwards and conflicts.
const (
	lazyShare       = 0.5
	comparisonShare = 0.75
	urgentShare     = 1
)

func (s *source) spendTokens(now time.Duration, tokens float64) {
	s.tokens.Spend(now, ratelimit.GetCost(tokens, s.limits.tokensPerSecond))
}

// scheduler shares the loop and the one background job fairly between sources.
type scheduler struct {
	sources map[transport.PeerID]*source
	// active holds the sources that have work, the next to be served first.
	active []*source
	// promptClaims is the budget for evidence that is verified before it is due.
	promptClaims ratelimit.Bucket
	// claimDelay is the number of block intervals after which evidence is due.
	claimDelay   float64
	isJobRunning bool
	// isSubmissionJobRunning is set while the job verifies a submitted vote that has a conflict.
	isSubmissionJobRunning bool
	nextRun                timer
	retry                  timer
}

// getSource returns the source of peer, and lists it as having work.
func (s *Service) getSource(peer transport.PeerID) *source {
	sources := s.scheduler.sources
	if sources[peer] == nil {
		if now := s.config.Loop.GetMonotonicTime(); len(sources) >= 2*types.MaxValidators {
			maps.DeleteFunc(sources, func(_ transport.PeerID, idle *source) bool {
				return !idle.isActive && idle.tokens.GetRefillTime(now) == 0
			})
		}
		sources[peer] = &source{id: peer, limits: &peerLimits}
		if peer == submissionSource {
			sources[peer].limits = &submissionLimits
		}
	}
	if !sources[peer].isActive {
		sources[peer].isActive, s.scheduler.active = true, append(s.scheduler.active, sources[peer])
	}
	return sources[peer]
}

// enqueueObservation compares a verified observation at once, and queues an unverified one. A zero
// ValidatorsHash stands for the set of its height.
func (s *Service) enqueueObservation(section *evidence.Section, observation *evidence.Observation) {
	if observation.ValidatorsHash.IsZero() {
		// A signature counts as verified only under a set that is known to be the one of its height.
		observation.IsVerified = observation.IsVerified && section.GetValidators(observation.Height) != nil
		observation.ValidatorsHash = getVoteValidators(section, observation.Height).GetHash()
	}
	check, err := section.NewCheck(&observation.EvidenceStatement)
	if err != nil || observation.Type == types.Timeout {
		s.metrics.droppedStatements.Inc()
		return
	}
	observation.Validators = check.Validators
	if observation.IsVerified {
		s.handleObservation(section, observation)
	} else if source := s.getSource(observation.Source); source.hasRoom(observation) {
		index := len(source.uncompared)
		if observation.IsRelayed {
			index = 0 // A node that catches up sends confirms of old heights, each of which costs a disk read.
		}
		source.uncompared = slices.Insert(source.uncompared, index, observation)
	} else {
		s.metrics.droppedStatements.Inc()
	}
}

// runScheduler does one bounded share of the waiting work, and arranges to run again if any remains.
func (s *Service) runScheduler() {
	section, now := s.getSection(), s.config.Loop.GetMonotonicTime()
	s.followChain(section)
	for _, observation := range s.intake.takeObservations() {
		s.enqueueObservation(section, observation)
	}
	hasMore := false
	for _, source := range slices.Clone(s.scheduler.active) {
		hasMore = s.compareObservations(section, source, now) || hasMore
	}
	if !s.scheduler.isJobRunning && !s.startPreviewJob() {
		s.startJob(section, now)
	}
	s.scheduler.active = slices.DeleteFunc(s.scheduler.active, func(source *source) bool {
		source.isActive = len(source.uncompared)+len(source.lazy)+len(source.urgent)+len(source.claims) > 0
		return !source.isActive
	})
	s.completeSubmissions()
	if hasMore {
		s.startTimer(&s.scheduler.nextRun, 0, s.runScheduler)
	} else if len(s.scheduler.active) > 0 {
		s.startTimer(&s.scheduler.retry, retryDelay, s.runScheduler)
	}
}

// compareObservations reports whether source has used its turn with work and budget left.
func (s *Service) compareObservations(section *evidence.Section, source *source, now time.Duration) bool {
	for range comparisonsPerTurn {
		if len(source.uncompared) == 0 {
			return false
		}
		observation, share := source.uncompared[0], comparisonShare
		if observation.IsRelayed || source.id == submissionSource {
			share = urgentShare
		}
		if !source.hasTokens(now, share) {
			return false
		}
		source.uncompared[0], source.uncompared = nil, source.uncompared[1:]
		source.spendTokens(now, comparisonCost)
		if observation.Height+1 >= section.GetFirstUnexpiredHeight() && !s.detector.IsCached(observation.Height) {
			source.spendTokens(now, diskReadCost)
		}
		s.handleObservation(section, observation)
	}
	return true
}

// startJob starts the first job of the first source that has one, and moves that source to the end.
// Jobs that can yield evidence come before the folding of other votes.
func (s *Service) startJob(section *evidence.Section, now time.Duration) {
	for _, start := range []func(*source) bool{
		func(source *source) bool {
			return s.startClaimJob(section, source, now) || s.startUrgentJob(section, source, now)
		},
		func(source *source) bool { return s.startLazyJob(section, source, now) },
	} {
		for index := 0; index < len(s.scheduler.active); index++ {
			if source := s.scheduler.active[index]; start(source) {
				s.scheduler.active = append(slices.Delete(s.scheduler.active, index, index+1), source)
				return
			}
		}
	}
}

func (s *Service) runJob(work, done func()) {
	s.scheduler.isJobRunning = true
	s.config.Loop.RunInBackground(work, func() {
		s.scheduler.isJobRunning, s.scheduler.isSubmissionJobRunning = false, false
		done()
		s.runScheduler()
	})
}

func (s *Service) startUrgentJob(section *evidence.Section, source *source, now time.Duration) bool {
	for len(source.urgent) > 0 && source.hasTokens(now, urgentShare) {
		observation := source.urgent[0]
		source.urgent[0], source.urgent = nil, source.urgent[1:]
		if !observation.IsStored() {
			continue
		}
		if observation.IsUrgent = s.hasNewConflict(section, observation); observation.IsUrgent {
			s.startFoldJob(section, source, observation, urgentShare)
			return true
		}
	}
	return false
}

func (s *Service) startLazyJob(section *evidence.Section, source *source, now time.Duration) bool {
	for len(source.lazy) > 0 {
		next := source.lazy[0]
		isDone := !next.IsStored() || s.tryMakeDormant(next.Observation)
		if !isDone && (next.dueAt > now || !source.hasTokens(now, lazyShare)) {
			return false
		}
		source.lazy[0], source.lazy = lazyObservation{}, source.lazy[1:]
		if isDone {
			continue
		}
		if next.IsUrgent || s.detector.HasRoom(next.Observation) {
			s.startFoldJob(section, source, next.Observation, lazyShare)
			return true
		}
		s.detector.RemoveUnverified([]*evidence.Observation{next.Observation})
	}
	return false
}
