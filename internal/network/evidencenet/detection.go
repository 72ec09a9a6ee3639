package evidencenet

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// handleObservation compares observation with the stored ones and then stores it. A verified pair is
// evidence; an unverified member of a pair that would add an identity is verified ahead of other votes.
func (s *Service) handleObservation(section *evidence.Section, observation *evidence.Observation) {
	// A confirm of the last expired height still gives the context of an unexpired one.
	if observation.Height+1 < section.GetFirstUnexpiredHeight() {
		return
	}
	if s.detector.IsRedundant(observation) {
		// The statement may have been known only from another node's forward until now.
		s.queueDissent(observation.Height)
		return
	}
	if !observation.IsVerified && s.detector.GetUnverifiedCount(observation.Source, observation.Height) >= s.getSource(observation.Source).limits.perHeight {
		s.metrics.droppedStatements.Inc()
		return
	}
	for _, other := range s.detector.FindConflicts(observation) {
		s.handleConflict(section, other, observation)
	}
	if !observation.IsUrgent && !s.detector.HasRoom(observation) {
		s.metrics.droppedStatements.Inc()
		return
	}
	s.detector.Insert(observation)
	if observation.IsVerified {
		s.metrics.storedStatements.Inc()
		s.storeStatement(observation)
		s.queueDissent(observation.Height)
		return
	}
	if !s.tryMakeDormant(observation) {
		s.scheduleLazyCheck(observation)
	}
}

func (s *Service) scheduleLazyCheck(observation *evidence.Observation) {
	source := s.getSource(observation.Source)
	source.lazy = append(source.lazy, lazyObservation{Observation: observation, dueAt: s.config.Loop.GetMonotonicTime() + lazyDelay})
}

func (s *Service) tryMakeDormant(observation *evidence.Observation) bool {
	if !s.detector.TryMakeDormant(observation) {
		return false
	}
	s.storeStatement(observation)
	return true
}

func (s *Service) handleConflict(section *evidence.Section, first, second *evidence.Observation) {
	isVerified := first.IsVerified && second.IsVerified
	if !isVerified && (first.IsVerified || first.IsUrgent) && (second.IsVerified || second.IsUrgent) {
		return
	}
	claim, err := section.Analyze(&types.Evidence{First: first.EvidenceStatement, Second: second.EvidenceStatement})
	switch {
	case err != nil:
	case isVerified:
		s.admitClaim(claim)
	case s.isNew(claim):
		for _, observation := range []*evidence.Observation{first, second} {
			if !observation.IsVerified && !observation.IsUrgent {
				source := s.getSource(observation.Source)
				observation.IsUrgent, source.urgent = true, append(source.urgent, observation)
			}
		}
	}
}

func (s *Service) hasNewConflict(section *evidence.Section, observation *evidence.Observation) bool {
	return slices.ContainsFunc(s.detector.FindConflicts(observation), func(other *evidence.Observation) bool {
		claim, err := section.Analyze(&types.Evidence{First: other.EvidenceStatement, Second: observation.EvidenceStatement})
		return err == nil && s.isNew(claim)
	})
}

func (s *Service) isNew(claim *evidence.Claim) (isNew bool) {
	s.withPool(func(pool *evidence.Pool, section *evidence.Section) { isNew = pool.IsNew(section, claim) })
	return isNew
}

// admitClaim takes evidence whose signatures are verified. Only here is an identity marked.
func (s *Service) admitClaim(claim *evidence.Claim) {
	var entry *evidence.PoolEntry
	var identityCount int
	s.withPool(func(pool *evidence.Pool, section *evidence.Section) {
		if entry = pool.Add(section, claim); entry != nil {
			identityCount = len(entry.Identities)
		}
	})
	s.reportToSubmissions(claim, entry != nil)
	if entry == nil {
		return
	}
	if claim.IsFork() {
		s.checkFork(&claim.Evidence)
	}
	s.admittedCount++
	s.markVerified(hashStatement(&claim.Evidence.First), hashStatement(&claim.Evidence.Second))
	s.pending.addEvidence(&claim.Evidence)
	s.gossip.unannounced = append(s.gossip.unannounced, entry)
	s.scheduleAnnouncement()
	s.metrics.admittedEvidence.Inc()
	s.updateGauges()
	s.logger.Warn("evidence admitted", "class", claim.Conflict.Class, "height", claim.Conflict.Height, "identity_count", identityCount)
}

// startFoldJob verifies the sum of leader and the other unverified observations of its statement.
// Sources that have spent more than share of their budget stay out, so they cannot spoil every sum.
func (s *Service) startFoldJob(section *evidence.Section, payer *source, leader *evidence.Observation, share float64) {
	now := s.config.Loop.GetMonotonicTime()
	members, signers := []*evidence.Observation{leader}, slices.Clone(leader.Signers)
	for _, other := range s.detector.GetUnverifiedGroup(leader) {
		isSamePriority := other.IsUrgent || (!leader.IsUrgent && !other.IsDormant)
		if isSamePriority && s.getSource(other.Source).hasTokens(now, share) && addIfDisjoint(signers, other.Signers) {
			members = append(members, other)
		}
	}
	check, err := leader.NewCheck(section.GetView().ChainID, leader.Validators)
	if err != nil {
		panic("stored observation is malformed: " + err.Error())
	}
	job := &foldJob{scheme: s.scheme, check: check}
	for _, member := range members {
		job.shares = append(job.shares, member.Aggregate)
		s.scheduler.isSubmissionJobRunning = s.scheduler.isSubmissionJobRunning || (member.IsUrgent && member.Source == submissionSource)
	}
	payer.spendTokens(now, 1)
	s.runJob(job.foldShares, func() { s.finishFoldJob(job, payer, members) })
}

func (s *Service) finishFoldJob(job *foldJob, payer *source, members []*evidence.Observation) {
	now, section, admittedCount := s.config.Loop.GetMonotonicTime(), s.getSection(), s.admittedCount
	s.metrics.signatureChecks.Add(float64(job.checkCount))
	s.metrics.invalidStatements.Add(float64(len(job.invalidIndexes)))
	for _, index := range job.invalidIndexes {
		s.getSource(members[index].Source).spendTokens(now, invalidCost)
	}
	isRelayed := !slices.ContainsFunc(members, func(member *evidence.Observation) bool { return !member.IsRelayed })
	s.detector.RemoveUnverified(members)
	for _, aggregate := range job.verified {
		folded := &evidence.Observation{
			EvidenceStatement: members[0].EvidenceStatement, Validators: members[0].Validators, IsVerified: true, IsRelayed: isRelayed,
		}
		folded.Aggregate = aggregate
		s.handleObservation(section, folded)
	}
	// Quotas bound the work that yields evidence, so it is free.
	if s.admittedCount > admittedCount {
		payer.spendTokens(now, -2)
	}
}

// addIfDisjoint adds other to signers, which has the same length, unless they share a signer.
func addIfDisjoint(signers, other types.Bitmap) bool {
	for index := range signers {
		if signers[index]&other[index] != 0 {
			return false
		}
	}
	for index := range signers {
		signers[index] |= other[index]
	}
	return true
}
