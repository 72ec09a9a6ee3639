package mempool

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
// types.MaxBundleBytes.
func (m *Mempool) TakeBatches(height types.Height, round types.Round, maxBytes, maxSignatures int) []*types.Bundle {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.proposal.height != height || m.proposal.round != round {
		m.proposal = proposalPosition{height: height, round: round, generation: m.proposal.generation + 1}
		for _, queue := range m.firmQueues {
			queue.takeIndex, queue.arrivalIndex, queue.takenBytes = 0, 0, 0
		}
	}
	for _, queue := range m.firmQueues {
		if queue.hasSkippedEntry {
			queue.takeIndex, queue.arrivalIndex, queue.hasSkippedEntry = 0, 0, false
		}
	}
	var batches []*types.Bundle
	maxBytes -= binary.MaxVarintLen32
	for active := slices.Clone(m.firmQueues); len(active) > 0; {
		queue := slices.MinFunc(active, func(left, right *firmQueue) int { return cmp.Compare(left.takenBytes, right.takenBytes) })
		next := m.findTakeCandidate(queue, queue.allByArrival, &queue.arrivalIndex)
		if next == nil || len(next.batch.Bytes)+binary.MaxVarintLen32 > maxBytes || len(next.batch.Batches)*len(next.batch.Batches[0].Signers) > maxSignatures {
			active = slices.DeleteFunc(active, func(other *firmQueue) bool { return other == queue })
			continue
		}
		next.takeGeneration = m.proposal.generation
		if m.config.CheckBatch(next.batch) == nil {
			batches = append(batches, next.batch)
			queue.takenBytes += getCost(next.batch)
			maxBytes -= len(next.batch.Bytes) + binary.MaxVarintLen32
			maxSignatures -= len(next.batch.Batches) * len(next.batch.Batches[0].Signers)
		}
	}
	m.statistics.TakenBatches += uint64(len(batches))
	return batches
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
		if candidate.takeGeneration != m.proposal.generation && candidate.batch.Batches[0].CheckedHeight < m.proposal.height {
			return candidate
		}
	}
	return nil
}

// IsAwaitingBatches reports whether a proposer has batches in verification.
func (m *Mempool) IsAwaitingBatches() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.inbox.jobCount > 0
}
