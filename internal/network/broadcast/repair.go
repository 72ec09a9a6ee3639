package broadcast

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// lostRequestTimeout after its last request, a bundle is requested again whatever the budget, so no peer can hold it for longer.
const lostRequestTimeout = time.Second

// GetRepairBudget returns the budget that all repairs of this node share.
func (s *Service) GetRepairBudget() *ratelimit.RepairBudget { return &s.repairs }

func (s *Service) recordNewBundle(byteCount int) {
	s.repairs.AddUsefulBytes(s.getNow(), byteCount)
	s.puller.meanBundleBytes += (byteCount - s.puller.meanBundleBytes) / 8
}

// admitRequest reports whether target may be asked for missing. The answer to an earlier request may still be on its way.
func (s *Service) admitRequest(missing *missingBundle, target transport.PeerID) bool {
	paidBytes := 0
	if missing.lastTarget != (transport.PeerID{}) && s.getNow() < missing.requestTime+lostRequestTimeout {
		if paidBytes = s.puller.meanBundleBytes; !s.repairs.TrySpend(s.getNow(), paidBytes, ratelimit.BlockRepair) {
			return false
		}
	}
	missing.lastTarget, missing.requestTime, missing.paidBytes = target, s.getNow(), paidBytes
	return true
}

// TrySpendRepair reports whether the budget pays for byteCount that no block waits for, and charges it. It does not use the loop.
func (s *Service) TrySpendRepair(byteCount int) bool {
	return s.repairs.TrySpend(s.getNow(), byteCount, ratelimit.BundleRepair)
}
