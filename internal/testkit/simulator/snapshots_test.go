package simulator

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// TestRandomFaultsWithChunkedAndRestartSnapshots covers what the small states and blocks of Run never reach.
func TestRandomFaultsWithChunkedAndRestartSnapshots(t *testing.T) {
	slowtest.SkipIfShort(t)
	startCounts := map[store.SnapshotKind]int{
		store.RestartSnapshot: 0, store.RestartSnapshot + vfs.TemporarySuffix: 0, store.RegularSnapshot + vfs.TemporarySuffix: 0,
	}
	for seed := range *seedCount / 3 {
		scheduler := simnet.NewScheduler(seed)
		config := drawConfig(scheduler)
		config.hasRestartSnapshots = true
		config.snapshotInterval, config.snapshotChunkBytes = drawElement[types.Height](scheduler, 2, 4, 8), drawElement[int64](scheduler, 64, 512)
		c := newCluster(scheduler, config, nil)
		c.beforeStart = func(started *node) {
			if !started.wasEverDamaged && !c.canFork() {
				checkSnapshotsAreUsable(started)
			}
			for _, path := range started.disk.ListFiles() {
				for suffix := range startCounts {
					if strings.HasSuffix(path, string(suffix)) {
						startCounts[suffix]++
					}
				}
			}
		}
		if result := c.runSteps(seed, (*cluster).runRandomFaults); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
	for suffix, count := range startCounts {
		if t.Logf("%d starts found a %s file", count, suffix); count == 0 {
			t.Errorf("no start found a %s file", suffix)
		}
	}
}

// checkSnapshotsAreUsable reports a torn snapshot, which a start would hide by using an older one.
func checkSnapshotsAreUsable(stopped *node) {
	durable := stopped.openDurableStore()
	for _, height := range modelchain.Must(durable.ListAllSnapshots()) {
		commit, err := durable.ReadCommit(height)
		if err == nil {
			_, err = chain.RestoreReplayBase(stopped.cluster.chain.Genesis, modelchain.Must(durable.OpenSnapshot(height)), stopped.scheme, commit.NextContext, 0)
		}
		if err != nil {
			stopped.cluster.fail("%v has an unusable snapshot of height %d on an undamaged disk: %w", stopped, height, err)
		}
	}
}
