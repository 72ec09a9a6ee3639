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
	conflictCost   = 1.0 / 2048
	analysisCost   = 1.0 / 256
	diskReadCost   = 0.5
	// invalidCost covers the bisection that isolates one invalid vote among a few hundred.
	invalidCost = 8
)

// Shares of a burst. Lazy verification stops at half, and the comparison of plain votes at three quarters.
// That leaves the rest for forwards and conflicts.
const (
	lazyShare       = 0.5
	comparisonShare = 0.75
	urgentShare     = 1
	// ownShare lets a validator's conflicting votes in its own name go into debt, for 1,024 checks. Only a
	// faulty one has many, and one flood of them must not delay its conviction, wherever the valid pair is.
	ownShare = 16
)

// maxSubmissionJobs is the number of jobs of submissions after which any work of peers goes first. The budgets of
// submissions together can keep the job busy.
const maxSubmissionJobs = 3

// retryDelay is the pause of a scheduler whose remaining work is not due or has no budget.
const retryDelay = 250 * time.Millisecond

type sourceLimits struct {
	tokensPerSecond, tokenBurst float64
	// queueLength bounds each queue of a source, and perHeight a peer's observations of one height in the detector.
	queueLength, perHeight int
}

var (
	// An honest peer causes a few checks a height, and only on collectors.
	peerLimits = sourceLimits{tokensPerSecond: 2, tokenBurst: 64, queueLength: 2048, perHeight: 128}
	// submissionLimits take the 25,000 votes of a returning validator at once.
	submissionLimits = sourceLimits{tokensPerSecond: 256, tokenBurst: 8192, queueLength: maxOpenVotes, perHeight: types.MaxValidators}
	// refundLimits bound the checks that all convicted validators together get back.
	refundLimits = sourceLimits{tokensPerSecond: 64, tokenBurst: 1024}
	// submissionPeer stands for all callers of Submit. It is no valid node key.
	submissionPeer = transport.PeerID{0: 0xff, 31: 0xff}
)

// reservedQueueID is that of the statements that hold a slot of stepReservations. A peer's other work has
// the ID 0, and each submission a higher one.
const reservedQueueID = 1

type sourceID struct {
	peer    transport.PeerID
	queueID uint64
}

// tokenBudget is a token bucket with the rate and the burst of limits.
type tokenBudget struct {
	limits *sourceLimits
	bucket ratelimit.Bucket
}

// getTokens returns how many tokens can be spent before share of the burst is. It is negative for a debt.
func (b *tokenBudget) getTokens(now time.Duration, share float64) float64 {
	return share*b.limits.tokenBurst - b.bucket.GetRefillTime(now).Seconds()*b.limits.tokensPerSecond
}

func (b *tokenBudget) hasTokens(now time.Duration, share float64) bool {
	return b.getTokens(now, share) > 0
}

func (b *tokenBudget) spendTokens(now time.Duration, tokens float64) {
	b.bucket.Spend(now, ratelimit.GetCost(tokens, b.limits.tokensPerSecond))
}

// sourceBudget has separate buckets, so that a backlog of signature checks does not stop new votes from being compared.
type sourceBudget struct {
	limits              *sourceLimits
	checks, comparisons tokenBudget
}

func newSourceBudget(limits *sourceLimits) *sourceBudget {
	return &sourceBudget{limits: limits, checks: tokenBudget{limits: limits}, comparisons: tokenBudget{limits: limits}}
}

// source is the unverified work of one queue ID of a peer, or of one submission.
type source struct {
	*sourceBudget
	id         sourceID
	submission *openSubmission
	// forwarded and uncompared observations wait for the detector. Those that it takes are in lazy, in
	// order of arrival, and also in urgent while they would complete new evidence, or in ownUrgent
	// if their sender is their only signer.
	forwarded, uncompared, urgent, ownUrgent observationQueue
	lazy                                     []lazyObservation
	claims                                   []queuedClaim
	// discardedCount is the number of observations that were dropped while they waited.
	discardedCount         int
	isActive, isJobRunning bool
	// isRefundDue is set when a block convicts the peer.
	isRefundDue bool
}

