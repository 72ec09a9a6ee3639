package assembly

import (
	"encoding/binary"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// evidencePartIndex keeps the evidence part out of the sequence of slices.
	evidencePartIndex = types.MaxBlockSlices
	// initialBudgetShare is the share of the block's limits that is available at once. The rest opens
	// over the interval, so that one firm's backlog cannot fill the block before other firms' batches arrive.
	initialBudgetShare = 0.25
	// minSlicesPerInterval shortens the slice interval when blocks are frequent.
	minSlicesPerInterval = 4
	// maxSlicesPerInterval lengthens it when blocks are rare, so that the last cut finds free slice indexes.
	maxSlicesPerInterval = types.MaxBlockSlices / 4
)

// builder is the block that this node streams as the proposer.
type builder struct {
	round                     types.Round
	startedAt, dueAt          time.Duration
	slices                    []*types.Slice
	byteCount, signatureCount int
}

// Build streams slices until monotonic time dueAt, and then reports the body to OnBuilt.
func (a *Assembler) Build(position consensus.Position, dueAt time.Duration) {
	a.post(position.Height, func(work *heightWork) {
		if position.Round == work.round {
			work.builder = &builder{round: position.Round, startedAt: a.config.Loop.GetMonotonicTime(), dueAt: dueAt}
			a.continueBuilding(work, work.builder)
		}
	})
}

func (a *Assembler) continueBuilding(work *heightWork, current *builder) {
	now := a.config.Loop.GetMonotonicTime()
	if now >= current.dueAt {
		a.cutSlices(work, current, 1)
		a.finishBuilding(work, current)
		return
	}
	progress := float64(now-current.startedAt) / float64(current.dueAt-current.startedAt)
	a.cutSlices(work, current, initialBudgetShare+(1-initialBudgetShare)*progress)
	// Cuts are aligned to the due time, so the last slice, which is on the critical path, covers one period.
	interval := work.view.Parameters.GetBlockInterval()
	period := max(min(a.config.SliceInterval, interval/minSlicesPerInterval), interval/maxSlicesPerInterval)
	nextCutAt := current.dueAt - (current.dueAt-now-1)/period*period
	a.config.Loop.PostAfter(nextCutAt-a.config.Loop.GetMonotonicTime(), func() {
		if a.work == work && work.builder == current {
			a.continueBuilding(work, current)
			a.advance()
		}
	})
}

// cutSlices publishes the waiting batches that fit budgetShare of the block's limits.
func (a *Assembler) cutSlices(work *heightWork, current *builder, budgetShare float64) {
	height, parameters := work.view.GetHeight(), &work.view.Parameters
	maxBytes, maxSignatures := int(budgetShare*float64(parameters.MaxBlockBytes)), int(budgetShare*float64(parameters.MaxBlockSignatures))
	for len(current.slices) < types.MaxBlockSlices && current.byteCount < maxBytes && current.signatureCount < maxSignatures {
		batches := a.config.Mempool.TakeBatches(height, current.round, min(types.MaxSliceBytes, maxBytes-current.byteCount), maxSignatures-current.signatureCount)
		previousByteCount := current.byteCount
		for len(batches) > 0 && len(current.slices) < types.MaxBlockSlices {
			batchCount := countSliceBatches(batches)
			slice := types.NewSlice(batches[:batchCount:batchCount])
			if batches = batches[batchCount:]; current.byteCount+len(slice.Bytes) <= int(parameters.MaxBlockBytes) {
				a.publishSlice(work, current, slice)
			}
		}
		if current.byteCount-previousByteCount < types.MaxSliceBytes-types.MaxBatchBytes {
			return
		}
	}
}

// countSliceBatches returns the length of the longest non-empty prefix of batches that travels as one
// message. A lost message then costs the pull of one small slice.
func countSliceBatches(batches []*types.Batch) int {
	size := 0
	for index, batch := range batches {
		if size += binary.MaxVarintLen32 + len(batch.Bytes); size > broadcast.MaxStripeBytes && index > 0 {
			return index
		}
	}
	return len(batches)
}

func (a *Assembler) publishSlice(work *heightWork, current *builder, slice *types.Slice) {
	height, index := work.view.GetHeight(), uint32(len(current.slices))
	a.config.Broadcast.Publish(height, current.round, index, slice.Bytes)
	current.slices = append(current.slices, slice)
	current.byteCount += len(slice.Bytes)
	current.signatureCount += slice.GetSignatureCount()
	// The mempool has verified the signatures.
	work.parts[slice.Hash] = &part{hash: slice.Hash, data: slice.Bytes, slice: slice, isPrepared: true}
	work.stream.addSlice(index, slice.Hash)
	a.config.Loop.RunInBackground(func() { a.announceSlice(height, slice) }, nil)
}

func (a *Assembler) finishBuilding(work *heightWork, current *builder) {
	work.builder = nil
	evidence := a.config.Evidence.SelectEvidence(work.view)
	if len(evidence) > 0 {
		section := types.EncodeEvidenceList(evidence)
		hash := crypto.HashBytes(section)
		work.parts[hash] = &part{hash: hash, data: section}
		a.config.Broadcast.Publish(work.view.GetHeight(), current.round, evidencePartIndex, section)
	}
	a.config.OnBuilt(consensus.Position{Height: work.view.GetHeight(), Round: current.round}, current.slices, evidence)
}
