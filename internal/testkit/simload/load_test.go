package simload

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

func newTestCluster(topology *simnet.Topology) *Cluster {
	return modelchain.Must(NewCluster(Options{Seed: 1, Topology: topology, ValidatorCount: 16, ValidatorsPerMachine: 2, BlockInterval: time.Second}))
}

var testLoad = Load{TransfersPerSecond: 200, TransfersPerBatch: 10, WarmUp: 2 * time.Second, Duration: 8 * time.Second}

func TestDistanceAddsLatencyButLosesNoRound(t *testing.T) {
	slowtest.SkipIfShort(t)
	local, global := modelchain.Must(newTestCluster(simnet.NewLocalTopology()).Run(testLoad)), modelchain.Must(newTestCluster(simnet.NewGlobalTopology()).Run(testLoad))
	if local.GetLatency(1) > 1100*time.Millisecond || global.GetLatency(0.99) < local.GetLatency(0.99)+200*time.Millisecond || global.GetLatency(1) > 2*time.Second ||
		local.LostRoundCount+global.LostRoundCount > 0 || local.HeightCount < 7 || global.InterSiteTraffic.ByteCount == 0 {
		t.Errorf("local:\n%vglobal:\n%v", local, global)
	}
}

func TestBatchWithoutACertificateCountsAsUnconfirmed(t *testing.T) {
	cluster := newTestCluster(simnet.NewLocalTopology())
	cluster.Filter = func(message *simnet.Message) bool {
		return message.Channel != transport.Consensus || cluster.GetTime() < 8*time.Second
	}
	if report := modelchain.Must(cluster.Run(testLoad)); report.GetLatency(0.01) == Unconfirmed || report.GetLatency(0.99) != Unconfirmed {
		t.Errorf("after a stall in the middle of the run:\n%v", report)
	}
}

// With seed 1 some entry nodes have no link to several roots. With seed 3 a fifth of the power has none to one proposer.
func TestBrokenPairsCostNoRoundAndLittleLatency(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, seed := range []uint64{1, 3} {
		topology := simnet.NewLocalTopology()
		topology.BrokenPairRate, topology.BrokenPairSeed = 0.1, seed
		cluster := modelchain.Must(NewCluster(Options{Seed: seed, Topology: topology, ValidatorCount: 40, ValidatorsPerMachine: 1, BlockInterval: time.Second}))
		report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 30, TransfersPerBatch: 1, WarmUp: 2 * time.Second, Duration: 12 * time.Second}))
		if report.LostRoundCount > 0 || report.GetLatency(0.99) > 1200*time.Millisecond {
			t.Errorf("seed %d:\n%v", seed, report)
		}
	}
}
