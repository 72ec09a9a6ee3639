package api

import (
	"context"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// proveLatestOutcome returns the resolution of post, or post if it has none, and its block. Both are nil if the node cannot tell.
func (s *service) proveLatestOutcome(ctx context.Context, post *provenOutcome) (*provenOutcome, *history.Block) {
	position, err := s.locateLatestOutcome(ctx, post.position)
	if err != nil || s.waitForHeight(ctx, position.Height) != nil {
		return nil, nil
	}
	block, err := s.readBlock(ctx, position.Height)
	if err != nil {
		return nil, nil
	}
	return proveOutcome(block, position.Index), block
}

// selectGroupRow returns the row with transfer in the group of block that starts at first, or first if there is none.
func selectGroupRow(block *history.Block, first *provenOutcome, transfer types.Transfer) *provenOutcome {
	for offset := range uint32(first.GroupSize) {
		if row := proveOutcome(block, first.position.Index+offset); row.Transfer == transfer {
			return row
		}
	}
	return first
}
