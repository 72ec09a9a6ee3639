package blocksync

import (
	"maps"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Validators that return together need the same blocks. So each asks its parent in one relay tree for a large block, and waits
// if the parent is still downloading it. A block then enters a returning machine or site once. See journal/returning-validators.md.
const (
	relayPollInterval = 100 * time.Millisecond
	// maxRelayWait bounds how long one peer can hold up the block after the tip, in sum, until this node has caught up.
	maxRelayWait = 4 * time.Second
	// A downloaded block is served as it arrived until the tip is relayedHeightCount above it, because the store encodes it differently.
	relayedHeightCount = 2
)

// isRelaying reports whether the missing blocks are many and large enough to load their sources.
func (c *catchUp) isRelaying() bool {
	return c.recentBlockBytes > chunkBytes && c.local.getTarget() > c.local.getTip()+maxStreamedLag
}

// findRelay returns the parent to ask for height, or nil.
func (c *catchUp) findRelay(height types.Height) *peer {
	if c.config.GetParent == nil || !c.isRelaying() {
		return nil
	}
	id := c.config.GetParent(height)
	if !c.config.Network.IsConnected(id) {
		return nil
	}
	if parent := c.peers.getPeer(id); parent != nil && parent.isReliable(c.config.Loop.GetMonotonicTime()) && c.relayWaits[id] < maxRelayWait {
		return parent
	}
	return nil
}

// waitForRelay frees slot after relayPollInterval, because its source does not have the block yet.
func (c *catchUp) waitForRelay(slot *blockSlot) {
	source := slot.download.source
	if slot.height == c.local.getTip()+1 {
		c.relayWaits[source.id] += relayPollInterval
	}
	if source != c.findRelay(slot.height) {
		c.peers.recordFailure(source, errPending)
	}
	c.config.Loop.PostAfter(relayPollInterval, func() {
		if c.slots[slot.height] == slot {
			delete(c.slots, slot.height)
			c.advanceSync()
		}
	})
}

// answerFromDownloads returns the response to request if this node has just downloaded that block or may soon do so, and otherwise nil.
func (c *catchUp) answerFromDownloads(request *chunkRequest) *chunkResponse {
	height, tip := types.Height(request.key.index), c.config.Store.GetTip()
	if request.key.kind != blockObject || request.isBackground() {
		return nil
	}
	response := &chunkResponse{downloadID: request.downloadID, chunkIndex: request.chunkIndex}
	if held := c.relayed[height]; held != nil && int64(request.chunkIndex) < int64(len(held.chunks)) {
		response.objectBytes, response.data = held.objectBytes, held.chunks[request.chunkIndex]
		return response
	}
	if height > tip && height <= tip+2*maxCatchUpWindow && !c.isSuspended() {
		response.data = []byte{pendingMarker}
		return response
	}
	return nil
}

func (c *catchUp) forgetRelayedBlocks(tip types.Height) {
	maps.DeleteFunc(c.relayed, func(height types.Height, _ *download) bool { return height+relayedHeightCount <= tip })
	if tip >= c.local.getTarget() {
		clear(c.relayWaits)
	}
}

// recordBlockSize halves recentBlockBytes at most, because the last block before an outage may be unusually small.
func (c *catchUp) recordBlockSize(committed *types.Block) {
	byteCount := int64(1)
	for _, slice := range committed.Slices {
		byteCount += int64(len(slice.Bytes))
	}
	c.recentBlockBytes = max(byteCount, c.recentBlockBytes/2)
}
