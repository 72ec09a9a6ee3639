package api

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// evictEndedPost lets so many later posts of firm 0 expire that the state forgets the one with reference.
func (n *testNode) evictEndedPost(reference string) {
	n.t.Helper()
	post := &action.PostGroup{Deadline: n.dependencies.State.GetView().Context.ParentTime + 1001, Rows: trade.Rows}
	evicting := make([]*types.Batch, ledger.MaxFirmEndedPosts)
	for index := range evicting {
		evicting[index] = n.signAction(0, fmt.Sprint("later-", index), post)
	}
	n.commitBatches(evicting...)
	n.commitBatches()
	if report, _ := n.dependencies.State.FindInstruction(0, reference); report != nil {
		n.t.Fatalf("the state still has post %q", reference)
	}
}

// The transfer is admitted before the group commits, as on a node whose index is behind.
func TestLookalikeOfAnEvictedGroupDoesNotPay(t *testing.T) {
	node := startTestNode(t)
	state := node.dependencies.State
	post := &action.PostGroup{Deadline: trade.Deadline, Rows: trade.Rows[:1]}
	transfer := node.SignTransfers(0, 0, post.Rows[0].GetTransfer("trade-9"))
	node.openStream(newSubmitRequest(transfer)).receiveResults(0)
	node.takeAdmitted(1)
	before, _ := state.GetAccount(1)
	node.commitBatches(node.signAction(0, "TRADE-9", post))

	node.evictEndedPost("TRADE-9")
	node.commitBatches(transfer)
	after, _ := state.GetAccount(1)
	if paid := after.Balance - before.Balance; paid > post.Rows[0].Amount {
		t.Errorf("account 1 has received %d, expected %d", paid, post.Rows[0].Amount)
	}
}
