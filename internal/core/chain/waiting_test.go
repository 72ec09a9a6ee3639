package chain_test

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestWaitingRowsSettleInOrderWhenTheirAccountIsCredited(t *testing.T) {
	c := newConsortium(t)
	c.expectOutcomes("funded=settled large=waiting small=waiting invalid=unknown_account pay=settled",
		c.signRows(unlimitedWait, newRow(0, 1, 100, "funded"), newRow(0, 1, 1000, "large"), newRow(0, 1, 1, "small"), newRow(0, 99, 1, "invalid")),
		c.signPayment(0, 1, 100))
	c.expectBalance(0, 800)
	requireEqual(t, "second entry", c.state.ListWaiting(0, types.Position{Height: 1, Index: 1}, 9)[0].Rows[0].Reference, "small")
	requireEqual(t, "entries of another firm", len(c.state.ListWaiting(1, types.Position{}, 9)), 0)
	c.expectOutcomes("pay=settled", c.signPayment(2, 0, 199))
	c.expectOutcomes("pay=settled | large=settled", c.signPayment(2, 0, 1))
	result := c.expectOutcomes("step=applied step=settled | small=settled", c.signStep(0, &action.Mint{Movement: moveUSD(0, 1)}))
	expectResolutions(t, result, "2:0:small")
	position, _ := c.state.FindResolution(types.Position{Height: 1, Index: 2})
	requireEqual(t, "resolution", position, types.Position{Height: 4, Index: 2})
	c.expectBalance(1, 2201)
}

func TestOneCreditReleasesACascadeInOneBlock(t *testing.T) {
	c := newConsortium(t)
	c.expectOutcomes("c=waiting b=waiting a=waiting pay=settled | a=settled b=settled c=settled", c.signRows(unlimitedWait, newRow(2, 3, 3000, "c")),
		c.signRows(unlimitedWait, newRow(1, 2, 2000, "b")), c.signRows(unlimitedWait, newRow(0, 1, 1001, "a")), c.signPayment(3, 0, 1))
}

func TestEndOfAWaitingRowUnblocksTheNext(t *testing.T) {
	c := newConsortium(t)
	c.expectOutcomes("a=waiting b=waiting c=waiting d=waiting",
		c.signRows(types.Conditions{Deadline: c.getParentTime() + 3000, WaitsForFunds: true}, newRow(0, 1, 2000, "a")),
		c.signRows(unlimitedWait, newRow(0, 1, 1, "b"), newRow(0, 1, 2000, "c"), newRow(0, 1, 1, "d")))
	c.expectOutcomes("step=not_found", c.signStep(1, &action.CancelWaiting{Reference: "c"}))
	c.expectOutcomes("| a=expired b=settled")
	result := c.expectOutcomes("step=withdrawn c=withdrawn step=not_found | d=settled",
		c.signStep(0, &action.CancelWaiting{Reference: "c"}), c.signStep(0, &action.CancelWaiting{Reference: "c"}))
	expectResolutions(t, result, "1:0:c 3:0:d")
	c.expectOutcomes("pay=settled c=duplicate_reference", c.signPayment(1, 0, 1002), c.signRows(unlimitedWait, newRow(0, 1, 2000, "c"))) // Both within the window.
}

func TestReferenceStaysUsedWhileItsRowWaitsBeyondTheWindow(t *testing.T) {
	c := newConsortium(t)
	row := newRow(0, 1, 1001, "a")
	c.expectOutcomes("a=waiting", c.signRows(unlimitedWait, row))
	advanceTo(c.state, 20)
	position, _ := c.state.FindReference(0, row.GetReferenceQuery())
	requireEqual(t, "first use", position, types.Position{Height: 1})
	c.expectOutcomes("a=duplicate_reference a=settled | a=settled", c.signRows(unlimitedWait, row), c.signRows(unlimitedWait, newRow(1, 0, 1000, "a")))
	_, isWaiting := c.state.FindWaiting(0, "a")
	requireEqual(t, "row waits", isWaiting, false)
}

