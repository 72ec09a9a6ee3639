package assembly

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// targetSliceBytes lets a validator verify one slice of a cut while it executes another.
	targetSliceBytes = 256 << 10
	// evidencePartIndex keeps the evidence part out of the sequence of slices.
	evidencePartIndex = types.MaxBlockSlices
	// initialBudgetShare is the share of the block's budget that is available at once; getBudgetShare
	// opens the rest. See journal/block-streaming.md.
	initialBudgetShare = 0.15
	// minStreamDuration is the shortest time in which a whole block is published.
	minStreamDuration = 600 * time.Millisecond
	// lastSlicePeriod is about the time that the slice before the last needs to arrive and execute.
	lastSlicePeriod          = 25 * time.Millisecond
	verificationPollInterval = 8 * time.Millisecond
	// maxExecutionLag exceeds the time in which a proposer executes a cut of a block that it can check in time.
	maxExecutionLag = 200 * time.Millisecond
	// minSlicesPerInterval shortens the slice interval when blocks are frequent.
	minSlicesPerInterval = 4
	// maxSlicesPerInterval lengthens it when blocks are rare, so that the last cut finds free slice indexes.
	maxSlicesPerInterval = types.MaxBlockSlices / 4
)

// Builder streams the blocks that this node proposes. It has a loop of its own, so that executing
// earlier slices never delays the proposal. Its methods are thread-safe.
type Builder struct {
	loop          eventloop.Loop
	assembler     *Assembler
	sliceInterval time.Duration
	onBuilt       func(position consensus.Position, slices []*types.Slice, evidence []types.Evidence)
	current       *draft
}

// draft is the block being streamed.
type draft struct {
	view                 *schedule.View
	round                types.Round
	startedAt, dueAt     time.Duration
	slices               []*types.Slice
	lastDeferredDeadline types.Time
	// earliestAt is when the pace allows the block, and maxAge the longest time that one of its bundles has waited.
	earliestAt, maxAge time.Duration
	// endRowCount is what Assembler.GetExecutedRowCount will be after slices, and unexecutedCuts has the cuts that it has not reached.
	endRowCount    uint64
	unexecutedCuts []publishedCut
}

type publishedCut struct {
	time        time.Duration
	endRowCount uint64
}

// NewBuilder returns a builder that cuts a slice every sliceInterval, hands its parts to assembler,
// and calls onBuilt on loop with each finished body.
func NewBuilder(loop eventloop.Loop, assembler *Assembler, sliceInterval time.Duration,
	onBuilt func(consensus.Position, []*types.Slice, []types.Evidence),
) *Builder {
	return &Builder{loop: loop, assembler: assembler, sliceInterval: sliceInterval, onBuilt: onBuilt}
}

// Build streams slices until monotonic time request.DueAt.
func (b *Builder) Build(view *schedule.View, request consensus.BuildBlock) {
	b.loop.Post(func() {
		current := &draft{
			view: view, round: request.Round, startedAt: b.loop.GetMonotonicTime(), dueAt: request.DueAt,
			lastDeferredDeadline: request.LastDeferredDeadline, earliestAt: request.EarliestAt, endRowCount: b.assembler.GetExecutedRowCount(),
		}
		// A fast clock in every quorum refuses any open deadline, so every other late round has none.
		if request.Round > schedule.FirstUnfilteredRound && request.Round%2 == 0 {
			current.lastDeferredDeadline = math.MaxUint64
		}
		b.current = current
		interval := view.Parameters.GetBlockInterval()
		firstCutAt := current.dueAt - interval + min(limits.FirstCutDelay, interval/minSlicesPerInterval)
		b.loop.PostAfter(max(firstCutAt-current.startedAt, 0), func() { b.continueDraft(current) })
	})
}

// EnterRound abandons the unfinished block, if there is one.
func (b *Builder) EnterRound() {
	b.loop.Post(func() { b.current = nil })
}

func (b *Builder) continueDraft(current *draft) {
	if b.current != current {
		return
	}
	now, interval := b.loop.GetMonotonicTime(), current.view.Parameters.GetBlockInterval()
	cut := b.cutSlices(current, current.getBudgetShare(now))
	// Bundles that earlier proposers have omitted do not wait for the due time too.
	current.maxAge = max(current.maxAge, cut.MaxAge)
	if current.maxAge > interval+limits.OverdueAge && now >= current.earliestAt && !cut.HasBacklog && !cut.IsVerifying {
		b.finishDraft(current)
		return
	}
	if now >= current.dueAt {
		// The next block is a whole interval away, so a late start must not leave this one nearly empty.
		switch hasTime := now < current.startedAt+min(limits.MaxOvertime, interval/5); {
		case hasTime && cut.HasBacklog:
			b.loop.PostAfter(2*lastSlicePeriod, func() { b.continueDraft(current) })
		case hasTime && cut.IsVerifying:
			b.loop.PostAfter(verificationPollInterval, func() { b.continueDraft(current) })
		default:
			b.finishDraft(current)
		}
		return
	}
	// Cuts are aligned to the due time. Only the last slice is on the critical path, so it covers little time.
	period := max(min(b.sliceInterval, interval/minSlicesPerInterval), interval/maxSlicesPerInterval)
	nextCutAt := current.dueAt
	if lastCutAt := current.dueAt - min(lastSlicePeriod, period); now < lastCutAt {
		nextCutAt = lastCutAt - (lastCutAt - now - 1).Truncate(period)
	}
	b.loop.PostAfter(nextCutAt-b.loop.GetMonotonicTime(), func() { b.continueDraft(current) })
}

