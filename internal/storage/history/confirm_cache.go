package history

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxCachedConfirms bounds the confirm certificates in memory, of about 200 bytes each.
const maxCachedConfirms = 1024

// ConfirmCache owns the confirm certificates that a node holds in memory. Consensus and the API share one.
// It is safe for concurrent use, and never blocks on I/O.
type ConfirmCache struct {
	mutex         sync.Mutex
	certificates  *simplelru.LRU[types.Height, *types.Aggregate]
	highestHeight types.Height
}

// NewConfirmCache returns an empty cache.
func NewConfirmCache() *ConfirmCache {
	return &ConfirmCache{certificates: newLRU[*types.Aggregate](maxCachedConfirms)}
}

// Add keeps the first verified certificate of a height, so that clients see one and verify it once.
func (c *ConfirmCache) Add(height types.Height, certificate types.Aggregate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isCached := c.certificates.Get(height); !isCached {
		c.certificates.Add(height, &certificate)
		c.highestHeight = max(c.highestHeight, height)
	}
}

// Find returns the certificate of height, or nil. The caller must not modify it.
func (c *ConfirmCache) Find(height types.Height) *types.Aggregate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	certificate, _ := c.certificates.Get(height)
	return certificate
}

func (c *ConfirmCache) getHighestHeight() types.Height {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.highestHeight
}
