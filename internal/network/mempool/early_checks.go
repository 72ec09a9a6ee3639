package mempool

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// IsChecking reports whether this node is checking any slice, or any bundle of the mempool.
func (m *Mempool) IsChecking() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.meter.activeCount > 0
}

// HandleEarlyChecks reports that bundles of a slice were checked for duration before it arrived. The budget counts that time,
// because a full block would not leave it idle.
func (m *Mempool) HandleEarlyChecks(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.meter.busyTime += duration
	m.meter.jobTime += duration
}

// GetBudget returns the cost of a full block of this round.
func (m *Mempool) GetBudget() types.Work {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getBudget()
}
