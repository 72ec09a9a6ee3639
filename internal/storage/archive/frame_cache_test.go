package archive

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestInterleavedReadsFetchEachFrameOnce(t *testing.T) {
	bucket := newFaultyBucket()
	n := createArchivedNode(t, bucket)
	reader := NewReader(t.Context(), bucket, n.ChainID, n.LightClient)
	for range 2 {
		for _, height := range []types.Height{1, 11, 21, 31} {
			_, err := reader.ReadCommitted(height)
			requireNoError(t, err)
		}
		bucket.failureIndex.Store(1)
	}
}

func TestFrameCacheKeepsTheNewestFramesWithinItsLimits(t *testing.T) {
	const lastHeight = 2 * maxCachedFrames
	for frameBytes, expectedCount := range map[int]int{1: maxCachedFrames, maxCachedFrameBytes / 4: 4, maxCachedFrameBytes + 1: 1} {
		var cache frameCache
		entries := []*entry{{encodedBlock: make([]byte, frameBytes)}}
		for height := types.Height(1); height <= lastHeight; height++ {
			cache.addFrame(&cachedFrame{heights: store.Range{First: height, Last: height}, entries: entries})
		}
		if len(cache.frames) != expectedCount || cache.findFrame(lastHeight) == nil {
			t.Errorf("the cache holds %d frames of %d bytes, expected the newest %d", len(cache.frames), frameBytes, expectedCount)
		}
	}
}
