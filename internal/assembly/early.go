package assembly

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// These bound what is streamed before the parent commits. See journal/block-streaming.md.
const (
	maxEarlyShare = 1.0 / 3
	maxEarlyCuts  = 8
)

// BuildEarly streams the first slices of round 0 of the next height while the votes on parent, a valid block of view, travel.
// It starts one slice interval after the parent's time, so a parent that commits sooner costs no message.
func (b *Builder) BuildEarly(view *schedule.View, parent *types.Block) {
	b.loop.Post(func() {
		if b.current != nil || (b.early != nil && b.early.height > view.GetHeight()) {
			return
		}
		early := &draft{view: view, height: view.GetHeight() + 1, startedAt: b.loop.GetMonotonicTime(), remainingEarlyCuts: maxEarlyCuts}
		b.early = early
		parentAge := time.Duration(b.loop.GetWallTime()-parent.Header.Payload.Time) * time.Millisecond
		b.loop.PostAfter(b.sliceInterval-min(max(parentAge, 0), b.sliceInterval), func() {
			b.continueEarlyDraft(early, newEarlyFilter(view, parent))
		})
	})
}

func (b *Builder) continueEarlyDraft(early *draft, isEligible func(*types.Batch) bool) {
	if b.early != early || early.remainingEarlyCuts == 0 {
		return
	}
	early.remainingEarlyCuts--
	streamedShare := float64(b.loop.GetMonotonicTime()-early.startedAt) / float64(minStreamDuration)
	b.cutSlices(early, min(initialBudgetShare+streamedShare, maxEarlyShare), isEligible)
	b.loop.PostAfter(b.sliceInterval, func() { b.continueEarlyDraft(early, isEligible) })
}

// newEarlyFilter accepts the batches that are new after parent and that stay valid if another block
// commits instead. That excludes actions, whose deadlines depend on the parent's time.
func newEarlyFilter(view *schedule.View, parent *types.Block) func(*types.Batch) bool {
	isInParent := map[types.Hash]bool{}
	for _, slice := range parent.Slices {
		for _, batch := range slice.Batches {
			isInParent[batch.ID] = true
		}
	}
	return func(batch *types.Batch) bool {
		return batch.Kind != types.ActionBatch && !isInParent[batch.ID] && batch.IsInWindow(view.GetHeight()+1, view.Parameters.ReferenceWindow)
	}
}

// adoptEarlyDraft makes the early slices the first of current. It does so even after another parent, which
// may have committed some of their batches: a repeated batch has no effect, while receivers would have to
// pull a second slice with a used index.
func (b *Builder) adoptEarlyDraft(current *draft) {
	early, height, parameters := b.early, current.height, &current.view.Parameters
	if early == nil || early.height > height {
		return
	}
	if b.early = nil; early.height < height || current.round > 0 || early.view.Parameters != *parameters {
		return
	}
	current.slices, current.byteCount, current.signatureCount = early.slices, early.byteCount, early.signatureCount
	current.earlyShare = max(float64(early.byteCount)/float64(parameters.MaxBlockBytes), float64(early.signatureCount)/float64(parameters.MaxBlockSignatures))
	for index, slice := range early.slices {
		b.assembler.addPart(broadcast.Part{Height: height, Index: uint32(index)}, newOwnPart(slice))
	}
}
