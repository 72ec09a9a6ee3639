package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrOtherBranch means that a batch was checked against a block that this chain has not committed.
var ErrOtherBranch = errors.New("batch was checked on another branch")

// recentHashes holds the hashes of the last blocks, oldest first: at most types.Parameters.ReferenceWindow, and none below the
// upgrade to types.Protocol4. The chain id stands for height 0. It is immutable.
type recentHashes []types.Hash

func (r recentHashes) addBlock(hash types.Hash, window uint64) recentHashes {
	return slices.Concat(r[max(len(r)+1-int(window), 0):], recentHashes{hash})
}

func (r recentHashes) appendTo(buffer []byte) []byte {
	return codec.AppendList(buffer, r, func(hash *types.Hash, buffer []byte) []byte { return append(buffer, hash[:]...) })
}

// FindCheckedHash returns the hash that a version 2 batch with checkedHeight needs in the next block.
func (s *State) FindCheckedHash(checkedHeight types.Height) (_ types.Hash, isFound bool) {
	return s.head.Load().findCheckedHash(checkedHeight)
}

func (h *head) findCheckedHash(checkedHeight types.Height) (_ types.Hash, isFound bool) {
	firstHeight := h.view.GetHeight() - types.Height(len(h.recentHashes))
	if checkedHeight < firstHeight || checkedHeight >= h.view.GetHeight() {
		return types.Hash{}, false
	}
	return h.recentHashes[checkedHeight-firstHeight], true
}

// checkCheckedBlock checks the block that a version 2 batch names. Its checked height must be below the next height.
func (h *head) checkCheckedBlock(batch *types.Batch) error {
	if !batch.HasCheckedHash() {
		return nil
	}
	expected, isFound := h.findCheckedHash(batch.CheckedHeight)
	if !isFound {
		return fmt.Errorf("%w: a version 2 batch needs a checked height at or above the upgrade to protocol 4, and has %d",
			ErrBatchExpired, batch.CheckedHeight)
	}
	if batch.CheckedHash != expected {
		return fmt.Errorf("%w: it names block %s at height %d, expected %s", ErrOtherBranch, batch.CheckedHash, batch.CheckedHeight, expected)
	}
	return nil
}
