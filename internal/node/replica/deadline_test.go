package replica_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// submitAction submits an action of firm to the first validator, and returns a function that waits for its commit.
func (c *testCluster) submitAction(firm types.FirmID, reference string, value action.Action) (waitForCommit func()) {
	state := c.nodes[0].replica.State
	batch := c.fixture.SignAction(chaintest.GetSigners(firm)[0], state.GetView().GetHeight()-1, reference, value)
	if err := c.nodes[0].replica.Mempool.Submit(batch); err != nil {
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
	for lifetime, expected := range map[time.Duration]ledger.GroupState{stallDuration / 2: ledger.GroupExpired, time.Hour: ledger.GroupSettled} {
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
		if actual := state.GetFirms()[0].Groups[0].GetState(state.GetView().Context.ParentTime); actual != expected {
			t.Errorf("group with a lifetime of %s is %s, expected %s", lifetime, actual, expected)
		}
	}
}
