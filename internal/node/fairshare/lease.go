package fairshare

import "time"

// Resource is something that callers hold.
type Resource uint8

// The resources.
const (
	// Memory is in bytes.
	Memory Resource = iota
	Connections
	ResourceCount
)

// String returns the resource's name.
func (r Resource) String() string { return [ResourceCount]string{"memory", "connections"}[r] }

const (
	// evictionSampleCount bounds the leases that are compared to choose one for eviction.
	evictionSampleCount = 64
	// stalledWeight makes a lease that waits for its client this much more likely to be evicted.
	stalledWeight = 8
)

// Lease is an amount of a resource that one call or connection holds. If the resource runs out, leases of the
// tenant that holds most are evicted, so a tenant is never refused because of one that holds more.
type Lease struct {
	account  *Account
	resource Resource
	evict    func()
	amount   int64
	// isStalled says that the holder waits for its client and not for the node, since changeTime.
	isStalled  bool
	changeTime time.Time
	isEnded    bool
}

// NewLease returns an empty lease. If it is evicted, it ends, and evict is called once, without any lock.
// evict must make the holder free the resource soon.
func (a *Account) NewLease(resource Resource, evict func()) *Lease {
	a.arbiter.mutex.Lock()
	defer a.arbiter.mutex.Unlock()
	lease := &Lease{account: a, resource: resource, evict: evict, changeTime: time.Now()}
	if a.useCount++; a.parent.leases[resource] == nil {
		a.parent.leases[resource] = map[*Lease]struct{}{}
	}
	a.parent.leases[resource][lease] = struct{}{}
	return lease
}

// Grow adds amount, which may be negative, and evicts leases until the capacities hold. It returns false if the
// lease has ended, which may be by this call.
func (l *Lease) Grow(amount int64) bool {
	arbiter := l.account.arbiter
	var evicted []*Lease
	arbiter.mutex.Lock()
	if !l.isEnded {
		l.addAmount(amount)
	}
	for !l.isEnded {
		victim := l.findVictim()
		if victim == nil {
			break
		}
		victim.end()
		evicted = append(evicted, victim)
	}
	isHeld := !l.isEnded
	arbiter.mutex.Unlock()
	for _, victim := range evicted {
		victim.evict()
	}
	return isHeld
}

// SetStalled says whether the holder waits for its client from now on.
func (l *Lease) SetStalled(isStalled bool) {
	l.account.arbiter.mutex.Lock()
	defer l.account.arbiter.mutex.Unlock()
	l.isStalled, l.changeTime = isStalled, time.Now()
}

// Release ends the lease, unless it has ended.
func (l *Lease) Release() {
	l.account.arbiter.mutex.Lock()
	defer l.account.arbiter.mutex.Unlock()
	if !l.isEnded {
		l.end()
	}
}

func (l *Lease) addAmount(amount int64) {
	l.amount += amount
	for account := l.account; account != nil; account = account.parent {
		account.held[l.resource] += amount
	}
}

func (l *Lease) end() {
	l.addAmount(-l.amount)
	l.isEnded = true
	delete(l.account.parent.leases[l.resource], l)
	l.account.endUse()
}

// findVictim returns the lease to evict after l has grown, or nil if the capacities hold.
func (l *Lease) findVictim() *Lease {
	arbiter, tenant := l.account.arbiter, l.account.getTenant()
	if !tenant.isAnonymous || tenant.held[l.resource] <= arbiter.config.AnonymousCapacities[l.resource] {
		if arbiter.root.held[l.resource] <= arbiter.config.Capacities[l.resource] {
			return nil
		}
		tenant = arbiter.root.findLargestChild(l.resource)
	}
	address, now := tenant.findLargestChild(l.resource), time.Now()
	victim, highestScore, sampleCount := l, -1.0, 0
	for candidate := range address.leases[l.resource] {
		if score := candidate.getEvictionScore(now); score > highestScore {
			victim, highestScore = candidate, score
		}
		if sampleCount++; sampleCount == evictionSampleCount {
			break
		}
	}
	// A client that is overloaded by its own calls loses the new one, not one that is about to be answered.
	// Anonymous callers at one address may be strangers, so there the new one wins.
	if address == l.account.parent && !tenant.isAnonymous && !victim.isStalled {
		return l
	}
	return victim
}

// getEvictionScore counts all that the connection holds, so that it gains nothing by splitting that into small leases.
func (l *Lease) getEvictionScore(now time.Time) float64 {
	score := float64(l.account.held[l.resource]) * float64(now.Sub(l.changeTime)+1)
	if l.isStalled {
		return stalledWeight * score
	}
	return score
}

func (a *Account) findLargestChild(resource Resource) (largest *Account) {
	for _, child := range a.children {
		if largest == nil || child.held[resource] > largest.held[resource] {
			largest = child
		}
	}
	return largest
}
