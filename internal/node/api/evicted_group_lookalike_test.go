package api

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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

	evicting := make([]*types.Batch, ledger.MaxFirmGroups)
	for index := range evicting {
		evicting[index] = node.signAction(0, fmt.Sprint("later-", index), trade)
	}
	node.commitBatches(evicting...)
	if first := state.GetFirms()[0].Groups[0]; first.Reference != "later-0" {
		t.Fatalf("the state still has group %q", first.Reference)
	}
	node.commitBatches(transfer)
	after, _ := state.GetAccount(1)
	if paid := after.Balance - before.Balance; paid > post.Rows[0].Amount {
		t.Errorf("account 1 has received %d, expected %d", paid, post.Rows[0].Amount)
	}
}
