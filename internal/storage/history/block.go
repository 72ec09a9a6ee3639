package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	defaultCacheBytes = 32 << 20
	maxCachedBlocks   = 4096
	// maxConcurrentLoads bounds concurrent decoding, so that readers of old blocks cannot starve consensus.
	maxConcurrentLoads = 2
	// maxConcurrentArchiveLoads is higher, because those mostly wait for the network.
	maxConcurrentArchiveLoads = 8
	// A decoded row holds its transfer, a copy of its reference, its salt and two tree nodes.
	decodedOutcomeBytes = 192
	decodedBlockBytes   = 2048
)

// Block is an immutable committed block with the results of executing it.
type Block struct {
	*types.Block
	// Certificate may be zero in an archived block without outcomes. GetCommit reads it.
	Certificate types.Certificate
	NextContext types.Context
	Results     *ledger.Results

	indexOnce      sync.Once
	bundlesByBatch map[types.Hash]*types.Bundle
}

// FindBundle returns the first bundle with the batch that has id, or nil.
func (b *Block) FindBundle(id types.Hash) *types.Bundle {
	b.indexOnce.Do(func() {
		batchCount := 0
		for _, slice := range b.Slices {
			batchCount += len(slice.Batches)
		}
		b.bundlesByBatch = make(map[types.Hash]*types.Bundle, batchCount)
		for _, slice := range slices.Backward(b.Slices) {
			for _, bundle := range slices.Backward(slice.Bundles) {
				for _, batch := range bundle.Batches {
					b.bundlesByBatch[batch.ID] = bundle
				}
			}
		}
	})
	return b.bundlesByBatch[id]
}

// estimateSize returns the approximate bytes of memory that the block holds.
func (b *Block) estimateSize() int {
	size := decodedBlockBytes + b.Results.GetOutcomeCount()*decodedOutcomeBytes
	for _, slice := range b.Slices {
		size += 2 * len(slice.Bytes)
	}
	return size
}

// blockLoader decodes blocks from the store and caches the most recently used ones. All readers that wait for a height
// share one load, even if the cache is too small for their heights, so the work for a reader falls as their number grows.
type blockLoader struct {
	store                          Store
	maxBytes                       int
	loadSlots, archiveSlots        chan struct{}
	partBudget, archivedPartBudget *partBudget

	mutex     sync.Mutex
	cache     *simplelru.LRU[types.Height, *Block]
	usedBytes int
	loads     map[types.Height]*blockLoad
}

// blockLoad is shared by readerCount readers of one height. Closing done publishes block and err.
type blockLoad struct {
	readerCount int
	// leader has an element while a reader waits for a slot, and from the start of the load on.
	leader chan struct{}
	done   chan struct{}
	block  *Block
	err    error
}

func newBlockLoader(store Store, maxBytes int) *blockLoader {
	return &blockLoader{
		store: store, maxBytes: maxBytes, loadSlots: make(chan struct{}, maxConcurrentLoads), archiveSlots: make(chan struct{}, maxConcurrentArchiveLoads),
		partBudget: newPartBudget(), archivedPartBudget: newPartBudget(),
		cache: newLRU[*Block](maxCachedBlocks + 1), loads: map[types.Height]*blockLoad{},
	}
}

func (l *blockLoader) getBlock(ctx context.Context, height types.Height) (*Block, error) {
	block, load := l.joinLoad(height)
	if block != nil {
		return block, nil
	}
	defer l.leaveLoad(height, load)
	return l.runLoad(ctx, height, load)
}

// runLoad performs a joined load, or waits for the reader that does.
func (l *blockLoader) runLoad(ctx context.Context, height types.Height, load *blockLoad) (*Block, error) {
	select {
	case <-load.done:
		return load.block, load.err
	case load.leader <- struct{}{}:
		slots := l.loadSlots
		if height <= l.store.GetPrunedHeight() { // A silent archive must not occupy the slots of local reads.
			slots = l.archiveSlots
		}
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
			load.block, load.err = l.readBlock(height)
			l.finishLoad(height, load)
			return load.block, load.err
		case <-ctx.Done():
			<-load.leader
		}
	case <-ctx.Done():
	}
	return nil, fmt.Errorf("read height %d: %w", height, ctx.Err())
}

