package evidencenet

import (
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// flushDelay batches the writes of statement records.
	flushDelay = time.Second
	// maintenancePeriod is the number of heights between two syncs of all logs. Each node has its own phase,
	// so that validators which share a disk do not all sync while they confirm the block.
	maintenancePeriod = recoveryHeightCount / 4
	maxSkippedHeights = 1024
)

// appliedBlock is what the service needs of a commit, so that a backlog holds no block bodies.
type appliedBlock struct {
	Block       *types.Block
	Certificate types.Certificate
	NextContext types.Context
	Offenses    []types.Offense
}

// chainFollower compares the held statements with each committed block, and keeps the logs in step with the chain.
type chainFollower struct {
	*environment
	detector   *evidence.Detector
	statements *statementLog
	pending    *pendingLog
	committed  *committedLog
	forks      *forkStore
	scheduler  *scheduler
	votes      *voteChecker
	forwarder  *forwarder
	gossip     *gossiper

	flushTimer timer
	// skippedHeights wait for their commits; see noteSkippedHeight.
	skippedHeights     []types.Height
	lastDecision       evidence.Decision
	lastValidatorsHash types.Hash
}

func (f *chainFollower) openFiles() (content pendingContent, err error) {
	directory, err := openLogDirectory(f.environment, f.config.Directory)
	if err != nil {
		return content, err
	}
	statementDirectory, err := openLogDirectory(f.environment, filepath.Join(f.config.Directory, "statements"))
	if err != nil {
		return content, err
	}
	f.statements = &statementLog{directory: statementDirectory}
	if f.forks, err = openForkStore(f.environment, filepath.Join(f.config.Directory, "forks")); err != nil {
		return content, err
	}
	nextHeight := f.getSection().GetView().GetHeight()
	if f.committed, err = openCommittedLog(directory, nextHeight-1); err != nil {
		return content, err
	}
	f.recoverCommittedEvidence(nextHeight - 1)
	f.detector = evidence.NewDetector(nextHeight, f.loadHeight)
	f.pending, content, err = openPendingLog(directory, f.detector)
	return content, err
}

func (f *chainFollower) closeFiles() error {
	var errs []error
	if f.statements != nil {
		errs = append(errs, f.statements.close())
	}
	if f.committed != nil {
		errs = append(errs, f.committed.log.close())
	}
	if f.pending != nil {
		errs = append(errs, f.pending.log.close())
	}
	return errors.Join(errs...)
}

// HandleCommit takes each committed block, in order, after State has applied it. The service follows a
// state sync by itself.
func (s *Service) HandleCommit(result *chain.Result, certificate types.Certificate) {
	commit := &appliedBlock{
		Block:       &types.Block{Header: result.Block.Header, Evidence: result.Block.Evidence, Participation: result.Block.Participation},
		Certificate: certificate, NextContext: result.NextView.Context, Offenses: result.Offenses,
	}
	s.config.Loop.Post(func() { s.follower.applyCommit(commit) })
}

func (f *chainFollower) applyCommit(commit *appliedBlock) {
	header, section := &commit.Block.Header, f.getSection()
	f.followChain(section)
	f.applyDecision(section, header, &commit.NextContext, header.GetCommit(commit.Certificate))
	if participation, parent := commit.Block.Participation, f.lastDecision; participation != nil && parent.Confirm.Height+1 == header.Context.Height {
		f.observeOwnCertificate(section, types.SignedStatement{Statement: parent.Confirm, Aggregate: *participation}, f.lastValidatorsHash)
	}
	f.lastDecision, f.lastValidatorsHash = newDecision(header, &commit.NextContext), header.Context.ValidatorsHash
	f.recordCommittedEvidence(header.Context.Height, commit.Block.Evidence, commit.Offenses)
	f.scheduleRefunds(section.GetView().Validators, commit.Offenses)
	if (header.Context.Height+types.Height(f.config.Self[0]))%maintenancePeriod == 0 {
		f.removeExpired(section)
		f.reportDiskError("sync evidence logs", errors.Join(f.statements.sync(), f.committed.log.sync(), f.pending.sync(), f.forks.save()))
	}
	f.revisitSkippedHeights(section, header.Context.Height)
	f.gossip.checkCatchUp(section.GetView(), header.Payload.Time)
	f.reportDiskError("remove expired statements", f.statements.removeBelow(section.GetFirstUnexpiredHeight()))
	f.updatePendingGauge()
	f.scheduler.run()
}

func (f *chainFollower) scheduleRefunds(validators *types.ValidatorSet, offenses []types.Offense) {
	for _, offense := range offenses {
		if index, isValidator := validators.FindPublicKey(offense.Validator); isValidator {
			f.scheduler.getSource(sourceID{peer: validators.GetValidator(index).NodeKey}).isRefundDue = true
		}
	}
}

// removeExpired frees the memory and the disk space of what can no longer matter.
func (f *chainFollower) removeExpired(section *evidence.Section) {
	if f.detector.RemoveExpired(section) {
		f.reportDiskError("compact pending evidence", f.pending.compact())
	}
	f.committed.removeExpired(section.GetFirstUnexpiredHeight())
	f.forwarder.removeExpired()
	f.scheduler.removeIdleSources()
}

