package mempool

import (
	"slices"
	"sort"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signatureCostBytes makes one signature as expensive as its share of a default block:
// 16 MiB / 65,536 signatures. It also covers the fixed memory of an entry.
const signatureCostBytes = 256

// getCost returns the size of bundle in the unit of the queues' limits and shares.
func getCost(bundle *types.Bundle) (cost int) {
	for _, batch := range bundle.Batches {
		cost += batch.GetWeight() + signatureCostBytes*len(batch.Signers)
	}
	return cost
}

// entry is a batch with verified signatures.
type entry struct {
	batch *types.Bundle
	key   broadcast.Key
	queue *firmQueue
	// isSubmitted is set if this node is an entry node of the batch, since submitCommitCount.
	isSubmitted       bool
	submitCommitCount uint64
	dispatch          dispatch
	// isIncluded says that a slice of the current round holds the submitted batch.
	isIncluded bool
	// expiryTime applies unless the batch is submitted.
	expiryTime time.Duration
	// relayedTrees holds the trees down which this node has relayed a peer's copy of the batch.
	relayedTrees overlay.TreeSet
	// takeGeneration is the proposal's generation in which TakeBatches consumed the batch, or 0.
	takeGeneration uint64
	isRemoved      bool
}

func (e *entry) getBroadcastBatch() broadcast.Batch {
	return broadcast.Batch{Key: e.key, Bytes: e.batch.Bytes}
}

func (e *entry) isInFlight() bool { return e.dispatch.attemptCount > 0 && !e.isIncluded }

// markIncluded acknowledges a forwarded batch, which opens its firm's window.
func (e *entry) markIncluded() {
	if e.isInFlight() {
		e.isIncluded = true
		e.queue.includedBytes += getCost(e.batch)
		e.queue.inFlightBytes -= getCost(e.batch)
	}
}

// firmQueue holds the entries whose first signer is firm, in order of arrival. In all, those with fewer attestations
// come first, because voters count less of the firm's share against them. allByArrival has the same entries.
type firmQueue struct {
	firm                          types.FirmID
	all, allByArrival, submitted  []*entry
	submittedBytes, receivedBytes int
	// relayedBytes counts the entries with relayedTrees.
	relayedBytes int
	// checkedCommitCount is the commit count at the last removeInadmissible.
	checkedCommitCount uint64

	// takeIndex is the cursor of TakeBatches in all, and takenBytes what takenUsage counts against the batch there.
	takeIndex, takenBytes int
	// arrivalIndex is the cursor of TakeBatches in allByArrival.
	arrivalIndex    int
	hasSkippedEntry bool

	// forwardIndex is the cursor of the forwarder in submitted.
	forwardIndex int
	// inFlightBytes are forwarded and not yet seen in a slice.
	inFlightBytes int
	// includedBytes counts the submitted batches seen in slices of the current round, and
	// previousIncludedBytes those of the last committed block.
	includedBytes, previousIncludedBytes int
	// isThrottled selects throttledWindowBytes.
	isThrottled bool
}

func (m *Mempool) getFirmQueue(batch *types.Bundle) *firmQueue {
	firm := batch.GetFirm()
	queue := m.firms[firm]
	if queue == nil {
		queue = &firmQueue{firm: firm}
		m.firms[firm] = queue
		m.firmQueues = append(m.firmQueues, queue)
	}
	return queue
}

func (m *Mempool) addEntry(batch *types.Bundle, key broadcast.Key) *entry {
	queue := m.getFirmQueue(batch)
	added := &entry{batch: batch, key: key, queue: queue}
	m.entries[batch.GetDigest()], m.entriesByKey[key] = added, added
	index := sort.Search(len(queue.all), func(index int) bool { return len(queue.all[index].batch.Attestations) > len(batch.Attestations) })
	queue.all, queue.takeIndex = slices.Insert(queue.all, index, added), min(queue.takeIndex, index)
	queue.allByArrival = append(queue.allByArrival, added)
	return added
}

// compactQueues deletes the removed entries and idle queues, recomputes the byte counts and rewinds
// the cursors.
func (m *Mempool) compactQueues() {
	isRemoved := func(candidate *entry) bool { return candidate.isRemoved }
	m.submittedBytes, m.receivedBytes, m.relayedBytes = 0, 0, 0
	m.firmQueues = slices.DeleteFunc(m.firmQueues, func(queue *firmQueue) bool {
		queue.submittedBytes, queue.receivedBytes, queue.relayedBytes, queue.inFlightBytes = 0, 0, 0, 0
		queue.takeIndex, queue.arrivalIndex, queue.forwardIndex = 0, 0, 0
		for _, pending := range queue.all {
			if pending.isRemoved {
				delete(m.entries, pending.batch.GetDigest())
				delete(m.entriesByKey, pending.key)
				continue
			}
			cost := getCost(pending.batch)
			if pending.relayedTrees != 0 {
				queue.relayedBytes += cost
			}
			if !pending.isSubmitted {
				queue.receivedBytes += cost
				continue
			}
			queue.submittedBytes += cost
			if pending.isInFlight() {
				queue.inFlightBytes += cost
			}
		}
		queue.all, queue.submitted = slices.DeleteFunc(queue.all, isRemoved), slices.DeleteFunc(queue.submitted, isRemoved)
		queue.allByArrival = slices.DeleteFunc(queue.allByArrival, isRemoved)
		m.submittedBytes += queue.submittedBytes
		m.receivedBytes += queue.receivedBytes
		m.relayedBytes += queue.relayedBytes
		isIdle := len(queue.all) == 0 && queue.previousIncludedBytes == 0
		if isIdle {
			delete(m.firms, queue.firm)
		}
		return isIdle
	})
}
