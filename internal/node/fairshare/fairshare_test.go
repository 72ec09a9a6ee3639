package fairshare

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var (
	busyFirm, quietFirm = Tenant{Name: "busy"}, Tenant{Name: "quiet"}
	anonymous           = Tenant{Name: "anonymous", IsAnonymous: true}
)

// leaseLog takes leases of an arbiter with 100 bytes, 40 for an anonymous tenant, and records the evictions.
type leaseLog struct {
	*Arbiter
	evicted []string
}

func newLeaseLog() *leaseLog {
	return &leaseLog{Arbiter: New(Config{Capacities: [ResourceCount]int64{Memory: 100}, AnonymousCapacities: [ResourceCount]int64{Memory: 40}})}
}

// takeLease lets a second pass first, so that leases differ in age.
func (l *leaseLog) takeLease(name string, tenant Tenant, address string, amount int64) *Lease {
	time.Sleep(time.Second)
	account := l.OpenAccount(tenant, address, name)
	defer account.Close()
	lease := account.NewLease(Memory, func() { l.evicted = append(l.evicted, name) })
	lease.Grow(amount)
	return lease
}

func (l *leaseLog) expectEvicted(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(l.evicted, expected) {
		t.Errorf("evicted %v, expected %v", l.evicted, expected)
	}
	l.evicted = nil
}

func TestBusyFirmBorrowsAllMemoryUntilAnotherNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newLeaseLog()
		leases := []*Lease{log.takeLease("old", busyFirm, "a", 50), log.takeLease("new", busyFirm, "a", 50)}
		log.expectEvicted(t)
		leases = append(leases, log.takeLease("excess", busyFirm, "a", 1))
		log.expectEvicted(t, "excess")
		leases = append(leases, log.takeLease("quiet", quietFirm, "a", 10))
		log.expectEvicted(t, "old")
		if leases[0].Grow(1) || !leases[1].Grow(1) {
			t.Error("Grow must fail exactly for the evicted lease")
		}
		for _, lease := range leases {
			lease.Release()
		}
		if log.root.held[Memory] != 0 || len(log.root.children["busy"].children) != 0 {
			t.Errorf("%d bytes and the accounts %v remain", log.root.held[Memory], log.root.children["busy"].children)
		}
	})
}

func TestStalledLeaseGivesWayToItsOwnFirm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newLeaseLog()
		log.takeLease("working", busyFirm, "a", 50)
		log.takeLease("stalled", busyFirm, "a", 50).SetStalled(true)
		log.takeLease("new", busyFirm, "a", 10)
		log.expectEvicted(t, "stalled")
	})
}

func TestAnonymousCallersShareASmallAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newLeaseLog()
		log.takeLease("other address", anonymous, "b", 10)
		for index := range 6 {
			log.takeLease(fmt.Sprint(index), anonymous, "a", 5)
		}
		log.takeLease("largest and newest", anonymous, "a", 10)
		log.expectEvicted(t, "0", "1")
	})
}

func TestManySmallLeasesOfOneConnectionGiveWayToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newLeaseLog()
		log.takeLease("other connection", anonymous, "a", 5)
		for range 36 {
			log.takeLease("streams", anonymous, "a", 1)
		}
		log.expectEvicted(t, "streams")
	})
}

// runLoad keeps workerCount turns of turnTime waiting on each account, and returns a function that ends it.
func runLoad(t *testing.T, accounts []*Account, workerCount int, turnTime time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	for index := range workerCount * len(accounts) {
		workers.Go(func() {
			for ctx.Err() == nil {
				if turn, err := accounts[index%len(accounts)].WaitForTurn(ctx, 0, turnTime, false); err == nil {
					time.Sleep(turnTime)
					turn.End(0)
				}
			}
		})
	}
	return func() { cancel(); workers.Wait() }
}

func openAccounts(arbiter *Arbiter, tenant Tenant, address string, count int) (accounts []*Account) {
	for index := range count {
		accounts = append(accounts, arbiter.OpenAccount(tenant, address, fmt.Sprint(index)))
	}
	return accounts
}

func expectWorkTime(t *testing.T, arbiter *Arbiter, tenant Tenant, expected time.Duration) {
	t.Helper()
	usages := arbiter.GetUsages()
	actual := usages[slices.IndexFunc(usages, func(usage Usage) bool { return usage.Tenant == tenant.Name })].WorkTimes[0]
	if actual < expected*95/100 || actual > expected*105/100 {
		t.Errorf("tenant %s worked for %v, expected %v", tenant.Name, actual, expected)
	}
}

func TestTenantsGetEqualTimeWhateverTheirCallsAndConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		arbiter := New(Config{Lanes: []LaneConfig{{SlotCount: 4, AnonymousSlotCount: 1}}})
		defer runLoad(t, openAccounts(arbiter, busyFirm, "a", 50), 4, 50*time.Millisecond)()
		time.Sleep(10 * time.Second)
		expectWorkTime(t, arbiter, busyFirm, 40*time.Second)
		defer runLoad(t, openAccounts(arbiter, quietFirm, "a", 1), 8, 5*time.Millisecond)()
		defer runLoad(t, openAccounts(arbiter, anonymous, "a", 50), 1, 10*time.Millisecond)()
		time.Sleep(20 * time.Second)
		expectWorkTime(t, arbiter, anonymous, 20*time.Second)
		expectWorkTime(t, arbiter, quietFirm, 30*time.Second)
	})
}

