package history

import (
	"context"
	"fmt"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/zuvaro-exchange-union/zuvaro/internal/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	defaultCacheBytes = 32 << 20
	maxCachedBlocks   = 4096
	// loadStripeCount bounds concurrent decoding, so that readers of old blocks cannot starve consensus.
	loadStripeCount = 2
	// A decoded row holds its transfer, a copy of its reference, its salt and two tree nodes.
	decodedOutcomeBytes = 192
	decodedBlockBytes   = 2048
)

// Block is an immutable committed block with the results of executing it.
type Block struct {
	*types.Block
	Certificate types.Certificate
	NextContext types.Context
	Results     *ledger.Results
}

// estimateSize returns the approximate bytes of memory that the block holds.
func (b *Block) estimateSize() int {
	size := decodedBlockBytes + b.Results.GetOutcomeCount()*decodedOutcomeBytes
	for _, slice := range b.Slices {
		size += 2 * len(slice.Bytes)
	}
	return size
}

// blockLoader decodes blocks from the store and caches the most recently used ones.
type blockLoader struct {
	store    Store
	maxBytes int
	// loadStripes are locks by height, so concurrent readers of one block decode it once.
	loadStripes [loadStripeCount]chan struct{}

	mutex     sync.Mutex
	cache     *simplelru.LRU[types.Height, *Block]
	usedBytes int
}

func newBlockLoader(store Store, maxBytes int) *blockLoader {
	loader := &blockLoader{store: store, maxBytes: maxBytes, cache: newLRU[*Block](maxCachedBlocks + 1)}
	for index := range loader.loadStripes {
		loader.loadStripes[index] = make(chan struct{}, 1)
	}
	return loader
}

func (l *blockLoader) getBlock(ctx context.Context, height types.Height) (*Block, error) {
	if block := l.findCachedBlock(height); block != nil {
		return block, nil
	}
	stripe := l.loadStripes[height%loadStripeCount]
	select {
	case stripe <- struct{}{}:
		defer func() { <-stripe }()
	case <-ctx.Done():
		return nil, fmt.Errorf("read height %d: %w", height, ctx.Err())
	}
	if block := l.findCachedBlock(height); block != nil {
		return block, nil
	}
	committed, err := l.store.ReadCommitted(height)
	if err != nil {
		return nil, convertStoreError(height, err)
	}
	results, err := ledger.DecodeResults(committed.Block, committed.Results)
	if err != nil {
		return nil, fmt.Errorf("decode results of height %d: %w", height, err)
	}
	if results.GetRoot() != committed.NextContext.ResultsRoot {
		return nil, fmt.Errorf("stored results of height %d do not match the results root %s", height, committed.NextContext.ResultsRoot)
	}
	block := &Block{Block: committed.Block, Certificate: committed.Certificate, NextContext: committed.NextContext, Results: results}
	l.addBlock(block)
	return block, nil
}

func (l *blockLoader) findCachedBlock(height types.Height) *Block {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	block, _ := l.cache.Get(height)
	return block
}

func (l *blockLoader) addBlock(block *Block) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cache.Add(block.GetHeight(), block)
	l.usedBytes += block.estimateSize()
	for l.cache.Len() > 1 && (l.usedBytes > l.maxBytes || l.cache.Len() > maxCachedBlocks) {
		_, evicted, _ := l.cache.RemoveOldest()
		l.usedBytes -= evicted.estimateSize()
	}
}
