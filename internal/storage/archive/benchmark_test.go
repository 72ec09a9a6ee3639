package archive

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The benchmarks run once, with -benchtime 1x, and produce the figures of journal/history-growth.md.
var (
	transferCountFlag = flag.Int("transfers", 3_000_000, "transfers in the history of BenchmarkFullBlocks")
	heightCountFlag   = flag.Int("heights", 200_000, "heights in the history of BenchmarkEmptyBlocks")
	directoryFlag     = flag.String("directory", "", "empty directory that keeps the history; the default is temporary")
)

const lookupCount = 1000

func getBenchmarkDirectory(b *testing.B) string {
	if *directoryFlag != "" {
		return *directoryFlag
	}
	return b.TempDir()
}

// writeGenesisFiles writes what a node needs to open the history in directory.
func writeGenesisFiles(b *testing.B, directory string, generator *historygen.Generator) (accountsPath string) {
	accountsPath = filepath.Join(directory, "accounts.bin")
	requireNoError(b, errors.Join(os.WriteFile(accountsPath, generator.AccountsFile, 0o600),
		os.WriteFile(filepath.Join(directory, genesisName), chaintest.Must(json.Marshal(generator.Genesis)), 0o600)))
	return accountsPath
}

func sumFileSizes(b *testing.B, directory string) (total int64) {
	requireNoError(b, filepath.WalkDir(directory, func(_ string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() {
			total += chaintest.Must(file.Info()).Size()
		}
		return err
	}))
	return total
}

func getHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// measureOpen reopens the store, and reports the time and the memory that it keeps.
func measureOpen(b *testing.B, dataDirectory string) *store.Store {
	heapBefore, start := getHeapBytes(), time.Now()
	blockStore := chaintest.Must(store.Open(vfs.OS{}, dataDirectory, store.Options{}))
	b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
	b.ReportMetric((getHeapBytes()-heapBefore)/1024, "store-heap-KiB")
	b.Cleanup(func() { requireNoError(b, blockStore.Close()) })
	return blockStore
}

// measureLookups times what a receipt needs, without a cached block: the whole block, or else its part, and one proof.
func measureLookups(b *testing.B, name string, drawPosition func() types.Position, source history.Store) {
	for _, extent := range []string{"whole", "part"} {
		latencies := make([]time.Duration, lookupCount)
		for index := range latencies {
			position := drawPosition()
			blocks, start := history.New(history.Config{Store: source, Height: position.Height}), time.Now()
			var block *history.Block
			var err error
			if extent == "whole" {
				block, err = blocks.GetBlock(b.Context(), position.Height)
			} else {
				block, err = blocks.GetBlockPart(b.Context(), position.Height, position.Index)
			}
			if requireNoError(b, err); block.Results.GetOutcomeCount() > 0 {
				block.Results.ProveRange(int(position.Index), 1)
			}
			latencies[index] = time.Since(start)
		}
		slices.Sort(latencies)
		b.ReportMetric(latencies[lookupCount/2].Seconds()*1000, name+"-"+extent+"-p50-ms")
		b.ReportMetric(latencies[lookupCount*99/100].Seconds()*1000, name+"-"+extent+"-p99-ms")
	}
}

// uncachedArchive is a history.Store that reads each block from the archive again.
type uncachedArchive struct{ archivedHistory }

func (uncachedArchive) GetPrunedHeight() types.Height { return types.MaxExactInteger }

func (a uncachedArchive) ReadEncodedBlock(height types.Height) (*store.EncodedBlock, error) {
	a.cache.removeFrames()
	return a.Reader.ReadEncodedBlock(height)
}

