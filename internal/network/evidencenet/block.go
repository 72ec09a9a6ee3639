package evidencenet

import (
	"errors"
	"fmt"
	"time"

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

// blockRules answers what consensus asks about the evidence of a block.
type blockRules struct {
	*environment
	scheduler  *scheduler
	signatures *signatureCache
	claims     *claimChecker
	gossip     *gossiper
	// preview belongs to the loop.
	preview receivedPreview
}

// SelectEvidence returns the evidence section of a new block for view.
func (b *blockRules) SelectEvidence(view *schedule.View) []types.Evidence {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	position, err := b.getPositionLocked(view)
	if err != nil {
		return nil
	}
	b.current.hasSelected = true
	switch {
	case b.pool.GetIdentityCount() == 0:
		return nil
	case b.getRoundLocked(view) > 0:
		// The cause of the lost round may be evidence that others have held for longer than this node.
		return b.pool.FillSection(position.registry.BeginSection(view), types.MaxBlockEvidence)
	case len(position.preview) > 0 && !b.pool.HasBacklog():
		return position.preview
	}
	return b.pool.FillSection(position.registry.BeginSection(view), unpreviewedEntryCount)
}

// VerifyEvidence checks a block's evidence: first its admissibility, and then every signature that
// the node has not verified before. It can take seconds, so the caller runs it off the consensus loop.
func (b *blockRules) VerifyEvidence(view *schedule.View, list []types.Evidence) error {
	if len(list) == 0 {
		return nil
	}
	b.mutex.Lock()
	position, err := b.getPositionLocked(view)
	b.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := position.registry.BeginSection(view).AddAll(list); err != nil {
		return err
	}
	isValid := b.signatures.verifySignatures(position.section, list)
	b.config.Loop.PostAfter(proposedEvidenceDelay, func() { b.claims.admitProposedEvidence(list) })
	if !isValid {
		return fmt.Errorf("evidence of block %d: %w", view.GetHeight(), types.ErrInvalidSignature)
	}
	return nil
}

// CheckInclusion applies the inclusion rule to the evidence of a new block. After an error the
// validator must not prevote for it, unless evidence.IsInclusionWaived holds for the round.
func (b *blockRules) CheckInclusion(view *schedule.View, list []types.Evidence) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	position, err := b.getPositionLocked(view)
	if err != nil || b.pool.CheckInclusion(position.section) == nil {
		return err
	}
	section := position.registry.BeginSection(view)
	if err := section.AddAll(list); err != nil {
		return err
	}
	if err = b.pool.CheckInclusion(section); err != nil {
		b.metrics.refusedBlocks.Inc()
	}
	return err
}

// HasOverdueEvidence reports whether the inclusion rule refuses a new block for view that has no evidence.
func (b *blockRules) HasOverdueEvidence(view *schedule.View) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	position, err := b.getPositionLocked(view)
	return err == nil && b.pool.CheckInclusion(position.section) != nil
}

// HandleRound reports that consensus entered round. Overdue evidence goes to its proposer and, once
// a round has been lost, to the next one.
func (b *blockRules) HandleRound(view *schedule.View, round types.Round) {
	b.intake.reserveRound(view, round)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.roundHeight, b.round = view.GetHeight(), round; b.pool.GetIdentityCount() > 0 {
		b.config.Loop.TryPost(func() { b.gossip.pushOverdue(view, round, round+min(round, 1)) })
	}
	if round == 0 && isFirstProposer(view, b.config.Self) {
		b.config.Loop.PostAfter(view.Parameters.GetBlockInterval()/previewDelayDivisor, func() { b.sendPreview(view) })
	}
}