// GetBlockInTurn is GetBlock for a reader that must be scheduled before it decodes. It calls waitForTurn unless the block
// is in memory. If another reader loads the block meanwhile, it ends that wait and returns nil without an error,
// so that the caller holds no block while it waits again.
func (h *History) GetBlockInTurn(ctx context.Context, height types.Height, waitForTurn func(context.Context) error) (*Block, error) {
	if height > h.GetHeight() || h.FindRecentBlock(height) != nil {
		return h.GetBlock(ctx, height)
	}
	return h.loader.getBlockInTurn(ctx, height, waitForTurn)
}

func (l *blockLoader) getBlockInTurn(ctx context.Context, height types.Height, waitForTurn func(context.Context) error) (*Block, error) {
	block, load := l.joinLoad(height)
	if block != nil {
		return block, nil
	}
	defer l.leaveLoad(height, load)
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-load.done:
			cancel()
		case <-waitContext.Done():
		}
	}()
	if err := waitForTurn(waitContext); err != nil {
		return nil, context.Cause(ctx)
	}
	return l.runLoad(ctx, height, load)
}

// joinLoad returns either the cached block or a load, which the caller must leave.
func (l *blockLoader) joinLoad(height types.Height) (*Block, *blockLoad) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if block, isCached := l.cache.Get(height); isCached {
		return block, nil
	}
	if l.loads[height] == nil {
		l.loads[height] = &blockLoad{leader: make(chan struct{}, 1), done: make(chan struct{})}
	}
	l.loads[height].readerCount++
	return nil, l.loads[height]
}

func (l *blockLoader) leaveLoad(height types.Height, load *blockLoad) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if load.readerCount--; load.readerCount == 0 && l.loads[height] == load {
		delete(l.loads, height)
	}
}

func (l *blockLoader) readBlock(height types.Height) (*Block, error) {
	if source, isSupported := l.store.(encodedBlockStore); isSupported && height <= l.store.GetPrunedHeight() {
		encoded, err := source.ReadEncodedBlock(height)
		if err == nil {
			if block := decodeArchivedBlock(encoded); block != nil {
				return block, nil
			}
		} else if !errors.Is(err, errors.ErrUnsupported) {
			return nil, convertStoreError(height, err)
		}
	}
	committed, err := l.store.ReadCommitted(height)
	if err != nil {
		return nil, convertStoreError(height, err)
	}
	return decodeResults(committed.Block, &committed.Commit)
}

// decodeArchivedBlock hashes the rows once, where ReadCommitted and decodeResults would each do so. It returns nil for a block
// that is not authentic, which ReadCommitted then reports to the archiver.
func decodeArchivedBlock(encoded *store.EncodedBlock) *Block {
	body, err := types.DecodeBlock(encoded.Bytes)
	if err != nil || body.Header != encoded.Header {
		return nil
	}
	block, _ := decodeResults(body, &encoded.Commit)
	return block
}

func decodeResults(body *types.Block, committed *store.Commit) (*Block, error) {
	height := body.GetHeight()
	results, err := ledger.DecodeResults(body, committed.Results)
	if err != nil {
		return nil, fmt.Errorf("decode results of height %d: %w", height, err)
	}
	if results.GetRoot() != committed.NextContext.ResultsRoot {
		return nil, fmt.Errorf("stored results of height %d do not match the results root %s", height, committed.NextContext.ResultsRoot)
	}
	return &Block{Block: body, Certificate: committed.Certificate, NextContext: committed.NextContext, Results: results}, nil
}

// finishLoad wakes the readers of load and caches its block.
func (l *blockLoader) finishLoad(height types.Height, load *blockLoad) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.loads, height)
	if close(load.done); load.err != nil {
		return
	}
	l.cache.Add(height, load.block)
	l.usedBytes += load.block.estimateSize()
	for l.cache.Len() > 1 && (l.usedBytes > l.maxBytes || l.cache.Len() > maxCachedBlocks) {
		_, evicted, _ := l.cache.RemoveOldest()
		l.usedBytes -= evicted.estimateSize()
	}
}
