package api

import (
	"context"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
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
