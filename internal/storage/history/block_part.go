package history

import (
	"context"
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxConcurrentParts bounds the reads of block parts from the log, and again from the archive. They mostly wait for I/O.
const maxConcurrentParts = 32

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
	slots := h.loader.partSlots
	if height <= h.GetPrunedHeight() {
		slots = h.loader.archivedPartSlots
	}
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return nil, fmt.Errorf("read height %d: %w", height, ctx.Err())
	}
	encoded, err := source.ReadEncodedBlock(height)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil, nil
	} else if err != nil {
		return nil, convertStoreError(height, err)
	}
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
