// Package admission bounds the work that each firm has in the network through one entry node. It has no clock, goroutine
// or I/O, and is deterministic. See journal/admission-window.md.
//
// A batch is reserved before its first check, which charges only its connection. Once verified it is queued for its firm,
// admitted when the firm's window has space, and released when it commits or is dropped.
package admission

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// queueWindowCount windows can be queued for a share: the first by any source, and the second in equal parts.
	queueWindowCount = 2
	// heldBlockCount full blocks bound the admitted and queued work of all shares, and half of that one share.
	heldBlockCount = 4
	// adminDivisor divides a firm's window to give that of its admin actions.
	adminDivisor = 8
)

// Gate holds the windows and queues of one entry node. It is not safe for concurrent use.
type Gate struct {
	window window
	// latestTime is that of the last call with a time.
	commitTime, latestTime time.Duration
	// shares is in the order of creation, and sharesByKey indexes it.
	shares                []*share
	sharesByKey           map[shareKey]*share
	reservedWork          map[reservationKey]types.Work
	heldWork, maxHeldWork types.Work
	admitted              map[types.Hash]admittedBatch
	newlyAdmitted         []*types.Batch
	// hasBacklog says that a batch has waited for its window since the last commit.
	hasBacklog bool
}

type reservationKey struct {
	shareKey
	connection string
}

type admittedBatch struct {
	share         *share
	work          types.Work
	admissionTime time.Duration
}

// NewGate returns the gate of the entry node self. now and all later times are those of one monotonic clock.
func NewGate(now time.Duration, self crypto.Ed25519PublicKey, parameters *types.Parameters) *Gate {
	g := &Gate{
		window: window{self: self, headroomFraction: 1}, commitTime: now, latestTime: now, sharesByKey: map[shareKey]*share{},
		reservedWork: map[reservationKey]types.Work{}, admitted: map[types.Hash]admittedBatch{},
	}
	g.setParameters(parameters)
	return g
}

func (g *Gate) setParameters(parameters *types.Parameters) {
	g.window.interval, g.maxHeldWork = parameters.GetBlockInterval(), heldBlockCount*max(parameters.MaxBlockWork, types.DefaultMaxBlockWork)
}

func (g *Gate) getLimit(key shareKey) types.Work {
	if key.isAdmin {
		return max(g.window.getFirmSize(key.firm, 0)/adminDivisor, minWindow)
	}
	return g.window.getLocalSize(key.firm, g.getFirmSize(key.firm))
}

func (g *Gate) getFirmSize(firm types.FirmID) types.Work {
	return g.window.getFirmSize(firm, g.latestTime-g.commitTime)
}

// hasSpace reports whether batch can be queued after precedingWork of the same connection.
func (g *Gate) hasSpace(batch *types.Batch, connection string, precedingWork types.Work) bool {
	key := getShareKey(batch)
	own, limit := g.sharesByKey[key], g.getLimit(key)
	if own == nil {
		own = new(share)
	}
	// excessWork is the part of precedingWork that the window cannot take.
	excessWork := min(precedingWork, max(own.admittedWork+precedingWork, limit)-limit)
	queuedWork, sourceWork := own.queuedWork+excessWork, own.getSourceWork(getSourceName(batch, connection))+excessWork
	isBelowEqualPart := sourceWork*types.Work(max(len(own.sources), own.previousSourceCount, 1)) < limit
	return (queuedWork < limit || (isBelowEqualPart && queuedWork < queueWindowCount*limit)) &&
		ratelimit.FitsFairShare(0, int(own.admittedWork+own.queuedWork+precedingWork), int(g.heldWork+precedingWork), int(g.maxHeldWork))
}

// ReserveBatch reports whether an unverified batch is worth checking. If so, its work counts against connection, and
// against nobody else, until CancelReservation.
func (g *Gate) ReserveBatch(batch *types.Batch, connection string) bool {
	key := reservationKey{getShareKey(batch), connection}
	if !g.hasSpace(batch, connection, g.reservedWork[key]) {
		return false
	}
	g.reservedWork[key] += batch.GetWork()
	return true
}

