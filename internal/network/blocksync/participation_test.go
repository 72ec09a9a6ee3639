package blocksync

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestBackfillStoresNoHeightWhoseConfirmWouldBeFalseParticipationData(t *testing.T) {
	cluster := newTestCluster(t, 1, 4, 10)
	cluster.extendChain(3)
	for _, isFalse := range []bool{false, true} {
		parent := *cluster.history[1]
		confirm := parent.Header.Context.GetConfirmStatement(&parent.NextContext)
		participation := cluster.chain.SignStatement(confirm, cluster.chain.Genesis.Validators, cluster.keys[1:]...).Aggregate
		if parent.Confirm = nil; isFalse {
			participation.Signers.Add(0)
		}
		block := types.NewBlock(parent.NextContext, parent.Header.Payload.Time+1, 0, nil, nil, &participation)
		child := store.Committed{Block: block, Commit: store.Commit{Header: block.Header, NextContext: types.Context{Height: 4, ParentTime: block.Header.Payload.Time}}}
		for name, order := range map[string][2]*store.Committed{"child first": {&child, &parent}, "parent first": {&parent, &child}} {
			node := cluster.startNode(0, nil)
			cluster.requireNoError(node.store.ResetTip(store.Commit{Header: types.Header{Context: types.Context{Height: 9}}}))
			cluster.requireNoError(node.backfill.storeHistory(order[0]))
			if err := node.backfill.storeHistory(order[1]); errors.Is(err, store.ErrConflict) != isFalse || (err == nil) == isFalse {
				t.Errorf("%s, false participation %t: got error %v", name, isFalse, err)
			}
		}
	}
}
