package replica_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newStoppedCluster returns four validators that have never run, with a genesis of protocol.
func newStoppedCluster(t *testing.T, protocol types.ProtocolVersion) *testCluster {
	cluster := newTestCluster(t, 4)
	cluster.cutPower(0, 1, 2, 3)
	cluster.fixture.Genesis.Version = uint8(protocol)
	cluster.fixture.ChainID = cluster.fixture.Genesis.GetChainID()
	for _, node := range cluster.nodes {
		node.disk = crashfs.New()
		chaintest.Must(0, replica.CreateSignerRecord(node.disk, "data", store.Options{LogID: 1}))
	}
	return cluster
}

func TestChainMovesToProtocol3AcrossAPowerCutAtEachHeight(t *testing.T) {
	const stopHeight = 10
	cluster := newStoppedCluster(t, types.Protocol2)
	for height := types.Height(2); height < stopHeight+4; height++ {
		for index := range 3 {
			cluster.start(index)
		}
		node := cluster.nodes[0].replica
		if height == 2 {
			proposal := cluster.fixture.NewProposal("stop", nil, &action.ScheduleStop{Height: stopHeight, Upgrade: types.Protocol3Upgrade})
			chaintest.Must(0, node.Mempool.Submit(cluster.fixture.SignAction(chaintest.GetSigners(0)[0], 0, "stop", proposal)))
			height = stopHeight - 2
		}
		cluster.waitUntil(time.Minute, "the chain stalls", func() bool { return node.State.GetView().GetHeight() >= height })
		cluster.cutPower(0, 1, 2)
	}
	for index := 1; index < 4; index++ {
		cluster.start(index)
	}
	late := cluster.nodes[3]
	cluster.waitUntil(time.Minute, "the late validator completes no quorum", func() bool { return late.confirmed > stopHeight+5 })
	if protocol := late.replica.State.GetView().Protocol; protocol != types.Protocol3 {
		t.Fatalf("the protocol is %d, expected 3", protocol)
	}
	cluster.settleTransfer(3, time.Minute)
}
