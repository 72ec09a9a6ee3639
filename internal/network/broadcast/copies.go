package broadcast

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// A peer is sent maxCopyBurst copies of one bundle or part at once, and then one every copyInterval. An answer can be lost
// any number of times, so there is no last copy.
const (
	maxCopyBurst = 3
	copyInterval = maxRetryDelay
)

// copyBudgets has an element for each peer that has pulled one bundle or part.
type copyBudgets []copyBudget

type copyBudget struct {
	// peerPrefix is the start of the peer's key, which keeps an element much smaller than a bundle.
	peerPrefix uint64
	bucket     ratelimit.Bucket
}

// spendCopy calls trySend if peer may have a further copy, and charges it if that returns true.
func (b *copyBudgets) spendCopy(peer transport.PeerID, now time.Duration, trySend func() bool) {
	budget := copyBudget{peerPrefix: binary.BigEndian.Uint64(peer[:])}
	index := slices.IndexFunc(*b, func(other copyBudget) bool { return other.peerPrefix == budget.peerPrefix })
	if index >= 0 {
		if bucket := &(*b)[index].bucket; bucket.GetDelay(now, (maxCopyBurst-1)*copyInterval) == 0 && trySend() {
			bucket.Spend(now, copyInterval)
		}
	} else if trySend() {
		budget.bucket.Spend(now, copyInterval)
		*b = append(*b, budget)
	}
}
