package evidencenet

import (
	"errors"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// flushDelay batches the writes of statement records.
	flushDelay = time.Second
	// maintenancePeriod is the number of heights between two syncs of all logs. Each node has its own phase,
	// so that validators which share a disk do not all sync while they confirm the block.
	maintenancePeriod = recoveryHeightCount / 4
)

// appliedBlock is what the service needs of a commit, so that a backlog holds no block bodies.
type appliedBlock struct {
	Block       *types.Block
	Certificate types.Certificate
	NextContext types.Context
	Offenses    []types.Offense
}

// HandleCommit takes each committed block, in order, after State has applied it. The service follows a
// state sync by itself.
func (s *Service) HandleCommit(result *chain.Result, certificate types.Certificate) {
	commit := &appliedBlock{
		Block:       &types.Block{Header: result.Block.Header, Evidence: result.Block.Evidence, Participation: result.Block.Participation},
		Certificate: certificate, NextContext: result.NextView.Context, Offenses: result.Offenses,
	}
	s.config.Loop.Post(func() { s.applyCommit(commit) })
}

func (s *Service) applyCommit(commit *appliedBlock) {
	header, section := &commit.Block.Header, s.getSection()
	s.followChain(section)
	s.applyDecision(section, header, &commit.NextContext, header.GetCommit(commit.Certificate))
	if participation, parent := commit.Block.Participation, s.lastDecision; participation != nil && parent.Confirm.Height+1 == header.Context.Height {
		s.observeOwnCertificate(section, types.SignedStatement{Statement: parent.Confirm, Aggregate: *participation}, s.lastValidatorsHash)
	}
	s.lastDecision, s.lastValidatorsHash = newDecision(header, &commit.NextContext), header.Context.ValidatorsHash
	s.recordCommittedEvidence(header.Context.Height, commit.Block.Evidence)
	s.countOffenses(commit.Block, commit.Offenses)
	s.forgetSkippedHeights(store.Range{First: header.Context.Height, Last: header.Context.Height})
	s.scheduleRefunds(section.GetView().Validators, commit.Offenses)
	if (header.Context.Height+types.Height(s.config.Self[0]))%maintenancePeriod == 0 {
		s.removeExpired(section)
		s.reportDiskError("sync evidence logs", errors.Join(s.syncStatements(), s.committed.sync(), s.pending.sync(), s.forks.save()))
	}
	s.checkCatchUp(section.GetView(), header)
	s.reportDiskError("remove expired statements", s.statements.removeBelow(section.GetFirstUnexpiredHeight()))
	s.updateGauges()
	s.runScheduler()
}

func (s *Service) scheduleRefunds(validators *types.ValidatorSet, offenses []types.Offense) {
	for _, offense := range offenses {
		if index, isValidator := validators.FindPublicKey(offense.Validator); isValidator {
			s.scheduler.getSource(sourceID{peer: validators.GetValidator(index).NodeKey}).isRefundDue = true
		}
	}
}

// removeExpired frees the memory and the disk space of what can no longer matter.
func (s *Service) removeExpired(section *evidence.Section) {
	if s.detector.RemoveExpired(section) {
		s.reportDiskError("compact pending evidence", s.pending.compact())
	}
	s.committed.removeExpired(section.GetFirstUnexpiredHeight())
	s.forwarder.removeExpired(section)
	s.scheduler.removeIdleSources()
	s.floods.removeExpired(s.config.Loop.GetMonotonicTime())
}

// applyDecision compares what a height certified with the statements that are held for it.
func (s *Service) applyDecision(section *evidence.Section, header *types.Header, next *types.Context, certificates ...types.SignedStatement) {
	decision := newDecision(header, next)
	for _, observation := range s.detector.Decide(decision) {
		s.votes.scheduleLazyCheck(observation)
	}
	for _, certificate := range certificates {
		if s.observeOwnCertificate(section, certificate, header.Context.ValidatorsHash); certificate.Type == types.Precommit {
			s.forwarder.recordCommitRound(certificate.Height, certificate.Round)
		}
	}
	s.forwarder.queueDivergent(decision.Confirm.Height)
}

func newDecision(header *types.Header, next *types.Context) evidence.Decision {
	return evidence.Decision{Confirm: header.Context.GetConfirmStatement(next), Value: header.Payload.GetHash()}
}

// followChain moves the detector to the state's next height, also after a state sync.
func (s *Service) followChain(section *evidence.Section) {
	previousHeight, nextHeight := s.detector.GetNextHeight(), section.GetView().GetHeight()
	for _, observation := range s.detector.Advance(nextHeight) {
		s.storeStatement(observation)
	}
	if nextHeight > previousHeight && s.config.Store.GetMissingHeights().Contains(previousHeight) {
		s.noteSkippedHeight(previousHeight)
	}
	s.detector.TrimCache()
	if lastFixedHeight := section.GetLastFixedHeight(); lastFixedHeight > s.lastFixedHeight {
		s.lastFixedHeight = lastFixedHeight
		s.votes.releasePostponed(section)
		s.admitForkProofs(section)
	}
}

