// Package mempool holds batches between their submission and their commit.
//
// An entry node keeps each submitted batch until it is committed or inadmissible, and sends it to the roots of
// one tree of the overlay. A root verifies the batches that it relays, and a proposer those that it may take.
// Every role is bounded, and fair between firms.
package mempool

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	defaultMaxSubmittedBytes = 48 << 20
	defaultMaxReceivedBytes  = 48 << 20

	// A batch is overdue after maxQueueHeights. A firm's submissions are refused while it has more than maxOverdueBatches of
	// them, or one and more than minBacklogBytes queued, so that overload causes refusals instead of latency.
	maxQueueHeights   = 4
	maxOverdueBatches = 64
	minBacklogBytes   = 1 << 20
	retryAfter        = 500 * time.Millisecond
)

// ErrOverloaded matches every *OverloadedError.
var ErrOverloaded = errors.New("mempool is overloaded")

// OverloadedError reports that a firm's share of the queue is full. The batch was not stored.
type OverloadedError struct {
	Firm        types.FirmID
	QueuedBytes int
	RetryAfter  time.Duration
}

func (e *OverloadedError) Error() string {
	return fmt.Sprintf("%v: firm %d has %d bytes queued, retry after %v", ErrOverloaded, e.Firm, e.QueuedBytes, e.RetryAfter)
}

// Unwrap returns ErrOverloaded.
func (e *OverloadedError) Unwrap() error { return ErrOverloaded }

// Config holds the dependencies and limits of a Mempool. A zero limit selects its default.
type Config struct {
	Loop      eventloop.Loop
	Network   transport.Network
	Self      transport.PeerID
	Overlay   *overlay.Overlay
	Broadcast *broadcast.Service
	// VerifyBatches is signatures.Verifier.VerifyBatches.
	VerifyBatches func([]*types.Bundle) (invalidIndexes []int)
	// CheckBatch reports why the next block cannot include a batch. It must be thread-safe and
	// must not call the Mempool.
	CheckBatch func(*types.Bundle) error
	// MaxSubmittedBytes bounds the batches submitted to this node. The default is 48 MiB.
	MaxSubmittedBytes int
	// MaxReceivedBytes bounds the verified batches forwarded to this node, and separately the
	// unverified ones. The default is 48 MiB.
	MaxReceivedBytes int
}

// Mempool is the batch queue of one node. All methods are thread-safe and take effect before they return.
type Mempool struct {
	config Config

	mutex            sync.Mutex
	committedHeight  types.Height
	round            Round
	proposer         transport.PeerID
	isAboutToPropose bool
	entries          map[types.Hash]*entry
	entriesByKey     map[broadcast.Key]*entry
	// firms indexes firmQueues, which is in order of creation so that iteration is deterministic.
	firms                                       map[types.FirmID]*firmQueue
	firmQueues                                  []*firmQueue
	submittedBytes, receivedBytes, relayedBytes int

	proposal   proposalPosition
	forwarder  forwarder
	inbox      inbox
	statistics Statistics
}

// New returns an empty Mempool.
func New(config Config) *Mempool {
	if config.MaxSubmittedBytes <= 0 {
		config.MaxSubmittedBytes = defaultMaxSubmittedBytes
	}
	if config.MaxReceivedBytes <= 0 {
		config.MaxReceivedBytes = defaultMaxReceivedBytes
	}
	return &Mempool{
		config:  config,
		entries: map[types.Hash]*entry{},
		firms:   map[types.FirmID]*firmQueue{},
		inbox:   inbox{queues: map[source]*sourceQueue{}},

		entriesByKey: map[broadcast.Key]*entry{},
	}
}

