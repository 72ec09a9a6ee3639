package archive

import (
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// otherBranchError is the error for a certified height that is not on the node's own branch. It does not match ErrInvalid,
// because the object may be the only record of a fork and must not be overwritten.
type otherBranchError struct{ commit verify.CommitProof }

func newOtherBranchError(commit *store.Commit) error {
	return &otherBranchError{verify.CommitProof{Header: commit.Header, Commit: commit.Certificate}}
}

func (e *otherBranchError) Error() string {
	return fmt.Sprintf("block %s is certified, but is not on this node's branch", e.commit.Header.GetHash())
}

func isOtherBranch(err error) bool {
	_, isFound := errors.AsType[*otherBranchError](err)
	return isFound
}

// ownBranch is what a node knows of its own chain.
type ownBranch struct {
	store *store.Store
	// findBlockHash, which may be nil, returns the zero hash for a height that it does not know.
	findBlockHash func(types.Height) types.Hash
}

// findOwnBlockHash returns the zero hash for a height that the node does not know.
func (b *ownBranch) findOwnBlockHash(height types.Height) types.Hash {
	if commit, err := b.store.ReadCommit(height + 1); err == nil {
		return commit.Header.Context.ParentHash
	}
	if commit, err := b.store.ReadCommit(height); err == nil {
		return commit.Header.GetHash()
	}
	if b.findBlockHash == nil {
		return types.Hash{}
	}
	return b.findBlockHash(height)
}

func (b *ownBranch) isKnown(height types.Height) bool { return !b.findOwnBlockHash(height).IsZero() }

// compareCommit fails if the authentic commit differs from the node's own. isOwn says that its next context is proven to be
// the node's, which needs the store to know the height.
func (b *ownBranch) compareCommit(commit *store.Commit) (isOwn bool, err error) {
	expected, err := b.store.FindNextContextHash(commit.GetHeight())
	if err != nil {
		return false, err
	}
	if expected.IsZero() {
		if b.findBlockHash != nil {
			if hash := b.findBlockHash(commit.GetHeight()); !hash.IsZero() && hash != commit.Header.GetHash() {
				return false, newOtherBranchError(commit)
			}
		}
		return false, nil
	}
	if commit.NextContext.GetHash() != expected {
		return false, newOtherBranchError(commit)
	}
	return true, nil
}

// branchCheck compares consecutive authentic commits with each other and with the node's own branch.
type branchCheck struct {
	own *ownBranch
	// contextHashes has the first commit's context, and then each next context.
	contextHashes []types.Hash
	// ownCount of those are proven to be the node's own, because each context determines the earlier ones.
	ownCount int
}

func (c *branchCheck) addCommit(commit *store.Commit) error {
	contextHash := commit.Header.Context.GetHash()
	if len(c.contextHashes) == 0 {
		c.contextHashes = append(c.contextHashes, contextHash)
	}
	if contextHash != c.contextHashes[len(c.contextHashes)-1] {
		return newOtherBranchError(commit)
	}
	c.contextHashes = append(c.contextHashes, commit.NextContext.GetHash())
	isOwn, err := c.own.compareCommit(commit)
	if isOwn {
		c.ownCount = len(c.contextHashes)
	}
	return err
}
