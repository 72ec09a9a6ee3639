package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// postGroup submits a group whose deadline is lifetime after the last block, and returns a function that waits for its commit.
func (c *testCluster) postGroup(lifetime time.Duration) (waitForCommit func()) {
	deadline := c.nodes[0].replica.State.GetView().Context.ParentTime + types.Time(lifetime.Milliseconds())
	rows := []action.GroupRow{{Debit: 0, Credit: 1, Amount: 1, Asset: chaintest.USD}}
	return c.submitAction(0, fmt.Sprint("post-", lifetime), &action.PostGroup{Deadline: deadline, Rows: rows})
}

// newFastClockCluster returns a cluster in which every quorum needs the third validator, whose clock is ahead by offset.
func newFastClockCluster(t *testing.T, offset time.Duration) *testCluster {
	cluster := newTestCluster(t, 4)
	cluster.settleTransfer(0, time.Minute)
	cluster.cutPower(3)
	cluster.nodes[2].process.ClockOffset = offset
	return cluster
}

func TestActionsThatAFastClockRefusesStopNoPayment(t *testing.T) {
	cluster := newFastClockCluster(t, 1000*time.Hour)
	var waitForPosts []func()
	for lifetime := 5 * time.Minute; lifetime < 1000*time.Hour; lifetime *= 2 {
		waitForPosts = append(waitForPosts, cluster.postGroup(lifetime))
	}
	for index := range 20 {
		cluster.settleTransfer(index%2, 10*time.Second)
	}
	cluster.nodes[2].process.ClockOffset = 0
	for _, waitForPost := range waitForPosts {
		waitForPost()
	}
}

func TestActionThatAFastClockRefusesStopsNoneWithADistantDeadline(t *testing.T) {
	cluster := newFastClockCluster(t, time.Hour)
	cluster.postGroup(30 * time.Minute)
	cluster.postGroup(24 * time.Hour)()
}

// Every quorum needs a validator for which the other proposers' blocks are from the future.
func TestSlowClockInEveryQuorumDelaysNoPayment(t *testing.T) {
	cluster := newTestCluster(t, 19)
	cluster.settleTransfer(0, time.Minute)
	cluster.cutPower(13, 14, 15, 16, 17, 18)
	cluster.nodes[2].process.ClockOffset = -time.Hour
	for range 10 {
		startTime := cluster.scheduler.GetTime()
		cluster.settleTransfer(0, time.Hour)
		if latency := cluster.scheduler.GetTime() - startTime; latency > 15*time.Second {
			t.Fatalf("a payment took %v, expected at most 15 s", latency)
		}
	}
}

func TestFastClockInEveryQuorumKeepsOutNoTimelyAction(t *testing.T) {
	cluster := newFastClockCluster(t, time.Hour)
	startTime := cluster.scheduler.GetTime()
	cluster.postGroup(30 * time.Minute)()
	if latency := cluster.scheduler.GetTime() - startTime; latency > 15*time.Second {
		t.Errorf("a post with a deadline in 30 minutes took %v, expected at most 15 s", latency)
	}
}
