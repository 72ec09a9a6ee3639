package fairshare

import (
	"container/list"
	"context"
	"slices"
	"time"
)

const (
	// minRestTime is the shortest rest of a slot. Shorter ones add up, because a timer is not that precise.
	minRestTime = 2 * time.Millisecond
	// Congestion adds at most maxCongestedRestTime to a rest, or longTurnIdleFactor times the turn's cost if that is more. A turn on a
	// saturated node is often preempted, and its whole rest would exceed the timeout of the calls that wait.
	maxCongestedRestTime, longTurnIdleFactor = 250 * time.Millisecond, 4
)

// Lane is an index of Config.Lanes. Work in one lane never waits for that in another.
type Lane int

// LaneConfig bounds the work of one kind.
type LaneConfig struct {
	// SlotCount turns run at once, of which an anonymous tenant has at most AnonymousSlotCount. Unless it is 0,
	// AddressSlotCount bounds those of one address.
	SlotCount, AnonymousSlotCount, AddressSlotCount int
	// SpareSlotCount further slots go only to tenants that have none, which therefore need not wait for a long turn.
	SpareSlotCount int
	// A slot rests for IdleFactor times the duration of each turn.
	IdleFactor int
	// While Config.IsCongested holds, a slot rests for a further CongestedIdleFactor times the whole cost of each turn, for each
	// occupied slot of the lanes that have this factor. So they all share 1/CongestedIdleFactor of one core, whatever their number.
	CongestedIdleFactor int
	// A tenant starts no turn for TenantIdleFactor times the duration of its last one. Meanwhile others use the slot.
	TenantIdleFactor int
}

// flow is an account's state in one lane. Siblings are served by fair queueing in virtual time.
type flow struct {
	// service is the work time received. It is raised to the parent's clock when a backlog starts, so idle time earns nothing.
	service, clock time.Duration
	workTime       time.Duration
	runningCount   int
	// backlogged has the children with waiting turns, and waiting the turns of a connection.
	backlogged []*Account
	waiting    list.List
	// restDebt is the rest that a tenant owes, below minRestTime.
	restDebt time.Duration
	// idleCount turns of a tenant have ended within their TenantIdleFactor.
	idleCount int
}

func (f *flow) isBacklogged() bool { return len(f.backlogged) > 0 || f.waiting.Len() > 0 }

// Turn is the use of one slot.
type Turn struct {
	account   *Account
	lane      Lane
	estimate  time.Duration
	element   *list.Element
	granted   chan struct{}
	startTime time.Time
}

// WaitForTurn waits for a slot of lane, or returns the cause of ctx. estimate is charged before the work, so that
// short work passes long work. A continuation goes before the connection's other turns.
func (a *Account) WaitForTurn(ctx context.Context, lane Lane, estimate time.Duration, isContinuation bool) (*Turn, error) {
	turn := &Turn{account: a, lane: lane, estimate: estimate, granted: make(chan struct{})}
	a.arbiter.mutex.Lock()
	a.useCount++
	turn.enqueue(isContinuation)
	a.arbiter.grantTurns(lane)
	a.arbiter.mutex.Unlock()
	select {
	case <-turn.granted:
	case <-ctx.Done():
		if turn.cancel() {
			return nil, context.Cause(ctx)
		}
	}
	turn.startTime = time.Now()
	return turn, nil
}

// cancel reports whether the turn was still waiting.
func (t *Turn) cancel() bool {
	t.account.arbiter.mutex.Lock()
	defer t.account.arbiter.mutex.Unlock()
	if t.element == nil {
		return false
	}
	t.dequeue()
	t.account.endUse()
	return true
}

func (t *Turn) enqueue(isContinuation bool) {
	for account := t.account; account.parent != nil; account = account.parent {
		own, parent := &account.flows[t.lane], &account.parent.flows[t.lane]
		if !slices.Contains(parent.backlogged, account) {
			own.service, parent.backlogged = max(own.service, parent.clock), append(parent.backlogged, account)
		}
	}
	if waiting := &t.account.flows[t.lane].waiting; isContinuation {
		t.element = waiting.PushFront(t)
	} else {
		t.element = waiting.PushBack(t)
	}
}

func (t *Turn) dequeue() {
	t.account.flows[t.lane].waiting.Remove(t.element)
	t.element = nil
	for account := t.account; account.parent != nil && !account.flows[t.lane].isBacklogged(); account = account.parent {
		parent := &account.parent.flows[t.lane]
		parent.backlogged = slices.DeleteFunc(parent.backlogged, func(child *Account) bool { return child == account })
	}
}

