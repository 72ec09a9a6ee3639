package referencetable

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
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

// countingArchive is a store.Archive with the blocks of another store.
type countingArchive struct {
	*store.Store
	readCount atomic.Int64
}

func (a *countingArchive) ReadCommit(height types.Height) (*store.Commit, error) {
	a.readCount.Add(1)
	return a.Store.ReadCommit(height)
}

func (a *countingArchive) ReadCommitted(height types.Height) (*store.Committed, error) {
	a.readCount.Add(1)
	return a.Store.ReadCommitted(height)
}

func TestEndsOfThousandsOfArchivedLookalikesNeedOneSlotAndFewReads(t *testing.T) {
	c, statuses := newTestChain(t, types.Protocol4), map[string]types.Status{}
	for range 5 {
		maps.Copy(statuses, c.commitInstructions())
	}
	c.commitHeights(6, 1)
	tables, archive := c.openCompleteTables(crashfs.New()), &countingArchive{Store: c.store}
	pruned := chaintest.Must(store.Open(crashfs.New(), "data", store.Options{}))
	requireNoError(t, pruned.ResetTip(*chaintest.Must(c.store.ReadCommit(c.getHeight()))))
	pruned.SetArchive(archive)
	requireNoError(t, pruned.Prune(c.getHeight()-1))
	tables.config.History = history.New(history.Config{Store: pruned.GetFullHistory(), Height: c.getHeight()})
	if height := tables.config.History.GetPrunedHeight(); height < c.getHeight()-1 {
		t.Fatalf("the pruned height is %d, expected at least %d", height, c.getHeight()-1)
	}
	// Other lookups of the firm hold all its slots but one.
	slots := make(chan struct{}, maxFirmArchiveReads)
	for range maxFirmArchiveReads - 1 {
		slots <- struct{}{}
	}
	tables.archiveSlots.Store(types.FirmID(0), slots)

	row := chaintest.NewTransfer(4, 2, types.MaxAmount/2, "")
	payee, _ := c.state.GetAccount(row.Credit)
	var queries []types.ReferenceQuery
	for reference := range statuses {
		if strings.HasPrefix(reference, c.rowPrefix) {
			queries = append(queries, types.ReferenceQuery{Reference: strings.ToUpper(reference), Terms: row.GetTermsForPayee(payee.Firm)})
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	found, logReadCount := chaintest.Must(tables.FindCandidates(ctx, 0, queries)), 0
	tables.disk.SetReadFault(func(path string, _, _ int64) error {
		if strings.HasSuffix(path, ".log") {
			logReadCount++
		}
		return nil
	})
	for index, use := range tables.ConfirmUses(ctx, found, nil) {
		if isOpen := statuses[strings.ToLower(queries[index].Reference)] == 0; use.IsUnconfirmed || (use.Height != 0) != isOpen {
			t.Fatalf("%q has the use %+v, expected a confirmed one only if it is open, which is %t", queries[index].Reference, use, isOpen)
		}
	}
	if count, maxCount := archive.readCount.Load(), 3*int64(c.getHeight()); len(queries) != 5500 || count > maxCount || logReadCount > int(maxCount) {
		t.Errorf("%d queries took %d reads of the archive and %d of the log, expected 5500 and at most %d each", len(queries), count, logReadCount, maxCount)
	}
}
