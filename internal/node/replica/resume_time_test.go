package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The timeouts of failed rounds must overlap. Here a round fails because its proposer hangs with its links up.
// checkResumeTime restarts all validators after an outage that outlasts its epoch. The first hungCount proposers hang.
func checkResumeTime(t *testing.T, validatorCount, hungCount int) error {
	const target = 5 * time.Second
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
		return fmt.Errorf("commits resumed %v after the quorum's return, expected at most %v", elapsed, target)
	}
	return nil
}

func TestCommitsResumeWithinFiveSecondsAlthoughTheFirstRoundsFail(t *testing.T) {
	if err := checkResumeTime(t, 19, 6); err != nil {
		t.Error(err)
	}
}

func TestCommitsResumeWithinFiveSecondsAfterElevenHungProposers(t *testing.T) {
	if err := checkResumeTime(t, 34, 11); err != nil {
		t.Error(err)
	}
}

func TestCommitsResumeWithinFiveSecondsAfterSixteenHungProposers(t *testing.T) {
	if err := checkResumeTime(t, 49, 16); err != nil {
		t.Error(err)
	}
}

func TestCommitsResumeWithinFiveSecondsWithALoneValidator(t *testing.T) {
	knownissue.ExpectFailure(t, "slow-resume-after-outage", checkResumeTime(t, 1, 0))
}
