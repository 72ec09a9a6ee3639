package ratelimit

import (
	"testing"
	"time"
)

func TestBucketAllowsItsBurstAndThenItsRate(t *testing.T) {
	var bucket Bucket
	cost, acceptedCount := GetCost(1, 10), 0
	// An idle hour saves up no more than the burst.
	for now := time.Hour; now <= time.Hour+10*time.Second; now += time.Millisecond {
		if bucket.TrySpend(now, cost, time.Second) {
			acceptedCount++
		}
	}
	if expected := 11 + 100; acceptedCount != expected {
		t.Errorf("accepted %d in 10 s, expected %d", acceptedCount, expected)
	}
}

func TestDebtDelaysAndARefundSavesNothingUp(t *testing.T) {
	var bucket Bucket
	bucket.Spend(time.Minute, 5*time.Second)
	if delay := bucket.GetDelay(time.Minute+time.Second, time.Second); delay != 3*time.Second {
		t.Errorf("delay is %v, expected 3s", delay)
	}
	bucket.Spend(time.Minute, -time.Hour)
	bucket.Spend(time.Minute, time.Second)
	if refillTime := bucket.GetRefillTime(time.Minute); refillTime != time.Second {
		t.Errorf("refill time is %v, expected 1s", refillTime)
	}
}
