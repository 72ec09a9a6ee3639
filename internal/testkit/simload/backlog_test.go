package simload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// runOnSlowLinks calls test with a started cluster of honest entry nodes, and with one whose entry nodes skip admission.
func runOnSlowLinks(t *testing.T, validatorCount int, megabits int64, test func(*testing.T, *Cluster)) {
	for _, skipsAdmission := range []bool{false, true} {
		t.Run(fmt.Sprintf("megabits=%d,skipsAdmission=%t", megabits, skipsAdmission), func(t *testing.T) {
			t.Parallel()
			topology := simnet.NewLocalTopology()
			topology.UplinkBytesPerSecond = megabits * 1e6 / 8
			cluster := modelchain.Must(NewCluster(Options{
				Seed: 1, Topology: topology, ValidatorCount: validatorCount, ValidatorsPerMachine: 1, BlockInterval: time.Second, SkipsAdmission: skipsAdmission,
			}))
			cluster.RunUntil(startTimeout, func() bool { return len(cluster.blockHashes) >= startHeight })
			for _, entry := range cluster.Nodes {
				cluster.resendRefusedBatches(entry, nil)
			}
			test(t, cluster)
		})
	}
}

// resendRefusedBatches acts as the clients of entry, which send a batch again after OVERLOADED.
func (c *Cluster) resendRefusedBatches(entry *Node, waiting []*types.Batch) {
	waiting, entry.refusedBatches = append(waiting, entry.refusedBatches...), nil
	waiting = slices.DeleteFunc(waiting, func(batch *types.Batch) bool { return c.admitBatch(entry, batch) })
	c.Schedule(time.Millisecond, func() { c.resendRefusedBatches(entry, waiting) })
}

func TestBacklogOnSlowLinksStallsNoHeightAndDrains(t *testing.T) {
	slowtest.SkipIfShort(t)
	const batchCount, transfersPerBatch, maxCommitGap = 100, 2000, 30 * time.Second
	for _, megabits := range []int64{4, 10} {
		runOnSlowLinks(t, 4, megabits, func(t *testing.T, cluster *Cluster) {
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
					t.Fatalf("no commit for %v after height %d", maxCommitGap, height)
				}
			}
			if len(cluster.submissions) > 0 || cluster.err != nil {
				t.Errorf("%d batches were not committed; error %v", len(cluster.submissions), cluster.err)
			}
		})
	}
}

// Spreading the backlog takes longer than broadcast.PoolLifetime.
func TestBacklogOfSeveralFirmsOnSlowLinksDrains(t *testing.T) {
	slowtest.SkipIfShort(t)
	const validatorCount, batchCount, transfersPerBatch = 7, 500, 200
	for megabits, timeout := range map[int64]time.Duration{2: 150 * time.Second, 5: time.Minute} {
		runOnSlowLinks(t, validatorCount, megabits, func(t *testing.T, cluster *Cluster) {
			for index := range batchCount {
				cluster.submitBatch(cluster.Nodes[1+index%(validatorCount-1)], transfersPerBatch, false)
			}
			if len(cluster.submissions) != batchCount {
				t.Fatalf("%d batches were admitted, expected %d", len(cluster.submissions), batchCount)
			}
			cluster.RunFor(10 * time.Second)
			cluster.submitBatch(cluster.Nodes[0], 1, false)
			if !cluster.RunUntil(timeout, func() bool { return len(cluster.submissions) == 0 }) || cluster.err != nil {
				t.Errorf("%d batches were not committed in %v; error %v", len(cluster.submissions), timeout, cluster.err)
			}
		})
	}
}
