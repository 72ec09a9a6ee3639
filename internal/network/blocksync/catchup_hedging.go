package blocksync

import "time"

// The block after the tip holds up the whole window, and its source can have earned a long allowance by failing. So an overdue
// one is also requested from a second source, which is replaced after doubling delays. The first download goes on, because on
// a slow link it is the one that ends first.
const (
	minSecondSourceDelay = 1500 * time.Millisecond
	maxSecondSourceDelay = 8 * time.Second
)

// advanceSecondSource requests the block of slot, which follows the tip, again if that is due.
func (c *catchUp) advanceSecondSource(slot *blockSlot) {
	if slot == nil || slot.proven != nil || slot.isWaitingForSecondSource || !c.downloads.isActive(slot.download) {
		return
	}
	now, first := c.config.Loop.GetMonotonicTime(), slot.download
	if slot.secondSourceTime == 0 {
		slot.secondSourceDelay = min(max(minSecondSourceDelay, 2*c.recentDownloadTime), maxSecondSourceDelay) + first.getSlowStartTime()
		slot.secondSourceTime = first.startTime + slot.secondSourceDelay
	}
	if now >= slot.secondSourceTime {
		source := c.peers.selectPeer(func(candidate *peer) bool {
			return candidate != first.source && candidate.claimedTip >= slot.height && candidate.canDownload() &&
				(slot.second == nil || candidate != slot.second.source)
		})
		if slot.secondSourceTime = now + minBackoff; source != nil {
			c.downloads.abandonDownload(slot.second)
			slot.second = c.downloadBlock(slot, source, first.maxBytes)
			slot.secondSourceTime, slot.secondSourceDelay = now+slot.secondSourceDelay, 2*slot.secondSourceDelay
		}
	}
	slot.isWaitingForSecondSource = true
	c.config.Loop.PostAfter(slot.secondSourceTime-now, func() {
		slot.isWaitingForSecondSource = false
		c.advanceSync()
	})
}
