// Package mempool holds batches between their submission and their commit.
//
// An entry node keeps each submitted batch and forwards it to the next proposers, at every height,
// until it is committed or inadmissible. A proposer keeps forwarded batches only for the height that
// they were sent for. Both roles are bounded, and fair between firms.
package mempool

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	defaultMaxSubmittedBytes = 48 << 20
	defaultMaxReceivedBytes  = 48 << 20
	defaultForwardInterval   = 10 * time.Millisecond

	// A firm's submissions are refused while its oldest batch has waited for maxQueueHeights and it
	// has more than minBacklogBytes queued, so that overload causes refusals instead of latency.
	maxQueueHeights = 4
	minBacklogBytes = 1 << 20
	retryAfter      = 500 * time.Millisecond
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
	Loop    eventloop.Loop
	Network transport.Network
	Self    transport.PeerID
	ChainID types.Hash
	// CheckBatch reports why the next block cannot include a batch. It must be thread-safe and
	// must not call the Mempool.
	CheckBatch func(*types.Batch) error
	// MaxSubmittedBytes bounds the batches submitted to this node. The default is 48 MiB.
	MaxSubmittedBytes int
	// MaxReceivedBytes bounds the verified batches forwarded to this node, and separately the
	// unverified ones. The default is 48 MiB.
	MaxReceivedBytes int
	// ForwardInterval is the minimum time between two forwarding passes. The default is 10 ms.
	ForwardInterval time.Duration
}

// Mempool is the batch queue of one node. All methods are thread-safe and take effect before they return.
type Mempool struct {
	config Config

	mutex           sync.Mutex
	committedHeight types.Height
	entries         map[types.Hash]*entry
	// firms indexes firmQueues, which is in order of creation so that iteration is deterministic.
	firms                         map[types.FirmID]*firmQueue
	firmQueues                    []*firmQueue
	submittedBytes, receivedBytes int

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
	if config.ForwardInterval <= 0 {
		config.ForwardInterval = defaultForwardInterval
	}
	return &Mempool{
		config:  config,
		entries: map[types.Hash]*entry{},
		firms:   map[types.FirmID]*firmQueue{},
		inbox:   inbox{peers: map[transport.PeerID]*peerInbox{}},
	}
}

// Submit stores a batch whose signatures the caller has verified, and forwards it until it is
// committed or inadmissible. It returns nil for a batch that is already stored, the error of
// CheckBatch, or an *OverloadedError.
func (m *Mempool) Submit(batch *types.Batch) error {
	if err := m.config.CheckBatch(batch); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	existing := m.entries[batch.ID]
	if existing != nil && existing.isSubmitted {
		return nil
	}
	queue, cost := m.getFirmQueue(batch), getCost(batch)
	isBacklogged := queue.submittedBytes > minBacklogBytes && m.statistics.CommitCount-queue.submitted[0].submitCommitCount >= maxQueueHeights
	if isBacklogged || !fitsFairShare(cost, queue.submittedBytes, m.submittedBytes, m.config.MaxSubmittedBytes) {
		m.statistics.RefusedBatches++
		return &OverloadedError{Firm: queue.firm, QueuedBytes: queue.submittedBytes, RetryAfter: retryAfter}
	}
	if existing == nil {
		existing = m.addEntry(queue, batch)
	}
	existing.isSubmitted, existing.submitCommitCount = true, m.statistics.CommitCount
	queue.submitted = append(queue.submitted, existing)
	queue.submittedBytes += cost
	m.submittedBytes += cost
	m.statistics.SubmittedBatches++
	m.scheduleForwarding()
	return nil
}

// HandleCommit removes the batches of block and those that were forwarded for its height. Call it
// after the state behind CheckBatch has committed block. Heights may be skipped.
func (m *Mempool) HandleCommit(block *types.Block) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	height := block.GetHeight()
	m.committedHeight = max(m.committedHeight, height)
	m.statistics.CommitCount++
	if len(m.entries) > 0 {
		for _, slice := range block.Slices {
			for _, batch := range slice.Batches {
				if committed := m.entries[batch.ID]; committed != nil {
					committed.markIncluded(height, m.forwarder.generation)
					committed.isRemoved = true
				}
			}
		}
	}
	for _, queue := range m.firmQueues {
		queue.previousIncludedBytes, queue.includedBytes = queue.includedBytes, 0
		for _, pending := range queue.all {
			pending.isRemoved = pending.isRemoved || (!pending.isSubmitted && pending.receivedHeight <= height)
			if pending.includedHeight <= height {
				pending.includedHeight = 0
			}
		}
	}
	m.compactQueues()
	if len(m.entries) > 0 || len(m.inbox.peers) > 0 {
		m.config.Loop.Post(m.recheckBatches)
	}
}

// recheckBatches removes the submitted batches that have expired, lost their authority or were
// committed at a skipped height, and admits the batches that were ahead of the chain.
func (m *Mempool) recheckBatches() {
	m.mutex.Lock()
	var submitted []*entry
	for _, queue := range m.firmQueues {
		submitted = append(submitted, queue.submitted...)
	}
	deferred := m.inbox.takeDeferred()
	m.mutex.Unlock()

	var inadmissible []*entry
	for _, pending := range submitted {
		if m.config.CheckBatch(pending.batch) != nil {
			inadmissible = append(inadmissible, pending)
		}
	}
	m.admitBatches(deferred)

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