// CancelReservation undoes one successful ReserveBatch.
func (g *Gate) CancelReservation(batch *types.Batch, connection string) {
	key := reservationKey{getShareKey(batch), connection}
	if g.reservedWork[key] -= batch.GetWork(); g.reservedWork[key] == 0 {
		delete(g.reservedWork, key)
	}
}

// EnqueueBatch charges a verified and authorized batch, which the gate must not hold yet, to its firm. It returns false if
// the queue is full.
func (g *Gate) EnqueueBatch(now time.Duration, batch *types.Batch, connection string) bool {
	if g.latestTime = now; !g.hasSpace(batch, connection, 0) {
		return false
	}
	key := getShareKey(batch)
	own := g.sharesByKey[key]
	if own == nil {
		own = &share{key: key, sourcesByName: map[string]*source{}}
		g.sharesByKey[key], g.shares = own, append(g.shares, own)
	}
	own.pushBatch(batch, getSourceName(batch, connection))
	g.heldWork += batch.GetWork()
	g.fillWindow(now, own)
	return true
}

func (g *Gate) fillWindow(now time.Duration, own *share) {
	for limit := g.getLimit(own.key); own.queuedWork > 0 && own.admittedWork < limit; {
		batch := own.popNextBatch()
		own.admittedWork += batch.GetWork()
		g.admitted[batch.ID], g.newlyAdmitted = admittedBatch{own, batch.GetWork(), now}, append(g.newlyAdmitted, batch)
	}
	g.hasBacklog = g.hasBacklog || own.queuedWork > 0
}

// TakeAdmittedBatches returns the batches that were admitted since its last call. The caller sends them to the network.
func (g *Gate) TakeAdmittedBatches() (batches []*types.Batch) {
	batches, g.newlyAdmitted = g.newlyAdmitted, nil
	return batches
}

// ReleaseBatch frees the work of the batch with id, if it is admitted.
func (g *Gate) ReleaseBatch(now time.Duration, id types.Hash) {
	if released, isAdmitted := g.removeAdmittedBatch(id); isAdmitted {
		g.latestTime = now
		g.fillWindow(now, released.share)
	}
}

func (g *Gate) removeAdmittedBatch(id types.Hash) (admittedBatch, bool) {
	removed, isAdmitted := g.admitted[id]
	if isAdmitted {
		delete(g.admitted, id)
		removed.share.admittedWork -= removed.work
		g.heldWork -= removed.work
	}
	return removed, isAdmitted
}

// Commit describes a committed block.
type Commit struct {
	Block *types.Block
	// Executed is ledger.Results.GetBatches: the batches of Block in order, without those that only repeat.
	Executed []*types.Batch
	// Parameters are those of the next height.
	Parameters *types.Parameters
	// QuorumDelay is the result of transport.GetQuorumDelay.
	QuorumDelay time.Duration
	// AreLinksSlow is the result of broadcast.Service.AreLinksSlow.
	AreLinksSlow bool
	// WasHeightLight is the result of mempool.Mempool.WasHeightLight.
	WasHeightLight bool
}

