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

// compareWithOwnBranch fails if the authentic commit differs from that of blockStore. isCompared is false if blockStore
// does not know the height.
func compareWithOwnBranch(blockStore *store.Store, commit *store.Commit) (isCompared bool, err error) {
	expected, err := blockStore.FindNextContextHash(commit.GetHeight())
	if err != nil || expected.IsZero() {
		return false, err
	}
	if commit.NextContext.GetHash() != expected {
		return true, newOtherBranchError(commit)
	}
	return true, nil
}

// branchCheck compares consecutive authentic commits with each other and with the node's own branch.
type branchCheck struct {
	store *store.Store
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
	isCompared, err := compareWithOwnBranch(c.store, commit)
	if isCompared && err == nil {
		c.ownCount = len(c.contextHashes)
	}
	return err
}
