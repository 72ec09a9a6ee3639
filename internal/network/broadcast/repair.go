package broadcast

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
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
	if missing.lastTarget != (transport.PeerID{}) && s.getNow() < missing.requestTime+lostRequestTimeout && !s.isSilentParent(missing.lastTarget) {
		if !s.repairs.TrySpend(s.getNow(), s.puller.meanBundleBytes, ratelimit.BlockRepair) {
			return false
		}
		missing.paidBytes += s.puller.meanBundleBytes
	}
	missing.lastTarget, missing.requestTime = target, s.getNow()
	return true
}

// isSilentParent reports whether peer is a parent that relays nothing while other trees do, and so has no answer in its queue either.
func (s *Service) isSilentParent(peer transport.PeerID) (isSilent bool) {
	for tree, parent := range s.config.Overlay.GetTopology().Parents {
		if parent == peer {
			if isSilent = s.isParentSilent(overlay.Tree(tree)); !isSilent {
				break
			}
		}
	}
	return isSilent && s.getNow() < s.lastVerifiedTime+silenceTime
}

// TrySpendRepair reports whether the budget pays for byteCount that no block waits for, and charges it. It does not use the loop.
func (s *Service) TrySpendRepair(byteCount int) bool {
	return s.repairs.TrySpend(s.getNow(), byteCount, ratelimit.BundleRepair)
}