// BenchmarkFullBlocks uses blocks of 15,000 transfers, 50 a signature, a million accounts and real BLS.
func BenchmarkFullBlocks(b *testing.B) {
	const batchCount, rowCount, segmentHeights = 300, 50, 100
	directory, generator := getBenchmarkDirectory(b), historygen.New(historygen.Options{AccountCount: 1_000_000, UsesBLS: true})
	dataDirectory, accountsPath := filepath.Join(directory, "data"), writeGenesisFiles(b, directory, generator)
	lastHeight := types.Height((*transferCountFlag-1)/(batchCount*rowCount*segmentHeights)+1) * segmentHeights
	transferCount := float64(lastHeight * batchCount * rowCount)
	blockStore := chaintest.Must(store.Open(vfs.OS{}, dataDirectory, store.Options{}))
	for height := types.Height(1); height <= lastHeight; height++ {
		var bundles []*types.Bundle
		for _, batch := range generator.GenerateBatches(batchCount, rowCount) {
			bundles = append(bundles, chaintest.Must(types.NewBundle(generator.ChainID, chaintest.GetNodeKey(modelscheme.Key(batch.Signers[0].Firm)), []*types.Batch{batch})))
		}
		requireNoError(b, errors.Join(generator.CommitBundles(bundles...).AppendTo(blockStore), blockStore.Sync()))
		if height == lastHeight-100 {
			requireNoError(b, blockStore.SaveSnapshot(height, generator.State.CaptureSnapshot()))
		}
	}
	requireNoError(b, errors.Join(generator.CommitBatches().AppendTo(blockStore), blockStore.Close()))
	blockStore = measureOpen(b, dataDirectory)

	source := Source{Bucket: DirectoryBucket{FileSystem: vfs.OS{}, Path: filepath.Join(directory, "archive")}, Genesis: generator.Genesis, Scheme: generator.Scheme}
	start := time.Now()
	requireNoError(b, NewArchiver(ArchiverConfig{
		Source: source, Settings: Settings{SegmentHeights: segmentHeights, SnapshotIntervalHeights: 1},
		FileSystem: vfs.OS{}, DataDirectory: dataDirectory,
		Store: blockStore, State: generator.State, LightClient: generator.LightClient, Logger: discardLogger,
		OpenAccountsFile: func() (*vfs.Reader, error) { return vfs.OpenReader(vfs.OS{}, accountsPath) },
	}).ArchiveAndPrune(b.Context()))
	b.ReportMetric(transferCount/time.Since(start).Seconds(), "archived-transfers/s")
	for name, path := range map[string]string{"log": "data/log", "archive": "archive/segments"} {
		b.ReportMetric(float64(sumFileSizes(b, filepath.Join(directory, path))-generator.ReferenceBytes)/transferCount, name+"-B/transfer-beyond-reference")
	}
	drawPosition := func() types.Position {
		return types.Position{Height: 1 + rand.N(lastHeight), Index: rand.Uint32N(batchCount * rowCount)}
	}
	measureLookups(b, "log", drawPosition, blockStore)
	measureLookups(b, "archive", drawPosition, uncachedArchive{archivedHistory{NewReader(b.Context(), source.Bucket, generator.ChainID, generator.LightClient)}})
	start = time.Now()
	report := chaintest.Must(Verify(b.Context(), source, VerifyOptions{}))
	b.ReportMetric(float64(report.TransferCount)/time.Since(start).Seconds(), "verified-transfers/s")
}

// BenchmarkEmptyBlocks uses executed empty blocks over a million accounts, with real BLS at every 100th
// height. To bound the disk space, it empties 15 of every 16 sealed log segments and skips the same share
// of the archive's segments. Open reads neither, and the lookups draw from the remaining signed heights.
func BenchmarkEmptyBlocks(b *testing.B) {
	const keptShare, signingInterval = 16, 100
	directory := getBenchmarkDirectory(b)
	generator := historygen.New(historygen.Options{AccountCount: 1_000_000, UsesBLS: true, SigningInterval: signingInterval})
	writeGenesisFiles(b, directory, generator)
	dataDirectory, bucket := filepath.Join(directory, "data"), DirectoryBucket{FileSystem: vfs.OS{}, Path: filepath.Join(directory, "archive")}
	manifest := Manifest{Version: formatVersion, ChainID: generator.ChainID, SegmentHeights: NewDefaultSettings().SegmentHeights}
	blockStore := chaintest.Must(store.Open(vfs.OS{}, dataDirectory, store.Options{}))
	var keptHeights []types.Height // First heights of archive segments.
	var logBytes int64
	for sealedCount := 0; manifest.LastHeight < types.Height(*heightCountFlag); {
		heights := manifest.getSegmentRange(manifest.LastHeight + 1)
		for range manifest.SegmentHeights {
			requireNoError(b, generator.CommitBatches().AppendTo(blockStore))
		}
		if manifest.LastHeight = heights.Last; sealedCount%keptShare == 0 {
			keptHeights = append(keptHeights, heights.First)
			requireNoError(b, bucket.WriteObject(b.Context(), getSegmentName(heights), ReplaceObject, func(writer io.Writer) error {
				return writeSegment(writer, heights, func(height types.Height) (*entry, error) { return readStoredEntry(blockStore, height) })
			}))
		}
		requireNoError(b, blockStore.Sync())
		if paths := chaintest.Must(filepath.Glob(fmt.Sprintf("%s/log/%010d-*", dataDirectory, sealedCount+2))); len(paths) > 0 {
			sealedPath := chaintest.Must(filepath.Glob(fmt.Sprintf("%s/log/%010d-*", dataDirectory, sealedCount+1)))[0]
			if sealedCount%keptShare != 0 {
				logBytes += chaintest.Must(os.Stat(sealedPath)).Size()
				requireNoError(b, os.Truncate(sealedPath, 0))
			}
			sealedCount++
		}
	}
	requireNoError(b, errors.Join(writeManifest(b.Context(), bucket, ReplaceObject, manifest),
		blockStore.SaveSnapshot(manifest.LastHeight, generator.State.CaptureSnapshot()), blockStore.Close()))
	blockStore = measureOpen(b, dataDirectory)
	b.ReportMetric(float64(logBytes+sumFileSizes(b, filepath.Join(dataDirectory, "log")))/float64(manifest.LastHeight), "log-B/height")
	drawPosition := func() types.Position {
		return types.Position{Height: keptHeights[rand.IntN(len(keptHeights))] - 1 + signingInterval*(1+rand.N(types.Height(manifest.SegmentHeights/signingInterval)))}
	}
	measureLookups(b, "log", drawPosition, blockStore)
	measureLookups(b, "archive", drawPosition, uncachedArchive{archivedHistory{NewReader(b.Context(), bucket, generator.ChainID, generator.LightClient)}})
}
