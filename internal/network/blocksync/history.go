package blocksync

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/historytree"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	historyTreeFileName = "history-tree"
	// The tree is extended after historyBatchHeights commits, each historyRetryInterval, and for a request.
	historyBatchHeights  = 16
	historyRetryInterval = time.Second
	// maxStoredHashes and maxArchivedHashes bound the commits that one step reads.
	maxStoredHashes   = 1024
	maxArchivedHashes = 256
)

// historySync extends the tree of block hashes to the tip. They come from the node's own commits, or else
// from peers or the archive.
type historySync struct {
	*services
	fetcher *backgroundFetcher

	tree     *historytree.Tree
	isActive bool
	// isWaiting is set from a step without progress until the next timer.
	isWaiting bool
}

func (h *historySync) runHistoryTimer() {
	h.config.Loop.PostAfter(historyRetryInterval, h.runHistoryTimer)
	h.isWaiting = false
	h.extendHistory(1)
}

// extendHistory starts a step if the tree is at least minLag heights below the tip.
func (h *historySync) extendHistory(minLag types.Height) {
	if h.isActive || h.isWaiting || h.tree.GetHeight()+minLag > h.local.getTip() {
		return
	}
	h.isActive = true
	var root historytree.Root
	var hasProgress bool
	var err error
	h.config.Loop.RunInBackground(func() { root, hasProgress, err = h.appendOwnHashes(h.config.Store, maxStoredHashes) }, func() {
		if err != nil || hasProgress || root.Height >= h.local.getTip() {
			h.finishHistoryStep(hasProgress, err)
		} else {
			h.fetchBlockHashes(root)
		}
	})
}

func (h *historySync) finishHistoryStep(hasProgress bool, err error) {
	if err != nil {
		h.config.Logger.Warn("cannot extend the tree of block hashes", "error", err)
	}
	h.isActive, h.isWaiting = false, !hasProgress || err != nil
	h.extendHistory(historyBatchHeights)
}

// appendOwnHashes extends the tree by up to maxCount commits of source, and returns its root before. It is safe for concurrent use.
func (h *historySync) appendOwnHashes(source interface {
	ReadCommit(types.Height) (*store.Commit, error)
}, maxCount int,
) (root historytree.Root, hasProgress bool, err error) {
	tip := h.config.Store.GetTip()
	if root, err = h.tree.ReadRoot(tip); err != nil {
		return root, false, err
	}
	var hashes []types.Hash
	var earlier historytree.Root
	for height := root.Height + 1; height <= tip && len(hashes) < maxCount; height++ {
		commit, readErr := source.ReadCommit(height)
		if readErr != nil || (len(hashes) > 0 && commit.Header.Context.ParentHash != hashes[len(hashes)-1]) {
			break
		}
		if hashes = append(hashes, commit.Header.GetHash()); len(hashes) == 1 {
			earlier = historytree.GetRoot(&commit.Header.Context)
		}
	}
	if len(hashes) == 0 {
		return root, false, nil
	}
	return root, true, h.tree.Append(earlier, hashes)
}

// fetchBlockHashes extends the tree from a peer, checked against a later context of this node, or else from the archive.
func (h *historySync) fetchBlockHashes(root historytree.Root) {
	// Peers are more likely to have reached the first context after the gap than the latest.
	later, stored := historytree.GetRoot(&h.config.GetView().Context), h.config.Store.GetRanges()
	if index := slices.IndexFunc(stored, func(heights store.Range) bool { return heights.First > root.Height+1 }); index >= 0 {
		if context, isKnown := h.local.findContext(stored[index].First); isKnown {
			later = historytree.GetRoot(&context)
		}
	}
	var hashes []types.Hash
	var proofErr error
	h.fetcher.startRequest(&backgroundRequest{
		key: getHistoryProofKey(root, later), maxBytes: int64(historytree.MaxProofBytes), isUrgent: true,
		verify: func(chunks [][]byte) error {
			hashes, proofErr = historytree.VerifyProof(slices.Concat(chunks...), root, later)
			return nil // A source on another branch still serves the blocks that show the fork.
		},
		done: func(finished *download, fetchErr error) {
			if proofErr != nil {
				h.fetcher.penalizeSource(finished)
			}
			hasProgress := true
			var err error
			h.config.Loop.RunInBackground(func() {
				if fetchErr == nil && proofErr == nil {
					err = h.tree.Append(root, hashes)
				} else {
					_, hasProgress, err = h.appendOwnHashes(h.config.Store.GetFullHistory(), maxArchivedHashes)
				}
			}, func() { h.finishHistoryStep(hasProgress, err) })
		},
	})
}

func getHistoryProofKey(earlier, later historytree.Root) objectKey {
	return objectKey{kind: historyProofObject, index: uint64(earlier.Height), lastHeight: later.Height}
}

// fetchHistoryProof calls done with the first block hashes after earlier, if source proves that later extends it. A failure
// does not count against source, because one of an earlier release never answers, and still serves blocks.
func (h *historySync) fetchHistoryProof(source *peer, earlier, later historytree.Root, done func([]types.Hash, error)) {
	h.downloads.startDownload(source, getHistoryProofKey(earlier, later), int64(historytree.MaxProofBytes), func(chunks [][]byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		var hashes []types.Hash
		h.config.Loop.RunInBackground(func() { hashes, err = historytree.VerifyProof(slices.Concat(chunks...), earlier, later) }, func() { done(hashes, err) })
	})
}

// encodeHistoryProof returns the historyProofObject with key, or nil. It is safe for concurrent use.
func (h *historySync) encodeHistoryProof(key objectKey) []byte {
	proof, err := readHistoryTree(h, key.lastHeight, func() ([]byte, error) { return h.tree.Prove(types.Height(key.index), key.lastHeight) })
	if err != nil {
		h.config.Logger.Debug("cannot serve history proof", "error", err)
	}
	return proof
}

// readHistoryTree calls prove, which needs the tree up to lastHeight. The tree may trail the tip by a few heights, or
// prove may cut it at a torn write; it is then extended for a second call.
func readHistoryTree[Proof any](h *historySync, lastHeight types.Height, prove func() (Proof, error)) (Proof, error) {
	proof, err := prove()
	if height := h.tree.GetHeight(); height < lastHeight && lastHeight <= min(height+maxStoredHashes, h.config.Store.GetTip()) {
		if _, _, err = h.appendOwnHashes(h.config.Store, maxStoredHashes); err == nil {
			return prove()
		}
	}
	return proof, err
}
