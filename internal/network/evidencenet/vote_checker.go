package evidencenet

import (
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// lazyDelay is how long a peer's vote that conflicts with nothing stays unverified. By then a certificate
	// has covered it or made it dormant, unless its round was lost; such votes are folded with one check.
	lazyDelay = 2 * time.Second
	// comparisonsPerTurn bounds one source's share of one run of the scheduler.
	comparisonsPerTurn = 256
	// A submitted vote uses a further comparison of its turn for each waitingVotesPerComparison votes that it is compared
	// with. A run starts only one signature check, so long turns of one caller would stall the checks of all others.
	waitingVotesPerComparison = 4
	// maxQueuedForwards bounds a peer's forwards, which its backlog of old votes must not block.
	maxQueuedForwards = 512
	// Each signer has a budget of heights that its statements with a foreign time make the node load.
	timeSearchCost  = time.Second / 8
	timeSearchBurst = 1024
)

// voteChecker takes observations through the detector and, when it matters, through a signature check.
type voteChecker struct {
	*environment
	detector       *evidence.Detector
	scheduler      *scheduler
	forwarder      *forwarder
	admitClaim     func(*evidence.Claim) bool
	storeStatement func(*evidence.Observation)
	evicted        evictedVotes
	postponed      postponedVotes
	// timeSearches holds each signer's budget for compareForeignTime.
	timeSearches map[crypto.BLSPublicKey]*ratelimit.Bucket
	// currentSubmission is set while the verified votes or certificates of a submission are compared.
	currentSubmission *openSubmission
	// arrivalCount counts the unverified observations, and admittedCount the evidence that any gave.
	arrivalCount, admittedCount uint64
}

// isExpired reports whether a statement of height is too old for evidence. A confirm of the last expired
// height still gives the context of an unexpired one.
func isExpired(section *evidence.Section, height types.Height) bool {
	return height+1 < section.GetFirstUnexpiredHeight()
}

// enqueueObservation compares a verified observation at once, and queues an unverified one. Only that
// may have a zero ValidatorsHash, which stands for the set of its height: a faulty quorum's snapshot can
// give a height another set than consensus uses, in which the same bitmap means other keys.
func (c *voteChecker) enqueueObservation(section *evidence.Section, observation *evidence.Observation) {
	received := *observation
	_, err := resolveValidators(section, observation)
	if err != nil || observation.Type == types.Timeout {
		if err != nil && observation.Height > section.GetLastFixedHeight() {
			c.postponeObservation(section, new(received))
		}
		c.metrics.droppedStatements.Inc()
		return
	}
	if observation.IsVerified {
		c.handleObservation(section, observation)
		return
	}
	c.arrivalCount++
	observation.ArrivalIndex = c.arrivalCount
	sender := c.scheduler.getSourceOf(observation)
	queue, maxLength := &sender.uncompared, sender.limits.queueLength
	if observation.IsRelayed {
		queue, maxLength = &sender.forwarded, maxQueuedForwards
	}
	if queue.push(observation, maxLength) != nil {
		c.metrics.droppedStatements.Inc()
	}
}

// compareCertificates compares the verified certificates of submission, which is told of each that the node cannot keep.
func (c *voteChecker) compareCertificates(section *evidence.Section, submission *openSubmission) {
	c.currentSubmission = submission
	defer func() { c.currentSubmission = nil }()
	for _, certificate := range slices.Concat(submission.ownCertificates, submission.certificates) {
		c.enqueueObservation(section, &evidence.Observation{EvidenceStatement: certificate, Source: submissionPeer, IsVerified: true})
	}
}

// resolveValidators fills in the validator set of observation, and the signer of a peer's own proposal.
func resolveValidators(section *evidence.Section, observation *evidence.Observation) (types.SignatureCheck, error) {
	if observation.ValidatorsHash.IsZero() {
		validators := getVoteValidators(section, observation.Height)
		if observation.ValidatorsHash = validators.GetHash(); observation.Type == types.Proposal && len(observation.Signers) == 0 {
			if index, isValidator := validators.FindNodeKey(observation.Source); isValidator {
				observation.Signers = types.NewBitmap(validators.GetCount(), index)
			}
		}
	}
	check, err := section.NewCheck(&observation.EvidenceStatement)
	observation.Validators = check.Validators
	return check, err
}

