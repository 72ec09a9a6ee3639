package simload

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestBacklogOnSlowLinksStallsNoHeightAndDrains(t *testing.T) {
	const batchCount, transfersPerBatch, maxCommitGap = 100, 2000, 30 * time.Second
	for _, megabits := range []int64{4, 10} {
		topology := simnet.NewLocalTopology()
		topology.UplinkBytesPerSecond = megabits * 1e6 / 8
		cluster := modelchain.Must(NewCluster(Options{Seed: 1, Topology: topology, ValidatorCount: 4, ValidatorsPerMachine: 1, BlockInterval: time.Second, SkipsAdmission: true}))
		cluster.RunUntil(startTimeout, func() bool { return len(cluster.blockHashes) >= startHeight })
		for range batchCount {
			cluster.submitBatch(cluster.Nodes[0], transfersPerBatch, false)
		}
		if len(cluster.submissions) != batchCount {
			t.Fatalf("%d batches were admitted, expected %d", len(cluster.submissions), batchCount)
		}
		// A batch expires after a reference window, which is shorter than this.
		for len(cluster.submissions) > 0 && len(cluster.blockHashes) < 200 {
			height := len(cluster.blockHashes)
			if !cluster.RunUntil(maxCommitGap, func() bool { return len(cluster.blockHashes) > height }) {
				t.Fatalf("%d Mbit/s: no commit for %v after height %d", megabits, maxCommitGap, height)
			}
		}
		if len(cluster.submissions) > 0 || cluster.err != nil {
			t.Errorf("%d Mbit/s: %d batches were not committed; error %v", megabits, len(cluster.submissions), cluster.err)
		}
	}
}

// Spreading the backlog takes longer than broadcast.PoolLifetime.
func TestBacklogOfSeveralFirmsOnSlowLinksDrains(t *testing.T) {
	const validatorCount, batchCount, transfersPerBatch = 7, 500, 200
	for megabits, timeout := range map[int64]time.Duration{2: 150 * time.Second, 5: time.Minute} {
		topology := simnet.NewLocalTopology()
		topology.UplinkBytesPerSecond = megabits * 1e6 / 8
		cluster := modelchain.Must(NewCluster(Options{Seed: 1, Topology: topology, ValidatorCount: validatorCount, ValidatorsPerMachine: 1, BlockInterval: time.Second, SkipsAdmission: true}))
		cluster.RunUntil(startTimeout, func() bool { return len(cluster.blockHashes) >= startHeight })
		for index := range batchCount {
			cluster.submitBatch(cluster.Nodes[1+index%(validatorCount-1)], transfersPerBatch, false)
		}
		if len(cluster.submissions) != batchCount {
			t.Fatalf("%d batches were admitted, expected %d", len(cluster.submissions), batchCount)
		}
		cluster.RunFor(10 * time.Second)
		cluster.submitBatch(cluster.Nodes[0], 1, false)
		if !cluster.RunUntil(timeout, func() bool { return len(cluster.submissions) == 0 }) || cluster.err != nil {
			t.Errorf("%d Mbit/s: %d batches were not committed in %v; error %v", megabits, len(cluster.submissions), timeout, cluster.err)
		}
	}
}
