package assembly

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// targetSliceBytes lets a validator verify one slice of a cut while it executes another.
	targetSliceBytes = 256 << 10
	// evidencePartIndex keeps the evidence part out of the sequence of slices.
	evidencePartIndex = types.MaxBlockSlices
	// initialBudgetShare is the share of the block's limits that is available at once; getBudgetShare
	// opens the rest. See journal/block-streaming.md.
	initialBudgetShare = 0.15
	// minStreamDuration is the shortest time in which a whole block is published.
	minStreamDuration = 600 * time.Millisecond
	// maxOvertime is how long a proposer that started late keeps streaming its backlog after the due time.
	maxOvertime = 200 * time.Millisecond
	// firstCutDelay is the time from the parent's last cut to this block's first. An earlier slice would
	// compete with the parent's confirms, which this node collects.
	firstCutDelay = 175 * time.Millisecond
	// lastSlicePeriod is about the time that the slice before the last needs to arrive and execute.
	lastSlicePeriod   = 25 * time.Millisecond
	offerPollInterval = 8 * time.Millisecond
	// minSlicesPerInterval shortens the slice interval when blocks are frequent.
	minSlicesPerInterval = 4
	// maxSlicesPerInterval lengthens it when blocks are rare, so that the last cut finds free slice indexes.
	maxSlicesPerInterval = types.MaxBlockSlices / 4
)

// Builder streams the blocks that this node proposes. It has a loop of its own, so that executing
// earlier slices never delays the proposal. Its methods are thread-safe.
type Builder struct {
	loop           eventloop.Loop
	assembler      *Assembler
	sliceInterval  time.Duration
	onBuilt        func(position consensus.Position, slices []*types.Slice, evidence []types.Evidence)
	current        *draft
	roundStartedAt time.Duration
}

// draft is the block being streamed.
type draft struct {
	view             *schedule.View
	round            types.Round
	startedAt, dueAt time.Duration
	slices           []*types.Slice
	// weight is the sum of the batches' weights, and of the slices' counts.
	weight, signatureCount int
	budget                 *types.BlockBudget
	work                   types.Work
	lastDeferredDeadline   types.Time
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
			lastDeferredDeadline: request.LastDeferredDeadline, budget: types.NewBlockBudget(&view.Parameters),
		}
		b.current = current
		interval := view.Parameters.GetBlockInterval()
		firstCutAt := current.dueAt - interval + min(firstCutDelay, interval/minSlicesPerInterval)
		b.loop.PostAfter(max(firstCutAt-current.startedAt, 0), func() { b.continueDraft(current) })
	})
}

// EnterRound abandons the unfinished block, if there is one.
func (b *Builder) EnterRound() {
	b.loop.Post(func() { b.current, b.roundStartedAt = nil, b.loop.GetMonotonicTime() })
}

