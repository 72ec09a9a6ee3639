package blocksync

import "github.com/zuvaro-exchange-union/zuvaro/types"

// adoptCommittedProtocol reports whether the block at stopHeight, which would end protocol 1, may be applied. A quorum on
// a release without protocol 2 may have passed that stop, so the block waits for a certificate of its next context.
func (s *Syncer) adoptCommittedProtocol(stopHeight types.Height) bool {
	slot, nextSlot := s.catchUp.slots[stopHeight], s.catchUp.slots[stopHeight+1]
	switch {
	case slot == nil || slot.proven == nil || s.catchUp.isApplying:
		return false
	case slot.proven.confirm != nil:
		s.config.AdoptProtocol(slot.proven.commit.NextContext)
	case nextSlot != nil && nextSlot.proven != nil:
		s.config.AdoptProtocol(nextSlot.proven.commit.Header.Context)
	default:
		return false
	}
	return true
}
