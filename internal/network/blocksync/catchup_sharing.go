package blocksync

import (
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The chunks of a block are served from memory until the tip is retainedHeightCount above it.
const retainedHeightCount = 2

// joinGroup announces a catch-up of several blocks until it has ended, and reports whether the members have had time to answer.
func (c *catchUp) joinGroup(tip types.Height) bool {
	group, target, now := c.shared.group, c.local.getTarget(), c.config.Loop.GetMonotonicTime()
	if isMember := now < group.own.catchUpEndTime; target > tip+maxStreamedLag || (isMember && target > tip) {
		group.announceCatchUp(tip)
	} else if isMember && len(c.slots) == 0 {
		c.shared.forgetStalls()
	}
	return now >= group.readyTime
}

// fetchSharedBlock starts the download of height if it is large or other validators of this site need it too, and reports whether it did.
func (c *catchUp) fetchSharedBlock(height types.Height, maxBytes int64) bool {
	key, now := objectKey{kind: sharedBlockObject, index: uint64(height)}, c.config.Loop.GetMonotonicTime()
	if !c.shared.isEnabled() || c.failureCount > 0 || !c.shared.group.own.needsSoon(key, now) {
		return false
	}
	if c.recentBlockBytes <= chunkBytes && !slices.ContainsFunc(c.shared.group.listMembers(key), func(entry member) bool { return entry.membership.tip < height }) {
		return false
	}
	slot := &blockSlot{height: height}
	c.slots[height] = slot
	slot.shared = c.shared.startDownload(key, 0, maxBytes, func(chunks [][]byte, source *peer, err error) {
		var proven *provenBlock
		finish := func() {
			if c.slots[height] == slot && err == nil {
				slot.proven, slot.source, c.recentBlockBytes = proven, source, max(slot.shared.objectBytes, c.recentBlockBytes/2)
			} else if c.slots[height] == slot {
				delete(c.slots, height)
			}
			c.advanceSync()
		}
		if err != nil {
			finish()
			return
		}
		c.config.Loop.RunInBackground(func() { proven, err = c.local.verifyBlockObject(chunks, height) }, func() {
			if err != nil {
				c.shared.rejectObject(slot.shared, err)
			}
			finish()
		})
	})
	return true
}

// stopSharedDownloads leaves the links to a snapshot.
func (c *catchUp) stopSharedDownloads() {
	maps.DeleteFunc(c.slots, func(_ types.Height, slot *blockSlot) bool { return slot.shared != nil && !slot.shared.isComplete() })
	c.shared.removeDownloads(func(object *sharedDownload) bool { return object.key.kind == sharedBlockObject && !object.isComplete() })
}

func (c *catchUp) forgetSharedBlocks(tip types.Height) {
	c.shared.removeDownloads(func(object *sharedDownload) bool {
		height := types.Height(object.key.index)
		return object.key.kind == sharedBlockObject && height <= tip && (!object.isComplete() || height+retainedHeightCount <= tip)
	})
}
