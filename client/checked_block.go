package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkedBlock is what a batch signs of the chain. hash is zero before protocol 4, which makes the batch one of version 1.
type checkedBlock struct {
	height types.Height
	hash   types.Hash
}

func newCheckedBlock(block *provenBlock) checkedBlock {
	return checkedBlock{height: block.GetHeight(), hash: block.Header.GetHash()}
}

// applyTo fails as checkRequest does.
func (b checkedBlock) applyTo(body *types.BatchBody) error {
	if body.CheckedHeight, body.CheckedHash = b.height, b.hash; body.HasCheckedHash() {
		_, _ = rand.Read(body.Nonce[:]) // It never fails.
	}
	return b.checkRequest(body.Action, body.Transfers...)
}

// blockSelector finds the blocks that batches sign.
type blockSelector struct {
	lifetime context.Context
	chain    *chainTracker
	pool     *nodePool
	// genesisBlock stands for height 0.
	genesisBlock checkedBlock
	isRefreshing atomic.Bool
}

// selectBlock returns a block from minHeight to maxHeight. That is verified, and not below the saved blocks.
// A history proof delays it only if the lineage has no block in that range.
func (s *blockSelector) selectBlock(ctx context.Context, minHeight, maxHeight types.Height) (checkedBlock, error) {
	if maxHeight == 0 {
		return s.genesisBlock, nil
	}
	if !s.chain.hasSeenProtocol4() {
		return checkedBlock{height: maxHeight}, nil
	}
	block := s.chain.findHighestBlock(minHeight, maxHeight)
	if linked := s.chain.lineage.findSignableBlock(minHeight, maxHeight); linked != nil {
		if block == nil || block.GetHeight() <= linked.GetHeight() {
			return newCheckedBlock(linked), nil
		}
		if s.isRefreshing.Load() || !s.chain.hasCachedPath(s.chain.lineage.findBlock(noHeightLimit), block) {
			s.refreshLineage(block)
			return newCheckedBlock(linked), nil
		}
	}
	if block != nil {
		maxHeight = block.GetHeight()
	}
	block, err := s.fetchLinkedBlock(ctx, minHeight, maxHeight)
	if err != nil || !block.isOfProtocol4() {
		return checkedBlock{height: maxHeight}, err
	}
	return newCheckedBlock(block), nil
}

// refreshLineage adds block in the background. After a failure, a later call tries again.
func (s *blockSelector) refreshLineage(block *provenBlock) {
	if s.isRefreshing.CompareAndSwap(false, true) {
		go func() {
			defer s.isRefreshing.Store(false)
			ctx, cancel := context.WithTimeout(s.lifetime, witnessTimeout)
			defer cancel()
			_, _ = s.fetchLinkedBlock(ctx, block.GetHeight(), block.GetHeight())
		}()
	}
}

// fetchLinkedBlock returns the block of height once it is in the lineage, or one from minHeight on that is there first.
func (s *blockSelector) fetchLinkedBlock(ctx context.Context, minHeight, height types.Height) (block *provenBlock, err error) {
	askAnyNode := func(send func(context.Context, *node) (*provenBlock, error)) (*provenBlock, error) {
		return request[*provenBlock]{getCandidates: s.pool.getAllNodes, send: send}.fetchAnswer(ctx, s.pool)
	}
	if block = s.chain.getBlock(height); block == nil {
		if block, err = askAnyNode(func(ctx context.Context, n *node) (*provenBlock, error) { return s.chain.fetchCommit(ctx, n, height) }); err != nil {
			return nil, err
		}
	}
	return s.chain.extendLineage(ctx, minHeight, block, func(blocks []*provenBlock) error {
		_, err := askAnyNode(func(ctx context.Context, n *node) (*provenBlock, error) {
			return nil, s.chain.verifyBranch(ctx, n, blocks)
		})
		return err
	})
}

// checkBlock fails unless block, which another firm chose, is on the client's branch. The client must have verified
// its height and that of the saved blocks.
func (s *blockSelector) checkBlock(ctx context.Context, block checkedBlock) error {
	if _, err := s.selectBlock(ctx, s.chain.getHeight(), s.chain.getHeight()); err != nil || block == s.genesisBlock || !s.chain.hasSeenProtocol4() {
		return err
	}
	own, err := s.fetchLinkedBlock(ctx, max(block.height, 1), max(block.height, 1))
	if err == nil && block != newCheckedBlock(own) && (own.isOfProtocol4() || !block.hash.IsZero()) {
		err = fmt.Errorf("the checked hash is %s, but block %d of the client's branch is %s", block.hash, own.GetHeight(), own.Header.GetHash())
	}
	return err
}
