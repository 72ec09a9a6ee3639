package chain_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// drawPlainBatches returns about rowCount rows in transfer batches and groups, with failures, duplicates, lookalikes and repeated batches.
func (c *consortium) drawPlainBatches(random *rand.Rand, rowCount int) (batches []*types.Batch) {
	for rowCount > 0 {
		firm, body := types.FirmID(random.IntN(4)), types.BatchBody{Kind: types.TransferBatch, CheckedHeight: c.state.GetView().GetHeight() - 1}
		count := 1 + random.IntN(300)
		if random.IntN(2) == 0 {
			body.Kind, count = types.GroupBatch, 2+random.IntN(2)
			body.RowSigners = make([]uint8, count)
		}
		for range count {
			debit := types.AccountID(firm) + types.AccountID(random.IntN(20)/19)
			reference := fmt.Sprint([]string{"a", "A", "ø"}[random.IntN(3)], random.IntN(3000))
			body.Transfers = append(body.Transfers, chaintest.NewTransfer(debit, types.AccountID(random.IntN(len(c.Accounts)+1)), 1+chaintest.OpeningBalance>>random.IntN(12), reference))
		}
		batches, rowCount = append(batches, c.SignBody(body, getSigner(firm))), rowCount-count
		if random.IntN(10) == 0 {
			batches = append(batches, batches[random.IntN(len(batches))])
		}
	}
	return batches
}

// One core executes each run of rows in series, and four use the keys of a long run beside its accounts.
func TestResultsDoNotDependOnTheCoreCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, protocol := range []types.ProtocolVersion{types.Protocol1, types.Protocol2, types.Protocol4} {
		c, random, counts := newConsortiumOfProtocol(t, protocol), rand.New(rand.NewPCG(uint64(protocol), 1)), map[types.Status]int{}
		states := map[int]*chain.State{1: c.state, 4: c.NewState()}
		for range 3 {
			view := c.state.GetView()
			threshold := c.signAction(getSigner(0), newDailyThreshold(chaintest.OpeningBalance))
			block := types.NewBlock(view.Context, view.Context.ParentTime+1000, 0, []*types.Slice{
				chaintest.NewSlice(view, c.drawPlainBatches(random, 1100)...),
				chaintest.NewSlice(view, slices.Concat(c.drawPlainBatches(random, 1100), []*types.Batch{threshold}, c.drawPlainBatches(random, 1500))...),
				chaintest.NewSlice(view, c.drawPlainBatches(random, 1+1100*random.IntN(2))...),
			}, nil, nil)
			results := map[int]*chain.Result{}
			for coreCount, state := range states {
				runtime.GOMAXPROCS(coreCount)
				results[coreCount] = chaintest.CommitBlock(state, block)
			}
			requireEqual(t, fmt.Sprint("context in protocol ", protocol), results[4].NextView.Context, results[1].NextView.Context)
			for index := range results[1].Results.GetOutcomeCount() {
				requireEqual(t, "credit firm", fmt.Sprint(results[4].Results.FindCreditFirm(index)), fmt.Sprint(results[1].Results.FindCreditFirm(index)))
			}
			countStatuses(counts, results[4], types.TransferOutcome)
		}
		for _, status := range []types.Status{
			types.StatusSettled, types.StatusDuplicateReference, types.StatusRepeatedBatch, types.StatusInsufficientFunds, types.StatusGroupFailed, types.StatusGroupRefused,
		} {
			if counts[status] == 0 {
				t.Errorf("no row in protocol %d has the status %v", protocol, status)
			}
		}
	}
}
