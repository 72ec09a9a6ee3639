package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The timeouts of failed rounds add up. Here a round fails because its proposer hangs with its links up.
func TestCommitsResumeWithinFiveSecondsAlthoughTheFirstRoundsFail(t *testing.T) {
	const validatorCount, hungCount, target = 19, 6, 5 * time.Second
	cluster := newTestCluster(t, validatorCount)
	cluster.settleTransfer(0, time.Minute)
	view := cluster.nodes[0].replica.State.GetView()
	for index := range validatorCount {
		cluster.cutPower(index)
	}
	cluster.scheduler.RunFor(time.Minute)

	isHung := map[int]bool{}
	for round := types.Round(0); len(isHung) < hungCount; round++ {
		isHung[view.GetProposer(round)] = true
	}
	startTime, running := cluster.scheduler.GetTime(), cluster.nodes[0]
	for index, node := range cluster.nodes {
		cluster.start(index)
		if node.process.SetPaused(isHung[index]); !isHung[index] {
			running = node
		}
	}
	cluster.waitUntil(time.Minute, "commits do not resume", func() bool { return running.replica.State.GetView().GetHeight() > view.GetHeight() })
	var violation error
	if elapsed := cluster.scheduler.GetTime() - startTime; elapsed > target {
		violation = fmt.Errorf("commits resumed %v after the quorum's return, in place of at most %v", elapsed, target)
	}
	knownissue.ExpectFailure(t, "slow-resume-after-outage", violation)
}
