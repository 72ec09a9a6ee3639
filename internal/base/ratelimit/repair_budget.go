package ratelimit

import (
	"sync"
	"time"
)

const (
	// Repairs earn 1/repairDivisor of the useful bytes, and floorBytesPerSecond without any.
	repairDivisor       = 8
	floorBytesPerSecond = 32 << 10
	// A budget can save minRepairBytes, or half of the useful bytes of a second.
	minRepairBytes = 256 << 10
)

// Urgency says how much of a RepairBudget a repair may use.
type Urgency int

const (
	// BlockRepair is for the data of a block that is being decided. It can use all of the budget.
	BlockRepair Urgency = iota
	// BundleRepair is for a bundle that no block has named. It leaves half.
	BundleRepair
)

// RepairBudget bounds the bytes that one node's timeouts send or fetch a second time. A timeout cannot tell a faulty peer from
// a queue, to which a copy only adds. So a copy is paid for in advance, and refunded if it arrives first. The zero value is a
// full budget. It is safe for concurrent use, and its times are those of one monotonic clock.
type RepairBudget struct {
	mutex      sync.Mutex
	spentBytes int
	// usefulBytes is the sum since periodStartTime, and lastUsefulBytes that of the second before.
	usefulBytes, lastUsefulBytes int
	periodStartTime, refillTime  time.Duration
}

func (b *RepairBudget) advanceTime(now time.Duration) {
	if refillBytes := int((now - b.refillTime).Seconds() * floorBytesPerSecond); refillBytes > 0 {
		b.spentBytes, b.refillTime = max(b.spentBytes-refillBytes, 0), now
	}
	if elapsed := now - b.periodStartTime; elapsed >= time.Second {
		b.lastUsefulBytes, b.usefulBytes, b.periodStartTime = int(float64(b.usefulBytes)/elapsed.Seconds()), 0, now
		b.spentBytes = min(b.spentBytes, b.getCapacity())
	}
}

func (b *RepairBudget) getCapacity() int {
	return max(minRepairBytes, max(b.usefulBytes, b.lastUsefulBytes)/2)
}

// AddUsefulBytes records byteCount that were sent or received for the first time.
func (b *RepairBudget) AddUsefulBytes(now time.Duration, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceTime(now)
	b.usefulBytes, b.spentBytes = b.usefulBytes+byteCount, max(b.spentBytes-byteCount/repairDivisor, 0)
}

// TrySpend reports whether a repair of byteCount may start, and charges it. One above the limit of urgency needs a full budget.
func (b *RepairBudget) TrySpend(now time.Duration, byteCount int, urgency Urgency) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceTime(now)
	limit := b.getCapacity() >> urgency
	spentBytes := b.spentBytes + min(byteCount, limit)
	if spentBytes <= limit {
		b.spentBytes = spentBytes
	}
	return spentBytes <= limit
}

// Refund returns the byteCount of a repair that has arrived before the earlier attempts.
func (b *RepairBudget) Refund(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentBytes = max(b.spentBytes-byteCount, 0)
}
