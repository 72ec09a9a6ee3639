package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// testStopHeight is far enough from genesis that state sync overtakes catch-up.
const testStopHeight = 500

// startClusterAboveAStop returns a chain whose validator 3 has been down since genesis, and whose others have passed a stop.
func startClusterAboveAStop(t *testing.T) *testCluster {
	cluster := newTestCluster(t, 4)
	cluster.cutPower(0, 1, 2, 3)
	for index := range 3 {
		cluster.nodes[index].completedUpgrades = []string{"v2"}
		cluster.start(index)
	}
	node := cluster.nodes[0]
	cluster.waitUntil(time.Minute, "no height 2", func() bool { return node.replica.GetStatus().Position.Height >= 2 })
	proposal := cluster.fixture.NewProposal("stop", nil, &action.ScheduleStop{Height: testStopHeight, Upgrade: "v2"})
	chaintest.Must(0, submitBatch(node.replica, cluster.fixture.SignAction(chaintest.GetSigners(0)[0], 1, "stop", proposal)))
	cluster.waitUntil(time.Hour, "the stop is not passed", func() bool { return node.replica.GetStatus().Position.Height > testStopHeight+10 })
	if directory, _ := node.replica.State.GetDirectory(); directory.Stop.Height != testStopHeight {
		t.Fatalf("the stop is at height %d, expected %d", directory.Stop.Height, testStopHeight)
	}
	return cluster
}

// A node's data does not show whether it has executed the heights above a stop, or a restore has written them.
func TestNodeAboveAnUndeclaredStopIsStopped(t *testing.T) {
	cluster := startClusterAboveAStop(t)
	cluster.cutPower(0, 1, 2)
	for index, isFollower := range []bool{false, true} {
		node := cluster.nodes[index]
		node.completedUpgrades, node.isFollower = nil, isFollower
		if cluster.start(index); !node.replica.State.GetView().IsStopped {
			t.Errorf("with isFollower %v, the node runs above the stop without upgrade v2", isFollower)
		}
	}
}

func TestStopThatStateSyncHasSkippedOutlastsARestart(t *testing.T) {
	cluster := startClusterAboveAStop(t)
	node := cluster.nodes[3]
	node.expectedHalt = chain.ErrInvalidBlock
	cluster.start(3)
	getHeight := func() types.Height { return node.replica.State.GetView().GetHeight() }
	cluster.waitUntil(time.Minute, "no state sync above the stop", func() bool { return getHeight() > testStopHeight })
	for _, completedUpgrades := range [][]string{nil, {"v2"}} {
		cluster.cutPower(3)
		node.completedUpgrades = completedUpgrades
		cluster.start(3)
		if isStopped := node.replica.State.GetView().IsStopped; getHeight() <= testStopHeight || isStopped != (completedUpgrades == nil) {
			t.Fatalf("with the upgrades %v, IsStopped is %v at height %d", completedUpgrades, isStopped, getHeight())
		}
	}
}

func TestHaltAtAStopNamesTheUpgradeAndNoInvalidBlock(t *testing.T) {
	cluster := startClusterAboveAStop(t)
	node := cluster.nodes[3]
	node.expectedHalt = chain.ErrInvalidBlock
	cluster.start(3)
	cluster.waitUntil(time.Minute, "the node does not halt", func() bool { return node.replica.GetStatus().HaltCause != nil })
	if text := node.replica.GetStatus().HaltCause.Error(); strings.Contains(text, "invalid") || !strings.Contains(text, `["v2"]`) {
		t.Fatalf("the cause is %q, expected only the missing upgrade", text)
	}
}
