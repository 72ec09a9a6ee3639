package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// submitAction submits an action of firm to the first validator, and returns a function that waits for its commit.
func (c *testCluster) submitAction(firm types.FirmID, reference string, value action.Action) (waitForCommit func()) {
	state := c.nodes[0].replica.State
	batch := c.fixture.SignAction(chaintest.GetSigners(firm)[0], state.GetView().GetHeight()-1, reference, value)
	if err := submitBatch(c.nodes[0].replica, batch); err != nil {
		c.t.Fatal(err)
	}
	return func() {
		c.waitUntil(time.Minute, "action is not committed", func() bool {
			_, isCommitted := state.FindBatch(batch.ID)
			return isCommitted
		})
	}
}

func TestFirstBlockAfterAStallSettlesOnlyGroupsBeforeTheirDeadline(t *testing.T) {
	const stallDuration = time.Minute
	for lifetime, expected := range map[time.Duration]types.Status{stallDuration / 2: types.StatusExpired, time.Hour: types.StatusSettled} {
		cluster := newTestCluster(t, 4)
		cluster.settleTransfer(0, time.Minute)
		state, transfer := cluster.nodes[0].replica.State, chaintest.NewTransfer(1, 0, 1, "")
		post := &action.PostGroup{
			Deadline: state.GetView().Context.ParentTime + types.Time(lifetime.Milliseconds()),
			Rows:     []action.GroupRow{{Debit: transfer.Debit, Credit: transfer.Credit, Amount: transfer.Amount, Asset: transfer.Asset}},
		}
		cluster.submitAction(0, "post", post)()
		cluster.cutPower(2, 3)
		cluster.scheduler.RunFor(stallDuration)
		waitForApproval := cluster.submitAction(1, "approve", &action.ApproveGroup{Group: post.GetID(0, "post")})
		cluster.start(2)
		cluster.start(3)
		waitForApproval()
		if report, _ := state.FindInstruction(0, "post"); report.EndStatus != expected {
			t.Errorf("group with a lifetime of %s is %s, expected %s", lifetime, report.EndStatus, expected)
		}
	}
}

// A paused proposer finishes its block later than it was due.
func TestActionsThatExpireWhileTheirBlockIsBuiltCostNoRound(t *testing.T) {
	measureHeight := func(lifetimeMs types.Time) types.Height {
		cluster := newTestCluster(t, 4)
		cluster.settleTransfer(0, time.Minute)
		clock, rows := cluster.nodes[0].process.NewLoop(), []action.GroupRow{{Debit: 0, Credit: 1, Amount: 1, Asset: chaintest.USD}}
		for index := range 600 {
			cluster.submitAction(0, fmt.Sprint("post-", index), &action.PostGroup{Deadline: clock.GetWallTime() + lifetimeMs + types.Time(index%10*20), Rows: rows})
			for _, node := range cluster.nodes {
				node.process.SetPaused(index%11 < 4)
			}
			cluster.scheduler.RunFor(20 * time.Millisecond)
		}
		return cluster.nodes[0].replica.State.GetView().GetHeight()
	}
	if actual, expected := measureHeight(50), measureHeight(3_600_000); actual < expected {
		t.Errorf("the chain has reached height %d, expected %d as with distant deadlines", actual, expected)
	}
}

// submitRows submits rows of firm to the first validator, and returns a function that waits for their commit.
func (c *testCluster) submitRows(firm types.FirmID, rows ...types.Transfer) (waitForCommit func()) {
	state := c.nodes[0].replica.State
	context := &state.GetView().Context
	body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: context.Height - 1, CheckedHash: context.ParentHash, Transfers: rows}
	batch := c.fixture.SignBody(body, chaintest.GetSigners(firm)...)
	if err := submitBatch(c.nodes[0].replica, batch); err != nil {
		c.t.Fatal(err)
	}
	return func() {
		c.waitUntil(time.Minute, "rows are not committed", func() bool {
			_, isCommitted := state.FindBatch(batch.ID)
			return isCommitted
		})
	}
}

// newWaitingRow returns a row of firm 1 that waits until firm 2 pays it the opening balance, or for lifetime.
func (c *testCluster) newWaitingRow(lifetime time.Duration) types.Transfer {
	row, deadline := chaintest.NewTransfer(5, 3, 2*chaintest.OpeningBalance, fmt.Sprint("row-", lifetime)), c.nodes[0].replica.State.GetView().Context.ParentTime
	row.Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{CanWait: true, Deadline: deadline + types.Time(lifetime.Milliseconds())}))
	return row
}

func (c *testCluster) submitFunding() (waitForCommit func()) {
	return c.submitRows(2, chaintest.NewTransfer(2, 5, chaintest.OpeningBalance, "funding"))
}

func TestDeadlinesOfWaitingRowsDoNotKeepTheChainFromResuming(t *testing.T) {
	const stallDuration = time.Minute
	cluster := newTestCluster(t, 4)
	cluster.settleTransfer(0, time.Minute)
	state := cluster.nodes[0].replica.State
	var rows []types.Transfer
	for lifetime := 100 * time.Millisecond; lifetime < 3*stallDuration; lifetime += 100 * time.Millisecond {
		rows = append(rows, cluster.newWaitingRow(lifetime))
	}
	cluster.submitRows(1, rows...)()
	cluster.cutPower(2, 3)
	cluster.scheduler.RunFor(stallDuration)
	waitForFunding, restartTime := cluster.submitFunding(), cluster.nodes[0].process.NewLoop().GetWallTime()
	cluster.start(2)
	cluster.start(3)
	waitForFunding()
	for range 3 {
		cluster.settleTransfer(0, 5*time.Second)
	}
	account, _ := state.GetAccount(5)
	instructions, _ := state.GetInstructions()
	for index, row := range rows {
		deadline := row.Options.GetFields().Deadline
		if isOpen := instructions.IsOpen(1, row.Reference); isOpen && deadline <= restartTime {
			t.Fatalf("row %d is open, and its deadline %d is before the restart at %d", index, deadline, restartTime)
		}
	}
	if account.Balance != 0 {
		t.Errorf("the funded account has the balance %d, expected 0", account.Balance)
	}
}

// No proposer can omit what the closing step settles, so only the horizon or the others' clocks let the validator with the fast clock vote.
func TestWaitingRowThatAFastClockRefusesStopsNoPayment(t *testing.T) {
	cluster := newFastClockCluster(t, 0)
	cluster.submitRows(1, cluster.newWaitingRow(time.Hour))()
	cluster.nodes[2].process.ClockOffset = 1000 * time.Hour
	for range 8 {
		cluster.settleTransfer(0, 10*time.Second)
	}
	cluster.submitFunding()
	for range 4 {
		cluster.settleTransfer(0, 2*time.Minute)
	}
	cluster.waitUntil(2*time.Minute, "the row has not settled", func() bool {
		account, _ := cluster.nodes[0].replica.State.GetAccount(5)
		return account.Balance == 0
	})
}
