package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// scrubStartDelay precedes the first pass, so that a start-up competes with none, and scrubPassInterval every later one.
	scrubStartDelay   = time.Minute
	scrubPassInterval = 6 * time.Hour
	// minScrubCostBytes charges a small height for its system calls.
	minScrubCostBytes = 16 << 10
	// maxScrubbedShards in each pass keep the reference logs, which are never pruned, from delaying the scrub of the blocks.
	maxScrubbedShards = 4096
)

func (n *node) scrubStore(ctx context.Context) {
	files := &fileScrubber{
		snapshots: history.StoredSnapshots{Store: n.replica.Store, Genesis: n.home.Genesis, Scheme: types.BLSScheme{}},
		state:     n.replica.State, getEpochProofs: n.replica.LightClient.GetEpochProofs,
	}
	var referenceScrub sync.WaitGroup
	defer referenceScrub.Wait()
	referenceScrub.Go(func() { n.scrubReferenceFiles(ctx) })
	runScrubber(ctx, n.replica.Store, n.home.Config.Storage.ScrubBytesPerSecond, func() {
		if err := files.scrubFiles(ctx); err != nil {
			n.logger.Warn("cannot scrub all snapshots and epoch proofs", "error", err)
		}
		if n.index != nil {
			scrubReferenceLogs(ctx, n.index, n.home.Config.Storage.ScrubBytesPerSecond)
		}
	})
}

// scrubReferenceFiles reads the files of a successor chain repeatedly until ctx ends. The start has just read them.
func (n *node) scrubReferenceFiles(ctx context.Context) {
	for bytesPerSecond := n.home.Config.Storage.ScrubBytesPerSecond; bytesPerSecond > 0 && wait.ForDelay(ctx, scrubPassInterval) == nil; {
		if err := n.predecessorFiles.ScrubFiles(ctx, bytesPerSecond); err != nil {
			n.replica.Store.ReportDamage(err)
		}
	}
}

// runScrubber reads the whole log repeatedly until ctx ends. Damage that it finds makes heights missing,
// and backfill repairs them while peers still have copies. Each pass starts with scrubFiles. A bytesPerSecond of 0 disables it.
func runScrubber(ctx context.Context, blockStore *store.Store, bytesPerSecond int64, scrubFiles func()) {
	for delay := scrubStartDelay; bytesPerSecond > 0 && wait.ForDelay(ctx, delay) == nil; delay = scrubPassInterval {
		scrubFiles()
		first, last := blockStore.GetPrunedHeight()+1, blockStore.GetTip()
		if first > last {
			continue
		}
		// A random start lets a node that restarts more often than it completes a pass cover every height.
		heightCount := last - first + 1
		start := rand.N(heightCount)
		for step := range heightCount {
			byteCount, _ := blockStore.CheckHeight(first + (start+step)%heightCount) // The store reports damage.
			if wait.ForDelay(ctx, ratelimit.GetCost(max(byteCount, minScrubCostBytes), bytesPerSecond)) != nil {
				return
			}
		}
	}
}

// scrubReferenceLogs reads a run of shards of each log from a random one. A damaged page then becomes a gap, which peers fill.
func scrubReferenceLogs(ctx context.Context, logs archive.ReferenceLogs, bytesPerSecond int64) {
	statuses, totalCount := logs.ListLogs(), int64(0)
	countShards := func(length int64) int64 { return (length + referencelog.ShardSize - 1) / referencelog.ShardSize }
	for _, status := range statuses {
		totalCount += countShards(status.Length)
	}
	for _, status := range statuses {
		count := countShards(status.Length)
		first := rand.N(max(count, 1))
		for step := range min(count, 1+count*maxScrubbedShards/max(totalCount, 1)) {
			start := (first + step) % count * referencelog.ShardSize
			end := min(start+referencelog.ShardSize, status.Length)
			_, _ = logs.ReadShard(status.Log, start, end) // The index reports damage.
			if wait.ForDelay(ctx, ratelimit.GetCost(max(end-start, minScrubCostBytes), bytesPerSecond)) != nil {
				return
			}
		}
	}
}