// compareObservations reports whether sender has used its turn with work and budget left.
func (c *voteChecker) compareObservations(section *evidence.Section, sender *source, now time.Duration) bool {
	for workCount := 0; workCount < comparisonsPerTurn; workCount++ {
		queue, share := &sender.uncompared, comparisonShare
		if sender.forwarded.getLength() > 0 {
			queue, share = &sender.forwarded, urgentShare
		}
		if queue.getLength() == 0 || !sender.comparisons.hasTokens(now, share) {
			return false
		}
		queue.serveNext(func(observation *evidence.Observation) float64 {
			tokens := sender.comparisons.getTokens(now, share)
			sender.comparisons.spendTokens(now, comparisonCost)
			if !isExpired(section, observation.Height) && !c.detector.IsCached(observation.Height) {
				sender.comparisons.spendTokens(now, diskReadCost)
			}
			if c.handleObservation(section, observation); sender.submission != nil {
				workCount += c.detector.CountWaitingNear(submissionPeer, observation.Height) / waitingVotesPerComparison
			}
			return tokens - sender.comparisons.getTokens(now, share)
		})
	}
	return true
}

// handleObservation compares observation with the stored ones and then stores it. A verified pair is
// evidence; an unverified member of a pair that would add an identity is verified ahead of other votes.
func (c *voteChecker) handleObservation(section *evidence.Section, observation *evidence.Observation) {
	if isExpired(section, observation.Height) {
		return
	}
	if c.detector.IsRedundant(observation) {
		// The statement may have been known only from another node's forward until now.
		c.forwarder.queueDivergent(observation.Height)
		c.reportKnownConflicts(section, observation)
		return
	}
	c.handleConflicts(section, observation)
	c.scheduleEvictedConflicts(observation)
	switch {
	case !observation.IsVerified:
		// Even without room it stays until its lazy check, so that its counterpart can meet it.
		if c.detector.Insert(observation); !c.tryMakeDormant(observation) {
			c.scheduleLazyCheck(observation)
			c.evictSurplus(observation)
		}
	case c.detector.HasRoom(observation):
		c.detector.Insert(observation)
		c.metrics.storedStatements.Inc()
		c.storeStatement(observation)
		c.forwarder.queueDivergent(observation.Height)
	default:
		c.detector.KeepSurplus(observation)
		c.metrics.droppedStatements.Inc()
		// The second vote of an equivocation has no room either, but its case is the answer.
		if !slices.ContainsFunc(c.detector.FindConflicts(observation), isVerified) {
			c.refuseVote(fmt.Errorf("%w: it keeps no further statement of the signers of a vote or certificate of height %d", ErrNotCompared, observation.Height))
		}
	}
}

func isVerified(observation *evidence.Observation) bool { return observation.IsVerified }

// handleConflicts compares observation with the stored ones.
func (c *voteChecker) handleConflicts(section *evidence.Section, observation *evidence.Observation) {
	for _, other := range c.findConflicts(observation) {
		c.handleConflict(section, other, observation)
	}
	if observation.IsVerified && c.detector.HasForeignTime(observation) {
		c.compareForeignTime(section, observation)
	}
}

// evictSurplus bounds what the source of added has in the detector at its height. An evicted vote in the source's own
// name can still meet a counterpart of its step.
func (c *voteChecker) evictSurplus(added *evidence.Observation) {
	evicted := c.detector.EvictBeyond(added.Source, added.Height, c.scheduler.getSourceOf(added).limits.perHeight)
	if evicted == nil || evicted.IsUrgent {
		return
	}
	if signerIndex, isOwn := findOwnSigner(evicted.Validators, evicted); isOwn {
		c.scheduleEvictedConflicts(evicted)
		c.evicted.addVote(evicted, signerIndex)
	}
}

// scheduleEvictedConflicts makes the evicted counterparts of observation urgent. A valid one then finds observation.
func (c *voteChecker) scheduleEvictedConflicts(observation *evidence.Observation) {
	for _, other := range c.evicted.takeConflicts(observation) {
		if needsLazyCheck(other) {
			c.scheduleUrgentCheck(other)
		}
	}
}

// needsCase reports whether observation is a submitted vote that has a conflict, and its submission no
// case yet. A submitter that shows a known offense is told its state.
func (c *voteChecker) needsCase(observation *evidence.Observation) bool {
	submission := c.scheduler.findSubmission(observation)
	return submission != nil && submission.getCaseCount() == 0 && len(c.findConflicts(observation)) > 0
}