func (s *Service) observeOwnCertificate(section *evidence.Section, certificate types.SignedStatement, validatorsHash types.Hash) {
	if observation := newOwnObservation(section, certificate, validatorsHash); observation != nil {
		s.votes.handleObservation(section, observation)
	}
}

// newOwnObservation returns a certificate of the node's own chain under the set that its header names, or
// nil if that set has expired.
func newOwnObservation(section *evidence.Section, certificate types.SignedStatement, validatorsHash types.Hash) *evidence.Observation {
	statement := types.EvidenceStatement{SignedStatement: certificate, ValidatorsHash: validatorsHash}
	check, err := section.NewCheck(&statement)
	if err != nil {
		return nil
	}
	return &evidence.Observation{EvidenceStatement: statement, Validators: check.Validators, IsVerified: true}
}

// loadHeight reads the statement records of height. The block store adds the certificates of a height
// whose records a crash lost, or that the node obtained by backfill.
func (s *Service) loadHeight(height types.Height) (evidence.Decision, []*evidence.Observation) {
	section := s.getSection()
	statements, err := s.statements.read(height)
	s.reportDiskError("read statements", err)
	var observations []*evidence.Observation
	for _, stored := range statements {
		if check, err := section.NewCheck(&stored.EvidenceStatement); err == nil {
			observations = append(observations, &evidence.Observation{
				EvidenceStatement: stored.EvidenceStatement, Validators: check.Validators,
				IsVerified: stored.isVerified, IsDormant: !stored.isVerified, Source: stored.source,
			})
		}
	}
	if height >= section.GetView().GetHeight() {
		return evidence.Decision{}, observations
	}
	commit, certificates, err := readCertificates(s.config.Store, height)
	if err != nil {
		return evidence.Decision{}, observations
	}
	for _, certificate := range certificates {
		if observation := newOwnObservation(section, certificate, commit.Header.Context.ValidatorsHash); observation != nil {
			observations = append(observations, observation)
		}
	}
	return newDecision(&commit.Header, &commit.NextContext), observations
}

// commitReader is the block store, with or without its archive.
type commitReader interface {
	ReadCommit(height types.Height) (*store.Commit, error)
	ReadCommitted(height types.Height) (*store.Committed, error)
	ReadConfirm(height types.Height) (*types.Aggregate, error)
}

// readCertificates returns the commit of height with its commit certificate and, if history has one, its confirm certificate.
func readCertificates(history commitReader, height types.Height) (*store.Commit, []types.SignedStatement, error) {
	commit, err := history.ReadCommit(height)
	if err != nil {
		return nil, nil, err
	}
	certificates := []types.SignedStatement{commit.Header.GetCommit(commit.Certificate)}
	if confirm, err := history.ReadConfirm(height); err == nil && confirm != nil {
		statement := commit.Header.Context.GetConfirmStatement(&commit.NextContext)
		certificates = append(certificates, types.SignedStatement{Statement: statement, Aggregate: *confirm})
	}
	return commit, certificates, nil
}

// storeStatement queues a verified or dormant observation for the disk.
func (s *Service) storeStatement(observation *evidence.Observation) {
	if s.detector.IsFuture(observation.Height) {
		s.pending.addStatement(&observation.EvidenceStatement)
	} else {
		if observation.IsVerified && s.detector.HasForeignTime(observation) {
			s.pending.addStatement(&observation.EvidenceStatement)
		}
		s.noteSkippedHeight(observation.Height)
		s.reportDiskError("append statement", s.statements.add(storedStatement{observation.EvidenceStatement, observation.IsVerified, observation.Source}))
	}
	s.startTimer(&s.flushTimer, flushDelay, func() {
		s.reportDiskError("write statements", s.statements.flush())
		s.reportDiskError("write skipped heights", s.saveSkippedHeights())
		s.reportDiskError("write future statements", s.pending.log.flush())
	})
}

// recordCommittedEvidence adds the evidence of the block of height, which may have none, to the committed log.
func (s *Service) recordCommittedEvidence(height types.Height, list []types.Evidence) {
	if !s.committed.add(height, list) {
		return
	}
	s.raiseInvalidEntryAlarms(height, s.listInvalidEntries(list))
	for index := range list {
		s.checkFork(&list[index])
	}
}

func (s *Service) countOffenses(block *types.Block, offenses []types.Offense) {
	for _, offense := range offenses {
		if !evidence.IsForkReport(offense) {
			s.metrics.committedOffenses.WithLabelValues(offense.Class.String()).Inc()
		}
	}
	if len(offenses) > 0 {
		s.logger.Warn("evidence committed", "height", block.GetHeight(), "entry_count", len(block.Evidence), "identity_count", len(offenses))
	}
}
