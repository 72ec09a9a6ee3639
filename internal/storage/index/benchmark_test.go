package index

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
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
	cacheBytes     = flag.Int64("cache-bytes", 0, "Config.CacheBytes of BenchmarkReferences and BenchmarkLargestFirm")
	indexDirectory = flag.String("directory", "", "directory in which BenchmarkReferences creates its index, and BenchmarkLargestFirm continues it")
	secondCount    = flag.Int("seconds", 10, "duration of BenchmarkLargestFirm")
)

func getProcessUsage(b *testing.B) (cpuTime time.Duration, maxRSS int64) {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Maxrss
}

func drawHexReference(drawNumber func() uint64) string {
	var data [16]byte
	binary.BigEndian.PutUint64(data[:], drawNumber())
	binary.BigEndian.PutUint64(data[8:], drawNumber())
	return hex.EncodeToString(data[:])
}

func (f *fixture) applyBenchmarkFlags() {
	f.config.CacheBytes, f.config.Directory = *cacheBytes, cmp.Or(*indexDirectory, f.config.Directory)
	f.config.Genesis.Parameters.ReferenceWindow = types.NewDefaultParameters().ReferenceWindow
}

// BenchmarkReferences indexes heights of 35,000 references of 32 bytes, as the largest firm sends them at 150,000
// transfers a second. It prints the costs at 1, 20 and 100 million references and at the end. The CPU of an insert is the mean
// since the start, with flushes, compactions and making the reference. Unused references are looked up between the
// heights of the last fifth before each size. Run it with -benchtime 1x.
func BenchmarkReferences(b *testing.B) {
	const referencesPerHeight, missesPerHeight = 35_000, 1000
	var counter uint64
	for name, drawNumber := range map[string]func() uint64{
		"random":     rand.New(rand.NewPCG(1, 1)).Uint64,
		"sequential": func() uint64 { counter++; return counter },
	} {
		drawReference := func() string { return drawHexReference(drawNumber) }
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, Scope{AllFirms: true})
			f.reopenIndex(f.applyBenchmarkFlags)
			var insertCPU time.Duration
			indexedCount := 0
			for _, size := range slices.Compact([]int{min(1e6, *referenceCount), min(20e6, *referenceCount), min(100e6, *referenceCount), *referenceCount}) {
				samples := []*missSample{{callSize: 50}, {callSize: 1000}}
				for ; indexedCount < size; indexedCount += referencesPerHeight {
					insertCPU += measureCPU(b, func() {
						requireNoError(b, addDrawnHeight(b.Context(), f.index, types.Height(indexedCount/referencesPerHeight+1), referencesPerHeight, drawReference))
						waitUntilIdle(f.index)
					})
					if indexedCount < size-size/5 {
						continue
					}
					for _, sample := range samples {
						for range missesPerHeight / sample.callSize {
							sample.measureCall(b, f.index, drawReference)
						}
					}
				}
				metrics := f.index.database.Metrics()
				total := metrics.Total()
				_, maxRSS := getProcessUsage(b)
				fmt.Printf("%s, %d references: insert %v; %v; %v; %d B on disk and %d B written a reference; peak RSS %d MB\n",
					name, size, insertCPU/time.Duration(indexedCount), samples[0], samples[1], int(metrics.Table.Local.LiveSize)/indexedCount,
					int(total.TableBytesFlushed+total.TableBytesCompacted)/indexedCount, maxRSS/1024)
			}
			b.Log(f.index.database.Metrics())
		})
	}
}

func measureCPU(b *testing.B, run func()) time.Duration {
	startCPU, _ := getProcessUsage(b)
	run()
	endCPU, _ := getProcessUsage(b)
	return endCPU - startCPU
}

// missSample holds the costs of calls that each look up callSize unused references.
type missSample struct {
	callSize  int
	cpuTime   time.Duration
	latencies []time.Duration
}

func (s *missSample) measureCall(b *testing.B, x *Index, drawReference func() string) {
	references := make([]string, s.callSize)
	for index := range references {
		references[index] = drawReference()
	}
	s.cpuTime += measureCPU(b, func() {
		start := time.Now()
		_, _, err := x.FindReferences(b.Context(), 0, getExactQueries(references))
		s.latencies = append(s.latencies, time.Since(start))
		requireNoError(b, err)
	})
}

func (s *missSample) String() string {
	slices.Sort(s.latencies)
	return fmt.Sprintf("miss in calls of %d %v, median of a call %v, p99 %v", s.callSize, s.cpuTime/time.Duration(s.callSize*len(s.latencies)),
		s.latencies[len(s.latencies)/2].Round(time.Microsecond), s.latencies[len(s.latencies)*99/100].Round(time.Microsecond))
}

func waitUntilIdle(x *Index) {
	for metrics := x.database.Metrics(); metrics.Compact.NumInProgress+metrics.Flush.NumInProgress > 0; metrics = x.database.Metrics() {
		time.Sleep(10 * time.Millisecond)
	}
}

// BenchmarkLargestFirm runs in real time, open loop. Each second it indexes 35,000 random references of 32 bytes, and looks
// up as many unused ones in calls of 50. A latency starts at the call's scheduled time. Run it with -benchtime 1x.
func BenchmarkLargestFirm(b *testing.B) {
	const referencesPerSecond, callSize, callsPerTick = 35_000, 50, 7
	const ticksPerSecond = referencesPerSecond / callSize / callsPerTick
	drawReference := func() string { return drawHexReference(rand.Uint64) }
	f := newFixture(b, Scope{AllFirms: true})
	f.reopenIndex(f.applyBenchmarkFlags)
	var latencies, cpuTimes []time.Duration
	var caller sync.WaitGroup
	start := time.Now()
	caller.Go(func() {
		references := make([]string, callSize)
		for call := range *secondCount * ticksPerSecond * callsPerTick {
			for index := range references {
				references[index] = drawReference()
			}
			scheduledTime := start.Add(time.Duration(call/callsPerTick) * time.Second / ticksPerSecond)
			time.Sleep(time.Until(scheduledTime))
			if _, _, err := f.index.FindReferences(b.Context(), 0, getExactQueries(references)); err != nil {
				b.Error(err)
			}
			latencies = append(latencies, time.Since(scheduledTime))
		}
	})
	for second := range *secondCount {
		cpuTimes = append(cpuTimes, measureCPU(b, func() {
			requireNoError(b, addDrawnHeight(b.Context(), f.index, f.index.GetCoverage().Last+1, referencesPerSecond, drawReference))
			time.Sleep(time.Until(start.Add(time.Duration(second+1) * time.Second)))
		}))
	}
	caller.Wait()
	slices.Sort(latencies)
	var totalCPU time.Duration
	for _, cpuTime := range cpuTimes {
		totalCPU += cpuTime
	}
	_, maxRSS := getProcessUsage(b)
	b.ReportMetric(totalCPU.Seconds()/float64(*secondCount), "cores")
	b.ReportMetric(slices.Max(cpuTimes).Seconds(), "cores/worst-second")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(maxRSS)/1024, "max-RSS-MB")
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
				if _, _, err := x.FindReferences(ctx, 0, getExactQueries(references)); err == nil {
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