func TestQuietCallerWaitsForAtMostOneTurn(t *testing.T) {
	const turnTime = 100 * time.Millisecond
	for name, testCase := range map[string]struct {
		tenant  Tenant
		address string
		maxWait time.Duration
	}{"firm": {quietFirm, "a", 0}, "other address": {anonymous, "b", turnTime}, "other connection": {anonymous, "a", turnTime}} {
		synctest.Test(t, func(t *testing.T) {
			arbiter := New(Config{Lanes: []LaneConfig{{SlotCount: 1, AnonymousSlotCount: 1, SpareSlotCount: 1}}})
			defer runLoad(t, openAccounts(arbiter, anonymous, "a", 128), 1, turnTime)()
			account := arbiter.OpenAccount(testCase.tenant, testCase.address, "quiet")
			for range 100 {
				time.Sleep(333 * time.Millisecond)
				startTime := time.Now()
				turn, _ := account.WaitForTurn(t.Context(), 0, time.Millisecond, false)
				if turn.End(0); time.Since(startTime) > testCase.maxWait {
					t.Errorf("%s: waited for %v, expected at most %v", name, time.Since(startTime), testCase.maxWait)
				}
			}
		})
	}
}

func TestRestsBoundTheRateOfALane(t *testing.T) {
	const turnCount, turnTime, outsideCost = 1000, 100 * time.Microsecond, 200 * time.Microsecond
	for isCongested, expectedTime := range map[bool]time.Duration{false: 4*turnTime + outsideCost, true: 6*turnTime + 3*outsideCost} {
		synctest.Test(t, func(t *testing.T) {
			config := Config{Lanes: []LaneConfig{{SlotCount: 1, IdleFactor: 3, CongestedIdleFactor: 2}}, IsCongested: func() bool { return isCongested }}
			account, startTime := New(config).OpenAccount(busyFirm, "a", "1"), time.Now()
			for range turnCount + 1 {
				turn, _ := account.WaitForTurn(t.Context(), 0, 0, false)
				time.Sleep(turnTime)
				turn.End(outsideCost)
			}
			if elapsed, expected := time.Since(startTime), turnCount*expectedTime; elapsed < expected || elapsed > expected+minRestTime {
				t.Errorf("%d turns took %v with isCongested = %t, expected %v", turnCount, elapsed, isCongested, expected)
			}
		})
	}
}

func TestCongestedLanesShareOneBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const idleFactor, turnTime, duration = 16, time.Millisecond, 10 * time.Second
		lane := LaneConfig{SlotCount: 1, SpareSlotCount: 2, CongestedIdleFactor: idleFactor}
		arbiter := New(Config{Lanes: []LaneConfig{lane, lane}, IsCongested: func() bool { return true }})
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var turnCounts [6]int
		var callers sync.WaitGroup
		for index := range turnCounts {
			callers.Go(func() {
				for account := arbiter.OpenAccount(Tenant{Name: string(rune('a' + index))}, "a", "1"); ctx.Err() == nil; turnCounts[index]++ {
					if turn, err := account.WaitForTurn(ctx, Lane(index%2), 0, false); err == nil {
						time.Sleep(turnTime)
						turn.End(0)
					}
				}
			})
		}
		callers.Wait()
		expected := int(duration / idleFactor / turnTime / time.Duration(len(turnCounts)))
		if slices.Min(turnCounts[:]) < expected*9/10 || slices.Max(turnCounts[:]) > expected*11/10 {
			t.Errorf("turn counts = %v, expected about %d each", turnCounts, expected)
		}
	})
}

func TestCongestedRestOfALongTurnIsBounded(t *testing.T) {
	for turnTime, expected := range map[time.Duration]time.Duration{50 * time.Millisecond: maxCongestedRestTime, time.Second: longTurnIdleFactor * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			config := Config{Lanes: []LaneConfig{{SlotCount: 1, CongestedIdleFactor: 16}}, IsCongested: func() bool { return true }}
			account := New(config).OpenAccount(busyFirm, "a", "1")
			turn, _ := account.WaitForTurn(t.Context(), 0, 0, false)
			time.Sleep(turnTime)
			turn.End(0)
			endTime := time.Now()
			if _, _ = account.WaitForTurn(t.Context(), 0, 0, false); time.Since(endTime) != expected {
				t.Errorf("the rest after a turn of %v was %v, expected %v", turnTime, time.Since(endTime), expected)
			}
		})
	}
}

func TestTimedOutTurnLeavesNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		arbiter := New(Config{Lanes: []LaneConfig{{SlotCount: 2, AddressSlotCount: 1}}})
		accounts := openAccounts(arbiter, busyFirm, "a", 2)
		turn, _ := accounts[0].WaitForTurn(t.Context(), 0, 0, false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := accounts[1].WaitForTurn(ctx, 0, 0, false); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error of a second turn of one address = %v, expected the timeout", err)
		}
		accounts[0].Close()
		accounts[1].Close()
		turn.End(0)
		if root := &arbiter.root.flows[0]; root.runningCount != 0 || root.isBacklogged() || len(arbiter.root.children["busy"].children) != 0 {
			t.Errorf("the root has %d running turns and the backlog %v", root.runningCount, root.backlogged)
		}
	})
}