func (a *Arbiter) grantTurns(lane Lane) {
	for turn := a.root.findNextTurn(lane); turn != nil; turn = a.root.findNextTurn(lane) {
		turn.dequeue()
		for account := turn.account; account != nil; account = account.parent {
			own := &account.flows[lane]
			if account.parent != nil {
				// The clock advances even if only new flows are served, so that these cannot starve an old one.
				// At half of the fair rate it does not overtake the backlog, which would then pass a new flow.
				parent := &account.parent.flows[lane]
				parent.clock = max(parent.clock+turn.estimate/time.Duration(2*len(parent.backlogged)+2), own.service)
			}
			own.runningCount, own.service = own.runningCount+1, own.service+turn.estimate
		}
		close(turn.granted)
	}
}

// findNextTurn returns the waiting turn below a that may start and would finish first in virtual time, or nil.
func (a *Account) findNextTurn(lane Lane) (next *Turn) {
	own := &a.flows[lane]
	if !a.canStartTurn(lane) {
		return nil
	}
	if first := own.waiting.Front(); first != nil {
		return first.Value.(*Turn) //nolint:forcetypeassert // The list holds only turns.
	}
	var earliestFinish time.Duration
	for _, child := range own.backlogged {
		if turn := child.findNextTurn(lane); turn != nil && (next == nil || child.flows[lane].service+turn.estimate < earliestFinish) {
			next, earliestFinish = turn, child.flows[lane].service+turn.estimate
		}
	}
	return next
}

func (a *Account) canStartTurn(lane Lane) bool {
	config, root, runningCount := &a.arbiter.config.Lanes[lane], a.arbiter.root, a.flows[lane].runningCount
	switch {
	case a == root:
		return runningCount < config.SlotCount+config.SpareSlotCount
	case a.flows[lane].idleCount > 0:
		return false
	case a.parent == root:
		return runningCount == 0 || (root.flows[lane].runningCount < config.SlotCount && (!a.isAnonymous || runningCount < config.AnonymousSlotCount))
	case a.parent.parent == root:
		return config.AddressSlotCount == 0 || runningCount < config.AddressSlotCount
	}
	return true
}

// End charges the turn's duration and outsideCost, which stands for work that is done outside the slot, such as sending
// bytes. The slot stays the tenant's while it rests for that cost, which bounds its rate.
func (t *Turn) End(outsideCost time.Duration) {
	arbiter, duration := t.account.arbiter, time.Since(t.startTime)
	restTime := outsideCost + duration*time.Duration(arbiter.config.Lanes[t.lane].IdleFactor)
	arbiter.mutex.Lock()
	defer arbiter.mutex.Unlock()
	if isCongested := arbiter.config.IsCongested; isCongested != nil && isCongested() {
		cost, factor := duration+outsideCost, arbiter.config.Lanes[t.lane].CongestedIdleFactor*arbiter.countYieldingTurns()
		restTime += min(cost*time.Duration(factor), max(maxCongestedRestTime, cost*longTurnIdleFactor))
	}
	for account := t.account; account != nil; account = account.parent {
		own := &account.flows[t.lane]
		own.service, own.workTime = own.service+max(0, duration+restTime-t.estimate), own.workTime+duration+restTime
	}
	tenant := &t.account.getTenant().flows[t.lane]
	if idleTime := duration * time.Duration(arbiter.config.Lanes[t.lane].TenantIdleFactor); idleTime > 0 {
		tenant.idleCount++
		time.AfterFunc(idleTime, func() {
			arbiter.mutex.Lock()
			defer arbiter.mutex.Unlock()
			tenant.idleCount--
			arbiter.grantTurns(t.lane)
		})
	}
	if tenant.restDebt += restTime; tenant.restDebt < minRestTime {
		t.freeSlot()
		return
	}
	time.AfterFunc(tenant.restDebt, func() {
		arbiter.mutex.Lock()
		defer arbiter.mutex.Unlock()
		t.freeSlot()
	})
	tenant.restDebt = 0
}

// countYieldingTurns returns the occupied slots of the lanes with a CongestedIdleFactor.
func (a *Arbiter) countYieldingTurns() (count int) {
	for lane, config := range a.config.Lanes {
		if config.CongestedIdleFactor > 0 {
			count += a.root.flows[lane].runningCount
		}
	}
	return count
}

func (t *Turn) freeSlot() {
	for account := t.account; account != nil; account = account.parent {
		account.flows[t.lane].runningCount--
	}
	t.account.endUse()
	t.account.arbiter.grantTurns(t.lane)
}
