package blocksync

import (
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxCatchUpWindow is how many blocks above the tip are downloaded or held. Fewer are if that
	// many of the recent size would exceed maxCatchUpBytes.
	maxCatchUpWindow = 16
	maxCatchUpBytes  = 32 << 20
	// maxUncheckedResultsBytes of results delay nothing, and a certified block can show a fork whatever they hold.
	maxUncheckedResultsBytes = 4 << 10
	// A node that is at most maxStreamedLag heights behind has been streamed their slices. If it lacks
	// nothing of the next one, consensus gets consensusGracePeriod to commit it before a block is downloaded.
	maxStreamedLag       = 2
	consensusGracePeriod = time.Second
)

type catchUpState struct {
	slots map[types.Height]*blockSlot
	// clearedHeight is the height up to which slots were removed.
	clearedHeight      types.Height
	recentBlockBytes   int64
	isApplying         bool
	epochDownloadCount int
	// failureCount counts the failed downloads of the block after the current tip.
	failureCount int
	// hasRefusedBlock says that a certified block did not follow this node's chain. That rules out state
	// sync, because the node must stay on its own branch of a fork.
	hasRefusedBlock bool
	// graceEndTime ends the consensusGracePeriod of graceHeight.
	graceHeight  types.Height
	graceEndTime time.Duration
	// recentDownloadTime is what the last valid block took.
	recentDownloadTime time.Duration
	// windowReduction is taken from maxCatchUpWindow. Timeouts raise it, and each prompt block or window of slow ones lowers it.
	windowReduction, slowBlockCount int64
	expired                         []expiredDownload
}

// blockSlot is one height of the window. Its proven is nil until the block has been verified.
type blockSlot struct {
	height types.Height
	// download is the one that gave proven, or else the older one. second is nil unless the block is overdue.
	download, second *download
	proven           *provenBlock
	// secondSourceTime is when another source is next asked, or 0 before the block follows the tip.
	secondSourceTime, secondSourceDelay time.Duration
	isWaitingForSecondSource            bool
}

// advanceCatchUp applies the next block if it is ready, and fills the window up to the target.
func (s *Syncer) advanceCatchUp() {
	view := s.config.GetView()
	tip := view.GetHeight() - 1
	s.clearSlots(tip)
	if s.isCatchUpSuspended() {
		return
	}
	if !view.IsLeavingProtocol1() || s.adoptCommittedProtocol(view.GetHeight()) {
		s.applyNextBlock(&view.Context)
	}
	if s.waitForConsensus(tip) {
		return
	}
	s.advanceSecondSource(s.catchUp.slots[tip+1])
	window := min(maxCatchUpWindow-s.catchUp.windowReduction, 2+maxCatchUpBytes/(1+s.catchUp.recentBlockBytes))
	if view.IsLeavingProtocol1() {
		window = max(window, 2)
	}
	for height := tip + 1; height <= min(s.GetTarget(), tip+types.Height(window)); height++ {
		if s.catchUp.slots[height] != nil {
			continue
		}
		source := s.selectBlockSource(height)
		if source == nil {
			return
		}
		maxBytes := getMaxBlockObjectBytes(view.Parameters.MaxBlockBytes)
		if height == tip+1 && s.catchUp.failureCount >= maxBlockFailures {
			maxBytes = largestBlockObjectBytes
		}
		s.fetchBlock(source, height, maxBytes)
		if height == tip+1 {
			s.advanceSecondSource(s.catchUp.slots[height])
		}
	}
}

// waitForConsensus reports whether downloads are postponed, and then schedules their start. A validator
// that is only slow would otherwise receive and decode its blocks twice, and fall further behind.
func (s *Syncer) waitForConsensus(tip types.Height) bool {
	if target := s.GetTarget(); target <= tip || target > tip+maxStreamedLag || s.config.CanCommit == nil || !s.config.CanCommit(tip+1) {
		return false
	}
	state, now := &s.catchUp, s.config.Loop.GetMonotonicTime()
	if state.graceHeight != tip+1 {
		state.graceHeight, state.graceEndTime = tip+1, now+consensusGracePeriod
		s.config.Loop.PostAfter(consensusGracePeriod, s.advanceSync)
	}
	return now < state.graceEndTime
}

// selectBlockSource waits for a busy source rather than use one that failed recently, because one late
// block holds up the whole window.
func (s *Syncer) selectBlockSource(height types.Height) *peer {
	now := s.config.Loop.GetMonotonicTime()
	isReliable := func(candidate *peer) bool {
		return candidate.claimedTip >= height && (candidate.failureCount == 0 || now > candidate.backoffEnd+probationTime)
	}
	hasReliable := s.selectPeer(isReliable) != nil
	return s.selectPeer(func(candidate *peer) bool {
		return candidate.canDownload() && candidate.claimedTip >= height && (!hasReliable || isReliable(candidate))
	})
}

func (s *Syncer) clearSlots(tip types.Height) {
	state := &s.catchUp
	if tip <= state.clearedHeight {
		return
	}
	for height := state.clearedHeight + 1; height <= min(tip, state.clearedHeight+maxCatchUpWindow); height++ {
		if slot := state.slots[height]; slot != nil {
			s.stopDownload(slot.download)
			s.stopDownload(slot.second)
			delete(state.slots, height)
		}
	}
	state.clearedHeight, state.failureCount = tip, 0
}

