package referencetable

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// commitInstructions commits a block with 1,100 waiting rows of firm 0, of which every second expires soon, and two trades in
// which firm 0 is the second side. It returns the status with which each reference of firm 0 is to end, or 0 if it stays open.
func (c *testChain) commitInstructions() map[string]types.Status {
	const unfundedAmount = types.MaxAmount / 2
	height, context, statuses := c.getHeight(), &c.state.GetView().Context, map[string]types.Status{}
	body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: height, CheckedHash: context.ParentHash}
	for index := range 1100 {
		row, deadline := chaintest.NewTransfer(4, 2, unfundedAmount, fmt.Sprint(c.rowPrefix, "waiting-", height, "-", index)), types.Time(types.MaxExactInteger)
		if statuses[row.Reference] = 0; index%2 == 0 {
			deadline, statuses[row.Reference] = context.ParentTime+3000, types.StatusExpired
		}
		row.Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{CanWait: true, Deadline: deadline}))
		body.Transfers = append(body.Transfers, row)
	}
	signers := chaintest.GetSigners(0, 1)
	batches := []*types.Batch{c.SignBody(body, signers[0])}
	for difference := range types.Amount(2) {
		tradeID, rows := fmt.Sprint("Tø-", height, "-", difference), []action.GroupRow{{Debit: 0, Credit: 1, Amount: 1, Asset: chaintest.USD}}
		first := &action.PostInstruction{Rows: slices.Clone(rows), Deadline: types.MaxExactInteger, TradeID: tradeID}
		rows[0].Amount += difference
		second := &action.PostInstruction{Rows: rows, Deadline: types.MaxExactInteger, TradeID: tradeID, Counterparty: 1}
		batches = append(batches, c.SignAction(signers[1], height, tradeID, first), c.SignAction(signers[0], height, tradeID, second))
		if statuses[tradeID], statuses[types.GetTradeReference(1, tradeID)] = types.StatusSettled, types.StatusSettled; difference > 0 {
			batches = append(batches, c.SignAction(signers[0], height, "affirm-"+tradeID, &action.ApproveGroup{Group: first.GetID(1, tradeID)}))
			statuses[tradeID] = types.StatusSuperseded
		}
	}
	c.commitBatches(batches...)
	return statuses
}

func TestEveryNodeFindsTheSameEndsAndTradeReferencesAfterTheWindow(t *testing.T) {
	c, expectedStatuses := newTestChain(t, types.Protocol4), map[string]types.Status{}
	following := chaintest.Must(Open(c.getConfig(crashfs.New())))
	defer func() { requireNoError(t, following.Close()) }()
	c.onCommit = following.HandleCommit
	for range 5 {
		maps.Copy(expectedStatuses, c.commitInstructions())
	}
	c.commitHeights(6, 1)
	requireNoError(t, following.WaitUntilCovered(t.Context(), c.getHeight()))
	c.history = history.New(history.Config{Store: c.store.GetFullHistory(), Height: c.getHeight()})
	for _, result := range c.results { // These reads decode only the part of a block around its last outcome, which is an end.
		last := types.Position{Height: result.Block.GetHeight(), Index: uint32(result.Results.GetOutcomeCount() - 1)}
		if row := c.history.ReadRows(t.Context(), []types.Position{last})[0]; row.Outcome.GetHash() != new(result.Results.GetOutcome(int(last.Index))).GetHash() {
			t.Fatalf("the stored outcome at %v is %+v", last, row)
		}
	}
	rebuilt, wiped := c.openCompleteTables(crashfs.New()), chaintest.Must(c.openWipedTables(crashfs.New()))
	requireNoError(t, wiped.importAll(rebuilt.Tables))
	references := slices.Sorted(maps.Keys(expectedStatuses))
	for name, tables := range map[string]*Tables{"following": following, "rebuilt": rebuilt.Tables, "wiped": wiped.Tables} {
		ends, height, err := tables.FindResolutions(t.Context(), 0, references, nil)
		if requireNoError(t, err); height != c.getHeight() || c.compareAnswers(tables) != height {
			t.Fatalf("the %s tables cover height %d, expected %d", name, height, c.getHeight())
		}
		for index, end := range ends {
			outcome := types.Outcome{Transfer: types.Transfer{Reference: references[index]}}
			if end.Height != 0 {
				outcome = c.results[end.Height-1].Results.GetOutcome(int(end.Index))
			}
			if expected := expectedStatuses[references[index]]; end.IsUnconfirmed || outcome.Status != expected || outcome.GetReference() != references[index] {
				t.Fatalf("the %s tables end %q at %+v with %+v, expected the status %d", name, references[index], end, outcome, expected)
			}
		}
	}
}
