package evidencenet_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// splitVotes gives agreeingNode a prevote of offender that agrees with height 3, and divergentNode a conflicting one.
func (c *testCluster) splitVotes(offender, agreeingNode, divergentNode int) types.Offense {
	agreeing := c.getStatement(types.Prevote, 3, 7)
	c.submitVotes(agreeingNode, c.sign(agreeing, offender))
	c.submitVotes(divergentNode, c.sign(withValue(agreeing, 1), offender))
	return newOffense(offender, 3, types.Equivocation)
}

func TestForwardThatAPartitionDroppedIsRepeatedAfterARestart(t *testing.T) {
	const isolated, other, offender = 4, 1, 3
	for name, test := range map[string]struct {
		agreeingNode, divergentNode int
		restartDelay                time.Duration
	}{
		"isolated holder":          {other, isolated, 10 * time.Second},
		"before the first forward": {other, isolated, 0},
		"holder in the majority":   {isolated, other, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 5, defaults, offender)
			cluster.runToHeight(15)
			heal := cluster.isolate(isolated)
			offense := cluster.splitVotes(offender, test.agreeingNode, test.divergentNode)
			cluster.scheduler.RunFor(test.restartDelay)
			cluster.restartAfterPowerLoss(test.divergentNode)
			cluster.scheduler.RunFor(20 * time.Second)
			heal()
			cluster.expectCommit(offense)
		})
	}
}

func TestRestartBetweenTheCatchUpAndItsResyncForgetsNoGap(t *testing.T) {
	const isolated, other, offender = 4, 1, 3
	for name, holders := range map[string][2]int{"isolated holder": {other, isolated}, "holder in the majority": {isolated, other}} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 5, defaults, offender)
			cluster.runToHeight(15)
			heal := cluster.isolate(isolated)
			offense := cluster.splitVotes(offender, holders[0], holders[1])
			cluster.scheduler.RunFor(40 * time.Second)
			// The node catches up, and no message of its resync arrives.
			cluster.network.Intercept = func(message *simnet.Message) bool { return message.Channel != transport.Evidence }
			for tip := cluster.getTip(); cluster.nodes[isolated].State.GetView().GetHeight() <= tip; {
				cluster.scheduler.RunFor(50 * time.Millisecond)
			}
			cluster.restartAfterPowerLoss(isolated)
			heal()
			cluster.expectCommit(offense)
		})
	}
}

// The first block after the stall has a current time.
func TestForwardThatAPartitionDroppedIsRepeatedAfterAStall(t *testing.T) {
	cluster := newTestCluster(t, 3, defaults, 2)
	cluster.runToHeight(15)
	cluster.scheduler.RunFor(20 * time.Millisecond)
	cluster.network.Intercept = func(*simnet.Message) bool { return false }
	offense := cluster.splitVotes(2, 0, 1)
	cluster.scheduler.RunFor(30 * time.Second)
	cluster.network.Intercept = nil
	cluster.expectCommit(offense)
}

// The node returns with a vote above its tip, so it cannot know that the vote diverges, and its catch-up stops below that height.
func TestReturningNodeProvesAConflictBeforeItHasCaughtUp(t *testing.T) {
	const isolated, other, offender, voteHeight = 4, 1, 3, 70
	cluster := newTestCluster(t, 5, defaults, offender)
	heal := cluster.isolate(isolated)
	cluster.runToHeight(voteHeight + 5)
	agreeing := cluster.getStatement(types.Prevote, voteHeight, 7)
	cluster.submitVotes(other, cluster.sign(agreeing, offender))
	cluster.submitVotes(isolated, cluster.sign(withValue(agreeing, 1), offender))
	getHeight := func() types.Height { return cluster.nodes[isolated].State.GetView().GetHeight() }
	firstHeight := getHeight()
	heal()
	cluster.network.Intercept = func(message *simnet.Message) bool {
		return message.To != cluster.nodes[isolated].endpoint || message.Channel == transport.Evidence || getHeight() == firstHeight
	}
	if cluster.expectCommit(newOffense(offender, voteHeight, types.Equivocation)); getHeight() >= voteHeight {
		t.Errorf("the node has reached height %d, expected it below %d", getHeight(), voteHeight)
	}
}

func TestAnsweredVoteSurvivesAPowerLoss(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	cluster.isolate(0)
	doubleVote := cluster.newDoubleVote(2, 3)
	cluster.submitVotes(0, doubleVote.First.SignedStatement)
	cluster.restartAfterPowerLoss(0)
	if cases := cluster.submitVotes(0, doubleVote.Second.SignedStatement); len(cases) != 1 {
		t.Errorf("the counterpart gives %d cases, expected 1", len(cases))
	}
}
