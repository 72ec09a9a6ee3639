package replica_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestChainMovesToProtocol5AcrossAPowerCutAtAnyTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	for cutTime := time.Duration(0); cutTime < 8*time.Second; cutTime += 170 * time.Millisecond {
		cluster := newStoppedCluster(t, types.Protocol4)
		proposal := cluster.fixture.NewProposal("stop", nil, &action.ScheduleStop{Height: 3, Upgrade: types.Protocol5Upgrade})
		vote := chaintest.CommitBatches(cluster.fixture.NewState(), cluster.fixture.SignAction(chaintest.GetSigners(0)[0], 0, "stop", proposal))
		storeResults(t, []*chain.Result{vote}, cluster.nodes[:2])
		cluster.startNodes(0, 1, 2)
		cluster.scheduler.RunFor(cutTime)
		cluster.cutPower(0, 1, 2)
		cluster.startNodes(1, 2, 3) // The quorum needs validator 3, which is at genesis.
		cluster.waitUntil(time.Minute, "the node is not in protocol 5", func() bool { return cluster.nodes[3].replica.State.GetView().Protocol == types.Protocol5 })
		cluster.settleTransfer(3, time.Minute)
	}
}