// getBudgetShare returns the share of the block's budget that may be used by now. It bounds the rate,
// so that a backlog does not reach the validators as one burst, and it keeps a part for the rest of the
// interval, so that one firm's backlog does not fill the block before other firms' bundles arrive.
func (d *draft) getBudgetShare(now time.Duration) float64 {
	streamedShare := float64(now-d.startedAt) / float64(minStreamDuration)
	elapsedShare := 1 - float64(d.dueAt-now)/float64(d.view.Parameters.GetBlockInterval())
	return initialBudgetShare + (1-initialBudgetShare)*max(min(streamedShare, elapsedShare, 1), 0)
}

// cutSlices publishes the waiting bundles that fit budgetShare of the block's budget.
func (b *Builder) cutSlices(current *draft, budgetShare float64) mempool.Cut {
	if current.view.IsProtocol4Due {
		return mempool.Cut{}
	}
	cut := b.assembler.config.Mempool.TakeBundles(mempool.CutRequest{
		Height: current.view.GetHeight(), Round: current.round, BudgetFraction: budgetShare, IsDeferred: b.newDeadlineFilter(current),
		IsExecutionBehind: b.isExecutionBehind(current),
	})
	for bundles := cut.Bundles; len(bundles) > 0 && len(current.slices) < types.MaxBlockSlices; {
		bundleCount := countSliceBundles(bundles)
		slice := types.NewBundleSlice(bundles[:bundleCount:bundleCount])
		b.publishPart(current, uint32(len(current.slices)), &part{hash: slice.Hash, data: slice.Bytes, slice: slice, isVerified: true})
		current.slices, bundles = append(current.slices, slice), bundles[bundleCount:]
		for _, batch := range slice.Batches {
			current.endRowCount += uint64(batch.GetRowCount())
		}
	}
	current.unexecutedCuts = append(current.unexecutedCuts, publishedCut{b.loop.GetMonotonicTime(), current.endRowCount})
	return cut
}

// isExecutionBehind reports whether this node has not executed a cut that it published maxExecutionLag ago.
func (b *Builder) isExecutionBehind(current *draft) bool {
	for len(current.unexecutedCuts) > 0 && current.unexecutedCuts[0].endRowCount <= b.assembler.GetExecutedRowCount() {
		current.unexecutedCuts = current.unexecutedCuts[1:]
	}
	return len(current.unexecutedCuts) > 0 && b.loop.GetMonotonicTime() >= current.unexecutedCuts[0].time+maxExecutionLag
}

// newDeadlineFilter selects each bundle with a deadline that falls between the parent's time and this block's.
// Execution knows only the parent's time, which after a stall is long past. A later block takes the
// bundle, and refuses that action or row as expired. It also selects the deadlines up to current.lastDeferredDeadline.
func (b *Builder) newDeadlineFilter(current *draft) func(*types.Bundle) bool {
	finder := b.assembler.config.State.GetDeadlineFinder()
	blockTime := b.loop.GetWallTime() + types.Time(max(0, current.dueAt-b.loop.GetMonotonicTime()).Milliseconds())
	return func(bundle *types.Bundle) bool {
		deadline := finder.FindOpenDeadline(bundle.Batches)
		return current.view.Context.ParentTime < deadline && deadline <= max(blockTime, current.view.Context.ParentTime+1, current.lastDeferredDeadline)
	}
}

// countSliceBundles returns the length of the longest non-empty prefix of bundles within targetSliceBytes.
func countSliceBundles(bundles []*types.Bundle) int {
	size := 0
	for index, bundle := range bundles {
		if size += binary.MaxVarintLen32 + len(bundle.Bytes); size > targetSliceBytes && index > 0 {
			return index
		}
	}
	return len(bundles)
}

func (b *Builder) publishPart(current *draft, index uint32, own *part) {
	height := current.view.GetHeight()
	if service := b.assembler.config.Broadcast; own.slice != nil {
		service.PublishSlice(height, current.round, index, own.slice)
	} else {
		service.Publish(height, current.round, index, own.data)
	}
	b.assembler.addPart(broadcast.Part{Height: height, Round: current.round, Index: index}, own)
}

func (b *Builder) finishDraft(current *draft) {
	b.current = nil
	evidence := b.assembler.config.Evidence.SelectEvidence(current.view)
	if len(evidence) > 0 {
		section := types.EncodeEvidenceList(evidence)
		b.publishPart(current, evidencePartIndex, &part{hash: crypto.HashBytes(section), data: section})
	}
	b.onBuilt(consensus.Position{Height: current.view.GetHeight(), Round: current.round}, current.slices, evidence)
}
