package archive

import (
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	maxCachedFrames = 64
	// maxCachedFrameBytes bounds the blocks and results in a frameCache, unless it holds a single frame.
	maxCachedFrameBytes = 64 << 20
)

type cachedFrame struct {
	segment, heights store.Range
	entries          []*entry
}

// frameCache holds the most recently used frames. It is safe for concurrent use.
type frameCache struct {
	mutex sync.Mutex
	// frames starts with the most recently used one.
	frames []*cachedFrame
}

// findFrame returns the frame that contains height, or nil.
func (c *frameCache) findFrame(height types.Height) *cachedFrame {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, frame := range c.frames {
		if frame.heights.Contains(height) {
			c.frames = slices.Insert(slices.Delete(c.frames, index, index+1), 0, frame)
			return frame
		}
	}
	return nil
}

func (c *frameCache) addFrame(added *cachedFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.frames = slices.Insert(slices.DeleteFunc(c.frames, func(frame *cachedFrame) bool { return frame.heights == added.heights }), 0, added)
	byteCount := 0
	for index, frame := range c.frames {
		for _, archived := range frame.entries {
			byteCount += len(archived.encodedBlock) + len(archived.Results)
		}
		if index == maxCachedFrames || (index > 0 && byteCount > maxCachedFrameBytes) {
			c.frames = slices.Delete(c.frames, index, len(c.frames))
			return
		}
	}
}

func (c *frameCache) removeFrames() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.frames = nil
}
