package evidencenet

import (
	"errors"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrStaleView means that a view is not that of the replicated state's next height. It says nothing
// about the block.
var ErrStaleView = errors.New("view is not that of the next height")

const (
	// proposedEvidenceDelay lets a block commit its evidence before a node takes it into the pool.
	proposedEvidenceDelay = 3 * time.Second
	// unpreviewedEntryCount bounds the fresh entries that validators verify between proposal and prevote.
	unpreviewedEntryCount = 2
)

func (s *Service) getPositionLocked(view *schedule.View) (chainPosition, error) {
	position := s.refreshLocked()
	if height := position.section.GetView().GetHeight(); height != view.GetHeight() {
		return position, fmt.Errorf("%w: view has height %d, expected %d", ErrStaleView, view.GetHeight(), height)
	}
	return position, nil
}

// SelectEvidence returns the evidence section of a new block for view.
func (s *Service) SelectEvidence(view *schedule.View) []types.Evidence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position, err := s.getPositionLocked(view)
	if err != nil {
		return nil
	}
	s.current.hasSelected = true
	switch {
	case s.pool.GetIdentityCount() == 0:
		return nil
	case s.getRoundLocked(view) > 0:
		// The cause of the lost round may be evidence that others have held for longer than this node.
		return s.pool.FillSection(position.registry.BeginSection(view), types.MaxBlockEvidence)
	case len(position.preview) > 0 && !s.pool.HasBacklog():
		return position.preview
	}
	return s.pool.FillSection(position.registry.BeginSection(view), unpreviewedEntryCount)
}

// VerifyEvidence checks a block's evidence: first its admissibility, and then every signature that
// the node has not verified before. It can take seconds, so the caller runs it off the consensus loop.
func (s *Service) VerifyEvidence(view *schedule.View, list []types.Evidence) error {
	if len(list) == 0 {
		return nil
	}
	s.mutex.Lock()
	position, err := s.getPositionLocked(view)
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := position.registry.BeginSection(view).AddAll(list); err != nil {
		return err
	}
	isValid := s.verifySignatures(position.section.FindValidators, list...)
	s.config.Loop.PostAfter(s.scaleDelay(proposedEvidenceDelay), func() { s.admitProposedEvidence(list) })
	if !isValid {
		return fmt.Errorf("evidence of block %d: %w", view.GetHeight(), evidence.ErrInvalidSignature)
	}
	return nil
}

// admitProposedEvidence keeps the verified entries of a block that was not committed. So a proposer
// cannot make validators verify its offenses, behind one invalid entry, without being convicted.
func (s *Service) admitProposedEvidence(list []types.Evidence) {
	section := s.getSection()
	for index := range list {
		entry := &list[index]
		if !s.verifiedStatements.Contains(hashStatement(&entry.First)) || !s.verifiedStatements.Contains(hashStatement(&entry.Second)) {
			continue
		}
		if claim, err := section.Analyze(entry); err == nil {
			s.admitClaim(claim)
		}
	}
}

// CheckInclusion applies the inclusion rule to the evidence of a new block. After an error the
// validator must not prevote for it, unless evidence.IsInclusionWaived holds for the round.
func (s *Service) CheckInclusion(view *schedule.View, list []types.Evidence) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position, err := s.getPositionLocked(view)
	if err != nil || s.pool.CheckInclusion(position.section) == nil {
		return err
	}
	section := position.registry.BeginSection(view)
	if err := section.AddAll(list); err != nil {
		return err
	}
	if err = s.pool.CheckInclusion(section); err != nil {
		s.metrics.refusedBlocks.Inc()
	}
	return err
}

// HasOverdueEvidence reports whether the inclusion rule refuses a new block for view that has no evidence.
func (s *Service) HasOverdueEvidence(view *schedule.View) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position, err := s.getPositionLocked(view)
	return err == nil && s.pool.CheckInclusion(position.section) != nil
}

// HandleRound reports that consensus entered round. Overdue evidence goes to its proposer and, once
// a round has been lost, to the next one.
func (s *Service) HandleRound(view *schedule.View, round types.Round) {
	s.intake.reserveRound(view, round)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.roundHeight, s.round = view.GetHeight(), round; s.pool.GetIdentityCount() > 0 {
		s.config.Loop.TryPost(func() { s.pushOverdue(view, round, round+min(round, 1)) })
	}
	if round == 0 && isFirstProposer(view, s.config.Self) {
		s.config.Loop.PostAfter(view.Parameters.GetBlockInterval()/previewDelayDivisor, func() { s.sendPreview(view) })
	}
}

func (s *Service) getRoundLocked(view *schedule.View) types.Round {
	if s.roundHeight != view.GetHeight() {
		return 0
	}
	return s.round
}

// isProposingSoon reports whether this node builds the current round's block or the next one.
func (s *Service) isProposingSoon(view *schedule.View) bool {
	s.mutex.Lock()
	round := s.getRoundLocked(view)
	s.mutex.Unlock()
	next := view.GetProposer(round + 1)
	if round == 0 {
		next = view.PredictNextProposer(0)
	}
	self, isValidator := view.Validators.FindNodeKey(s.config.Self)
	return isValidator && (self == view.GetProposer(round) || self == next)
}
