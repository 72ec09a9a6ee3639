package simload

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The uplinks carry about 35,000 transfers a second, and every firm still has its cold window.
func TestStartOfAnOverloadOfTheLinksDoesNotDelayAQuietFirm(t *testing.T) {
	slowtest.SkipIfShort(t)
	const maxLatency = 2500 * time.Millisecond
	var violation error
	for seed := uint64(1); seed <= 6 && violation == nil; seed++ {
		topology := simnet.NewRegionalTopology()
		topology.UplinkBytesPerSecond, topology.MaxUplinkDelay = 10e6/8, 50*time.Millisecond
		cluster := modelchain.Must(NewCluster(Options{Seed: seed, Topology: topology, ValidatorCount: 16, ValidatorsPerMachine: 4, SpreadsFirms: true, BlockInterval: time.Second}))
		report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 150_000, QuietTransfersPerSecond: 500, TransfersPerBatch: 50, Duration: 2 * time.Second}))
		if latency := report.GetQuietLatency(0.99); latency > maxLatency {
			violation = fmt.Errorf("with seed %d the quiet firm's p99 is %v, expected at most %v", seed, latency, maxLatency)
		}
	}
	knownissue.ExpectFailure(t, "overload-delays-quiet-firm", violation)
}

// The load takes about two thirds of each machine's core.
func TestValidatorsOnABusyMachineCatchUpWithinTenSeconds(t *testing.T) {
	slowtest.SkipIfShort(t)
	const cutTime, returnTime, maxCatchUpTime = 2 * time.Second, 22 * time.Second, 10 * time.Second
	cluster := modelchain.Must(NewCluster(Options{
		Seed: 1, Topology: simnet.NewLocalTopology(), ValidatorCount: 8, ValidatorsPerMachine: 2, CoresPerMachine: 1, ExtraRowCount: 19, BlockInterval: time.Second,
	}))
	returning, heights := cluster.Nodes[7], map[*Node]int{}
	cluster.waitForStart()
	cluster.Schedule(cutTime, func() {
		cluster.CutOff(func(node *Node) bool { return node.Endpoint.Location == returning.Endpoint.Location })
	})
	cluster.Schedule(returnTime, cluster.Reconnect)
	cluster.Schedule(returnTime+maxCatchUpTime, func() {
		for _, node := range cluster.Nodes {
			heights[node] = int(node.State.GetView().GetHeight())
		}
	})
	report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 2000, TransfersPerBatch: 50, Duration: returnTime + maxCatchUpTime + time.Second}))
	if report.GetLatency(0.9) > 3*time.Second {
		t.Fatalf("the other validators did not carry the load:\n%v", report)
	}
	var violation error
	if lag := heights[cluster.Nodes[0]] - heights[returning]; lag > 1 {
		violation = fmt.Errorf("%v after its return, a validator is %d heights behind", maxCatchUpTime, lag)
	}
	knownissue.ExpectFailure(t, "busy-machine-delays-catch-up", violation)
}

// Entry nodes that skip admission send five times what the processors can check, in small batches. The quiet firm is far below its share.
func TestBusyProposerIncludesTheBatchesOfAQuietFirm(t *testing.T) {
	slowtest.SkipIfShort(t)
	var violation error
	for seed := uint64(1); seed <= 6 && violation == nil; seed++ {
		cluster := modelchain.Must(NewCluster(Options{
			Seed: seed, Topology: simnet.NewLocalTopology(), ValidatorCount: 8, ValidatorsPerMachine: 8, CoresPerMachine: 1, SkipsAdmission: true, BlockInterval: time.Second,
		}))
		observer := cluster.Nodes[0]
		clock, height, parentTime := observer.Process.NewLoop(), types.Height(0), time.Duration(0)
		// A block is due an interval after its parent's time.
		var checkLastBlock func()
		checkLastBlock = func() {
			cluster.Schedule(time.Millisecond, checkLastBlock)
			view := observer.State.GetView()
			if view.GetHeight() == height {
				return
			}
			for _, waiting := range cluster.submissions {
				if waiting.isQuiet && waiting.submitTime <= parentTime {
					violation = fmt.Errorf("with seed %d, a block omits a batch that was admitted an interval before it was due", seed)
				}
			}
			height, parentTime = view.GetHeight(), cluster.GetTime()-time.Duration(clock.GetWallTime()-view.Context.ParentTime)*time.Millisecond
		}
		checkLastBlock()
		modelchain.Must(cluster.Run(Load{TransfersPerSecond: 62_000, QuietTransfersPerSecond: 50, TransfersPerBatch: 5, Duration: 3 * time.Second}))
	}
	knownissue.ExpectFailure(t, "busy-proposer-omits-timely-bundle", violation)
}
