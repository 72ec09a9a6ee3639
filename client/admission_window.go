package client

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// minWindowRows is the window of an idle client: one job in its reference check and one in admission.
	// getIdleWindowRows lowers it on a chain with small blocks.
	minWindowRows = 2 * maxJobRows
	// targetAdmissionTime is the queueing delay that a backlog adds in the nodes, beyond that of minWindowRows.
	targetAdmissionTime = 500 * time.Millisecond
)

// admissionWindow keeps a backlog in the client, unchecked and unsigned, where it costs no work and cannot expire.
// It counts the rows that have started and that no entry node has admitted, and those with late receipts. A job starts
// while they are fewer than idleRowCount plus the rows admitted in about the last targetAdmissionTime, so the window
// doubles with each round trip until the nodes are saturated. See journal/saturation-scheduling.md.
type admissionWindow struct {
	// idleRowCount is constant.
	idleRowCount int

	mutex    sync.Mutex
	rowCount int
	// admittedRowCount decays exponentially, and was last updated at decayTime.
	admittedRowCount float64
	decayTime        time.Time
	waiters          []*windowWaiter
}

// getIdleWindowRows limits minWindowRows to the rows of two blocks of full batches. More batches would
// expire in a short reference window, and be checked and signed again at the cost of those that can execute.
func getIdleWindowRows(maxBlockSignatures uint64, maxBatch int) int {
	return int(min(minWindowRows, 2*maxBlockSignatures*uint64(maxBatch)))
}

type windowWaiter struct {
	rowCount int
	acquired chan struct{}
}

// tryAcquireRows adds rowCount rows if that needs no wait.
func (w *admissionWindow) tryAcquireRows(rowCount int) (isAcquired bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.wakeWaiters()
	if isAcquired = w.hasSpace(); isAcquired {
		w.rowCount += rowCount
	}
	return isAcquired
}

// acquireRows adds rowCount rows once the window has space, in order of arrival. It adds none if it returns an error.
func (w *admissionWindow) acquireRows(ctx context.Context, rowCount int) error {
	waiter := &windowWaiter{rowCount: rowCount, acquired: make(chan struct{})}
	w.mutex.Lock()
	w.waiters = append(w.waiters, waiter)
	w.wakeWaiters()
	w.mutex.Unlock()
	select {
	case <-waiter.acquired:
		return nil
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.Index(w.waiters, waiter)
	if index < 0 {
		return nil
	}
	w.waiters = slices.Delete(w.waiters, index, index+1)
	return context.Cause(ctx)
}

// addRows adds rowCount rows without waiting. A negative rowCount releases rows.
func (w *admissionWindow) addRows(rowCount int) {
	if rowCount == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.rowCount += rowCount
	w.wakeWaiters()
}

// recordAdmission widens the window by rowCount rows that an entry node has admitted.
func (w *admissionWindow) recordAdmission(rowCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.applyDecay()
	w.admittedRowCount += float64(rowCount)
}

// hasSpace, applyDecay and wakeWaiters require the mutex.
func (w *admissionWindow) hasSpace() bool { return w.rowCount < w.idleRowCount+int(w.admittedRowCount) }

func (w *admissionWindow) applyDecay() {
	now := time.Now()
	w.admittedRowCount *= math.Exp(-now.Sub(w.decayTime).Seconds() / targetAdmissionTime.Seconds())
	w.decayTime = now
}

func (w *admissionWindow) wakeWaiters() {
	w.applyDecay()
	for len(w.waiters) > 0 && w.hasSpace() {
		w.rowCount += w.waiters[0].rowCount
		close(w.waiters[0].acquired)
		w.waiters[0], w.waiters = nil, w.waiters[1:]
	}
}
