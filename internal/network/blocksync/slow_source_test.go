package blocksync

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestCatchUpEndsBehindASlowLink(t *testing.T) {
	const validatorCount, heightCount = 10, 24
	for _, megabits := range []int64{1, 5} {
		cluster, topology := newTestCluster(t, 1, validatorCount, 4), simnet.NewLocalTopology()
		topology.UplinkBytesPerSecond = megabits * 1e6 / 8
		cluster.network, cluster.rowCount = cluster.NewNetworkOn(topology), 4500
		nodes := cluster.startNodes(validatorCount)
		// The sources share one machine, whose uplink stands for the node's downlink.
		nodes[0].config.Network.(*simnet.Endpoint).Location = simnet.Location{Machine: 1}
		cluster.extendChain(heightCount, nodes[1:]...)
		for _, source := range nodes[1:] {
			nodes[0].ReportPeerTip(source.config.Self, heightCount)
		}
		linkTime := time.Duration(heightCount*len(cluster.history[0].Block.AppendTo(nil))) * time.Second / time.Duration(topology.UplinkBytesPerSecond)
		cluster.waitUntil(4*linkTime, "catch-up", nodes[0].isAtTip)
	}
}

func TestSourceWithTheLongestAllowanceHoldsNoCatchUp(t *testing.T) {
	const heightCount = 8
	cluster := newTestCluster(t, 1, 4, 4)
	nodes := cluster.startNodes(4)
	cluster.extendChain(heightCount, nodes[1:]...)
	cluster.rewriteMessages(func(from, _ int, original message) message {
		if _, isChunk := original.(*chunkResponse); isChunk && from > 1 {
			return nil
		}
		return original
	})
	for _, source := range nodes[1:] {
		nodes[0].ReportPeerTip(source.config.Self, heightCount)
	}
	for _, faulty := range nodes[2:] {
		nodes[0].peers.getPeer(faulty.config.Self).timeoutCount = maxTimeoutDoublings
	}
	cluster.waitUntil(10*time.Second, "catch-up", nodes[0].isAtTip)
}

// Every attempt begins with small downloads, which are prompt on any link and must not shorten the snapshot's timeouts.
func TestStateSyncEndsBehindASlowLink(t *testing.T) {
	const accountCount, heightCount = 300_000, 3000
	for _, megabits := range []int64{1, 3} {
		cluster, topology := newTestCluster(t, 1, 4, accountCount), simnet.NewLocalTopology()
		topology.UplinkBytesPerSecond = megabits * 1e6 / 8
		cluster.network, cluster.rowCount = cluster.NewNetworkOn(topology), 0
		source := cluster.startNode(0, nil)
		cluster.extendChain(heightCount-2, source)
		source.saveSnapshot()
		cluster.extendChain(2, source)
		node := cluster.startNode(1, func(config *Config) { config.StateSyncLag = 1 })
		node.config.Network.(*simnet.Endpoint).Location = simnet.Location{Machine: 1}
		node.ReportPeerTip(source.config.Self, heightCount)
		cluster.waitUntil(time.Duration(180/megabits)*time.Second, "state sync", func() bool { return node.installCount > 0 })
	}
}

func TestNodeCatchesUpByBlocksAfterASnapshotWhoseDownloadTookManyHeights(t *testing.T) {
	const blockInterval, snapshotInterval = 30 * time.Millisecond, 100
	cluster, topology := newTestCluster(t, 1, 4, 4), simnet.NewLocalTopology()
	parameters := cluster.chain.Genesis.Parameters
	parameters.BlockIntervalMs = uint64(blockInterval.Milliseconds())
	cluster.chain = modelchain.New([]types.Power{10, 10, 10, 10}, 300_000, parameters)
	cluster.reference = cluster.chain.NewState()
	topology.UplinkBytesPerSecond = 8e6 / 8
	cluster.network, cluster.rowCount = cluster.NewNetworkOn(topology), 0
	source := cluster.startNode(0, nil)
	runChain := func(heightCount int) {
		for range heightCount {
			if cluster.extendChain(1, source); source.getTip()%snapshotInterval == 0 {
				source.saveSnapshot()
			}
			cluster.RunFor(blockInterval)
		}
	}
	runChain(3 * snapshotInterval)
	node := cluster.startNode(1, nil)
	node.config.Network.(*simnet.Endpoint).Location = simnet.Location{Machine: 1}
	runChain(int(time.Minute / blockInterval))
	if lag := source.getTip() - node.getTip(); lag > 50 || node.installCount != 1 {
		t.Fatalf("the node is %d heights behind after %d snapshots, expected at most 50 after 1", lag, node.installCount)
	}
}

func TestDownloadOutlastsTheRemovalOfItsSnapshot(t *testing.T) {
	cluster, topology := newTestCluster(t, 1, 4, 300_000), simnet.NewLocalTopology()
	cluster.network, cluster.rowCount = cluster.NewNetworkOn(topology), 0
	source := cluster.startNode(0, nil)
	cluster.extendChain(150, source)
	source.saveSnapshot()
	cluster.extendChain(1, source)
	isRemoved := false
	cluster.rewriteMessages(func(_, _ int, original message) message {
		if request, isRequest := original.(*chunkRequest); isRequest && request.key.kind == snapshotObject && request.chunkIndex == 1 && !isRemoved {
			isRemoved = true
			cluster.requireNoError(source.store.RemoveSnapshot(150))
		}
		return original
	})
	node := cluster.startNode(1, nil)
	if cluster.waitUntil(time.Minute, "the tip", node.isAtTip); !isRemoved || node.installCount != 1 {
		t.Fatalf("installed %d snapshots, expected 1; isRemoved is %t", node.installCount, isRemoved)
	}
}
