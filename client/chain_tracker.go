package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxCachedBlocks bounds the verified blocks that the client remembers and compares new ones with.
const maxCachedBlocks = 4096

// provenBlock is a header whose certificates were verified under lightClient.
type provenBlock struct {
	verify.CommitProof
	// confirmation is nil if only the commit certificate is known.
	confirmation *verify.Confirmation
	lightClient  *verify.LightClient
	// supersededPaths are the block files of earlier runs whose blocks the source of this one has at or below it.
	supersededPaths []string
	// source is the node that sent the block, if it was verified for the cache.
	source *node
}

func (b *provenBlock) verifyCertificates() error {
	if b.confirmation != nil {
		return b.lightClient.VerifyConfirmation(b.confirmation)
	}
	return b.lightClient.VerifyCommit(&b.Header, b.Commit)
}

// conflictsWith reports whether the two blocks cannot both be on one chain. The height of other is not lower.
func (b *provenBlock) conflictsWith(other *provenBlock) bool {
	if other.GetHeight() == b.GetHeight() {
		return b.Header != other.Header ||
			(b.confirmation != nil && other.confirmation != nil && b.confirmation.NextContext != other.confirmation.NextContext)
	}
	return other.Header.Context.ParentHash != b.Header.GetHash() || (b.confirmation != nil && b.confirmation.NextContext != other.Header.Context)
}

// chainTracker verifies each block's certificates once, follows the epochs, and notices forks.
type chainTracker struct {
	*epochFollower
	saved             *savedBlocks
	lineage           lineage
	clock             heightClock
	stopAtFork        func(first, second *provenBlock) error
	verificationCount atomic.Uint64
	// verificationMutex makes concurrent receipts of one block wait for one verification.
	verificationMutex sync.Mutex

	mutex  sync.RWMutex
	blocks map[types.Height]*provenBlock
	// insertionOrder holds the keys of blocks, oldest first.
	insertionOrder []types.Height
	// height only rises, and its block is never evicted, so that the known protocol only rises too.
	height types.Height
}

func newChainTracker(follower *epochFollower, stopAtFork func(first, second *provenBlock) error) *chainTracker {
	return &chainTracker{
		epochFollower: follower, saved: new(savedBlocks), lineage: lineage{turn: semaphore.NewWeighted(1)},
		stopAtFork: stopAtFork, blocks: map[types.Height]*provenBlock{},
	}
}

func (t *chainTracker) getHeight() types.Height {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.height
}

func (t *chainTracker) getBlock(height types.Height) *provenBlock {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.blocks[height]
}

// findHighestBlock returns a cached block from minHeight to maxHeight, or nil.
func (t *chainTracker) findHighestBlock(minHeight, maxHeight types.Height) *provenBlock {
	for height := maxHeight; height >= max(minHeight, 1); height-- {
		if block := t.getBlock(height); block != nil {
			return block
		}
	}
	return nil
}

// hasSeenProtocol4 reports whether the highest block of this run or of an earlier one is of protocol 4.
func (t *chainTracker) hasSeenProtocol4() bool {
	latest := t.getBlock(t.getHeight())
	return (latest != nil && latest.isOfProtocol4()) || (len(t.saved.loaded) > 0 && t.saved.loaded[0].isOfProtocol4())
}

// findEquivalent returns a verified block that proves all that candidate claims. Its signers may differ.
func (t *chainTracker) findEquivalent(candidate *provenBlock) *provenBlock {
	known := t.getBlock(candidate.GetHeight())
	if known == nil || known.conflictsWith(candidate) || (candidate.confirmation != nil && known.confirmation == nil) {
		return nil
	}
	return known
}

// verifyConfirmation decodes and verifies a block that n sent.
func (t *chainTracker) verifyConfirmation(ctx context.Context, n *node, data []byte) (*verify.Confirmation, error) {
	confirmation, err := verify.DecodeConfirmation(data)
	if err != nil {
		return nil, err
	}
	block, err := t.verifyBlock(ctx, n, &provenBlock{CommitProof: confirmation.CommitProof, confirmation: confirmation, lightClient: t.lightClient})
	if err != nil {
		return nil, err
	}
	return block.confirmation, nil
}

// fetchCommit gets and verifies the commit of height from n. Height 0 selects its latest.
func (t *chainTracker) fetchCommit(ctx context.Context, n *node, height types.Height) (*provenBlock, error) {
	commit, err := n.getCommit(ctx, height)
	if err != nil {
		return nil, err
	}
	return t.verifyBlock(ctx, n, &provenBlock{CommitProof: *commit, lightClient: t.lightClient})
}

// getCommit returns the node's unverified commit of height, or its latest for 0.
func (n *node) getCommit(ctx context.Context, height types.Height) (*verify.CommitProof, error) {
	response, err := n.Chain.GetCommit(ctx, connect.NewRequest(&zuvarov1.GetCommitRequest{Height: uint64(height)}))
	if err != nil {
		return nil, err
	}
	commit, err := verify.DecodeCommitProof(response.Msg.GetCommit())
	if err == nil && height != 0 && commit.GetHeight() != height {
		err = fmt.Errorf("%w: got the commit of height %d, expected %d", verify.ErrInvalid, commit.GetHeight(), height)
	}
	return commit, err
}