// reportKnownConflicts derives again the evidence of the verified observations that cover redundant.
func (c *voteChecker) reportKnownConflicts(section *evidence.Section, redundant *evidence.Observation) {
	if !c.needsCase(redundant) {
		return
	}
	if known := c.detector.GetVerifiedGroup(redundant); !slices.ContainsFunc(known, func(other *evidence.Observation) bool { return len(c.findConflicts(other)) > 0 }) {
		c.verifyCopy(c.scheduler.getSourceOf(redundant), redundant) // It is redundant because it is dormant.
	}
	for _, known := range c.detector.GetVerifiedGroup(redundant) {
		for _, other := range c.findConflicts(known) {
			c.handleConflict(section, other, known)
		}
	}
}

// chargeConflict charges the source of an unverified observation for a conflict that it supplied itself.
func (c *voteChecker) chargeConflict(other, observation *evidence.Observation, cost float64) {
	if !observation.IsVerified && other.Source == observation.Source {
		c.scheduler.getSourceOf(observation).comparisons.spendTokens(c.config.Loop.GetMonotonicTime(), cost)
	}
}

func (c *voteChecker) findConflicts(observation *evidence.Observation) []*evidence.Observation {
	conflicts := c.detector.FindConflicts(observation)
	for _, other := range conflicts {
		c.chargeConflict(other, observation, conflictCost)
	}
	return conflicts
}

func (c *voteChecker) analyzeConflict(section *evidence.Section, other, observation *evidence.Observation) (*evidence.Claim, error) {
	c.chargeConflict(other, observation, analysisCost)
	return section.Analyze(&types.Evidence{First: other.EvidenceStatement, Second: observation.EvidenceStatement})
}

func (c *voteChecker) scheduleLazyCheck(observation *evidence.Observation) {
	sender := c.scheduler.getSourceOf(observation)
	sender.lazy = append(sender.lazy, lazyObservation{Observation: observation, dueAt: c.config.Loop.GetMonotonicTime() + c.scaleDelay(lazyDelay)})
	if len(sender.lazy) > sender.limits.queueLength {
		var dropped lazyObservation
		if sender.lazy, dropped = removeMiddle(sender.lazy); !dropped.IsUrgent {
			c.discardObservation(sender, dropped.Observation)
		}
	}
}

func (c *voteChecker) scheduleUrgentCheck(observation *evidence.Observation) {
	sender := c.scheduler.getSourceOf(observation)
	queue := &sender.urgent
	if _, isOwn := findOwnSigner(observation.Validators, observation); isOwn {
		queue = &sender.ownUrgent
	}
	observation.IsUrgent = true
	if dropped := queue.push(observation, sender.limits.queueLength); dropped != nil {
		dropped.IsUrgent = false
		c.discardObservation(sender, dropped)
	}
}

// discardObservation gives up the signature check of observation, if it waits for one and is not dormant.
func (c *voteChecker) discardObservation(sender *source, observation *evidence.Observation) {
	if observation.IsWaiting() && !observation.IsDormant {
		c.detector.RemoveUnverified(observation)
		c.metrics.droppedStatements.Inc()
		sender.discardedCount++
	}
}

func (c *voteChecker) tryMakeDormant(observation *evidence.Observation) bool {
	if c.needsCase(observation) || !c.detector.TryMakeDormant(observation) {
		return false
	}
	c.storeStatement(observation)
	return true
}

func (c *voteChecker) handleConflict(section *evidence.Section, first, second *evidence.Observation) {
	isPairVerified := first.IsVerified && second.IsVerified
	if !isPairVerified && (first.IsVerified || first.IsUrgent) && (second.IsVerified || second.IsUrgent) {
		return
	}
	claim, err := c.analyzeConflict(section, first, second)
	switch {
	case err != nil:
	case isPairVerified:
		if c.admitClaim(claim) {
			c.admittedCount++
		}
	case c.isNew(claim):
		for _, observation := range []*evidence.Observation{first, second} {
			if !observation.IsVerified && !observation.IsUrgent {
				c.scheduleUrgentCheck(observation)
			}
		}
	}
}

func (c *voteChecker) hasNewConflict(section *evidence.Section, observation *evidence.Observation) bool {
	return slices.ContainsFunc(c.findConflicts(observation), func(other *evidence.Observation) bool {
		claim, err := c.analyzeConflict(section, other, observation)
		return err == nil && c.isNew(claim)
	})
}

// startUrgentJob verifies an observation of sender that would complete new evidence.
func (c *voteChecker) startUrgentJob(section *evidence.Section, sender *source, now time.Duration) bool {
	return c.startQueuedJob(section, sender, &sender.urgent, urgentShare, now) || c.startQueuedJob(section, sender, &sender.ownUrgent, ownShare, now)
}

