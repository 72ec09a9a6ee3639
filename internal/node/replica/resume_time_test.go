package replica_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The timeouts of failed rounds must overlap. Here a round fails because its proposer hangs with its links up.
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
	elapsed := cluster.scheduler.GetTime() - startTime
	if t.Logf("commits resumed after %v", elapsed); elapsed > target {
		t.Errorf("commits resumed %v after the quorum's return, expected at most %v", elapsed, target)
	}
}
