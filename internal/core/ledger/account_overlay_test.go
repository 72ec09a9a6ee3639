package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOverlayReturnsExactlyTheModifiedAccountsInLeafOrder(t *testing.T) {
	const accountCount = 100_000
	random, table := rand.New(rand.NewPCG(4, 4)), new(accountTable)
	for index := range accountCount {
		table.records = append(table.records, accountRecord{id: types.AccountID(2 * index), balance: 7}) // Odd ids are unknown.
	}
	if err := table.indexRecords(0); err != nil {
		t.Fatal(err)
	}
	var buffers executionBuffers
	for _, runCount := range []int{0, 1, 400, 2, 30} { // Few changes are compared, and many are ranked.
		overlay, records := accountOverlay{base: table, accountCount: accountCount}, slices.Clone(table.records)
		for range runCount {
			ids, accounts := make([]types.AccountID, 50), make([]*overlayAccount, 50)
			for index := range ids {
				ids[index] = types.AccountID(random.IntN(2 * accountCount >> random.IntN(16)))
			}
			overlay.reserveAccounts(len(ids))
			overlay.resolveAccounts(accounts, ids)
			for index, id := range ids {
				if account := accounts[index]; account.isOpen() != (id%2 == 0) || (id%2 == 0 && account.accountRecord != records[id/2]) {
					t.Fatalf("id %d resolves to %+v", id, *account)
				}
				if id%4 == 0 {
					overlay.getAccount(id).balance++
					records[id/2].balance++
				}
			}
		}
		var expected []changedAccount
		for index, record := range records {
			if record != table.records[index] {
				expected = append(expected, changedAccount{record, uint32(index)})
			}
		}
		if changes := overlay.sortChanges(&buffers); !slices.Equal(changes, expected) {
			t.Fatalf("the %d changes of %d runs differ from the %d expected ones", len(changes), runCount, len(expected))
		}
	}
}
