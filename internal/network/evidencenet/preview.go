package evidencenet

import (
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The proposer of round 0 sends its evidence section ahead of the block, as it does its slices, so that
// the pairings do not delay the prevotes. A preview affects only timing: the block is checked in full.
// journal/detection-cost.md has the measurements.
const (
	// previewDelayDivisor puts the preview a quarter of an interval after the parent's commit, when the
	// parent's receipts have left.
	previewDelayDivisor = 4
	// previewEntryCount is the number of fresh entries in a preview; their statements are one batch.
	previewEntryCount = signatureBatchSize / 2
	// maxPreviewEntries bounds the pairings that a faulty proposer causes with its preview.
	maxPreviewEntries = 64
)

// receivedPreview is the last preview that the node took. Its list is nil once the job has started.
type receivedPreview struct {
	view *schedule.View
	list []types.Evidence
}

func isFirstProposer(view *schedule.View, peer transport.PeerID) bool {
	return view.Validators.GetValidator(view.GetProposer(0)).NodeKey == peer
}

// sendPreview fixes the evidence of this node's block for view, and sends it to every peer. A large set has no previews.
func (s *Service) sendPreview(view *schedule.View) {
	if isLargeSet(view) {
		return
	}
	var list []types.Evidence
	s.mutex.Lock()
	if position, err := s.getPositionLocked(view); err == nil && !position.hasSelected && s.getRoundLocked(view) == 0 && !s.pool.HasBacklog() {
		list = s.pool.FillSection(position.registry.BeginSection(view), previewEntryCount)
		s.current.preview = list
	}
	s.mutex.Unlock()
	if len(list) > 0 {
		s.sendMessage(&Message{Preview: list[:min(len(list), maxPreviewEntries)]}, s.choosePeers(view, math.MaxInt)...)
	}
}

// handlePreview takes one preview a height, from the proposer of round 0.
func (s *Service) handlePreview(view *schedule.View, peer transport.PeerID, list []types.Evidence) {
	if len(list) > 0 && s.preview.view != view && isFirstProposer(view, peer) {
		s.preview = receivedPreview{view: view, list: list}
	}
}

// startPreviewJob puts the valid statements of a waiting preview into verifiedStatements.
func (s *Service) startPreviewJob() bool {
	preview := s.preview
	if preview.list == nil {
		return false
	}
	s.preview.list = nil
	// An error is reported when the block is checked, if the block has the same evidence.
	s.scheduler.runJob(func() { _ = s.VerifyEvidence(preview.view, preview.list) }, func() {})
	return true
}
