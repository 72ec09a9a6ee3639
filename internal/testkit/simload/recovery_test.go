package simload

import (
	"math/bits"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

func (c *Cluster) countRootRoles() (count int) {
	for _, node := range c.Nodes {
		count += bits.OnesCount8(uint8(node.Overlay.GetTopology().RootTrees))
	}
	return count
}

// The uplinks carry about twice the load. The outage leaves no quorum, so the clients have 15 s of backlog at its end.
func TestBacklogOfAnOutageDrainsAndTheTreesKeepTheirShape(t *testing.T) {
	slowtest.SkipIfShort(t)
	const rate, cutTime, returnTime, expectedRootCount = 7000, 8 * time.Second, 23 * time.Second, simnet.SiteCount * overlay.TreeCount
	topology := simnet.NewRegionalTopology()
	topology.UplinkBytesPerSecond, topology.MaxUplinkDelay = 10e6/8, 50*time.Millisecond
	cluster := modelchain.Must(NewCluster(Options{Seed: 1, Topology: topology, ValidatorCount: 24, ValidatorsPerMachine: 2, SpreadsFirms: true, BlockInterval: time.Second}))
	cluster.waitForStart()
	cluster.Schedule(cutTime, func() { cluster.CutOff(func(node *Node) bool { return node.Endpoint.Location.Machine < 5 }) })
	cluster.Schedule(returnTime, cluster.Reconnect)
	backlogCount := 0
	cluster.Schedule(returnTime, func() { backlogCount = len(cluster.submissions) })
	report := modelchain.Must(cluster.Run(Load{
		TransfersPerSecond: rate, TransfersPerBatch: 100, KeepsBacklog: true, WarmUp: returnTime + 10*time.Second, Duration: 10 * time.Second,
	}))
	if 100*backlogCount < 12*rate {
		t.Fatalf("the outage has left %d batches, expected those of at least 12 s", backlogCount)
	}
	if report.GetGoodput() < 1.2*rate || report.GetLatency(1) == Unconfirmed || cluster.countRootRoles() > expectedRootCount*3/2 {
		t.Errorf("expected a goodput of 120%% of %d, every batch confirmed and about %d root roles, got %d and:\n%v", rate, expectedRootCount, cluster.countRootRoles(), report)
	}
}

// The clients keep their backlog, and send each late batch to a further node, which needs attestations for it.
func TestBacklogOfAnOutageDrainsDespiteFailoversAndEntryNodesWithoutAdmission(t *testing.T) {
	slowtest.SkipIfShort(t)
	const rate, cutTime, returnTime = 7000, 5 * time.Second, 20 * time.Second
	topology := simnet.NewRegionalTopology()
	topology.UplinkBytesPerSecond, topology.MaxUplinkDelay = 10e6/8, 50*time.Millisecond
	cluster := modelchain.Must(NewCluster(Options{Seed: 1, Topology: topology, ValidatorCount: 24, ValidatorsPerMachine: 2, SpreadsFirms: true, BlockInterval: time.Second}))
	for index, node := range cluster.Nodes {
		node.SkipsAdmission = index%3 == 0
	}
	cluster.waitForStart()
	cluster.Schedule(cutTime, func() { cluster.CutOff(func(node *Node) bool { return node.Endpoint.Location.Machine < 5 }) })
	cluster.Schedule(returnTime, cluster.Reconnect)
	report := modelchain.Must(cluster.Run(Load{
		TransfersPerSecond: rate, TransfersPerBatch: 100, KeepsBacklog: true, FailoverTimeout: 3 * time.Second, WarmUp: returnTime + 10*time.Second, Duration: 10 * time.Second,
	}))
	if t.Log(report); report.GetGoodput() < rate || report.Traffic[transport.References].ByteCount == 0 {
		t.Errorf("expected a goodput of at least %d, and attestation requests", rate)
	}
}
