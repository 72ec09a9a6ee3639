package ledger_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestReplayOfAnEmptyBlockLoadsNoAccountOfEachQueue(t *testing.T) {
	const accountCount, maxLoadedCount = 20_000, 10_000 // Offsetting loads a bounded sample.
	accounts, rows := make([]types.Account, accountCount+1), make([]types.Transfer, accountCount)
	accounts[accountCount] = types.Account{ID: accountCount, Asset: chaintest.USD}
	for id := range types.AccountID(accountCount) {
		accounts[id], rows[id] = types.Account{ID: id, Asset: chaintest.USD}, chaintest.NewTransfer(id, accountCount, 1, fmt.Sprint("row-", id))
		rows[id].Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{CanWait: true, Deadline: types.MaxExactInteger}))
	}
	fixture := chaintest.NewFixture(chaintest.Options{Accounts: accounts})
	state, replayed := fixture.NewState(), chaintest.Must(ledger.New(fixture.Genesis, bytes.NewReader(fixture.AccountsFile)))
	replay := replayed.BeginReplay(accountCount/4000 + 1)
	var execution *ledger.Execution
	for first := 0; first <= accountCount; first += 4000 {
		var batches []*types.Batch
		if first < accountCount {
			body := types.BatchBody{Kind: types.TransferBatch, CheckedHash: fixture.ChainID, Transfers: rows[first : first+4000]}
			batches = append(batches, fixture.SignBody(body, chaintest.GetSigners(0)...))
		}
		result := chaintest.CommitBatches(state, batches...)
		execution = replayed.Begin(result.View, evidence.NewRegistry(), modelscheme.Scheme{})
		replay.SetDirectory(chaintest.Must(replay.ApplyResults(execution, result.Results, result.Block.Header.Payload.Time)))
	}
	if loadedCount := execution.GetVisitedAccountCount(); loadedCount > maxLoadedCount {
		t.Fatalf("the empty block has loaded %d accounts of %d with a queue, expected at most %d", loadedCount, accountCount, maxLoadedCount)
	}
}