// applyDecision compares what a height certified with the statements that are held for it.
func (f *chainFollower) applyDecision(section *evidence.Section, header *types.Header, next *types.Context, certificates ...types.SignedStatement) {
	decision := newDecision(header, next)
	for _, observation := range f.detector.Decide(decision) {
		f.votes.scheduleLazyCheck(observation)
	}
	for _, certificate := range certificates {
		f.observeOwnCertificate(section, certificate, header.Context.ValidatorsHash)
	}
	f.forwarder.queueDivergent(decision.Confirm.Height)
}

// noteSkippedHeight remembers a height below the tip for which a statement is held but no decision. A
// state sync leaves such heights, until backfill has put their commits into the store.
func (f *chainFollower) noteSkippedHeight(height types.Height) {
	if len(f.skippedHeights) < maxSkippedHeights && !f.detector.IsFuture(height+1) && !f.detector.IsDecided(height) && !slices.Contains(f.skippedHeights, height) {
		f.skippedHeights = append(f.skippedHeights, height)
	}
}

// revisitSkippedHeights applies the decisions that backfill has supplied for heights up to appliedHeight.
func (f *chainFollower) revisitSkippedHeights(section *evidence.Section, appliedHeight types.Height) {
	heights := f.skippedHeights
	f.skippedHeights = nil
	for _, height := range heights {
		if height < section.GetFirstUnexpiredHeight() || height == appliedHeight {
			continue
		}
		if commit, certificates := f.readOwnCertificates(height); commit != nil && height < appliedHeight {
			f.applyDecision(section, &commit.Header, &commit.NextContext, certificates...)
		} else {
			f.skippedHeights = append(f.skippedHeights, height)
		}
	}
}

func newDecision(header *types.Header, next *types.Context) evidence.Decision {
	return evidence.Decision{Confirm: header.Context.GetConfirmStatement(next), Value: header.Payload.GetHash()}
}

// followChain moves the detector to the state's next height, also after a state sync.
func (f *chainFollower) followChain(section *evidence.Section) {
	for _, observation := range f.detector.Advance(section.GetView().GetHeight()) {
		f.storeStatement(observation)
	}
	f.detector.TrimCache(f.skippedHeights)
}

func (f *chainFollower) observeOwnCertificate(section *evidence.Section, certificate types.SignedStatement, validatorsHash types.Hash) {
	if observation := newOwnObservation(section, certificate, validatorsHash); observation != nil {
		f.votes.handleObservation(section, observation)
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
func (f *chainFollower) loadHeight(height types.Height) (evidence.Decision, []*evidence.Observation) {
	section := f.getSection()
	statements, err := f.statements.read(height)
	f.reportDiskError("read statements", err)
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
	commit, certificates := f.readOwnCertificates(height)
	if commit == nil {
		return evidence.Decision{}, observations
	}
	for _, certificate := range certificates {
		if observation := newOwnObservation(section, certificate, commit.Header.Context.ValidatorsHash); observation != nil {
			observations = append(observations, observation)
		}
	}
	return newDecision(&commit.Header, &commit.NextContext), observations
}

// storeStatement queues a verified or dormant observation for the disk.
func (f *chainFollower) storeStatement(observation *evidence.Observation) {
	if f.detector.IsFuture(observation.Height) {
		f.pending.addStatement(&observation.EvidenceStatement)
	} else {
		f.noteSkippedHeight(observation.Height)
		f.reportDiskError("append statement", f.statements.add(storedStatement{observation.EvidenceStatement, observation.IsVerified, observation.Source}))
	}
	f.startTimer(&f.flushTimer, flushDelay, func() {
		f.reportDiskError("write statements", f.statements.flush())
		f.reportDiskError("write future statements", f.pending.log.flush())
	})
}

func (f *chainFollower) recordCommittedEvidence(height types.Height, list []types.Evidence, offenses []types.Offense) {
	if len(list) == 0 || height <= f.committed.getLastHeight() {
		return
	}
	f.committed.add(height, list)
	for _, offense := range offenses {
		if !evidence.IsForkReport(offense) {
			f.metrics.committedOffenses.WithLabelValues(offense.Class.String()).Inc()
		}
	}
	for index := range list {
		f.forks.checkFork(&list[index])
	}
	if len(offenses) > 0 { // A start passes none for a block that was committed and logged earlier.
		f.logger.Warn("evidence committed", "height", height, "entry_count", len(list), "identity_count", len(offenses))
	}
}

func (f *chainFollower) recoverCommittedEvidence(tip types.Height) {
	for height := max(f.committed.getLastHeight(), max(tip, recoveryHeightCount)-recoveryHeightCount) + 1; height <= tip; height++ {
		if list, err := f.committed.readStoredEvidence(height); err == nil {
			f.recordCommittedEvidence(height, list, nil)
		}
	}
	f.reportDiskError("sync committed evidence", f.committed.log.sync())
}