func TestWaitingRowIsCheckedAgainWhenItIsFunded(t *testing.T) {
	submitter := chaintest.Signer{KeyNumber: 50}
	for expected, signChange := range map[string]func(c *consortium) *types.Batch{
		"key_revoked": func(c *consortium) *types.Batch {
			return c.signStep(0, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.RoleRead)}})
		},
		"approval_required": func(c *consortium) *types.Batch {
			return c.signStep(0, &action.SetApprovalThreshold{Amount: 1000, Asset: chaintest.USD})
		},
		"debit_limit_exceeded": func(c *consortium) *types.Batch { return c.signStep(0, newDebitLimit(50, 1000)) },
		"unknown_account":      func(c *consortium) *types.Batch { return c.signStep(1, &action.CloseAccount{Account: 5}) },
		"suspended": func(c *consortium) *types.Batch {
			return c.signStep(0, c.NewProposal("suspension", nil, &action.SuspendFirm{Firm: chaintest.GetFirmName(1)}))
		},
	} {
		c := newConsortium(t)
		c.expectOutcomes("step=applied pay=settled a=waiting", c.signStep(0, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.RoleSubmit)}}),
			c.signPayment(5, 1, 1000), c.signBody(types.TransferBatch, unlimitedWait, []types.Transfer{newRow(0, 5, 1001, "a")}, submitter))
		c.expectOutcomes("step=applied pay=settled | a="+expected, signChange(c), c.signPayment(2, 0, 1))
		c.expectBalance(0, 1001)
	}
}

func TestWaitingGroupBlocksOnlyTheAccountThatIsShort(t *testing.T) {
	c := newConsortium(t)
	c.expectOutcomes("cash=waiting bonds=waiting other=settled later=waiting", c.signGroup(unlimitedWait, newRow(0, 2, 1000, "cash"), newRow(1, 3, 1001, "bonds")),
		c.signRows(unlimitedWait, newRow(0, 2, 1, "other")), c.signRows(unlimitedWait, newRow(1, 2, 1, "later")))
	c.expectOutcomes("pay=settled | later=settled", c.signPayment(2, 1, 2)) // The group has moved to the queue of account 0.
	expectResolutions(t, c.expectOutcomes("pay=settled | cash=settled bonds=settled", c.signPayment(2, 0, 1)), "1:0:cash 2:1:bonds")
	c.expectOutcomes("a=group_failed b=unknown_account c=waiting d=waiting step=withdrawn c=withdrawn d=withdrawn",
		c.signGroup(unlimitedWait, newRow(0, 2, 1, "a"), newRow(1, 99, 1, "b")),
		c.signGroup(unlimitedWait, newRow(0, 2, 1, "c"), newRow(1, 2, 1, "d")), c.signStep(1, &action.CancelWaiting{Reference: "d"}))
}

func TestNetGroupIsCheckedOnItsNetEffect(t *testing.T) {
	c, net, netWait := newConsortium(t), types.Conditions{IsNet: true}, unlimitedWait
	netWait.IsNet = true
	c.expectOutcomes("pay=settled pay=settled a=insufficient_funds b=group_failed c=settled d=settled e=group_failed f=insufficient_funds g=waiting h=waiting",
		c.signPayment(0, 2, 1000), c.signPayment(1, 2, 1000), c.signGroup(types.Conditions{}, newRow(0, 1, 100, "a"), newRow(1, 0, 100, "b")),
		c.signGroup(net, newRow(0, 1, 100, "c"), newRow(1, 0, 100, "d")), c.signGroup(net, newRow(0, 1, 100, "e"), newRow(1, 0, 101, "f")),
		c.signGroup(netWait, newRow(0, 1, 100, "g"), newRow(1, 0, 101, "h")))
	c.expectOutcomes("i=settled j=settled pay=settled | g=settled h=settled", // A net creditor overtakes nothing.
		c.signGroup(netWait, newRow(1, 2, 5, "i"), newRow(2, 1, 5, "j")), c.signPayment(2, 1, 1))
	// These debits add up to 2^64, which is 0 in 64 bits.
	c.expectOutcomes("k=insufficient_funds l=group_failed m=group_failed",
		c.signGroup(net, newRow(0, 1, types.MaxAmount, "k"), newRow(0, 1, types.MaxAmount, "l"), newRow(0, 1, 2, "m")))
	c.expectBalance(0, 1)
	c.expectBalance(1, 0)
}

// signWaitingRows returns batches in which rowCount rows of one minor unit from debit wait.
func (c *consortium) signWaitingRows(conditions types.Conditions, debit types.AccountID, rowCount int) (batches []*types.Batch) {
	for ; rowCount > 0; rowCount -= types.MaxBatchTransfers {
		rows := make([]types.Transfer, min(rowCount, types.MaxBatchTransfers))
		for index := range rows {
			rows[index] = newRow(debit, 7, 1, c.newReference())
		}
		batches = append(batches, c.signRows(conditions, rows...))
	}
	return batches
}

