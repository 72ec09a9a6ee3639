package statements

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkHistory indexes b.N blocks of 15,000 transfers between a million skewed accounts on disk, with all merges, and then
// reads them. It repeats 128 blocks, which are far more than a buffer or a cache holds. Run it with -benchtime=1000x.
func BenchmarkHistory(b *testing.B) {
	const accountCount, batchCount, rowCount, readCount = 1_000_000, 400, 38, 2000
	generator := historygen.New(historygen.Options{AccountCount: accountCount, SigningInterval: 1000})
	blocks := make([]*historygen.Height, 128)
	for index := range blocks {
		blocks[index] = generator.CommitBatches(generator.GenerateBatches(batchCount, rowCount)...)
	}
	for _, firmCount := range []types.FirmID{1, historygen.FirmCount} {
		b.Run(fmt.Sprintf("firms=%d", firmCount), func(b *testing.B) {
			x := loadIndex(Config{
				FileSystem: vfs.OS{}, Directory: b.TempDir(), Store: chaintest.Must(store.Open(crashfs.New(), "store", store.Options{})),
				FindOwners: generator.State.FindOwners, IndexesFirm: func(firm types.FirmID) bool { return firm < firmCount },
			}, defaultLimits)
			runtime.GC()
			startTime := getCPUTime()
			for b.Loop() {
				height, repeated := x.live.heights.Last+1, blocks[int(x.live.heights.Last)%len(blocks)]
				header := repeated.Header
				header.Context.Height = height
				x.recentBlocks[height%recentBlockCount].Store(&block{&header, repeated.Result.Results})
				x.committedHeight.Store(uint64(height))
				if err := runSteps(x); err != nil {
					b.Fatal(err)
				}
			}
			transferCount, byteCount := float64(b.N*batchCount*rowCount), int64(0)
			b.ReportMetric(float64(getCPUTime()-startTime)/transferCount, "cpu-ns/transfer")
			for _, f := range x.files {
				byteCount += f.source.Size()
			}
			b.ReportMetric(float64(byteCount)/transferCount, "bytes/transfer")
			b.ReportMetric(float64(len(x.files)), "files")
			random, readStart := rand.New(rand.NewPCG(1, 2)), time.Now()
			for range readCount {
				account := &types.Account{ID: types.AccountID(random.IntN(accountCount/historygen.FirmCount) * historygen.FirmCount)}
				chaintest.Must(x.SumChanges(account, store.Range{First: 2, Last: x.live.heights.Last}))
			}
			b.ReportMetric(float64(time.Since(readStart).Microseconds())/readCount, "us/oldest-balance")
		})
	}
}
