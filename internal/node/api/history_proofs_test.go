package api

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/historytree"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestHistoryProofsLeadToTheRequestedContext(t *testing.T) {
	var tree *historytree.Tree
	node := startTestNode(t, func(node *testNode, dependencies *Dependencies) {
		tree = historytree.New(node.store.GetSideFile("history-tree"))
		dependencies.ProveHistory = func(heights []types.Height, contextHeight types.Height) ([]*verify.HistoryProof, error) {
			return tree.ProveBlocks(heights, contextHeight-1)
		}
	})
	state := node.dependencies.State
	for range 3 {
		earlier := historytree.GetRoot(&state.GetView().Context)
		node.commitBatches()
		node.check(tree.Append(earlier, []types.Hash{state.GetView().Context.ParentHash}))
	}
	heights := []uint64{3, 1}
	response := chaintest.Must(callMethod(node.chain.GetHistoryProofs, &zuvarov1.GetHistoryProofsRequest{ContextHeight: 4, Heights: heights}))
	for index, height := range heights {
		proof := chaintest.Must(verify.DecodeHistoryProof(response.HistoryProofs[index]))
		if err := proof.Verify(&state.GetView().Context); err != nil || uint64(proof.Height) != height {
			t.Errorf("got a proof of height %d and error %v, expected height %d", proof.Height, err, height)
		}
	}
	node.commitBatches() // The tree lacks this block.
	for request, expectedCode := range map[*zuvarov1.GetHistoryProofsRequest]zuvarov1.ErrorCode{
		{}:                                         codeInvalidRequest,
		{ContextHeight: 4, Heights: []uint64{0}}:   codeInvalidRequest,
		{ContextHeight: 4, Heights: []uint64{4}}:   codeInvalidRequest,
		{ContextHeight: 5, Heights: heights}:       codeNodeBehind,
		{ContextHeight: 1 << 63, Heights: heights}: codeNodeBehind,
		{ContextHeight: 4, Heights: slices.Repeat(heights, zuvarov1.MaxHistoryProofs)}: codeLimitExceeded,
	} {
		_, err := callMethod(node.chain.GetHistoryProofs, request)
		expectErrorCode(t, err, expectedCode)
	}
}
