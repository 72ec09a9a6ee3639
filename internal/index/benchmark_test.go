package index

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var (
	referenceCount = flag.Int("references", 1_000_000, "number of references that BenchmarkReferences indexes")
	cacheBytes     = flag.Int64("cache-bytes", 0, "Config.CacheBytes of BenchmarkReferences")
)

func getProcessUsage(b *testing.B) (cpuTime time.Duration, maxRSS int64) {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Maxrss
}

// BenchmarkReferences indexes heights of 100,000 references of 32 bytes, then looks up unused ones. The
// CPU figures include flushes, compactions and making the references. Run it with -benchtime 1x.
func BenchmarkReferences(b *testing.B) {
	const referencesPerHeight = 100_000
	var counter uint64
	for name, drawNumber := range map[string]func() uint64{
		"random":     rand.New(rand.NewPCG(1, 1)).Uint64,
		"sequential": func() uint64 { counter++; return counter },
	} {
		drawReference := func() string {
			var data [16]byte
			binary.BigEndian.PutUint64(data[:], drawNumber())
			binary.BigEndian.PutUint64(data[8:], drawNumber())
			return hex.EncodeToString(data[:])
		}
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, Scope{AllFirms: true})
			f.reopenIndex(func() { f.config.CacheBytes = *cacheBytes })
			x := f.index
			startCPU, _ := getProcessUsage(b)
			for height := range *referenceCount / referencesPerHeight {
				requireNoError(b, addDrawnHeight(b.Context(), x, types.Height(height+1), referencesPerHeight, drawReference))
			}
			waitUntilIdle(x)
			endCPU, _ := getProcessUsage(b)
			b.ReportMetric(float64(endCPU-startCPU)/float64(*referenceCount), "cpu-ns/insert")
			b.ReportMetric(float64(x.database.Metrics().Table.Local.LiveSize)/float64(*referenceCount), "disk-B/reference")
			total := x.database.Metrics().Total()
			b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(*referenceCount), "written-B/reference")
			b.ReportMetric(measureMisses(b, x, 50, drawReference), "ns/miss-of-50")
			b.ReportMetric(measureMisses(b, x, 5000, drawReference), "ns/miss-of-5000")
			_, maxRSS := getProcessUsage(b)
			b.ReportMetric(float64(maxRSS)/1024, "max-RSS-MB")
		})
	}
}

func waitUntilIdle(x *Index) {
	for metrics := x.database.Metrics(); metrics.Compact.NumInProgress+metrics.Flush.NumInProgress > 0; metrics = x.database.Metrics() {
		time.Sleep(10 * time.Millisecond)
	}
}

// BenchmarkLargestFirm indexes 35,000 random references of 16 bytes a height, as the largest firm sends them at
// 150,000 transfers a second. One of its index nodes also answers the checks. Run it with -benchtime 1x.
func BenchmarkLargestFirm(b *testing.B) {
	const referencesPerHeight, callSize = 35_000, 500
	drawReference := func() string { return strconv.FormatUint(rand.Uint64(), 16) }
	for name, callCount := range map[string]int{"inserts": 0, "checks": referencesPerHeight / callSize} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, Scope{AllFirms: true})
			f.reopenIndex(func() { f.config.CacheBytes, f.config.Genesis.Parameters.ReferenceWindow = *cacheBytes, 120 })
			references := make([]string, callSize)
			startCPU, _ := getProcessUsage(b)
			for height := range *referenceCount / referencesPerHeight {
				for range callCount {
					for index := range references {
						references[index] = drawReference()
					}
					_, _, err := f.index.FindReferences(b.Context(), 0, references)
					requireNoError(b, err)
				}
				requireNoError(b, addDrawnHeight(b.Context(), f.index, types.Height(height+1), referencesPerHeight, drawReference))
				waitUntilIdle(f.index)
			}
			endCPU, maxRSS := getProcessUsage(b)
			total := f.index.database.Metrics().Total()
			b.ReportMetric(float64(endCPU-startCPU)/float64(*referenceCount), "cpu-ns/reference")
			b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(*referenceCount), "written-B/reference")
			b.ReportMetric(float64(maxRSS)/1024, "max-RSS-MB")
		})
	}
}

func measureMisses(b *testing.B, x *Index, callSize int, drawReference func() string) (nanosecondsPerMiss float64) {
	const missCount = 200_000
	references, start := make([]string, callSize), time.Now()
	for range missCount / callSize {
		for index := range references {
			references[index] = drawReference()
		}
		_, _, err := x.FindReferences(b.Context(), 0, references)
		requireNoError(b, err)
	}
	return float64(time.Since(start)) / missCount
}

// BenchmarkOverload keeps 400 callers looking up 5,000 unused references each, while 10 million references
// are inserted at 300,000 a second. The CPU figure is for the second half and includes the inserts. Run it with -benchtime 1x.
func BenchmarkOverload(b *testing.B) {
	const callerCount, callSize, heightCount, referencesPerHeight = 400, 5000, 100, 100_000
	drawReference := func() string { return strconv.FormatUint(rand.Uint64(), 16) }
	x := newFixture(b, Scope{AllFirms: true}).index
	ctx, cancel := context.WithCancel(b.Context())
	var callers sync.WaitGroup
	var missCount atomic.Int64
	for range callerCount {
		callers.Go(func() {
			references := make([]string, callSize)
			for index := range references {
				references[index] = drawReference()
			}
			for ctx.Err() == nil {
				if _, _, err := x.FindReferences(ctx, 0, references); err == nil {
					missCount.Add(callSize)
				}
			}
		})
	}
	var startCPU time.Duration
	ticker := time.NewTicker(time.Second / 3)
	defer ticker.Stop()
	for height := range types.Height(heightCount) {
		if <-ticker.C; height == heightCount/2 {
			missCount.Store(0)
			startCPU, _ = getProcessUsage(b)
		}
		requireNoError(b, addDrawnHeight(b.Context(), x, height+1, referencesPerHeight, drawReference))
	}
	endCPU, maxRSS := getProcessUsage(b)
	b.ReportMetric(float64(endCPU-startCPU)/float64(missCount.Load()), "cpu-ns/miss")
	b.ReportMetric(float64(maxRSS)/1024, "max-RSS-MB")
	cancel()
	callers.Wait()
}

func addDrawnHeight(ctx context.Context, x *Index, height types.Height, count int, drawReference func() string) error {
	return x.addHeight(ctx, &types.Header{Context: types.Context{Height: height}}, func(yield func(int, *types.Outcome) bool) {
		outcome := types.Outcome{Kind: types.TransferOutcome, Status: types.StatusSettled}
		for index := range count {
			if outcome.Transfer.Reference = drawReference(); !yield(index, &outcome) {
				return
			}
		}
	})
}