func (b *Builder) continueDraft(current *draft) {
	if b.current != current {
		return
	}
	now, interval := b.loop.GetMonotonicTime(), current.view.Parameters.GetBlockInterval()
	hasBacklog := b.cutSlices(current, current.getBudgetShare(now))
	if now >= current.dueAt {
		// The next block is a whole interval away, so a late start must not leave this one nearly empty.
		switch {
		case hasBacklog && now < current.startedAt+maxOvertime:
			b.loop.PostAfter(2*lastSlicePeriod, func() { b.continueDraft(current) })
		case b.isAwaitingOffers(current, now):
			b.loop.PostAfter(offerPollInterval, func() { b.continueDraft(current) })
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

// isAwaitingOffers holds back a block that was due before it was begun, until this node has verified its pool.
func (b *Builder) isAwaitingOffers(current *draft, now time.Duration) bool {
	return now < current.startedAt+maxOvertime && b.assembler.config.Mempool.IsAwaitingBatches()
}

// getBudgetShare returns the share of the block's limits that may be used by now. It bounds the rate,
// so that a backlog does not reach the validators as one burst, and it keeps a part for the rest of the
// interval, so that one firm's backlog does not fill the block before other firms' batches arrive.
func (d *draft) getBudgetShare(now time.Duration) float64 {
	streamedShare := float64(now-d.startedAt) / float64(minStreamDuration)
	elapsedShare := 1 - float64(d.dueAt-now)/float64(d.view.Parameters.GetBlockInterval())
	return initialBudgetShare + (1-initialBudgetShare)*max(min(streamedShare, elapsedShare, 1), 0)
}

// cutSlices publishes the waiting batches that fit budgetShare of the block's limits, and reports whether they used it up.
func (b *Builder) cutSlices(current *draft, budgetShare float64) bool {
	if current.view.IsProtocol4Due {
		return false
	}
	parameters := &current.view.Parameters
	maxBytes, maxSignatures := int(budgetShare*float64(parameters.MaxBlockBytes)), int(budgetShare*float64(parameters.MaxBlockSignatures))
	// However small the limits are, the largest batch must be able to enter a block.
	maxBytes, maxSignatures = max(maxBytes, types.MaxSliceBytes), max(maxSignatures, types.MaxBatchSigners)
	// The blocks of the strict rounds may have been too large for the network. Later ones have one slice's bytes and none in
	// turn, so that some round decides on any network, and batches commit even if no early round can.
	if current.round >= schedule.FirstUnfilteredRound {
		if maxBytes = types.MaxSliceBytes; (current.round-schedule.FirstUnfilteredRound)%2 == 1 {
			return false
		}
	}
	for len(current.slices) < types.MaxBlockSlices && current.weight < maxBytes && current.signatureCount < maxSignatures {
		batches := b.assembler.config.Mempool.TakeBatches(current.view.GetHeight(), current.round,
			min(types.MaxSliceBytes, maxBytes-current.weight), maxSignatures-current.signatureCount)
		takenCount := len(batches)
		batches = slices.DeleteFunc(b.omitExpiringActions(current, batches), func(batch *types.Bundle) bool { return !current.tryAdd(batch) })
		previousWeight, hasDropped := current.weight, len(batches) < takenCount
		for len(batches) > 0 && len(current.slices) < types.MaxBlockSlices {
			batchCount := countSliceBatches(batches)
			slice := types.NewBundleSlice(batches[:batchCount:batchCount])
			if batches = batches[batchCount:]; current.weight+len(slice.Bytes) <= int(parameters.MaxBlockBytes) {
				b.publishPart(current, uint32(len(current.slices)), &part{hash: slice.Hash, data: slice.Bytes, slice: slice, isVerified: true})
				current.slices = append(current.slices, slice)
				current.weight += len(slice.Bytes)
				current.signatureCount += slice.GetSignatureCount()
			}
		}
		// Dropped batches have used the limits of the call, so the mempool may have more.
		if !hasDropped && current.weight-previousWeight < types.MaxSliceBytes-types.MaxBatchBytes {
			break
		}
	}
	return 10*current.weight > 9*maxBytes || 10*current.signatureCount > 9*maxSignatures
}

// tryAdd charges bundle to the block's work, or returns false.
func (d *draft) tryAdd(bundle *types.Bundle) bool {
	if bundle.IsLegacy() {
		return d.budget.TryAdd(bundle.Batches...)
	}
	if d.work+bundle.GetWork() > d.view.Parameters.MaxBlockWork {
		return false
	}
	d.work += bundle.GetWork()
	return true
}

// omitExpiringActions removes each action whose deadline falls between the parent's time and this block's.
// Execution knows only the parent's time, which after a stall is long past. A later block takes the
// action, and refuses it as expired. It also removes the actions up to current.lastDeferredDeadline.
func (b *Builder) omitExpiringActions(current *draft, batches []*types.Bundle) []*types.Bundle {
	directory, _ := b.assembler.config.State.GetDirectory()
	blockTime := b.loop.GetWallTime() + types.Time(max(0, current.dueAt-b.loop.GetMonotonicTime()).Milliseconds())
	return slices.DeleteFunc(batches, func(batch *types.Bundle) bool {
		deadline, isFound := directory.FindDeadline(batch.Batches[0])
		return isFound && current.view.Context.ParentTime < deadline && deadline <= max(blockTime, current.view.Context.ParentTime+1, current.lastDeferredDeadline)
	})
}

// countSliceBatches returns the length of the longest non-empty prefix of batches within targetSliceBytes.
func countSliceBatches(batches []*types.Bundle) int {
	size := 0
	for index, batch := range batches {
		if size += binary.MaxVarintLen32 + len(batch.Bytes); size > targetSliceBytes && index > 0 {
			return index
		}
	}
	return len(batches)
}

func (b *Builder) publishPart(current *draft, index uint32, own *part) {
	height := current.view.GetHeight()
	b.assembler.config.Broadcast.Publish(height, current.round, index, own.data)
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
