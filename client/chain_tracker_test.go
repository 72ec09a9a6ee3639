package client

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOldBlocksDoNotEvictTheKnownProtocol(t *testing.T) {
	const latestHeight = 3 * maxCachedBlocks
	tracker := newChainTracker(nil, nil)
	for _, heights := range [][2]types.Height{{latestHeight, latestHeight}, {1, 2 * maxCachedBlocks}} {
		for height := heights[0]; height <= heights[1]; height++ {
			block := new(provenBlock)
			block.Header.Context = types.Context{Version: types.ContextVersion4, Height: height}
			tracker.addBlock(block)
		}
	}
	if !tracker.hasSeenProtocol4() || len(tracker.blocks) != maxCachedBlocks {
		t.Errorf("hasSeenProtocol4 = %t with %d blocks, expected true with %d", tracker.hasSeenProtocol4(), len(tracker.blocks), maxCachedBlocks)
	}
}
