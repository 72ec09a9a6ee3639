package blocksync

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// backfillRetryInterval is the period of checks for missing heights, which make no disk access.
	backfillRetryInterval = time.Second
	// maxBackfillFailures consecutive failures move on to the next gap, so that history which no peer
	// holds does not block the repair of other heights.
	maxBackfillFailures = 8
	// A source is kept for backfillTimeSlice, and not for a number of blocks, of which a slow one would make a long time.
	backfillTimeSlice = 250 * time.Millisecond
	// backfillCandidateCount random peers are almost never all faulty.
	backfillCandidateCount = 8
)

// backfill downloads missing and damaged heights. Each gap is filled downwards, one
// block at a time, so that every block is checked against the context that this node holds above it.
type backfill struct {
	*services
	// gapOffset counts the gaps that were given up; it selects among the gaps, from the highest.
	gapOffset    int
	failureCount int
	// lastSource served the previous block, and so probably holds the next.
	lastSource   *peer
	timeSliceEnd time.Duration
	// isReadingArchive is set while backfillFromArchive runs.
	isReadingArchive bool
}

func (b *backfill) scheduleBackfill(delay time.Duration) {
	b.config.Loop.PostAfter(delay, b.runBackfill)
}

// isBackfillSuspended puts catch-up first only while that has more than a window of blocks to fetch. A distant node is always a few heights behind.
func (b *backfill) isBackfillSuspended() bool {
	return b.local.getTarget() > b.local.getTip()+maxCatchUpWindow || b.local.lacksOwnEpochProofs()
}

func (b *backfill) runBackfill() {
	gaps := b.config.Store.GetMissingHeights()
	if len(gaps) == 0 || b.isBackfillSuspended() {
		b.scheduleBackfill(backfillRetryInterval)
		return
	}
	height := gaps[len(gaps)-1-b.gapOffset%len(gaps)].Last
	// After a transient read error the height is intact, and the peers may have had the same error.
	if byteCount, err := b.config.Store.CheckHeight(height); err == nil && !b.config.Store.GetMissingHeights().Contains(height) {
		b.scheduleBackfill(ratelimit.GetCost(byteCount, b.config.BackfillBytesPerSecond))
		return
	}
	source := b.selectBackfillSource()
	nextContext, isKnown := b.local.findContext(height + 1)
	if !isKnown && b.config.Store.GetMissingHeights().Contains(height+1) {
		b.scheduleBackfill(0) // That read has extended the gap, and the damage may go on, as in a truncated segment.
		return
	}
	if source == nil || !isKnown {
		b.backfillFromArchive(height)
		b.gapOffset++
		b.scheduleBackfill(backfillRetryInterval)
		return
	}
	maxBytes := getMaxBlockObjectBytes(b.config.GetView().Parameters.MaxBlockBytes)
	if b.failureCount >= maxBackfillFailures {
		// The limit may have been higher at that height, or the results are large.
		maxBytes = largestBlockObjectBytes
	}
	var active *download
	var commit types.SignedStatement
	var storeErr error
	active = b.downloads.fetchVerified(source, objectKey{kind: blockObject, index: uint64(height)}, maxBytes, func(chunks [][]byte) error {
		committed, err := b.verifyHistory(chunks, &nextContext)
		if err == nil {
			commit, storeErr = committed.Header.GetCommit(committed.Certificate), b.storeHistory(committed)
		}
		return err
	}, func(isValid bool) {
		if storeErr != nil {
			b.reportStoreError(source.id, commit, storeErr)
		}
		if !isValid {
			b.backfillFromArchive(height)
		}
		b.finishBackfill(active, isValid && storeErr == nil)
	})
}

// reportStoreError reports that storeHistory has failed for the block of commit.
func (b *backfill) reportStoreError(sourceID transport.PeerID, commit types.SignedStatement, err error) {
	b.config.Logger.Error("cannot store backfilled block", "height", commit.Height, "error", err)
	if errors.Is(err, store.ErrConflict) && b.config.OnForeignCommit != nil {
		b.config.OnForeignCommit(sourceID, commit)
	}
}

// selectBackfillSource returns the last source during its time slice, and then the candidate whose
// backfillPenaltyEnd has passed or is the earliest, or nil. Each failure takes one candidate away, because only a slow one may hold the height.
func (b *backfill) selectBackfillSource() *peer {
	now := b.config.Loop.GetMonotonicTime()
	if b.lastSource != nil && now < b.timeSliceEnd {
		return b.lastSource
	}
	b.timeSliceEnd = now + backfillTimeSlice
	selected := b.peers.selectPeer((*peer).canDownload)
	for count := 1 + b.failureCount; count < backfillCandidateCount && selected != nil && selected.backfillPenaltyEnd > now; count++ {
		if candidate := b.peers.selectPeer((*peer).canDownload); candidate != nil && candidate.backfillPenaltyEnd < selected.backfillPenaltyEnd {
			selected = candidate
		}
	}
	return selected
}

