package mempool

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/flowcontrol"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// directBlockDivisor divides the limit of a block into what its direct batches may cost. Every validator has to pull them.
const directBlockDivisor = 16

// proposalPosition is the (height, round) that TakeBatches last served.
type proposalPosition struct {
	height     types.Height
	round      types.Round
	generation uint64
	// hasDirectExcess says that one direct batch has exceeded its firm's share, so that none is too large ever to be taken.
	hasDirectExcess bool
}

// TakeLimits bound the sums of the weights, signatures and costs of the batches that one call takes.
type TakeLimits struct {
	MaxBytes, MaxSignatures, MaxCost int
	// BlockTime is the expected time of the block. A batch that is deferred at that time is not taken, and uses no limit.
	BlockTime types.Time
}

// GetAllocation returns the division of the current round's block.
func (m *Mempool) GetAllocation() flowcontrol.Allocation {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.allocation
}

func (m *Mempool) getBlockCostLimit() int { return m.allocation.GetBlockCost() }

// TakeBatches is TakeBatchesWithin without a limit on the cost.
func (m *Mempool) TakeBatches(height types.Height, round types.Round, maxBytes, maxSignatures int) []*types.Batch {
	return m.TakeBatchesWithin(height, round, TakeLimits{MaxBytes: maxBytes, MaxSignatures: maxSignatures, MaxCost: math.MaxInt})
}

// TakeBatchesWithin returns verified batches that CheckBatch admits and that no earlier call for (height, round) returned.
// The firm that would then have the smallest part of the proposal, for its weight, goes first. A firm whose oldest
// batch exceeds the remaining limits is passed over, so some calls must offer more than types.MaxBatchWeight.
func (m *Mempool) TakeBatchesWithin(height types.Height, round types.Round, limits TakeLimits) []*types.Batch {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.proposal.height != height || m.proposal.round != round {
		m.proposal = proposalPosition{height: height, round: round, generation: m.proposal.generation + 1}
		for _, queue := range m.firmQueues {
			queue.takeIndex, queue.takenBytes, queue.takenDirectBytes = 0, 0, 0
		}
	}
	for _, queue := range m.firmQueues {
		if queue.hasSkippedEntry {
			queue.takeIndex, queue.hasSkippedEntry = 0, false
		}
	}
	var batches []*types.Batch
	limits.MaxBytes -= binary.MaxVarintLen32
	var candidates []takeCandidate
	for _, queue := range m.firmQueues {
		if candidate := m.findTakeCandidate(queue); candidate.entry != nil {
			candidates = append(candidates, candidate)
		}
	}
	for len(candidates) > 0 {
		first := 0
		for index := range candidates {
			if candidates[index].rank < candidates[first].rank {
				first = index
			}
		}
		next := candidates[first].entry
		cost := getCost(next.batch)
		if next.batch.GetWeight() > limits.MaxBytes || len(next.batch.Signers) > limits.MaxSignatures || cost > limits.MaxCost {
			candidates = slices.Delete(candidates, first, first+1)
			continue
		}
		if m.takeEntry(next, limits.BlockTime) {
			batches = append(batches, next.batch)
			limits = TakeLimits{limits.MaxBytes - next.batch.GetWeight(), limits.MaxSignatures - len(next.batch.Signers), limits.MaxCost - cost, limits.BlockTime}
		}
		if candidates[first] = m.findTakeCandidate(next.queue); candidates[first].entry == nil {
			candidates = slices.Delete(candidates, first, first+1)
		}
	}
	m.statistics.TakenBatches += uint64(len(batches))
	return batches
}

// takeCandidate is the next entry of a firm, and the firm's part of the proposal with that entry, divided by its weight.
type takeCandidate struct {
	entry *entry
	rank  float64
}

// takeEntry charges candidate to its firm, or returns false if the block cannot include it.
func (m *Mempool) takeEntry(candidate *entry, blockTime types.Time) bool {
	queue, cost := candidate.queue, getCost(candidate.batch)
	if !m.mayTakeDirect(candidate) {
		return false
	}
	if candidate.takeGeneration = m.proposal.generation; m.config.CheckBatch(candidate.batch) != nil || m.config.IsDeferred(candidate.batch, blockTime) {
		return false
	}
	if candidate.isDirect {
		m.proposal.hasDirectExcess = m.proposal.hasDirectExcess || !m.fitsDirectShare(candidate)
		queue.takenDirectBytes += cost
	}
	queue.takenBytes += cost
	return true
}

func (m *Mempool) fitsDirectShare(candidate *entry) bool {
	share := m.allocation.GetWeight(candidate.queue.firm) * float64(m.getBlockCostLimit()) / directBlockDivisor
	return float64(candidate.queue.takenDirectBytes+getCost(candidate.batch)) <= share
}

func (m *Mempool) mayTakeDirect(candidate *entry) bool {
	return !candidate.isDirect || !m.proposal.hasDirectExcess || m.fitsDirectShare(candidate)
}

// findTakeCandidate advances the cursor of queue to its oldest entry that the proposal may include.
func (m *Mempool) findTakeCandidate(queue *firmQueue) takeCandidate {
	for ; queue.takeIndex < len(queue.all); queue.takeIndex++ {
		candidate := queue.all[queue.takeIndex]
		if candidate.takeGeneration == m.proposal.generation || candidate.batch.CheckedHeight >= m.proposal.height {
			continue
		}
		// Validators lack a batch that waits for its firm's window, or for a tree. The cursor passes it, so the next call rewinds it.
		if (candidate.isSubmitted && candidate.dispatch.attemptCount == 0 && candidate.expiryTime == 0) || !m.mayTakeDirect(candidate) {
			queue.hasSkippedEntry = true
			continue
		}
		return takeCandidate{candidate, float64(queue.takenBytes+getCost(candidate.batch)) / m.allocation.GetPriority(queue.firm)}
	}
	return takeCandidate{}
}
