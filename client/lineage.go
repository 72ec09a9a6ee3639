package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxLineageBlocks bounds the blocks that a lineage remembers.
	maxLineageBlocks = 64
	// firstLinkTimeout bounds how long a node without history proofs delays a read, unless Options.HedgeDelay is longer.
	firstLinkTimeout = time.Second
)

// lineage holds blocks that are proven to be on one branch with each other and with the blocks of earlier runs.
// A batch signs only such a block, so no other branch can execute it. See journal/bugs/faulty-node-hides-branch-change.md.
type lineage struct {
	// turn has one unit, which an extension holds.
	turn *semaphore.Weighted

	mutex sync.Mutex
	// blocks ascends by height.
	blocks []*provenBlock
}

// findBlock returns the highest block up to maxHeight, or nil.
func (l *lineage) findBlock(maxHeight types.Height) *provenBlock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, block := range slices.Backward(l.blocks) {
		if block.GetHeight() <= maxHeight {
			return block
		}
	}
	return nil
}

// findSignableBlock returns the highest block from minHeight to maxHeight if it is of protocol 4, or else nil.
func (l *lineage) findSignableBlock(minHeight, maxHeight types.Height) *provenBlock {
	if block := l.findBlock(maxHeight); block != nil && block.GetHeight() >= minHeight && block.isOfProtocol4() {
		return block
	}
	return nil
}

func (l *lineage) addBlock(block *provenBlock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index, isKnown := slices.BinarySearchFunc(l.blocks, block, compareHeights); !isKnown {
		l.blocks = slices.Insert(l.blocks, index, block)
		l.blocks = l.blocks[max(len(l.blocks)-maxLineageBlocks, 0):]
	}
}

func compareHeights(a, b *provenBlock) int { return cmp.Compare(a.GetHeight(), b.GetHeight()) }

// isOfProtocol4 reports whether a batch can sign the block's hash, and nodes serve history proofs under it.
func (b *provenBlock) isOfProtocol4() bool { return b.Header.Context.Version >= types.ContextVersion4 }

// extendLineage adds and returns block, unless the lineage has one from minHeight up to it by then. Otherwise the callers, who
// take turns, could need proofs faster than one round trip gives them. The first block must not be below a saved block.
// verifyBranch is chainTracker.verifyBranch at some node.
func (t *chainTracker) extendLineage(ctx context.Context, minHeight types.Height, block *provenBlock, verifyBranch func(blocks []*provenBlock) error) (*provenBlock, error) {
	if t.lineage.turn.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer t.lineage.turn.Release(1)
	if linked := t.lineage.findSignableBlock(minHeight, block.GetHeight()); linked != nil {
		return linked, nil
	}
	blocks, tip := []*provenBlock{block}, t.lineage.findBlock(noHeightLimit)
	if tip != nil {
		blocks = append(blocks, tip)
	} else {
		for _, saved := range t.saved.loaded {
			blocks = append(blocks, &saved.provenBlock)
		}
	}
	if highest, unlinked := t.findUnlinkedBlocks(blocks); len(unlinked) > 0 {
		if err := verifyBranch(blocks); err != nil {
			return nil, fmt.Errorf("verify that block %d descends from block %d, which the client has seen: %w", highest.GetHeight(), unlinked[0].GetHeight(), err)
		}
	}
	if t.lineage.addBlock(block); tip == nil {
		t.saved.replaceLoadedFiles(block)
	}
	return block, nil
}

// linkFirstBlock tries to start the lineage with a block from n, so that a run which only reads also replaces the saved blocks.
// It returns only a ForkError.
func (t *chainTracker) linkFirstBlock(ctx context.Context, n *node, block *provenBlock) error {
	if len(t.saved.loaded) == 0 || !block.isOfProtocol4() || block.GetHeight() < t.saved.getHeight() || t.lineage.findBlock(noHeightLimit) != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, t.saved.linkTimeout)
	defer cancel()
	_, err := t.extendLineage(ctx, block.GetHeight(), block, func(blocks []*provenBlock) error { return t.verifyBranch(ctx, n, blocks) })
	if fork, isFork := errors.AsType[*ForkError](err); isFork {
		return fork
	}
	return nil
}

// findUnlinkedBlocks returns the highest of blocks, and those to which no parent hashes of cached blocks lead from it.
func (t *chainTracker) findUnlinkedBlocks(blocks []*provenBlock) (highest *provenBlock, unlinked []*provenBlock) {
	highest = slices.MaxFunc(blocks, compareHeights)
	for _, block := range blocks {
		if !t.hasCachedPath(block, highest) {
			unlinked = append(unlinked, block)
		}
	}
	return highest, unlinked
}

// hasCachedPath takes its arguments in either order.
func (t *chainTracker) hasCachedPath(ancestor, block *provenBlock) bool {
	if ancestor.GetHeight() > block.GetHeight() {
		ancestor, block = block, ancestor
	}
	for block.GetHeight() > ancestor.GetHeight()+1 {
		parent := t.getBlock(block.GetHeight() - 1)
		if parent == nil || parent.conflictsWith(block) {
			return false
		}
		block = parent
	}
	return !ancestor.conflictsWith(block)
}

// verifyBranch returns nil if the highest of blocks descends from the others, by the cache or by history proofs of n.
// It stops the client if a proof shows the opposite.
func (t *chainTracker) verifyBranch(ctx context.Context, n *node, blocks []*provenBlock) error {
	highest, ancestors := t.findUnlinkedBlocks(blocks)
	var heights []types.Height
	for _, ancestor := range ancestors {
		if ancestor.isContradictedBy(highest) {
			return t.stopAtOtherBranch(ctx, n, ancestor, highest)
		}
		heights = append(heights, ancestor.GetHeight())
	}
	if len(heights) == 0 {
		return nil
	}
	proofs, err := n.fetchHistoryProofs(ctx, &highest.Header.Context, heights)
	for index, proof := range proofs {
		if proof.BlockHash != ancestors[index].Header.GetHash() {
			return t.stopAtOtherBranch(ctx, n, ancestors[index], highest)
		}
	}
	return err
}

// stopAtOtherBranch follows the proof that block does not descend from known. Only the commit of its branch
// at the height of known names the culprits, and n may withhold that.
func (t *chainTracker) stopAtOtherBranch(ctx context.Context, n *node, known, block *provenBlock) error {
	known, err := t.saved.verifyBlock(t.lightClient.GetAnchor(), known)
	if err != nil {
		return fmt.Errorf("%w: a block in state_directory is not on the chain, and does not verify: %s", errUnprovenRefusal, err.Error())
	}
	if commit, err := n.getCommit(ctx, known.GetHeight()); err == nil && commit.Header != known.Header {
		if other, err := t.verifyCommitOfOtherBranch(ctx, n, commit); err == nil {
			block = other
		}
	}
	return t.stopAtFork(known, block)
}