// storeHistory keeps the stored heights one chain with rising times, on which the signer relies. It refuses a block whose time
// does not rise or whose participation data is false, which only a faulty quorum certifies, and to close a gap whose two ends are on different branches.
func (b *backfill) storeHistory(committed *store.Committed) error {
	if header := &committed.Header; header.Payload.Time <= header.Context.ParentTime || header.Payload.Time != committed.NextContext.ParentTime {
		return fmt.Errorf("time %d of block %d %w of its parent or its child", header.Payload.Time, committed.GetHeight(), store.ErrConflict)
	}
	if parent, err := b.config.Store.ReadCommit(committed.GetHeight() - 1); err == nil {
		if parent.NextContext != committed.Header.Context {
			return fmt.Errorf("block %d %w of its parent", committed.GetHeight(), store.ErrConflict)
		}
		if err := b.checkParticipation(parent, committed.Block.Participation); err != nil {
			return err
		}
	}
	// For a height without a confirm record, this is the participation data of the child.
	participation, err := b.config.Store.ReadConfirm(committed.GetHeight())
	if err != nil {
		return err
	}
	if verified := committed.Confirm; verified == nil || participation == nil || !bytes.Equal(verified.AppendTo(nil), participation.AppendTo(nil)) {
		if err := b.checkParticipation(&committed.Commit, participation); err != nil {
			return err
		}
	}
	return b.config.Store.Backfill(committed)
}

// checkParticipation verifies the participation data, if any, of the child of commit. The store returns that as the confirm
// certificate of commit. It signs the context of commit, so it can be checked only when the second of the two is stored.
func (b *backfill) checkParticipation(commit *store.Commit, participation *types.Aggregate) error {
	if participation == nil {
		return nil
	}
	validators, err := b.config.LightClient.GetContextValidators(&commit.Header.Context)
	if err != nil {
		return err
	}
	confirm := types.SignedStatement{Statement: commit.Header.Context.GetConfirmStatement(&commit.NextContext), Aggregate: *participation}
	if err := b.local.verifyCertificate(confirm, validators); err != nil {
		return fmt.Errorf("participation data of block %d %w of its parent: %w", commit.GetHeight()+1, store.ErrConflict, err)
	}
	return nil
}

func (b *backfill) finishBackfill(finished *download, isStored bool) {
	now := b.config.Loop.GetMonotonicTime()
	if overrun := now - finished.startTime - backfillTimeSlice; overrun > 0 {
		// With this factor, the overruns of one of n peers take at most 1/n of the time.
		finished.source.backfillPenaltyEnd = max(finished.source.backfillPenaltyEnd, now+overrun*time.Duration(len(b.peers.list)))
	}
	if isStored {
		b.lastSource, b.failureCount = finished.source, 0
		b.scheduleBackfill(ratelimit.GetCost(finished.objectBytes, b.config.BackfillBytesPerSecond))
		return
	}
	b.lastSource = nil
	if b.failureCount++; b.failureCount >= maxBackfillFailures {
		b.gapOffset++
	}
	b.scheduleBackfill(min(backfillRetryInterval, time.Duration(b.failureCount)*50*time.Millisecond))
}

// verifyHistory checks that a blockObject holds the block and the results that led to nextContext.
func (b *backfill) verifyHistory(chunks [][]byte, nextContext *types.Context) (*store.Committed, error) {
	proven, err := b.local.verifyBlockObject(chunks, nextContext.Height-1)
	if err != nil {
		return nil, err
	}
	if proven.commit.NextContext != *nextContext {
		return nil, fmt.Errorf("block %d is not the parent of this node's block", proven.getHeight())
	}
	if err := proven.checkValidatorSet(&proven.commit.Header.Context); err != nil {
		return nil, err
	}
	results, err := ledger.DecodeResults(proven.block, proven.commit.Results)
	if err != nil {
		return nil, err
	}
	if results.GetRoot() != nextContext.ResultsRoot {
		return nil, fmt.Errorf("results of block %d do not have the certified root", proven.getHeight())
	}
	return &store.Committed{Commit: proven.commit, Block: proven.block, Confirm: proven.confirm}, nil
}
