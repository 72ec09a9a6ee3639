// Package bundler takes an entry node's checked batches through the admission gate and into the mempool, as signed and
// attested bundles. It keeps each batch until it commits or no block can include it, whether or not its caller still waits.
package bundler

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/admission"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Config holds the dependencies of a Bundler. All must be safe for concurrent use.
type Config struct {
	State   *chain.State
	History *history.History
	NodeKey *crypto.Ed25519PrivateKey
	// FetchAttestations is references.Service.FetchAttestations.
	FetchAttestations func(context.Context, types.FirmID, []*types.Batch) (references.Verdict, error)
	// SubmitBundle is mempool.Mempool.Submit.
	SubmitBundle func(*types.Bundle) error
	// GetQuorumDelay returns the time within which a quorum answers this node.
	GetQuorumDelay func() time.Duration
	// AreLinksSlow, if set, is broadcast.Service.AreLinksSlow.
	AreLinksSlow func() bool
	// WasHeightLight, if set, is mempool.Mempool.WasHeightLight.
	WasHeightLight func() bool
	// GetElapsedTime returns the time since its argument. It defaults to time.Since.
	GetElapsedTime func(time.Time) time.Duration
}

// Bundler is safe for concurrent use.
type Bundler struct {
	config    Config
	startTime time.Time
	// lifetime ends the workers.
	lifetime    context.Context
	stopWorkers context.CancelFunc
	workers     sync.WaitGroup
	isCongested atomic.Bool

	mutex      sync.Mutex
	gate       *admission.Gate
	commitTime time.Duration
	// tickets has the batches that the gate holds.
	tickets map[types.Hash]*Ticket
	firms   map[types.FirmID]*firmState
	// pooled has the tickets of each bundle in the mempool.
	pooled map[*types.Bundle][]*Ticket
	// deferred tickets are bundled again after the next commit.
	deferred []*Ticket
}

// New starts a Bundler, which the caller must close.
func New(config Config) *Bundler {
	if config.GetElapsedTime == nil {
		config.GetElapsedTime = time.Since
	}
	b := &Bundler{
		config: config, startTime: time.Now(), gate: admission.NewGate(0, config.NodeKey.GetPublicKey(), &config.State.GetView().Parameters),
		tickets: map[types.Hash]*Ticket{}, firms: map[types.FirmID]*firmState{}, pooled: map[*types.Bundle][]*Ticket{},
	}
	b.lifetime, b.stopWorkers = context.WithCancel(context.Background())
	height := config.History.GetHeight()
	b.workers.Go(func() { b.followCommits(height) })
	return b
}

// Close stops bundling.
func (b *Bundler) Close() {
	b.mutex.Lock()
	b.stopWorkers()
	b.mutex.Unlock()
	b.workers.Wait()
}

func (b *Bundler) getNow() time.Duration { return b.config.GetElapsedTime(b.startTime) }

func (b *Bundler) areLinksSlow() bool { return b.config.AreLinksSlow != nil && b.config.AreLinksSlow() }

// GetUsages returns the window of each of firms, and the gate's target delay.
func (b *Bundler) GetUsages(firms []types.FirmID) (usages []admission.Usage, targetDelay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, firm := range firms {
		usages = append(usages, b.gate.GetUsage(firm))
	}
	return usages, b.gate.GetTargetDelay()
}

// IsCongested is admission.Gate.IsCongested. It takes no lock.
func (b *Bundler) IsCongested() bool { return b.isCongested.Load() }

// GetTotalUsage is admission.Gate.GetTotalUsage.
func (b *Bundler) GetTotalUsage() admission.Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.gate.GetTotalUsage()
}

func (b *Bundler) followCommits(height types.Height) {
	for b.config.History.WaitForHeight(b.lifetime, height+1) == nil && b.lifetime.Err() == nil {
		firstHeight := height + 1
		for lastHeight := b.config.History.GetHeight(); height < lastHeight; height++ {
			if block := b.config.History.FindRecentBlock(height + 1); block != nil {
				b.handleCommit(block)
			}
		}
		b.recheckBundles(firstHeight)
	}
}

func (b *Bundler) handleCommit(block *history.Block) {
	commit := admission.Commit{
		Block: block.Block, Executed: block.Results.GetBatches(), Parameters: &b.config.State.GetView().Parameters, QuorumDelay: b.config.GetQuorumDelay(),
		AreLinksSlow: b.areLinksSlow(), WasHeightLight: b.config.WasHeightLight != nil && b.config.WasHeightLight(),
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.commitTime = b.getNow()
	committed, refused := b.gate.HandleCommit(b.commitTime, commit)
	b.isCongested.Store(b.gate.IsCongested())
	for _, batch := range committed {
		b.removeTicket(batch.ID) // The history wakes the callers.
	}
	for _, batch := range refused {
		b.dropTicket(b.tickets[batch.ID], ErrQueueFull)
	}
	b.scheduleAdmittedTickets()
}

// recheckBundles bundles again what remains of the bundles that the mempool drops after the commits from firstHeight on.
func (b *Bundler) recheckBundles(firstHeight types.Height) {
	b.mutex.Lock()
	maps.DeleteFunc(b.pooled, func(_ *types.Bundle, tickets []*Ticket) bool {
		return !slices.ContainsFunc(tickets, func(ticket *Ticket) bool { return ticket.isHeld })
	})
	bundles := slices.Collect(maps.Keys(b.pooled))
	b.mutex.Unlock()
	bundles = slices.DeleteFunc(bundles, func(bundle *types.Bundle) bool {
		// If the state is further, the mempool may have dropped the bundle at a height that this check did not see.
		return b.config.State.CheckBundle(bundle) == nil && (b.config.State.GetView().GetHeight() == firstHeight+1 || b.config.SubmitBundle(bundle) == nil)
	})
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, bundle := range bundles {
		b.scheduleTickets(b.pooled[bundle]...)
		delete(b.pooled, bundle)
	}
	b.scheduleTickets(b.deferred...)
	b.deferred = nil
}