// fillQueue makes the most rows of one firm wait. They count four times in a block's budget, so that takes two blocks.
func (c *consortium) fillQueue(conditions types.Conditions, debit types.AccountID) {
	c.t.Helper()
	batches := c.signWaitingRows(conditions, debit, ledger.MaxFirmWaitingRows)
	_, err := c.state.ExecuteBlock(c.newBlockAt(c.getParentTime()+1000, batches...))
	requireError(c.t, err, chain.ErrInvalidBlock)
	for _, half := range [][]*types.Batch{batches[:len(batches)/2], batches[len(batches)/2:]} {
		chaintest.CommitBlock(c.state, c.newBlockAt(c.getParentTime()+1000, half...))
	}
}

// countClosingRows returns the number of closing outcomes of each firm.
func countClosingRows(result *chain.Result) string {
	var counts [4]int
	first, count := result.Results.GetClosingRange()
	for index := range count {
		counts[result.Results.GetOutcome(first+index).Firm]++
	}
	return fmt.Sprint(counts)
}

func TestQueuesAndTheWorkOfABlockAreBounded(t *testing.T) {
	c := newConsortium(t)
	conditions := types.Conditions{Deadline: c.getParentTime() + 20_000, WaitsForFunds: true}
	commit := func(batches ...*types.Batch) *chain.Result {
		return chaintest.CommitBlock(c.state, c.newBlockAt(c.getParentTime()+1000, batches...))
	}
	commit(c.signPayment(0, 7, 1000), c.signPayment(1, 7, 1000), c.signPayment(2, 7, 1000))
	c.fillQueue(conditions, 0)
	commit(append(c.signWaitingRows(conditions, 1, 10_000), c.signWaitingRows(conditions, 2, 10_000)...)...)
	post := &action.PostGroup{Deadline: conditions.Deadline, WaitsForFunds: true, Rows: newExchange(1).Rows[:1]}
	requireEqual(t, "outcomes with a full queue", formatOutcomes(commit(c.signRows(conditions, newRow(0, 1, 1, "a"), newRow(4, 5, 1, "b")),
		c.signGroup(conditions, newRow(1, 0, 1, "c"), newRow(0, 1, 1, "d")), c.signStep(0, post)).Results),
		"a=queue_full b=settled c=queue_full d=queue_full step=queue_full")

	mint := func(account types.AccountID) *types.Batch {
		return c.signStep(0, &action.Mint{Movement: moveUSD(account, 10_000)})
	}
	requireEqual(t, "released rows", countClosingRows(commit(mint(0), mint(1), mint(2))), "[8192 8192 4096 0]")
	c.state = restoreSnapshot(t, c.Fixture, c.state)
	requireEqual(t, "released rows of the next block", countClosingRows(commit()), "[1808 1808 5904 0]")
	requireEqual(t, "expired rows", countClosingRows(chaintest.CommitBlock(c.state, c.newBlockAt(conditions.Deadline))), "[16384 0 0 0]")
	// The overdue rows that are left do not settle.
	requireEqual(t, "expired rows of the next block", countClosingRows(commit(mint(0))), "[16384 0 0 0]")
	c.expectBalance(0, 10_000)
}

func TestFullQueueLeavesTheReferencesUnused(t *testing.T) {
	c := newConsortium(t)
	conditions := types.Conditions{Deadline: c.getParentTime() + 20_000, WaitsForFunds: true}
	c.expectOutcomes("pay=settled", c.signPayment(0, 7, 1000))
	c.fillQueue(conditions, 0)
	signAttempts := func() []*types.Batch {
		row := func(debit, credit types.AccountID, reference string) types.Transfer {
			return chaintest.NewTransfer(debit, credit, 1, reference)
		}
		return []*types.Batch{
			c.signRows(conditions, row(0, 1, "a"), row(4, 5, "b"), row(4, 5, "b"), row(0, 1, "c")), c.signGroup(conditions, row(1, 0, "d"), row(0, 1, "e")),
			c.signPost(0, &action.PostGroup{Deadline: types.MaxExactInteger, WaitsForFunds: true, Rows: newExchange(1).Rows[:1]}),
		}
	}
	c.expectOutcomes("a=queue_full b=settled b=duplicate_reference c=queue_full d=queue_full e=queue_full t=queue_full", signAttempts()...)
	var cancellations []*types.Batch
	for _, entry := range c.state.ListWaiting(0, types.Position{}, 4) {
		cancellations = append(cancellations, c.signStep(0, &action.CancelWaiting{Reference: entry.Rows[0].Reference}))
	}
	chaintest.CommitBatches(c.state, cancellations...)
	c.expectOutcomes("a=waiting b=duplicate_reference b=duplicate_reference c=waiting d=waiting e=waiting t=waiting", signAttempts()...)
}
