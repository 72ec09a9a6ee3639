package evidencenet

import (
	"errors"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Heights reach the block store without being executed: by backfill, by a restore, and by the repair of damage.

const (
	// historyPollInterval is the period of the checks for such heights. A check that finds none makes no disk access.
	historyPollInterval = time.Second
	// revisitedHeightsPerStep bounds the heights that one task of the loop compares.
	revisitedHeightsPerStep = 64
	// maxScanFailuresPerPoll bounds the heights that a scan finds unreadable for the first time between two polls.
	maxScanFailuresPerPoll = 256
)

// historyState belongs to the loop.
type historyState struct {
	// polledTip is the tip at the last poll, so that the commits up to it have reached the loop by the next.
	polledTip types.Height
	// scanHeight is where the next scan starts. It moves on after a failure, so that one unreadable height blocks no other.
	scanHeight types.Height
	isScanning bool
	// unreadable holds the heights at which a scan has failed. One of them is tried at each poll that finds no other.
	unreadable store.RangeSet
	// scanFailureCount is the number of failures since the last poll.
	scanFailureCount int
	// skipped holds the heights below the tip for which a statement is stored, but was not compared with the commit.
	skipped        *rangeLog
	isSkippedDirty bool
}

func (s *Service) pollHistory() {
	s.config.Loop.PostAfter(historyPollInterval, s.pollHistory)
	s.committed.tip, s.history.polledTip = max(s.committed.tip, s.history.polledTip), s.getSection().GetView().GetHeight()-1
	s.history.scanFailureCount = 0
	s.scanBlocks()
	s.compareDeferredFiles()
	s.revisitSkippedHeights()
}

// scanBlocks copies to the committed log, in the background, the evidence of the stored and archived heights that it does not cover.
func (s *Service) scanBlocks() {
	readable, isRetry := s.selectScanHeights()
	if len(readable) == 0 || s.history.isScanning || (isRetry && s.history.scanFailureCount > 0) || s.history.scanFailureCount >= maxScanFailuresPerPoll {
		return
	}
	heights := readable[0]
	if index := slices.IndexFunc(readable, func(later store.Range) bool { return later.Last >= s.history.scanHeight }); index >= 0 {
		heights = store.Range{First: max(readable[index].First, s.history.scanHeight), Last: readable[index].Last}
	}
	var lists [][]types.Evidence
	var err error
	s.history.isScanning = true
	s.config.Loop.RunInBackground(func() {
		for height := heights.First; height <= heights.Last && len(lists) < recoveryHeightCount && err == nil; height++ {
			var list []types.Evidence
			if list, err = scanEvidence(s.config.Store.GetFullHistory(), height); err == nil {
				s.verifySignatures(s.findChainValidators, list...) // This spares the loop the pairings.
				lists = append(lists, list)
			}
			if len(list) > 0 {
				break
			}
		}
	}, func() {
		for index, list := range lists {
			s.recordCommittedEvidence(heights.First+types.Height(index), list)
		}
		s.history.isScanning, s.history.scanHeight = false, heights.First+types.Height(len(lists))
		if isRetry && len(lists) > 0 { // The archive answers again.
			s.history.unreadable = nil
		}
		if err != nil {
			s.logger.Debug("cannot read the evidence of a block", "height", s.history.scanHeight, "error", err)
			s.history.unreadable.AddRange(store.Range{First: s.history.scanHeight, Last: s.history.scanHeight})
			s.history.scanHeight++
			s.history.scanFailureCount++
		}
		s.scanBlocks()
	})
}

// selectScanHeights returns the uncovered heights that come next: the stored ones, so that an archive that does not answer
// delays none of them, then the archived ones, and last, with isRetry, those at which a scan has failed.
func (s *Service) selectScanHeights() (heights store.RangeSet, isRetry bool) {
	uncovered := s.committed.getUncoveredHeights()
	for _, available := range []store.RangeSet{s.config.Store.GetRanges(), s.config.Store.GetFullHistory().GetRanges()} {
		heights = uncovered.Subtract(uncovered.Subtract(available))
		if untried := heights.Subtract(s.history.unreadable); len(untried) > 0 {
			return untried, false
		}
	}
	return heights, true
}

// recoverCommittedEvidence copies the evidence that a crash kept out of the committed log, before anything is listed.
func (s *Service) recoverCommittedEvidence(tip types.Height) {
	s.copyRecentEvidence(1, tip)
	s.reportDiskError("sync committed evidence", s.committed.sync())
}

// listPendingEntries returns the entries of the pool, and adds to the committed log those that blocks have taken from it.
// The pool follows the state, which is ahead of the loop.
func (s *Service) listPendingEntries() []*evidence.PoolEntry {
	entries := s.listPoolEntries()
	s.copyRecentEvidence(s.lastDecision.Confirm.Height+1, s.getSection().GetView().GetHeight()-1)
	return entries
}

// copyRecentEvidence covers the stored heights from firstHeight to tip, but at most the last recoveryHeightCount.
func (s *Service) copyRecentEvidence(firstHeight, tip types.Height) {
	for height := max(firstHeight, max(tip, recoveryHeightCount)-recoveryHeightCount+1); height <= tip; height++ {
		if s.committed.coverage.heights.Contains(height) {
			continue
		}
		if list, err := readEvidence(s.config.Store, height); err == nil {
			s.recordCommittedEvidence(height, list)
		}
	}
}

// noteSkippedHeight remembers height if it is below the tip and the detector lacks its decision. A state sync leaves such
// heights, until backfill has put their commits into the store.
func (s *Service) noteSkippedHeight(height types.Height) {
	if skipped := &s.history.skipped.heights; !s.detector.IsFuture(height+1) && !s.detector.IsDecided(height) && !skipped.Contains(height) {
		skipped.AddRange(store.Range{First: height, Last: height})
		s.history.isSkippedDirty = true
	}
}

// forgetSkippedHeights removes heights that are compared, or never will be.
func (s *Service) forgetSkippedHeights(heights store.Range) {
	skipped := &s.history.skipped.heights
	if remaining := skipped.Subtract(store.RangeSet{heights}); !slices.Equal(remaining, *skipped) {
		*skipped, s.history.isSkippedDirty = remaining, true
	}
}

// saveSkippedHeights writes the skipped heights if they have changed, after the evidence that the removed ones gave.
func (s *Service) saveSkippedHeights() error {
	if !s.history.isSkippedDirty {
		return nil
	}
	err := s.pending.sync()
	if err == nil {
		err = s.history.skipped.save()
	}
	s.history.isSkippedDirty = err != nil
	return err
}

// syncStatements makes durable the stored statements, and the records of what remains to be done with them.
func (s *Service) syncStatements() error {
	return errors.Join(s.forwarder.history.sync(), s.statements.sync(), s.saveSkippedHeights(), s.history.skipped.log.sync())
}

// revisitSkippedHeights compares the statements of skipped heights with the commits that backfill has supplied.
func (s *Service) revisitSkippedHeights() {
	if len(s.history.skipped.heights) == 0 {
		return
	}
	section := s.getSection()
	s.followChain(section)
	if firstHeight := section.GetFirstUnexpiredHeight(); firstHeight > 2 {
		s.forgetSkippedHeights(store.Range{First: 1, Last: firstHeight - 2})
	}
	heightCount := 0
	for _, heights := range s.history.skipped.heights.Subtract(s.config.Store.GetMissingHeights()) {
		for height := heights.First; height <= heights.Last && !s.detector.IsFuture(height+1); height++ {
			if heightCount++; heightCount > revisitedHeightsPerStep {
				s.startTimer(&s.revisitTimer, 0, s.revisitSkippedHeights)
				s.runScheduler()
				return
			}
			s.revisitHeight(section, height)
		}
	}
	s.reportDiskError("write skipped heights", s.saveSkippedHeights())
	s.runScheduler()
}

func (s *Service) revisitHeight(section *evidence.Section, height types.Height) {
	commit, certificates, err := readCertificates(s.config.Store, height)
	if err == nil {
		s.detector.ResetForwards(height, s.forwarder.history.contains)
		s.applyDecision(section, &commit.Header, &commit.NextContext, certificates...)
		// A load of the height has inserted the certificates without a comparison.
		for _, certificate := range certificates {
			if own := newOwnObservation(section, certificate, commit.Header.Context.ValidatorsHash); own != nil {
				s.votes.handleConflicts(section, own)
			}
		}
	}
	// A height that is neither stored nor missing was pruned.
	if err == nil || (errors.Is(err, store.ErrNotFound) && !s.config.Store.GetMissingHeights().Contains(height)) {
		s.forgetSkippedHeights(store.Range{First: height, Last: height})
	}
}