type lazyObservation struct {
	*evidence.Observation
	dueAt time.Duration
}

func (s *source) hasWork() bool {
	return s.isJobRunning || s.forwarded.getLength()+s.uncompared.getLength()+s.urgent.getLength()+s.ownUrgent.getLength()+len(s.lazy)+len(s.claims) > 0
}

// scheduler shares the loop and the one background job fairly between sources.
type scheduler struct {
	*environment
	// run is called after each job.
	run     func()
	sources map[sourceID]*source
	// active holds the sources that have work, the next to be served first.
	active []*source
	// submissionBudget pays for the stored votes of submissions that have their answer.
	submissionBudget *sourceBudget
	refunds          tokenBudget
	floodChecks      tokenBudget
	lastQueueID      uint64
	// promptClaims is the budget for evidence that is verified before it is due.
	promptClaims ratelimit.Bucket
	// claimDelay is the number of block intervals after which evidence is due.
	claimDelay     float64
	isJobRunning   bool
	nextRun, retry timer
	// submissionJobCount is the number of jobs of submissions since all work of peers was last offered the job.
	submissionJobCount int
}

func newScheduler(shared *environment, run func()) *scheduler {
	return &scheduler{
		environment: shared, run: run, sources: map[sourceID]*source{}, submissionBudget: newSourceBudget(&submissionLimits),
		refunds: tokenBudget{limits: &refundLimits}, floodChecks: tokenBudget{limits: &floodLimits},
		lastQueueID: reservedQueueID, claimDelay: minClaimDelay + (maxClaimDelay-minClaimDelay)*shared.random.Float64(),
	}
}

// getSource returns the source with id, and lists it as having work.
func (s *scheduler) getSource(id sourceID) *source {
	found := s.sources[id]
	if found == nil {
		if found = (&source{id: id, sourceBudget: s.submissionBudget}); id.peer != submissionPeer {
			found.sourceBudget = newSourceBudget(&peerLimits)
		}
		s.sources[id] = found
	}
	if !found.isActive {
		found.isActive, s.active = true, append(s.active, found)
	}
	return found
}

func (s *scheduler) getSourceOf(observation *evidence.Observation) *source {
	return s.getSource(sourceID{peer: observation.Source, queueID: observation.QueueID})
}

// findSubmission returns the open submission that observation is a vote of, or nil.
func (s *scheduler) findSubmission(observation *evidence.Observation) *openSubmission {
	if found := s.sources[sourceID{peer: observation.Source, queueID: observation.QueueID}]; found != nil {
		return found.submission
	}
	return nil
}

func (s *scheduler) addSubmissionSource(submission *openSubmission) *source {
	s.lastQueueID++
	added := s.getSource(sourceID{peer: submissionPeer, queueID: s.lastQueueID})
	added.submission, added.sourceBudget = submission, submission.budget.sourceBudget
	return added
}

func (s *scheduler) removeSource(removed *source) {
	delete(s.sources, removed.id)
	s.active = slices.DeleteFunc(s.active, func(other *source) bool { return other == removed })
}

// removeIdleSources removes the sources that are as good as new.
func (s *scheduler) removeIdleSources() {
	now := s.config.Loop.GetMonotonicTime()
	maps.DeleteFunc(s.sources, func(_ sourceID, idle *source) bool {
		return !idle.isActive && idle.submission == nil && idle.checks.bucket.GetRefillTime(now)+idle.comparisons.bucket.GetRefillTime(now) == 0
	})
}

