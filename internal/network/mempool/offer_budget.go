package mempool

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxSmallOfferBytes is what a bucket refills between two passes, so the debt of a small bundle blocks no pass.
const maxSmallOfferBytes = int(limits.OfferBytesPerSecond * secondPassDelay / time.Second)

// maxQueuedOfferBytes exceeds what an honest validator offers at once. Offers have their own memory, so no backlog displaces them.
const maxQueuedOfferBytes = types.MaxBundleBytes + 256<<10

// offerBudget limits the bytes that one validator offers. A bucket goes into debt by its last bundle, for many seconds if that is
// large, so small bundles have their own. The size alone selects the bucket, so the voter and the proposer select the same.
type offerBudget struct {
	small, large ratelimit.Bucket
}

func (b *offerBudget) selectBucket(byteCount int) *ratelimit.Bucket {
	if byteCount <= maxSmallOfferBytes {
		return &b.small
	}
	return &b.large
}

func (b *offerBudget) isFull(now time.Duration) bool {
	return b.small.GetRefillTime(now) == 0 && b.large.GetRefillTime(now) == 0
}

// selectVoterBucket returns the bucket of budget that pays for this node's offer of byteCount. Before types.Protocol5 a proposer
// may have one bucket for all sizes. It would drop a small offer after a large one, and be reported for it.
func (m *Mempool) selectVoterBucket(budget *offerBudget, byteCount int) *ratelimit.Bucket {
	if m.view.Protocol < types.Protocol5 {
		return &budget.large
	}
	return budget.selectBucket(byteCount)
}

// hasOfferBudget reports whether this node can still offer a bundle of byteCount.
func (m *Mempool) hasOfferBudget(byteCount int) bool {
	return m.selectVoterBucket(&m.audit.budget, byteCount).GetDelay(m.getNow(), limits.OfferBurst) == 0
}

// spendOfferBudget charges an offer of byteCount by this node to budget, unless that is exhausted.
func (m *Mempool) spendOfferBudget(budget *offerBudget, byteCount int) bool {
	return m.selectVoterBucket(budget, byteCount).TrySpend(m.getNow(), ratelimit.GetCost(byteCount, limits.OfferBytesPerSecond), limits.OfferBurst)
}

// spendAcceptedOfferBudget charges an offer of byteCount to sender, unless its budget is exhausted.
func (m *Mempool) spendAcceptedOfferBudget(sender *source, byteCount int) bool {
	cost, burst := ratelimit.GetCost(byteCount, limits.AcceptedOfferBytesPerSecond), limits.AcceptedOfferBurst
	// The last bundle that sender has charged can have any size, and can arrive before one that fitted its burst.
	if byteCount > maxSmallOfferBytes && cost <= burst {
		burst += ratelimit.GetCost(types.MaxBundleBytes, limits.AcceptedOfferBytesPerSecond)
	}
	return sender.offerBudget.selectBucket(byteCount).TrySpend(m.getNow(), cost, burst)
}
