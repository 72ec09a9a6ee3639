package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxPartBytes bounds the memory of the concurrent reads of block parts from the log, and again from the archive. Each is
	// charged at least minPartBytes, because the reads of small blocks mostly wait for I/O.
	maxPartBytes = 128 << 20
	minPartBytes = maxPartBytes / 32
	// partBytesPerBlockByte covers the encoded block, and the rows that are decoded from it.
	partBytesPerBlockByte = 2
	// initialBlockBytes lets four blocks of unknown size be read at once.
	initialBlockBytes = maxPartBytes / partBytesPerBlockByte / 4
)

// blockSizeStore is a Store that knows the size of a block in the log without reading it.
type blockSizeStore interface {
	ReadBlockSize(types.Height) (int64, error)
}

// partBudget is safe for concurrent use.
type partBudget struct {
	bytes *semaphore.Weighted
	// recentBlockBytes stands for the size of a block that only its read reveals. It is 0 before the first read.
	recentBlockBytes atomic.Int64
}

func newPartBudget() *partBudget {
	return &partBudget{bytes: semaphore.NewWeighted(maxPartBytes)}
}

// recordBlock lowers the estimate slowly, because large blocks can alternate with empty ones.
func (b *partBudget) recordBlock(encoded *store.EncodedBlock) {
	byteCount := int64(0)
	for _, slice := range encoded.Slices {
		byteCount += int64(len(slice))
	}
	b.recentBlockBytes.Store(max(1, byteCount, b.recentBlockBytes.Load()*7/8))
}

// estimatePartBytes returns the charge for a part of the block of height.
func (h *History) estimatePartBytes(budget *partBudget, height types.Height) int64 {
	blockBytes := cmp.Or(budget.recentBlockBytes.Load(), initialBlockBytes)
	if source, isSupported := h.config.Store.(blockSizeStore); isSupported {
		if size, err := source.ReadBlockSize(height); err == nil {
			blockBytes = size
		}
	}
	return min(max(partBytesPerBlockByte*blockBytes, minPartBytes), maxPartBytes)
}

// encodedBlockStore is a Store from which a part of a block can be decoded.
type encodedBlockStore interface {
	ReadEncodedBlock(types.Height) (*store.EncodedBlock, error)
}

// FindBlockPart returns a block that is valid only for its header, its certificate, its next context, its number of outcomes and the outcomes
// at indexes with their proofs. It decodes about 256 rows for each index, and caches nothing. It returns nil without an error if the
// caller must use GetBlock, as for a small block or one from before protocol 4.
func (h *History) FindBlockPart(ctx context.Context, height types.Height, indexes ...uint32) (*Block, error) {
	if block := h.FindRecentBlock(height); block != nil {
		return block, nil
	}
	source, isSupported := h.config.Store.(encodedBlockStore)
	if block := h.loader.findCachedBlock(height); block != nil || !isSupported || height > h.GetHeight() {
		return block, nil
	}
	budget := h.loader.partBudget
	if height <= h.GetPrunedHeight() {
		budget = h.loader.archivedPartBudget
	}
	partBytes := h.estimatePartBytes(budget, height)
	if err := budget.bytes.Acquire(ctx, partBytes); err != nil {
		return nil, fmt.Errorf("read height %d: %w", height, err)
	}
	defer budget.bytes.Release(partBytes)
	encoded, err := source.ReadEncodedBlock(height)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil, nil
	} else if err != nil {
		return nil, convertStoreError(height, err)
	}
	budget.recordBlock(encoded)
	results, err := ledger.DecodePartialResults(&encoded.Header.Context, encoded.Slices, encoded.Results, indexes)
	if err != nil || results.GetRoot() != encoded.NextContext.ResultsRoot {
		return nil, nil //nolint:nilerr // The subtree roots may be a faulty peer's. GetBlock ignores them, and reports any other damage.
	}
	return &Block{Block: &types.Block{Header: encoded.Header}, Certificate: encoded.Certificate, NextContext: encoded.NextContext, Results: results}, nil
}

// GetBlockPart is FindBlockPart, or else GetBlock.
func (h *History) GetBlockPart(ctx context.Context, height types.Height, indexes ...uint32) (*Block, error) {
	if block, err := h.FindBlockPart(ctx, height, indexes...); block != nil || err != nil {
		return block, err
	}
	return h.GetBlock(ctx, height)
}

func (l *blockLoader) findCachedBlock(height types.Height) *Block {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	block, _ := l.cache.Get(height)
	return block
}
