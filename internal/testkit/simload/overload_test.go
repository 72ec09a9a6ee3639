package simload

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

// Eight validators on one core have the time for about 13,400 transfers a second.
func TestOverloadCostsOnlyTheExcess(t *testing.T) {
	slowtest.SkipIfShort(t)
	const capacity, ungatheredCapacity, maxQuietLatency = 12_500, 11_120, 2500 * time.Millisecond
	for name, test := range map[string]struct {
		factor                         int
		skipsAdmission, gathersBatches bool
		capacity                       float64
	}{
		"capacity":                     {1, false, true, capacity},
		"twice":                        {2, false, true, capacity},
		"five times":                   {5, false, true, capacity},
		"five times without admission": {5, true, true, capacity},
		"five times without admission, with a bundle for each batch": {5, true, false, ungatheredCapacity},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := modelchain.Must(NewCluster(Options{
				Seed: 1, Topology: simnet.NewLocalTopology(), ValidatorCount: 8, ValidatorsPerMachine: 8, CoresPerMachine: 1,
				BlockInterval: time.Second, SkipsAdmission: test.skipsAdmission, GathersUngatedBatches: test.gathersBatches,
			}))
			report := modelchain.Must(cluster.Run(Load{
				TransfersPerSecond: test.factor*capacity - 500, QuietTransfersPerSecond: 500, TransfersPerBatch: 50, WarmUp: 4 * time.Second, Duration: 10 * time.Second,
			}))
			if report.GetGoodput() < 0.9*test.capacity || report.LostRoundCount > 0 || report.GetQuietLatency(0.99) > maxQuietLatency ||
				cluster.Nodes[0].State.GetView().Demoted.GetCount() > 0 {
				t.Errorf("expected 90%% of %.0f transfers a second, no lost round or demotion, and a quiet p99 of %v:\n%v", test.capacity, maxQuietLatency, report)
			}
		})
	}
}

// Four uplinks of 5 Mbit/s carry about 10,000 transfers a second.
func TestOverloadOfTheLinksCostsOnlyTheExcess(t *testing.T) {
	slowtest.SkipIfShort(t)
	const capacity = 10_000
	topology := simnet.NewLocalTopology()
	topology.UplinkBytesPerSecond, topology.MaxUplinkDelay = 5e6/8, 50*time.Millisecond
	cluster := modelchain.Must(NewCluster(Options{Seed: 1, Topology: topology, ValidatorCount: 8, ValidatorsPerMachine: 2, BlockInterval: time.Second}))
	report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 3 * capacity, TransfersPerBatch: 50, WarmUp: 5 * time.Second, Duration: 15 * time.Second}))
	if report.GetGoodput() < 0.8*capacity {
		t.Errorf("goodput is %.0f transfers a second, expected 80%% of %d", report.GetGoodput(), capacity)
	}
}

func TestShortIntervalsOverLongDistancesDoNotShrinkTheBlocks(t *testing.T) {
	slowtest.SkipIfShort(t)
	const maxLatency = 750 * time.Millisecond
	cluster := modelchain.Must(NewCluster(Options{Seed: 1, Topology: simnet.NewGlobalTopology(), ValidatorCount: 12, ValidatorsPerMachine: 1, BlockInterval: 100 * time.Millisecond}))
	report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 15_000, TransfersPerBatch: 10, WarmUp: 2 * time.Second, Duration: 4 * time.Second}))
	if report.GetLatency(0.99) > maxLatency {
		t.Errorf("expected a p99 of at most %v:\n%v", maxLatency, report)
	}
}

// Each site is one machine, so only the entry nodes use the uplinks, which carry about 35,000 transfers a second.
func TestOverloadOfTheEntryNodesLinksCostsOnlyTheExcess(t *testing.T) {
	slowtest.SkipIfShort(t)
	const capacity = 35_000
	topology := simnet.NewRegionalTopology()
	topology.UplinkBytesPerSecond, topology.MaxUplinkDelay = 10e6/8, 50*time.Millisecond
	cluster := modelchain.Must(NewCluster(Options{Seed: 1, Topology: topology, ValidatorCount: 16, ValidatorsPerMachine: 4, SpreadsFirms: true, BlockInterval: time.Second}))
	report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 45_000, TransfersPerBatch: 100, KeepsBacklog: true, WarmUp: time.Second, Duration: 12 * time.Second}))
	if report.GetGoodput() < 0.65*capacity {
		t.Errorf("expected 65%% of %d transfers a second:\n%v", capacity, report)
	}
}

// The idle validators have measured nothing, and assume a budget of 30 times their capacity.
func TestFirstBlockOfAnOverloadHasOnlyWhatItsProposerExecutesInTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	const maxQuietLatency = 3 * time.Second
	cluster := modelchain.Must(NewCluster(Options{
		Seed: 1, Topology: simnet.NewLocalTopology(), ValidatorCount: 8, ValidatorsPerMachine: 8, CoresPerMachine: 1, BlockInterval: time.Second,
	}))
	report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 62_000, QuietTransfersPerSecond: 200, TransfersPerBatch: 50, Duration: 3 * time.Second}))
	if report.GetQuietLatency(1) > maxQuietLatency {
		t.Errorf("expected the quiet firm's batches within %v:\n%v", maxQuietLatency, report)
	}
}

// The load is over three times what the uplinks carry, and its start loses rounds.
func TestSaturatedUplinksDemoteNoHonestFirm(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := uint64(1); seed <= 6; seed++ {
		topology := simnet.NewRegionalTopology()
		topology.UplinkBytesPerSecond, topology.MaxUplinkDelay = 2e6/8, 50*time.Millisecond
		cluster := modelchain.Must(NewCluster(Options{Seed: seed, Topology: topology, ValidatorCount: 8, ValidatorsPerMachine: 2, SpreadsFirms: true, BlockInterval: time.Second}))
		modelchain.Must(cluster.Run(Load{TransfersPerSecond: 20_000, TransfersPerBatch: 500, KeepsBacklog: true, Duration: 8 * time.Second}))
		if count := cluster.Nodes[0].State.GetView().Demoted.GetCount(); count > 0 {
			t.Errorf("%d validators are demoted with seed %d, expected 0", count, seed)
		}
	}
}