// verifyBlock returns block or a verified equivalent. A block that fails can be of a branch with other validator sets.
func (t *chainTracker) verifyBlock(ctx context.Context, n *node, block *provenBlock) (*provenBlock, error) {
	verified, err := t.verifyBlockOfOwnBranch(ctx, n, block)
	if errors.Is(err, verify.ErrInvalid) || errors.Is(err, verify.ErrUntrusted) {
		if fork, isFork := errors.AsType[*ForkError](t.compareCutoff(ctx, n, block.GetHeight())); isFork {
			return nil, fork
		}
	}
	if err == nil {
		err = t.linkFirstBlock(ctx, n, verified)
	}
	return verified, err
}

// compareCutoff compares the header of the last epoch proof up to maxHeight with that of n. The proofs can be of an earlier
// run, whose other blocks are not cached.
func (t *chainTracker) compareCutoff(ctx context.Context, n *node, maxHeight types.Height) error {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	for _, proof := range slices.Backward(t.lightClient.GetEpochProofs()) {
		if height := proof.Header.Context.Height; height <= maxHeight {
			commit, err := n.getCommit(ctx, height)
			if err != nil || commit.Header == proof.Header {
				return err
			}
			known := &provenBlock{CommitProof: verify.CommitProof{Header: proof.Header, Commit: proof.Commit}, lightClient: t.lightClient}
			other, err := t.verifyCommitOfOtherBranch(ctx, n, commit)
			if err != nil {
				return err
			}
			return t.stopAtFork(known, other)
		}
	}
	return nil
}

// verifyCommitOfOtherBranch verifies commit along the epoch proofs of n, because its branch may have other validator sets.
func (t *chainTracker) verifyCommitOfOtherBranch(ctx context.Context, n *node, commit *verify.CommitProof) (*provenBlock, error) {
	follower := newEpochFollower(t.lightClient.GetAnchor(), "")
	if err := follower.followEpochs(ctx, n, commit.GetHeight()); err != nil {
		return nil, err
	}
	return &provenBlock{CommitProof: *commit, lightClient: follower.lightClient}, follower.lightClient.VerifyCommit(&commit.Header, commit.Commit)
}

func (t *chainTracker) verifyBlockOfOwnBranch(ctx context.Context, n *node, block *provenBlock) (*provenBlock, error) {
	if known := t.findEquivalent(block); known != nil {
		return known, nil
	}
	lastHeight := block.GetHeight()
	if block.confirmation != nil {
		lastHeight = block.confirmation.GetLastCommit().GetHeight()
	}
	if err := t.followEpochs(ctx, n, lastHeight); err != nil {
		return nil, err
	}
	// This precedes addBlock, because a call signs for any verified height.
	var err error
	if block.supersededPaths, err = t.compareSavedBlocks(ctx, n, block.GetHeight()); err != nil {
		return nil, err
	}
	if block.isOfProtocol4() || t.hasSeenProtocol4() {
		block.supersededPaths = nil // A node can serve two branches, so only a history proof replaces a file.
	}
	t.verificationMutex.Lock()
	defer t.verificationMutex.Unlock()
	if known := t.findEquivalent(block); known != nil {
		return known, nil
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	t.verificationCount.Add(1)
	if err := block.verifyCertificates(); err != nil {
		return nil, err
	}
	if known := cmp.Or(t.findConflict(block), t.saved.findConflict(t.lightClient.GetAnchor(), block)); known != nil {
		return nil, t.stopAtFork(known, block)
	}
	block.source = n
	t.addBlock(block)
	return block, nil
}

// findConflict returns a known block that contradicts block, or nil. It prefers one of the same height, then an adjacent one.
func (t *chainTracker) findConflict(block *provenBlock) *provenBlock {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	nearestHeights := []types.Height{block.GetHeight(), block.GetHeight() - 1, block.GetHeight() + 1}
	for _, heights := range [][]types.Height{nearestHeights, t.insertionOrder} {
		for _, height := range heights {
			if known := t.blocks[height]; known != nil && known.isContradictedBy(block) {
				return known
			}
		}
	}
	return nil
}

func (t *chainTracker) addBlock(block *provenBlock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	height := block.GetHeight()
	if t.blocks[height] == nil {
		t.insertionOrder = append(t.insertionOrder, height)
	}
	if t.blocks[height] = block; len(t.insertionOrder) > maxCachedBlocks {
		if t.insertionOrder[0] == max(t.height, height) {
			t.insertionOrder[0], t.insertionOrder[1] = t.insertionOrder[1], t.insertionOrder[0]
		}
		delete(t.blocks, t.insertionOrder[0])
		t.insertionOrder = t.insertionOrder[1:]
	}
	if height >= t.height {
		t.saved.scheduleSave(block, t.saveAndCompareBlock)
	}
	if height > t.height {
		t.height = height
		t.clock.recordRise(height)
	}
}
