package evidencenet

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// environment is what every part of the Service uses: the dependencies, the pool with the position of
// the chain, timers and peers.
type environment struct {
	config Config
	scheme types.Scheme
	// anchor is that of the light client. It does not repeat the signature checks of epoch proofs for each file.
	anchor  *verify.Anchor
	logger  *slog.Logger
	metrics *metrics
	intake  intake
	floods  floodLog
	// random and peerOrder belong to the loop.
	random    *rand.Rand
	peerOrder peerOrder

	// mutex guards the pool and the position, which consensus reads. No I/O or pairing happens under it.
	mutex   sync.Mutex
	pool    *evidence.Pool
	current chainPosition
}

// chainPosition is the replicated state for deciding one height. Nobody modifies section.
type chainPosition struct {
	registry *evidence.Registry
	section  *evidence.Section
	// preview is the evidence that this node has announced for its own block of round 0. Once
	// hasSelected is set, that block is built.
	preview     []types.Evidence
	hasSelected bool
}

// getSection returns the empty section of the next block, for reading only.
func (e *environment) getSection() *evidence.Section {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.refreshLocked().section
}

// refreshLocked follows the replicated state, and prunes the pool when it has moved.
func (e *environment) refreshLocked() chainPosition {
	for {
		view := e.config.State.GetView()
		if e.current.section != nil && e.current.section.GetView().GetHeight() == view.GetHeight() {
			return e.current
		}
		// The registry belongs to view only if no commit fell between the two reads.
		if registry := e.config.State.GetEvidenceRegistry(); e.config.State.GetView().GetHeight() == view.GetHeight() {
			e.current = chainPosition{registry: registry, section: registry.BeginSection(view)}
			e.pool.Prune(e.current.section)
		}
	}
}

// withPool calls function with the pool and the empty section of the next block, under the mutex.
func (e *environment) withPool(function func(*evidence.Pool, *evidence.Section)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	function(e.pool, e.refreshLocked().section)
}

// scaleDelay shortens delay in proportion to a block interval below fullDelayInterval, because an offense has 20 heights at any interval.
func (e *environment) scaleDelay(delay time.Duration) time.Duration {
	const fullDelayInterval = 200 * time.Millisecond
	return time.Duration(float64(delay) * min(1, float64(e.config.State.GetView().Parameters.GetBlockInterval())/float64(fullDelayInterval)))
}

// timer is a task that is scheduled at most once at a time.
type timer struct{ isScheduled bool }

func (e *environment) startTimer(state *timer, delay time.Duration, task func()) {
	if state.isScheduled {
		return
	}
	state.isScheduled = true
	e.config.Loop.PostAfter(delay, func() {
		state.isScheduled = false
		task()
	})
}

// reportDiskError logs a failure. The service goes on from memory: consensus never waits for its files.
func (e *environment) reportDiskError(operation string, err error) {
	if err != nil {
		e.metrics.diskErrors.Inc()
		e.logger.Error("evidence storage failed", "operation", operation, "error", err)
	}
}

func (e *environment) isNew(claim *evidence.Claim) (isNew bool) {
	e.withPool(func(pool *evidence.Pool, section *evidence.Section) { isNew = pool.IsNew(section, claim) })
	return isNew
}

func (e *environment) listPoolEntries() (entries []*evidence.PoolEntry) {
	e.withPool(func(pool *evidence.Pool, _ *evidence.Section) { entries = slices.Clone(pool.GetEntries()) })
	return entries
}

func (e *environment) chargeBytes(peer transport.PeerID, byteCount int) bool {
	return e.intake.chargeBytes(peer, e.config.Loop.GetMonotonicTime(), byteCount)
}

// sendReply sends message at peer's expense.
func (e *environment) sendReply(message *Message, peer transport.PeerID) {
	if e.chargeBytes(peer, 0) {
		e.chargeBytes(peer, e.sendMessage(message, peer))
	}
}

// sendMessage returns the size of the encoded message.
func (e *environment) sendMessage(message *Message, peers ...transport.PeerID) int {
	payload := message.Encode()
	for _, peer := range peers {
		if peer != e.config.Self {
			e.config.Network.Send(peer, transport.Evidence, payload)
			e.metrics.sentBytes.Add(float64(len(payload)))
		}
	}
	return len(payload)
}

// reportDamage logs and counts stored bytes that had been synced and are now invalid.
func (e *environment) reportDamage(err error) {
	e.metrics.damage.Inc()
	e.logger.Error("evidence storage is damaged", "error", err)
}
