package client_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFaultyIndexCannotRefuseARowWithTheReceiptOfAPendingPost(t *testing.T) {
	t.Parallel()
	f, row := newFixture(t, longWindow), newRow(0, "trade-9", 1)
	post := &action.PostGroup{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{{Debit: 1, Credit: 0, Amount: 7, Asset: row.Transfer.Asset}}}
	posted := chaintest.Must(f.newClient(0).ExecuteAction(t.Context(), chaintest.GetFirmName(0), "TRADE-9", post))
	f.requireStatus(types.StatusPending.String(), posted)
	config := f.newConfig(0)
	f.nodes[0].kill()
	f.addFaultyNodes(&config, newFalseUse(types.Position{Height: posted.Height, Index: posted.Index}))
	// The honest indexes answer after the client has fetched the receipt that the faulty ones name.
	f.setFaults(nodeFaults{checkDelay: 600 * time.Millisecond}, 2, 3)
	f.requireStatus(client.StatusSettled, f.settle(f.openClient(config, client.Options{}), row)...)
}
