package referencetable

import (
	"context"
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var (
	referenceCount = flag.Int("references", 2_000_000, "the number of references in the log of each benchmark")
	linkSpeed      = flag.Float64("link-mbit", 0, "paces the import like a link of this speed; 0 is no limit")
)

// A height has the rows of a large firm in bundles. One row of each is the real entry of a reference, and the others are random.
const rowsPerHeight, rowsPerBundle = 3500, 350

func getBenchmarkQuery(number int) types.ReferenceQuery {
	return types.ReferenceQuery{Reference: "3f2504e0-4f89-41d3-9a0c-" + strconv.Itoa(1e11+number), Terms: uint64(number)<<20 | 2}
}

func generateEntries(entries []referencelog.Entry, height types.Height) []referencelog.Entry {
	var random rand.PCG
	random.Seed(uint64(height), 0)
	entries = ledger.AppendQueryEntries(entries[:0], 0, getBenchmarkQuery(int(height)), 0)
	for row := 1; row < rowsPerHeight; row++ {
		value := random.Uint64()
		entries = append(entries, referencelog.Entry{
			Fingerprint: value >> (64 - referencelog.FingerprintBits), Index: uint32(row + row/rowsPerBundle*1000), Spelling: uint16(value & 0xfff),
		})
	}
	return entries
}

// countingFS counts the reads and the written bytes.
type countingFS struct {
	vfs.OS
	readCount, writtenBytes atomic.Int64
}

type countingFile struct {
	vfs.File
	counts *countingFS
}

func (c *countingFS) Open(path string) (vfs.File, error) {
	file, err := c.OS.Open(path)
	return countingFile{file, c}, err
}

func (c *countingFS) Create(path string) (vfs.File, error) {
	file, err := c.OS.Create(path)
	return countingFile{file, c}, err
}

func (f countingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.counts.readCount.Add(1)
	return f.File.ReadAt(data, offset)
}

func (f countingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.counts.writtenBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

// benchmarkTables has the default limits, the workers that index and merge, and one log that the benchmark fills.
type benchmarkTables struct {
	*Tables
	b           *testing.B
	disk        *countingFS
	log         *firmLog
	heightCount types.Height
}

func startBenchmarkTables(b *testing.B) *benchmarkTables {
	disk := new(countingFS)
	config := newTestChain(b, types.Protocol4).getConfig(nil)
	config.FS, config.Directory, config.limits, config.Scope = disk, b.TempDir(), limits{}, Scope{ExtraFirms: []types.FirmID{0}}
	t := &benchmarkTables{Tables: newTables(config), b: b, disk: disk, heightCount: types.Height(*referenceCount / rowsPerHeight)}
	requireNoError(b, t.loadManifest())
	t.tip.Store(&chainTip{digests: ledger.ReferenceDigests{FirstHeight: 1}})
	t.updateLogSet(t.getTip())
	t.log = t.findLog(firstLog)
	requireNoError(b, t.log.loadRecent(0))
	ctx, stop := context.WithCancel(context.Background())
	workers := t.startWorkers(ctx)
	b.Cleanup(func() { stop(); workers.Wait(); requireNoError(b, t.closeFiles()) })
	return t
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	chaintest.Must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (t *benchmarkTables) reportPerReference(value float64, unit string) {
	t.b.ReportMetric(value/float64(t.heightCount*rowsPerHeight), unit)
}

func (t *benchmarkTables) waitForMerges() {
	for state := t.log.getState(); !state.isComplete() || len(state.tables) > maxTableCount; state = t.log.getState() {
		time.Sleep(time.Millisecond)
	}
}

// evictFiles removes the files from the page cache, and returns their size.
func (t *benchmarkTables) evictFiles() (byteCount int64) {
	for _, path := range chaintest.Must(filepath.Glob(t.files.getPath("*"))) {
		if file, err := os.Open(path); err == nil {
			requireNoError(t.b, file.Sync())
			requireNoError(t.b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			byteCount += chaintest.Must(file.Stat()).Size()
			requireNoError(t.b, file.Close())
		}
	}
	return byteCount
}

// measureLookups makes calls of 50 rows that are all used or all unused, and checks each answer.
func (t *benchmarkTables) measureLookups(name string, isUsed bool, callCount int, beforeCall func()) {
	const rowCount = 50
	random, latencies := rand.New(rand.NewPCG(5, 6)), []time.Duration(nil)
	readCount, cpuTime := t.disk.readCount.Load(), time.Duration(0)
	for range callCount {
		heights, queries := make([]types.Height, rowCount), make([]types.ReferenceQuery, rowCount)
		for row := range queries {
			if heights[row] = types.Height(random.Uint64N(uint64(t.heightCount))) + 1; !isUsed {
				heights[row] += 1<<32 + types.Height(random.Uint32())
			}
			queries[row] = getBenchmarkQuery(int(heights[row]))
		}
		beforeCall()
		start, startCPUTime := time.Now(), getCPUTime()
		found := chaintest.Must(t.FindCandidates(t.b.Context(), 0, queries))
		latencies, cpuTime = append(latencies, time.Since(start)), cpuTime+getCPUTime()-startCPUTime
		for row, height := range heights {
			if slices.Contains(found.byQuery[row], candidate{types.Position{Height: height}, true}) != isUsed || found.CoveredHeight != t.heightCount {
				t.b.Fatalf("the reference of height %d has the candidates %v up to height %d", height, found.byQuery[row], found.CoveredHeight)
			}
		}
	}
	slices.Sort(latencies)
	t.b.Logf("%s: %.2f reads and %v of CPU a row; a call of %d rows takes %v, p99 %v", name, float64(t.disk.readCount.Load()-readCount)/float64(callCount*rowCount),
		cpuTime/time.Duration(callCount*rowCount), rowCount, latencies[callCount/2], latencies[callCount*99/100])
}

func (t *benchmarkTables) reportResults() {
	t.reportPerReference(float64(t.disk.writtenBytes.Load()), "table-B-written/reference")
	for t.files.getObsoleteBytes() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	t.reportPerReference(float64(t.evictFiles()), "disk-B/reference")
	t.measureLookups("cold miss", false, 400, func() { t.evictFiles() })
	t.measureLookups("cold hit", true, 400, func() { t.evictFiles() })
	for _, cached := range t.log.getState().tables {
		reader := chaintest.Must(vfs.OpenReader(vfs.OS{}, t.files.getPath(cached.getFileName())))
		chaintest.Must(io.Copy(io.Discard, reader))
		requireNoError(t.b, reader.Close())
	}
	t.measureLookups("cached miss", false, 20_000, func() {})
	_, peak, _ := strings.Cut(string(chaintest.Must(os.ReadFile("/proc/self/status"))), "VmHWM:")
	t.b.Logf("%d tables, peak resident size %s kB", len(t.log.getState().tables), strings.Fields(peak)[0])
}

// addHeights extends the log up to t.heightCount. It waits for the merges, as if the chain were slower than they are.
func (t *benchmarkTables) addHeights() {
	var entries []referencelog.Entry
	for buffers, height := new(appendBuffers), t.log.getState().head.height+1; height <= t.heightCount; height++ {
		entries = generateEntries(entries, height)
		requireNoError(t.b, t.log.addHeight(height, types.Hash{}, entries, buffers))
		requireNoError(t.b, t.boundRecentSets(t.b.Context()))
		t.waitForMerges()
	}
}

// BenchmarkFollow grows a log height by height.
func BenchmarkFollow(b *testing.B) {
	t, start := startBenchmarkTables(b), getCPUTime()
	t.addHeights()
	t.reportPerReference(float64(getCPUTime()-start), "CPU-ns/reference")
	t.reportResults()
}

// BenchmarkImport fetches a log shard by shard from the files of another node, which it deletes as it goes. It then
// adds 5% more, so that the lookups find as many tables as on a running node.
func BenchmarkImport(b *testing.B) {
	source, t := startBenchmarkTables(b), startBenchmarkTables(b)
	var entries []referencelog.Entry
	var data []byte
	var digest referencelog.Digest
	for height := types.Height(1); height <= t.heightCount; height++ {
		offset := digest.Length
		entries = generateEntries(entries, height)
		data, digest = digest.AppendEntries(data[:0], firstLog, height, entries)
		requireNoError(b, source.files.writeLog(source.log.name, offset, data))
	}
	source.log.changeState(func() { source.log.head.Digest, source.log.recent = digest, nil })
	source.evictFiles()
	requireNoError(b, t.log.setTarget(t.heightCount, digest))
	start, startCPUTime, shards := time.Now(), getCPUTime(), make(chan []byte, 16)
	lastStart := (digest.Length - 1) / referencelog.ShardSize * referencelog.ShardSize
	go func() {
		for offset := lastStart; offset >= 0; offset -= referencelog.ShardSize {
			shards <- chaintest.Must(source.ReadShard(firstLog, offset, min(offset+referencelog.ShardSize, digest.Length)))
			if segmentSize := source.files.segmentSize; offset%segmentSize == 0 {
				chaintest.Must(0, os.Remove(source.files.getPath(getSegmentName(source.log.name, offset/segmentSize))))
			}
			if *linkSpeed > 0 {
				time.Sleep(time.Until(start.Add(time.Duration(float64(digest.Length-offset) * 8000 / *linkSpeed))))
			}
		}
	}()
	for offset := lastStart; offset >= 0; offset -= referencelog.ShardSize {
		requireNoError(b, t.ImportShard(firstLog, offset, <-shards))
	}
	requireNoError(b, t.log.loadRecent(0))
	requireNoError(b, t.WaitForCoverage(b.Context(), 0, t.heightCount))
	b.ReportMetric(float64(t.heightCount*rowsPerHeight)/time.Since(start).Seconds()/1e6, "M/s-until-covered")
	t.waitForMerges()
	b.ReportMetric(float64(t.heightCount*rowsPerHeight)/time.Since(start).Seconds()/1e6, "M/s-until-merged")
	t.reportPerReference(float64(getCPUTime()-startCPUTime), "CPU-ns/reference-of-both-nodes")
	t.heightCount += t.heightCount / 20
	t.addHeights()
	t.reportResults()
}
