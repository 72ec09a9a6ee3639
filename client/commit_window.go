package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// defaultWindowWork applies until a node names its window, and to nodes that name none.
	defaultWindowWork = 1 << 16
	// minWindowWork and maxWindowWork bound what a node's claim can do.
	minWindowWork, maxWindowWork = 1 << 8, 1 << 32
	// windowClaimLifetime is how much older than the latest claim that of another node may be, and still count.
	windowClaimLifetime = 2 * time.Second
	// loadMemory is how long a full window or a late receipt shows that the chain has a queue of the firm's batches.
	loadMemory = 10 * time.Second
	// A firm that has sent at least minCreditWork when the chain stalls may add that much. Its credit lasts until creditLifetime after the stall.
	minCreditWork  = 1 << 10
	creditLifetime = 20 * time.Second
)

// commitWindow bounds the work of one firm's rows between their reference check and their results, by the windows that the
// entry nodes name. It also follows the firm's receipts, which tell a queue from a node that withholds batches.
type commitWindow struct {
	// sentWork is that of the batches which rely on an attempt. After the limit has fallen, signed batches wait too.
	activeWork, sentWork atomic.Int64

	mutex    sync.Mutex
	claims   map[*node]windowClaim
	limit    types.Work
	progress receiptProgress
	// credit, unless it is 0, bounds limit until creditEndTime.
	credit        types.Work
	creditEndTime time.Time
}

type windowClaim struct {
	work        types.Work
	receiveTime time.Time
}

// receiptProgress describes the latest receipts of a firm.
type receiptProgress struct {
	// receiptTime is when one last arrived, and latestSendTime the latest at which a batch with receipts was sent.
	receiptTime, latestSendTime time.Time
	// fullTime is when the window last held rows back, and lateTime when a receipt was last late.
	fullTime, lateTime time.Time
	// meanDelay is a moving average of the time from signing, or from the end of a stall of the chain, to the receipt.
	meanDelay time.Duration
}

// isOverloaded reports whether the firm offers more than its window takes.
func (p receiptProgress) isOverloaded() bool { return time.Since(p.fullTime) < windowClaimLifetime }

// recordClaim sets the limit by the highest recent claim. A false high one only gets batches refused by the other nodes,
// while a false low one would throttle the firm. A quarter is added, so that a node has batches to admit at each commit.
func (w *commitWindow) recordClaim(n *node, work types.Work) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	w.claims[n], w.limit = windowClaim{work: min(work, maxWindowWork), receiveTime: now}, minWindowWork
	for source, claim := range w.claims {
		if now.Sub(claim.receiveTime) > windowClaimLifetime {
			delete(w.claims, source)
		} else {
			w.limit = max(w.limit, claim.work+claim.work/4)
		}
	}
}

// isFarBelowOtherClaims reports whether work is under half of what most of at least three nodes have lately claimed.
// A node shrinks its window when its own commits or batches are late, and one false claim cannot move that majority.
func (w *commitWindow) isFarBelowOtherClaims(work types.Work) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	higherCount := 0
	for _, claim := range w.claims {
		if claim.work/2 > work {
			higherCount++
		}
	}
	return higherCount >= 2 && 2*higherCount > len(w.claims)
}

func (w *commitWindow) getLimit() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.credit > 0 && time.Now().Before(w.creditEndTime) {
		return int64(min(w.limit, w.credit))
	}
	return int64(w.limit)
}

// recordChainStall keeps the backlog of a stall in the client. Nodes of release 0.5.0 would admit all of it, and fill their uplinks with it.
// See journal/bugs/backlog-floods-nodes-of-previous-release.md.
func (w *commitWindow) recordChainStall() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !time.Now().Before(w.creditEndTime) {
		w.credit = 0
		if sentWork := types.Work(w.sentWork.Load()); sentWork >= minCreditWork {
			w.credit = sentWork + minCreditWork
		}
	}
	w.creditEndTime = time.Now().Add(creditLifetime)
}

// addCredit follows the timely receipt of work, so the credit can double in each round trip of a batch.
func (w *commitWindow) addCredit(work int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.credit > 0 {
		w.credit += types.Work(work)
	}
}

// selectFittingBatches returns the first of due that the window can take.
func (w *commitWindow) selectFittingBatches(due []*outgoingBatch) []*outgoingBatch {
	if len(due) == 0 {
		return nil
	}
	count, freeWork := 0, w.getLimit()-w.sentWork.Load()
	if freeWork <= 0 {
		w.recordFull()
	}
	for ; count < len(due) && freeWork > 0; count++ {
		freeWork -= due[count].work
	}
	return due[:count]
}

func (w *commitWindow) recordFull() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.progress.fullTime = time.Now()
}

func (w *commitWindow) recordReceipt(sendTime time.Time, delay time.Duration, isLate bool) {
	const inverseWeight = 16
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.progress.meanDelay += (delay - w.progress.meanDelay) / inverseWeight; isLate {
		w.progress.lateTime = time.Now()
	}
	if w.progress.receiptTime = time.Now(); sendTime.After(w.progress.latestSendTime) {
		w.progress.latestSendTime = sendTime
	}
}

func (w *commitWindow) getProgress() receiptProgress {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.progress
}

// releaseWork frees the part of the commit window that entries hold. It is idempotent.
func releaseWork(entries ...*entry) {
	for _, e := range entries {
		e.queue.commits.activeWork.Add(-e.work)
		e.work = 0
	}
}
