// Package ratelimit has the token bucket behind every rate limit of a node. It reads no clock, so the
// deterministic components can use it.
package ratelimit

import "time"

// Bucket is a token bucket that can go into debt. It measures tokens by the time in which they are
// refilled, so the caller chooses the rate and the burst. Times are monotonic and not negative. The zero
// value is full.
type Bucket struct {
	fullTime time.Duration
}

// GetRefillTime returns how long after now the bucket is full again.
func (b *Bucket) GetRefillTime(now time.Duration) time.Duration { return max(0, b.fullTime-now) }

// GetDelay returns how long after now at most burst is spent.
func (b *Bucket) GetDelay(now, burst time.Duration) time.Duration {
	return max(0, b.GetRefillTime(now)-burst)
}

// Spend takes cost from the bucket. A negative cost is a refund.
func (b *Bucket) Spend(now, cost time.Duration) { b.fullTime = max(b.fullTime, now) + cost }

// TrySpend takes cost unless more than burst is spent already, and reports whether it did.
func (b *Bucket) TrySpend(now, cost, burst time.Duration) bool {
	if b.GetDelay(now, burst) > 0 {
		return false
	}
	b.Spend(now, cost)
	return true
}

// GetCost returns the time in which count tokens are refilled at countPerSecond.
func GetCost[T int | int64 | float64](count, countPerSecond T) time.Duration {
	return time.Duration(float64(count) / float64(countPerSecond) * float64(time.Second))
}