// SubmitBundle stores a batch whose signatures the caller has verified, and forwards it until it is
// committed or inadmissible. It returns nil for a batch that is already stored, the error of
// CheckBatch, or an *OverloadedError.
func (m *Mempool) SubmitBundle(batch *types.Bundle) error {
	if err := m.config.CheckBatch(batch); err != nil {
		return err
	}
	key := broadcast.NewBatch(batch.Bytes).Key
	m.mutex.Lock()
	defer m.mutex.Unlock()
	existing := m.entriesByKey[key]
	if existing != nil && existing.isSubmitted {
		return nil
	}
	queue, cost := m.getFirmQueue(batch), getCost(batch)
	if m.isBacklogged(queue) || !ratelimit.FitsFairShare(cost, queue.submittedBytes, m.submittedBytes, m.config.MaxSubmittedBytes) {
		m.statistics.RefusedBatches++
		return &OverloadedError{Firm: queue.firm, QueuedBytes: queue.submittedBytes, RetryAfter: retryAfter}
	}
	if existing == nil {
		existing = m.addEntry(batch, key)
	}
	existing.isSubmitted, existing.submitCommitCount = true, m.statistics.CommitCount
	queue.submitted = append(queue.submitted, existing)
	queue.submittedBytes += cost
	m.submittedBytes += cost
	m.statistics.SubmittedBatches++
	m.scheduleForwarding()
	return nil
}

func (m *Mempool) isBacklogged(queue *firmQueue) bool {
	isOverdue := func(index int) bool {
		return index < len(queue.submitted) && m.statistics.CommitCount-queue.submitted[index].submitCommitCount >= maxQueueHeights
	}
	return isOverdue(maxOverdueBatches) || (isOverdue(0) && queue.submittedBytes > minBacklogBytes)
}

// HandleCommit removes the batches of block, and the peers' batches that have outlived receivedLifetime. Call it
// after the state behind CheckBatch has committed block, and before EnterRound. Heights may be skipped.
func (m *Mempool) HandleCommit(block *types.Block) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.committedHeight = max(m.committedHeight, block.GetHeight())
	m.statistics.CommitCount++
	// What a lost round or an unchosen block has streamed does not show what the network can commit.
	for _, queue := range m.firmQueues {
		queue.includedBytes = 0
	}
	if len(m.entries) > 0 {
		for _, slice := range block.Slices {
			for _, batch := range slice.Bundles {
				if committed := m.entries[batch.GetDigest()]; committed != nil {
					if committed.dispatch.attemptCount > 0 {
						committed.queue.includedBytes += getCost(batch)
					}
					committed.isRemoved = true
				}
			}
		}
	}
	now := m.config.Loop.GetMonotonicTime()
	// A running job may still mute a linked source.
	maps.DeleteFunc(m.inbox.queues, func(from source, queue *sourceQueue) bool {
		return len(queue.items) == 0 && queue.waste.GetRefillTime(now) == 0 && !m.config.Network.IsConnected(from.peer)
	})
	for _, queue := range m.firmQueues {
		m.resizeWindow(queue)
		for _, pending := range queue.all {
			pending.isRemoved = pending.isRemoved || (!pending.isSubmitted && pending.expiryTime <= now)
		}
	}
	if m.compactQueues(); m.submittedBytes > 0 {
		m.config.Loop.Post(m.recheckBatches)
	}
}

// recheckBatches removes the submitted batches that have expired, lost their authority or were
// committed at a skipped height.
func (m *Mempool) recheckBatches() {
	m.mutex.Lock()
	var submitted []*entry
	for _, queue := range m.firmQueues {
		submitted = append(submitted, queue.submitted...)
	}
	m.mutex.Unlock()

	var inadmissible []*entry
	for _, pending := range submitted {
		if m.config.CheckBatch(pending.batch) != nil {
			inadmissible = append(inadmissible, pending)
		}
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(inadmissible) > 0 {
		for _, pending := range inadmissible {
			pending.isRemoved = true
		}
		m.statistics.ExpiredBatches += uint64(len(inadmissible))
		m.compactQueues()
	}
	m.scheduleForwarding()
}

// Submit is SubmitBundle for a chain below protocol 4.
func (m *Mempool) Submit(batch *types.Batch) error { return m.SubmitBundle(batch.AsLegacyBundle()) }

// Round describes a height or round that the node has entered.
type Round struct {
	Height   types.Height
	Number   types.Round
	Proposer transport.PeerID
	// IsAboutToPropose says that this node proposes this round, the next or the next height.
	IsAboutToPropose bool
}
