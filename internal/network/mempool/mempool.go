// Package mempool holds bundles between their submission and their commit.
//
// An entry node keeps each submitted bundle until it is committed or inadmissible, and sends it to the roots of one tree
// of the overlay. Bundles of peers wait unverified. A root verifies only as many as it may relay, and a proposer as many
// as it may take, in weighted shares. No vote depends on the mempool. See journal/data-path-flow-control.md.
package mempool

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const retryAfter = 500 * time.Millisecond

// ErrOverloaded matches every *OverloadedError.
var ErrOverloaded = errors.New("mempool is overloaded")

// OverloadedError reports that a firm's share of the memory is full. The bundle was not stored.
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

// Ledger is the committed state. Its methods are thread-safe, and do not call the Mempool.
type Ledger interface {
	// CheckBundle reports why the next block cannot include a bundle. It returns chain.ErrBatchEarly only if a later one may.
	CheckBundle(*types.Bundle) error
	// FindBatch returns the position at which a batch was executed.
	FindBatch(id types.Hash) (types.Position, bool)
	// FindOpenDeadline returns the earliest deadline of a bundle that the next block's time must be below, or 0.
	FindOpenDeadline(*types.Bundle) types.Time
	GetFirmCount() int
}

// Config holds the dependencies and limits of a Mempool. A zero limit selects its default.
type Config struct {
	Loop      eventloop.Loop
	Network   transport.Network
	Self      transport.PeerID
	Overlay   *overlay.Overlay
	Broadcast *broadcast.Service
	Ledger    Ledger
	// View is that of the next height to decide.
	View *schedule.View
	// VerifyBundles is signatures.Verifier.VerifyBundles.
	VerifyBundles func([]*types.Bundle) (invalidIndexes []int)
	// OnOmission, if set, receives each committed block that omits a bundle which it owed. It must not call the Mempool.
	OnOmission func(*types.Header)
	// Machine sizes the jobs and the default limits.
	Machine limits.Machine
	// MaxSubmittedBytes and MaxReceivedBytes replace limits.SubmittedUnits and limits.ReceivedUnits.
	MaxSubmittedBytes, MaxReceivedBytes int
}

// Mempool is the bundle queue of one node. All methods are thread-safe and take effect before they return.
type Mempool struct {
	config Config

	mutex sync.Mutex
	view  *schedule.View
	round types.Round
	// isRoundOverdue says that the round began after its block was due.
	isRoundOverdue bool
	// hasPoolBacklog says that the last block has left more in the pool than it took.
	hasPoolBacklog bool
	// proposers holds the distinct proposers of this round and the next, and the probable ones of the next height's first two.
	proposers []transport.PeerID

	store      store
	inbox      inbox
	forwarder  forwarder
	pacer      pacer
	draft      draft
	space      blockSpace
	pulls      pullBudget
	weights    firmWeights
	meter      capacityMeter
	lag        lagDetector
	audit      audit
	statistics Statistics

	// longLeadEndHeight is the last height with a doubled lead.
	longLeadEndHeight types.Height
}

// New returns an empty Mempool that listens to config.Broadcast.
func New(config Config) *Mempool {
	m := &Mempool{config: config, view: config.View, proposers: listProposers(config.View, 0), store: newStore(), inbox: newInbox(), audit: newAudit()}
	m.space = m.newBlockSpace()
	m.resetPullBudget(0)
	config.Broadcast.SetListener(m)
	return m
}

func listProposers(view *schedule.View, round types.Round) (proposers []transport.PeerID) {
	for _, index := range []int{view.GetProposer(round), view.GetProposer(round + 1), view.PredictNextProposer(0), view.PredictNextProposer(1)} {
		if peer := view.Validators.GetValidator(index).NodeKey; !slices.Contains(proposers, peer) {
			proposers = append(proposers, peer)
		}
	}
	return proposers
}

func (m *Mempool) getNow() time.Duration { return m.config.Loop.GetMonotonicTime() }

func (m *Mempool) getBufferUnit() int {
	return m.config.Machine.GetBufferUnit(m.view.Parameters.MaxBlockBytes)
}

func (m *Mempool) getMaxSubmittedBytes() int {
	return cmp.Or(m.config.MaxSubmittedBytes, limits.SubmittedUnits*m.getBufferUnit())
}

func (m *Mempool) getMaxReceivedBytes() int {
	return cmp.Or(m.config.MaxReceivedBytes, limits.ReceivedUnits*m.getBufferUnit())
}

// timestamp is a monotonic time with the height that was being decided.
type timestamp struct {
	time   time.Duration
	height types.Height
}

func (m *Mempool) getTimestamp() timestamp { return timestamp{m.getNow(), m.view.GetHeight()} }

func (m *Mempool) isExpired(arrival timestamp) bool {
	return broadcast.IsExpired(m.getNow()-arrival.time, m.view.GetHeight()-arrival.height)
}

// EnterRound reports a new height or round. The height's block is due at the monotonic time dueAt.
func (m *Mempool) EnterRound(view *schedule.View, round types.Round, dueAt time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isNewHeight := view.GetHeight() != m.view.GetHeight()
	m.view, m.round, m.proposers = view, round, listProposers(view, round)
	m.isRoundOverdue = m.getNow() >= dueAt
	m.space = m.newBlockSpace()
	m.resetDraft()
	m.resetPullBudget(dueAt)
	if isNewHeight {
		m.removeObsoleteEntries()
		m.removeObsoleteItems()
		m.resendExpiredBundles()
		m.recheckRefusedOffers()
	}
	m.startAuditRound(dueAt)
	m.sendOverdueBundles()
	m.startVerification()
}

// HandleCommit measures and judges block. Call it after the Ledger has committed block, and before EnterRound. Heights may be skipped.
func (m *Mempool) HandleCommit(block *types.Block) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var cost types.Work
	byteCount := 0
	for _, slice := range block.Slices {
		byteCount += len(slice.Bytes)
		for _, bundle := range slice.Bundles {
			cost += getCost(bundle, &m.view.Parameters)
		}
	}
	m.updateLead()
	m.meter.addBlock(m.getNow(), cost, m.view.Parameters.GetBlockInterval(), m.config.Machine)
	m.updatePoolBacklog(byteCount)
	if m.lag.addCommit(m.getNow(), m.meter.lastBusyTime); m.lag.isLagging() {
		m.config.Overlay.ReportLag()
	}
	if m.config.OnOmission != nil && m.omitsOwedBundle(block, cost) {
		m.config.OnOmission(&block.Header)
	}
}

// HandleCommittedKeys implements broadcast.Listener.
func (m *Mempool) HandleCommittedKeys(keys []broadcast.Key) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, key := range keys {
		if committed := m.store.entries[key]; committed != nil {
			m.removeEntry(committed)
		}
		for len(m.inbox.items[key]) > 0 {
			m.inbox.removeItem(m.inbox.items[key][0])
		}
	}
	m.startVerification()
}