// HandleCommit releases the admitted batches of a block, adapts the windows and refills them. It returns the released
// batches, and the queued ones that no longer fit. Heights may be skipped; the caller then releases their batches.
func (g *Gate) HandleCommit(now time.Duration, commit Commit) (committed, refused []*types.Batch) {
	var committedAge, remainingAge meanAge
	for _, batch := range commit.Executed {
		if released, isAdmitted := g.removeAdmittedBatch(batch.ID); isAdmitted {
			committed = append(committed, batch)
			committedAge.addBatch(now, released)
		}
	}
	for _, remaining := range g.admitted {
		remainingAge.addBatch(now, remaining)
	}
	g.setParameters(commit.Parameters)
	g.window.quorumDelay, g.window.areLinksSlow = commit.QuorumDelay, commit.AreLinksSlow
	g.window.addBlock(newBlockSample(&commit, now-g.commitTime), max(committedAge.getMean(), remainingAge.getMean()), g.hasBacklog)
	g.commitTime, g.latestTime, g.hasBacklog = now, now, false
	for _, own := range g.shares {
		own.previousSourceCount = len(own.sources)
		g.fillWindow(now, own)
		keptWork := queueWindowCount * g.getLimit(own.key)
		for batch := own.popExcessBatch(keptWork); batch != nil; batch = own.popExcessBatch(keptWork) {
			g.heldWork, refused = g.heldWork-batch.GetWork(), append(refused, batch)
		}
		if own.admittedWork == 0 {
			delete(g.sharesByKey, own.key)
		}
	}
	g.shares = slices.DeleteFunc(g.shares, func(own *share) bool { return own.admittedWork == 0 })
	return committed, refused
}

// newBlockSample leaves out repeated batches, so that an entry node cannot take a firm's window by bundling them again.
func newBlockSample(commit *Commit, duration time.Duration) blockSample {
	sample, executed := blockSample{duration: duration, isLight: commit.WasHeightLight && !commit.AreLinksSlow, workByRoute: map[route]types.Work{}}, commit.Executed
	for _, slice := range commit.Block.Slices {
		for _, bundle := range slice.Bundles {
			var work types.Work
			for _, batch := range bundle.Batches {
				if len(executed) > 0 && executed[0].ID == batch.ID {
					work, executed = work+batch.GetWork(), executed[1:]
				}
			}
			if sample.work += work; work > 0 {
				sample.workByRoute[route{bundle.GetFirm(), bundle.EntryNode}] += work
			}
		}
	}
	return sample
}

// meanAge is the mean time since admission, weighted by work. Its sum is an integer, and so independent of the order.
type meanAge struct {
	work             types.Work
	workMilliseconds int64
}

func (m *meanAge) addBatch(now time.Duration, batch admittedBatch) {
	m.work += batch.work
	m.workMilliseconds += int64(batch.work) * (now - batch.admissionTime).Milliseconds()
}

func (m *meanAge) getMean() time.Duration {
	if m.work < minWindow {
		return 0
	}
	return time.Duration(m.workMilliseconds/int64(m.work)) * time.Millisecond
}

// Usage is the window of a firm's batches other than admin actions.
type Usage struct {
	// LimitWork is the window for all entry nodes together, so AdmittedWork includes the part that is left to the others.
	LimitWork, AdmittedWork, QueuedWork types.Work
}

// GetUsage returns the window of firm.
func (g *Gate) GetUsage(firm types.FirmID) Usage {
	size := g.getFirmSize(firm)
	usage := Usage{LimitWork: size, AdmittedWork: size - g.window.getLocalSize(firm, size)}
	if own := g.sharesByKey[shareKey{firm: firm}]; own != nil {
		usage.AdmittedWork, usage.QueuedWork = usage.AdmittedWork+own.admittedWork, own.queuedWork
	}
	return usage
}

// GetTotalUsage returns the size of the busiest firm's window, and the work that this gate holds for all firms.
func (g *Gate) GetTotalUsage() Usage {
	usage := Usage{LimitWork: g.window.getBusiestSize()}
	for _, own := range g.shares {
		usage.AdmittedWork, usage.QueuedWork = usage.AdmittedWork+own.admittedWork, usage.QueuedWork+own.queuedWork
	}
	return usage
}

// IsCongested reports whether recent commits were late, so that other work should yield to payments.
func (g *Gate) IsCongested() bool { return g.window.isCongested() }

// GetTargetDelay returns the time from admission to commit above which the windows shrink.
func (g *Gate) GetTargetDelay() time.Duration { return g.window.getTargetDelay() }
