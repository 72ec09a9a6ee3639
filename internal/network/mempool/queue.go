package mempool

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signatureCostBytes makes one signature as expensive as its share of a default block:
// 16 MiB / 65,536 signatures. It also covers the fixed memory of an entry.
const signatureCostBytes = 256

// getCost returns the size of batch in the unit of all limits and shares of this package.
func getCost(batch *types.Batch) int {
	return len(batch.Bytes) + signatureCostBytes*len(batch.Signers)
}

// fitsFairShare reports whether an owner may add cost bytes to a shared buffer. An owner may hold as
// much as stays free, so n busy owners get 1/(n+1) each and a further owner always finds space.
func fitsFairShare(cost, ownerBytes, totalBytes, limit int) bool {
	freeBytes := limit - totalBytes
	return cost <= freeBytes && ownerBytes < freeBytes
}

// entry is a batch with verified signatures.
type entry struct {
	batch *types.Batch
	queue *firmQueue
	// isSubmitted is set if this node is an entry node of the batch, since submitCommitCount.
	isSubmitted       bool
	submitCommitCount uint64
	// receivedHeight is the highest height that a peer forwarded the batch for, or 0.
	receivedHeight types.Height
	// includedHeight is the uncommitted height in whose slices the batch was seen, or 0.
	includedHeight types.Height
	// forwardGeneration is the forwarder's generation in which the batch is in flight, or 0.
	forwardGeneration uint64
	copies            []forwardedCopy
	// takeGeneration is the proposal's generation in which TakeBatches consumed the batch, or 0.
	takeGeneration uint64
	isRemoved      bool
}

// markIncluded acknowledges a forwarded batch, which opens its firm's forwarding window.
func (e *entry) markIncluded(height types.Height, forwardGeneration uint64) {
	if e.isSubmitted && e.includedHeight == 0 {
		cost := getCost(e.batch)
		e.queue.includedBytes += cost
		if e.isInFlight(forwardGeneration) {
			e.queue.inFlightBytes -= cost
		}
		e.forwardGeneration = 0
	}
	e.includedHeight = max(e.includedHeight, height)
}

func (e *entry) isInFlight(forwardGeneration uint64) bool {
	return e.forwardGeneration != 0 && e.forwardGeneration == forwardGeneration
}

// firmQueue holds the entries whose first signer is firm, in order of arrival.
type firmQueue struct {
	firm                          types.FirmID
	all, submitted                []*entry
	submittedBytes, receivedBytes int

	// takeIndex is the cursor of TakeBatches in all, and takenBytes the firm's share of the proposal.
	takeIndex, takenBytes int

	// forwardIndex is the cursor of the forwarder in submitted.
	forwardIndex int
	// inFlightBytes are forwarded and not yet seen in a slice.
	inFlightBytes int
	// includedBytes counts the submitted batches seen in slices since the last commit, and
	// previousIncludedBytes those of the height before.
	includedBytes, previousIncludedBytes int
}

func (m *Mempool) getFirmQueue(batch *types.Batch) *firmQueue {
	firm := batch.Signers[0].Firm
	queue := m.firms[firm]
	if queue == nil {
		queue = &firmQueue{firm: firm}
		m.firms[firm] = queue
		m.firmQueues = append(m.firmQueues, queue)
	}
	return queue
}

func (m *Mempool) addEntry(queue *firmQueue, batch *types.Batch) *entry {
	added := &entry{batch: batch, queue: queue}
	m.entries[batch.ID] = added
	queue.all = append(queue.all, added)
	return added
}

// compactQueues deletes the removed entries and idle queues, recomputes the byte counts and rewinds
// the cursors.
func (m *Mempool) compactQueues() {
	isRemoved := func(candidate *entry) bool { return candidate.isRemoved }
	m.submittedBytes, m.receivedBytes = 0, 0
	m.firmQueues = slices.DeleteFunc(m.firmQueues, func(queue *firmQueue) bool {
		queue.submittedBytes, queue.receivedBytes, queue.inFlightBytes = 0, 0, 0
		queue.takeIndex, queue.forwardIndex = 0, 0
		for _, pending := range queue.all {
			if pending.isRemoved {
				delete(m.entries, pending.batch.ID)
				continue
			}
			cost := getCost(pending.batch)
			if !pending.isSubmitted {
				queue.receivedBytes += cost
				continue
			}
			queue.submittedBytes += cost
			if pending.isInFlight(m.forwarder.generation) {
				queue.inFlightBytes += cost
			}
		}
		queue.all, queue.submitted = slices.DeleteFunc(queue.all, isRemoved), slices.DeleteFunc(queue.submitted, isRemoved)
		m.submittedBytes += queue.submittedBytes
		m.receivedBytes += queue.receivedBytes
		isIdle := len(queue.all) == 0 && queue.previousIncludedBytes == 0
		if isIdle {
			delete(m.firms, queue.firm)
		}
		return isIdle
	})
}