func (c *voteChecker) startQueuedJob(section *evidence.Section, sender *source, queue *observationQueue, share float64, now time.Duration) (isStarted bool) {
	for !isStarted && queue.getLength() > 0 && sender.checks.hasTokens(now, share) {
		queue.serveNext(func(observation *evidence.Observation) float64 {
			if isStarted = c.isStillUrgent(section, sender, observation, now); !isStarted {
				return 0
			}
			c.startFoldJob(section, sender, observation, urgentShare)
			return 1
		})
	}
	return isStarted
}

// isStillUrgent reports whether observation still needs an urgent check, and otherwise makes it wait for a lazy one.
func (c *voteChecker) isStillUrgent(section *evidence.Section, sender *source, observation *evidence.Observation, now time.Duration) bool {
	if !observation.IsWaiting() {
		return false
	}
	// The counterpart of an evicted observation may be evicted too. A search costs less than a check,
	// but it must leave the budget for comparisons to new votes.
	observation.IsUrgent = observation.IsEvicted || !sender.comparisons.hasTokens(now, lazyShare) || c.hasNewConflict(section, observation)
	if !observation.IsUrgent && !observation.IsDormant {
		c.scheduleLazyCheck(observation)
	}
	return observation.IsUrgent
}

// startLazyJob verifies the oldest observation of sender that is due. The votes of a
// submission are due once all of them are compared.
func (c *voteChecker) startLazyJob(section *evidence.Section, sender *source, now time.Duration) bool {
	share := lazyShare
	if sender.submission != nil {
		share = urgentShare
	}
	for len(sender.lazy) > 0 {
		next := sender.lazy[0]
		isDue := next.dueAt <= now || (sender.submission != nil && sender.uncompared.getLength() == 0)
		isDone := !next.IsWaiting() || c.tryMakeDormant(next.Observation)
		if !isDone && (!isDue || !sender.checks.hasTokens(now, share)) {
			return false
		}
		sender.lazy[0], sender.lazy = lazyObservation{}, sender.lazy[1:]
		// One without room is verified too, because only a verified one stays in memory for a later counterpart.
		if !isDone {
			c.startFoldJob(section, sender, next.Observation, share)
			return true
		}
	}
	return false
}

// foldMember is one share of a foldJob.
type foldMember struct {
	*evidence.Observation
	sender *source
}

// listFoldMembers returns leader and the other unverified observations of its statement that can be summed
// with it. A source joins only with the tokens for a bisection, so it cannot spoil every sum, and the votes
// of a submission are summed only with each other.
func (c *voteChecker) listFoldMembers(payer *source, leader *evidence.Observation, share float64) []foldMember {
	now := c.config.Loop.GetMonotonicTime()
	members, signers, ownCount := []foldMember{{leader, payer}}, slices.Clone(leader.Signers), 0
	for _, other := range c.detector.GetUnverifiedGroup(leader) {
		if isSamePriority := other.IsUrgent || (!leader.IsUrgent && !other.IsDormant); !isSamePriority {
			continue
		}
		sender := c.scheduler.getSourceOf(other)
		canJoin := sender.id.peer != submissionPeer && payer.id.peer != submissionPeer && sender.checks.hasTokens(now, share)
		if sender == payer {
			canJoin = payer.checks.getTokens(now, share) > float64(ownCount+1)*invalidCost
		}
		if canJoin && addIfDisjoint(signers, other.Signers) {
			if members = append(members, foldMember{other, sender}); sender == payer {
				ownCount++
			}
		}
	}
	return members
}

func (c *voteChecker) startFoldJob(section *evidence.Section, payer *source, leader *evidence.Observation, share float64) {
	check, err := leader.NewCheck(section.GetView().ChainID, leader.Validators)
	if err != nil {
		panic("stored observation is malformed: " + err.Error())
	}
	job, members := &foldJob{scheme: c.scheme, check: check}, c.listFoldMembers(payer, leader, share)
	for _, member := range members {
		job.shares = append(job.shares, member.Aggregate)
	}
	payer.isJobRunning = true
	payer.checks.spendTokens(c.config.Loop.GetMonotonicTime(), 1)
	c.scheduler.runJob(job.foldShares, func() { c.finishFoldJob(job, payer, members) })
}