// refundChecks cancels the debt of a convicted peer, so that the floods around its earlier offenses do not delay
// its next conviction. It waits until the last flood is examined, because that would spend the refund.
func (s *scheduler) refundChecks(offender *source, now time.Duration) {
	if !offender.isRefundDue || offender.ownUrgent.getLength() > 0 {
		return
	}
	offender.isRefundDue = false
	if tokens := min(-offender.checks.getTokens(now, urgentShare), s.refunds.getTokens(now, 1)); tokens > 0 {
		s.refunds.spendTokens(now, tokens)
		offender.checks.spendTokens(now, -tokens)
	}
}

// startJob offers the job to each source in turn, and moves the first one that takes it to the end, behind the
// others of its budget. So budgets get equal turns, however many submissions each has.
func (s *scheduler) startJob(tryStart func(*source) bool) bool {
	for index := 0; index < len(s.active); index++ {
		if next := s.active[index]; tryStart(next) {
			s.active = append(slices.Delete(s.active, index, index+1), next)
			if next.id.peer == submissionPeer {
				s.submissionJobCount++
				moved := slices.DeleteFunc(slices.Clone(s.active), func(other *source) bool { return other.sourceBudget != next.sourceBudget })
				s.active = append(slices.DeleteFunc(s.active, func(other *source) bool { return other.sourceBudget == next.sourceBudget }), moved...)
			}
			return true
		}
	}
	return false
}

func (s *scheduler) runJob(work, done func()) {
	s.isJobRunning = true
	s.config.Loop.RunInBackground(work, func() {
		s.isJobRunning = false
		done()
		s.run()
	})
}

// runScheduler does one bounded share of the waiting work, and arranges to run again if any remains.
func (s *Service) runScheduler() {
	section, now, scheduler := s.getSection(), s.config.Loop.GetMonotonicTime(), s.scheduler
	s.followChain(section)
	for _, observation := range s.intake.takeObservations() {
		s.votes.enqueueObservation(section, observation)
	}
	hasMore := false
	// Submissions can share a budget, so a short one goes first.
	byLength := func(left, right *source) int { return left.uncompared.getLength() - right.uncompared.getLength() }
	for _, next := range slices.SortedStableFunc(slices.Values(scheduler.active), byLength) {
		hasMore = s.votes.compareObservations(section, next, now) || hasMore
	}
	if !scheduler.isJobRunning && scheduler.submissionJobCount >= maxSubmissionJobs {
		scheduler.submissionJobCount = 0
		s.startNextJob(section, now, func(next *source) bool { return next.id.peer != submissionPeer })
	}
	s.startNextJob(section, now, func(*source) bool { return true })
	scheduler.active = slices.DeleteFunc(scheduler.active, func(next *source) bool {
		scheduler.refundChecks(next, now)
		next.isActive = next.hasWork()
		return !next.isActive
	})
	s.submissions.finishExamined()
	if hasMore {
		s.startTimer(&scheduler.nextRun, 0, s.runScheduler)
	} else if len(scheduler.active)+len(s.submissions.open) > 0 || s.floods.hasWork() {
		s.startTimer(&scheduler.retry, s.scaleDelay(retryDelay), s.runScheduler)
	}
}

// startNextJob starts the most urgent job, unless one is running. Of the sources, it considers those for which isEligible holds.
func (s *Service) startNextJob(section *evidence.Section, now time.Duration, isEligible func(*source) bool) {
	// Jobs that can yield evidence come before the folding of other votes. A submitter waits for all of its votes.
	startPriorityJob := func(next *source) bool {
		return isEligible(next) && (s.startClaimJob(section, next, now) || s.votes.startUrgentJob(section, next, now) ||
			(next.submission != nil && s.votes.startLazyJob(section, next, now)))
	}
	if !s.scheduler.isJobRunning && !s.startPreviewJob() && !s.scheduler.startJob(startPriorityJob) {
		s.scheduler.startJob(func(next *source) bool { return isEligible(next) && s.votes.startLazyJob(section, next, now) })
	}
	if !s.scheduler.isJobRunning {
		s.votes.startFloodJob(section, now)
	}
}
