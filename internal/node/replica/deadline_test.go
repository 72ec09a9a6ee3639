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
