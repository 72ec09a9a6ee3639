package ratelimit

import (
	"testing"
	"time"
)

func spendAll(budget *RepairBudget, now time.Duration, urgency Urgency) (byteCount int) {
	for budget.TrySpend(now, 1<<10, urgency) {
		byteCount += 1 << 10
	}
	return byteCount
}

func TestRepairBudgetIsRefilledByTimeUsefulBytesAndRefunds(t *testing.T) {
	var budget RepairBudget
	expectBytes := func(now time.Duration, urgency Urgency, expected int) {
		t.Helper()
		if byteCount := spendAll(&budget, now, urgency); byteCount != expected {
			t.Errorf("%d bytes were spent at %v with urgency %d, expected %d", byteCount, now, urgency, expected)
		}
	}
	expectBytes(0, BundleRepair, minRepairBytes/2)
	expectBytes(0, BlockRepair, minRepairBytes/2)
	expectBytes(time.Second, BundleRepair, 0)
	expectBytes(time.Second, BlockRepair, floorBytesPerSecond)
	budget.AddUsefulBytes(time.Second, repairDivisor<<10)
	budget.Refund(2 << 10)
	expectBytes(time.Second, BlockRepair, 3<<10)
	budget.AddUsefulBytes(time.Minute, 100*minRepairBytes)
	expectBytes(time.Minute, BlockRepair, 50*minRepairBytes)
}

func TestRepairAboveTheCapacityNeedsAFullBudget(t *testing.T) {
	var budget RepairBudget
	if !budget.TrySpend(0, 10*minRepairBytes, BundleRepair) || budget.TrySpend(time.Second, 10*minRepairBytes, BundleRepair) {
		t.Error("expected the first large repair to start, and the second to wait")
	}
	if byteCount := spendAll(&budget, time.Second, BlockRepair); byteCount < minRepairBytes/2 {
		t.Errorf("%d bytes are left for blocks, expected at least %d", byteCount, minRepairBytes/2)
	}
}