func (s *Syncer) fetchBlock(source *peer, height types.Height, maxBytes int64) {
	slot := &blockSlot{height: height}
	s.catchUp.slots[height], slot.download = slot, s.downloadBlock(slot, source, maxBytes)
}

func (s *Syncer) downloadBlock(slot *blockSlot, source *peer, maxBytes int64) (started *download) {
	var proven *provenBlock
	started = s.fetchVerified(source, objectKey{kind: blockObject, index: uint64(slot.height)}, maxBytes, func(chunks [][]byte) (err error) {
		if proven, err = s.verifyBlockObject(chunks, slot.height); err == nil && len(proven.commit.Results) > maxUncheckedResultsBytes {
			// The results are not used, but padding in them would earn the source time and shrink the window.
			_, err = ledger.DecodeResults(proven.block, proven.commit.Results)
		}
		return err
	}, func(isValid bool) {
		started.chunks = nil
		switch {
		case s.catchUp.slots[slot.height] != slot || slot.proven != nil:
		case isValid:
			s.acceptBlock(slot, started, proven)
		case started == slot.second:
			slot.second = nil
		case started != slot.download: // A replaced second source.
		case slot.second != nil:
			slot.download, slot.second = slot.second, nil
		default:
			s.discardSlot(slot.height)
		}
		s.advanceSync()
	})
	return started
}

// acceptBlock fills slot with the block that valid has delivered, and ends the other download.
func (s *Syncer) acceptBlock(slot *blockSlot, valid *download, proven *provenBlock) {
	s.abandonDownload(slot.download)
	s.stopDownload(slot.second)
	slot.download, slot.second, slot.proven = valid, nil, proven
	state := &s.catchUp
	state.recentBlockBytes, state.recentDownloadTime = valid.objectBytes, s.config.Loop.GetMonotonicTime()-valid.startTime
	if state.slowBlockCount++; state.recentDownloadTime < responseTimeout+valid.getSlowStartTime() || state.slowBlockCount >= maxCatchUpWindow-state.windowReduction {
		state.windowReduction, state.slowBlockCount = max(state.windowReduction-1, 0), 0
	}
}

func (s *Syncer) discardSlot(height types.Height) {
	delete(s.catchUp.slots, height)
	if height == s.getTip()+1 {
		s.catchUp.failureCount++
	}
}

func (s *Syncer) applyNextBlock(ownContext *types.Context) {
	slot := s.catchUp.slots[ownContext.Height]
	if slot == nil || slot.proven == nil || s.catchUp.isApplying {
		return
	}
	s.catchUp.isApplying = true
	finish := func(err error) { s.config.Loop.Post(func() { s.finishBlock(slot, err) }) }
	if err := slot.proven.checkValidatorSet(ownContext); err != nil {
		finish(err)
		return
	}
	s.config.ApplyBlock(slot.proven.block, slot.proven.commit.Certificate, finish)
}

func (s *Syncer) finishBlock(slot *blockSlot, err error) {
	s.catchUp.isApplying = false
	height, source := slot.proven.getHeight(), slot.download.source
	if s.getTip() < height {
		// A certified block that does not apply is from another branch of a fork, or the node has
		// halted. Another source may hold this node's branch.
		s.recordFailure(source, fmt.Errorf("%w: block %d was not applied: %w", errUnavailable, height, err))
		delete(s.catchUp.slots, height)
		s.catchUp.hasRefusedBlock = true
		if commit := &slot.proven.commit; commit.Header.Context != s.config.GetView().Context {
			s.reportPeerCommit(&commit.Header, commit.Certificate)
			s.suspectFork(source, height)
		}
	} else {
		s.checkResultsSize(source, slot.proven)
		if slot.proven.confirm != nil {
			s.deliverVerifiedConfirm(slot.proven.commitProof)
		}
	}
	if height == s.GetTarget() && len(s.subscription.publishers) == 0 {
		// The chain has moved on during the download.
		s.sendMessage(source, &statusRequest{})
	}
	s.advanceSync()
}

// checkResultsSize records a failure of source if it has padded the results of an applied block. False effects decode, and
// a source can omit the confirm that authenticates their root, so only the node's own results show them.
func (s *Syncer) checkResultsSize(source *peer, proven *provenBlock) {
	servedBytes := len(proven.commit.Results)
	if servedBytes <= maxUncheckedResultsBytes {
		return
	}
	own, err := s.config.Store.ReadCommit(proven.getHeight())
	if err == nil && own.Header == proven.commit.Header && servedBytes > len(own.Results)+maxUncheckedResultsBytes {
		s.recordFailure(source, fmt.Errorf("the results of height %d have %d bytes, expected %d", proven.getHeight(), servedBytes, len(own.Results)))
	}
}

// deliverVerifiedConfirm passes on the confirm of proof if it is for this node's own block and results.
func (s *Syncer) deliverVerifiedConfirm(proof *commitProof) {
	if s.config.OnConfirm == nil {
		return
	}
	nextContext := s.config.GetView().Context
	if nextContext.Height != proof.commit.NextContext.Height {
		commit, err := s.config.Store.ReadCommit(proof.getHeight())
		if err != nil {
			return
		}
		nextContext = commit.NextContext
	}
	if nextContext == proof.commit.NextContext {
		s.config.OnConfirm(proof.getHeight(), *proof.confirm)
	}
}
