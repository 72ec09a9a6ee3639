// Package fairshare divides a node's memory, connections and work time between the callers of its API. Each is
// split first between tenants, then between a tenant's addresses, and work time also between an address's
// connections. What nobody else needs goes to whoever asks. See journal/api-shares.md.
package fairshare

import (
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
)

// Tenant is a firm, an auditor, or a class of callers without a credential. The set of tenants must be bounded.
type Tenant struct {
	Name        string
	IsAnonymous bool
}

// Config holds the capacities of an Arbiter.
type Config struct {
	// Capacities bounds each Resource for all tenants, and AnonymousCapacities for each anonymous one.
	Capacities, AnonymousCapacities [ResourceCount]int64
	Lanes                           []LaneConfig
	// IsCongested, if set, enables LaneConfig.CongestedIdleFactor. It must not block.
	IsCongested func() bool
}

// Arbiter holds the accounts of all callers. It is safe for concurrent use, as are its accounts.
type Arbiter struct {
	config    Config
	startTime time.Time

	mutex sync.Mutex
	root  *Account
}

// Account is a node of the tree of callers: the root, a tenant, an address or a connection.
type Account struct {
	arbiter  *Arbiter
	parent   *Account
	name     string
	children map[string]*Account
	// useCount counts the children, and at a connection also its openers, leases and turns.
	useCount int
	held     [ResourceCount]int64
	flows    []flow
	// leases is set at an address.
	leases [ResourceCount]map[*Lease]struct{}

	// The remaining fields are used at a tenant.
	isAnonymous bool
	refusals    ratelimit.Bucket
}

// New returns an arbiter without accounts.
func New(config Config) *Arbiter {
	arbiter := &Arbiter{config: config, startTime: time.Now()}
	arbiter.root = &Account{arbiter: arbiter, flows: make([]flow, len(config.Lanes))}
	return arbiter
}

// OpenAccount returns the account of tenant on a connection from address. The caller must close it.
func (a *Arbiter) OpenAccount(tenant Tenant, address, connection string) *Account {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	tenantAccount := a.root.getChild(tenant.Name)
	tenantAccount.isAnonymous = tenant.IsAnonymous
	account := tenantAccount.getChild(address).getChild(connection)
	account.useCount++
	return account
}

func (a *Account) getChild(name string) *Account {
	if a.children[name] == nil {
		if a.children == nil {
			a.children = map[string]*Account{}
		}
		a.children[name] = &Account{arbiter: a.arbiter, parent: a, name: name, flows: make([]flow, len(a.flows))}
		a.useCount++
	}
	return a.children[name]
}

// Close ends the use that OpenAccount began. The account's leases and turns stay valid.
func (a *Account) Close() {
	a.arbiter.mutex.Lock()
	defer a.arbiter.mutex.Unlock()
	a.endUse()
}

// endUse deletes the accounts that have become unused. A tenant stays, with its totals.
func (a *Account) endUse() {
	if a.useCount--; a.useCount == 0 && a.parent != a.arbiter.root {
		delete(a.parent.children, a.name)
		a.parent.endUse()
	}
}

func (a *Account) getTenant() *Account { return a.parent.parent }

// ChargeRefusal charges the tenant the time that a refused call has cost the node, and returns the tenant's debt.
// The debt falls as time passes.
func (a *Account) ChargeRefusal(cost, maxDebt time.Duration) (debt time.Duration) {
	a.arbiter.mutex.Lock()
	defer a.arbiter.mutex.Unlock()
	now, bucket := time.Since(a.arbiter.startTime), &a.getTenant().refusals
	bucket.TrySpend(now, cost, maxDebt)
	return bucket.GetRefillTime(now)
}

// Usage is what one tenant holds and has used.
type Usage struct {
	Tenant string
	Held   [ResourceCount]int64
	// WorkTimes has the time for which the tenant has occupied slots of each lane.
	WorkTimes []time.Duration
}

// GetUsages returns the usage of every tenant that has had an account, in no order.
func (a *Arbiter) GetUsages() (usages []Usage) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, tenant := range a.root.children {
		usage := Usage{Tenant: tenant.name, Held: tenant.held}
		for lane := range tenant.flows {
			usage.WorkTimes = append(usage.WorkTimes, tenant.flows[lane].workTime)
		}
		usages = append(usages, usage)
	}
	return usages
}