func (c *voteChecker) finishFoldJob(job *foldJob, payer *source, members []foldMember) {
	now, section, admittedCount, leader := c.config.Loop.GetMonotonicTime(), c.getSection(), c.admittedCount, members[0]
	payer.isJobRunning = false
	c.metrics.signatureChecks.Add(float64(job.checkCount))
	c.metrics.invalidStatements.Add(float64(len(job.invalidIndexes)))
	// A penalty for a vote that needed no bisection would only delay the conviction of its sender, or other submissions.
	if _, isOwn := findOwnSigner(leader.Validators, leader.Observation); len(members) > 1 || (!isOwn && payer.submission == nil) {
		for _, index := range job.invalidIndexes {
			members[index].sender.checks.spendTokens(now, invalidCost)
		}
	}
	observations, isRelayed := make([]*evidence.Observation, len(members)), true
	for index, member := range members {
		observations[index], isRelayed = member.Observation, isRelayed && member.IsRelayed
		member.IsChecked = true
	}
	c.detector.RemoveUnverified(observations...)
	for _, index := range job.invalidIndexes {
		c.postponeIfSetWasGuessed(section, observations[index])
		c.floods.flagPeer(observations[index].Source, now)
	}
	c.currentSubmission = payer.submission
	defer func() { c.currentSubmission = nil }()
	for _, aggregate := range job.verified {
		folded := &evidence.Observation{EvidenceStatement: leader.EvidenceStatement, Validators: leader.Validators, IsVerified: true, IsRelayed: isRelayed}
		folded.Aggregate = aggregate
		if c.handleObservation(section, folded); payer.submission != nil {
			c.addCounterparts(payer.submission, c.detector.FindConflicts(folded))
		}
	}
	// Quotas bound the work that yields evidence, so it is free.
	if c.admittedCount > admittedCount {
		payer.checks.spendTokens(now, -2)
	}
}

// addCounterparts makes submission wait for the checks that can turn conflicts into evidence: the urgent ones, except those of
// other submissions, and while it has no case also those of a known offense, for which it pays.
func (c *voteChecker) addCounterparts(submission *openSubmission, conflicts []*evidence.Observation) {
	for _, other := range conflicts {
		switch {
		case len(submission.counterparts) >= MaxListedCases:
			return
		case other.IsUrgent && other.QueueID <= reservedQueueID:
			submission.counterparts = append(submission.counterparts, other)
		case !other.IsVerified && other.QueueID <= reservedQueueID && submission.getCaseCount() == 0:
			c.verifyCopy(submission.source, other)
		}
	}
}

// verifyCopy queues a check of the statement of original for the submission of payer. The copy is not stored, so that an
// early end of the submission leaves original as it is.
func (c *voteChecker) verifyCopy(payer *source, original *evidence.Observation) {
	if submission := payer.submission; len(submission.counterparts) < MaxListedCases {
		copied := &evidence.Observation{
			EvidenceStatement: original.EvidenceStatement, Validators: original.Validators, Source: submissionPeer, QueueID: payer.id.queueID, IsEvicted: true,
		}
		submission.counterparts = append(submission.counterparts, copied)
		c.scheduleLazyCheck(copied)
	}
}

// refuseVote tells the submitter, if any, of the verified vote that is being compared that the comparison is not complete.
func (c *voteChecker) refuseVote(cause error) {
	if c.currentSubmission != nil {
		c.currentSubmission.refuseItems(1, cause)
	}
}

// compareForeignTime compares a verified observation with the heights whose order its parent time contradicts.
func (c *voteChecker) compareForeignTime(section *evidence.Section, observation *evidence.Observation) {
	now := c.config.Loop.GetMonotonicTime()
	conflicts, isComplete := c.detector.FindTimeConflicts(observation, section.GetFirstUnexpiredHeight(), func() bool {
		for index := range observation.Signers.GetIndexes() {
			key := observation.Validators.GetValidator(index).PublicKey
			if c.timeSearches[key] == nil {
				c.timeSearches[key] = new(ratelimit.Bucket)
			}
			if c.timeSearches[key].TrySpend(now, timeSearchCost, timeSearchBurst*timeSearchCost) {
				return true
			}
		}
		return false
	})
	for _, other := range conflicts {
		c.handleConflict(section, other, observation)
	}
	if c.currentSubmission != nil && c.currentSubmission.source != nil {
		c.addCounterparts(c.currentSubmission, conflicts)
	}
	if !isComplete {
		c.refuseVote(fmt.Errorf("%w: the parent time of a vote of height %d contradicts more heights than it searches at once", ErrNotCompared, observation.Height))
	}
}
