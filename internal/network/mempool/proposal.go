package mempool

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// uncountedCostDivisor bounds what taking a firm's batches in order of arrival adds to a block: attestations that voters do not
// count toward the firm's share. They get 1/uncountedCostDivisor of the counted cost, and one batch.
const uncountedCostDivisor = 16

// proposalPosition is the (height, round) that TakeBatches last served.
type proposalPosition struct {
	height     types.Height
	round      types.Round
	generation uint64
}

// TakeBatches returns verified batches that CheckBatch admits and that no earlier call for (height,
// round) returned. They hold at most maxSignatures signatures and have a weight of at most
// maxBytes. The firm with the smallest share of the proposal goes first. A firm whose next batch
// exceeds the remaining budget is passed over, so some calls must offer more than
// types.MaxBatchBytes.
func (m *Mempool) TakeBatches(height types.Height, round types.Round, maxBytes, maxSignatures int) []*types.Batch {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.proposal.height != height || m.proposal.round != round {
		m.proposal = proposalPosition{height: height, round: round, generation: m.proposal.generation + 1}
		for _, queue := range m.firmQueues {
			queue.takeIndex, queue.arrivalIndex, queue.takenUsage = 0, 0, shareUsage{}
		}
	}
	for _, queue := range m.firmQueues {
		if queue.hasSkippedEntry {
			queue.takeIndex, queue.arrivalIndex, queue.hasSkippedEntry = 0, 0, false
		}
		m.updateTakenBytes(queue)
	}
	var batches []*types.Batch
	maxBytes -= binary.MaxVarintLen32
	for active := slices.Clone(m.firmQueues); len(active) > 0; {
		queue := slices.MinFunc(active, func(left, right *firmQueue) int { return cmp.Compare(left.takenBytes, right.takenBytes) })
		next := m.selectNextEntry(queue)
		if next == nil || next.batch.GetWeight() > maxBytes || len(next.batch.Signers) > maxSignatures {
			active = slices.DeleteFunc(active, func(other *firmQueue) bool { return other == queue })
			continue
		}
		next.takeGeneration = m.proposal.generation
		if m.config.CheckBatch(next.batch) == nil {
			batches = append(batches, next.batch)
			queue.takenUsage.addBatch(&m.round, next.batch)
			maxBytes -= next.batch.GetWeight()
			maxSignatures -= len(next.batch.Signers)
		}
		m.updateTakenBytes(queue)
	}
	m.statistics.TakenBatches += uint64(len(batches))
	return batches
}

// selectNextEntry returns the oldest candidate of queue or, beyond the bound of uncountedCostDivisor, the one with the
// fewest attestations. See journal/backlog-starves-own-groups.md.
func (m *Mempool) selectNextEntry(queue *firmQueue) *entry {
	if queue.takenUsage.totalCost-queue.takenBytes <= queue.takenBytes/uncountedCostDivisor {
		return m.findTakeCandidate(queue, queue.allByArrival, &queue.arrivalIndex)
	}
	return m.findTakeCandidate(queue, queue.all, &queue.takeIndex)
}

// updateTakenBytes measures the share of queue as a voter would if the proposal omitted its batch with the fewest attestations.
// Once that exceeds an equal share, the firm is owed nothing, and all of its cost counts.
func (m *Mempool) updateTakenBytes(queue *firmQueue) {
	if next := m.findTakeCandidate(queue, queue.all, &queue.takeIndex); next != nil {
		queue.takenBytes = queue.takenUsage.getCost(len(next.batch.Attestations))
	}
	if m.round.FirmCount > 0 && queue.takenBytes > m.round.MaxBlockBytes/m.round.FirmCount {
		queue.takenBytes = queue.takenUsage.totalCost
	}
}

// findTakeCandidate advances cursor to the first of entries, a list of queue, that the proposal may include.
func (m *Mempool) findTakeCandidate(queue *firmQueue, entries []*entry, cursor *int) *entry {
	for ; *cursor < len(entries); *cursor++ {
		candidate := entries[*cursor]
		// Validators lack a batch that waits for its firm's window. The cursor passes it, so the next call rewinds it.
		if candidate.isSubmitted && candidate.dispatch.attemptCount == 0 && candidate.expiryTime == 0 {
			queue.hasSkippedEntry = true
			continue
		}
		if candidate.takeGeneration != m.proposal.generation && candidate.batch.CheckedHeight < m.proposal.height {
			return candidate
		}
	}
	return nil
}
