package node

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestScrubberFindsDamageThatNobodyReads(t *testing.T) {
	fileSystem, generator := crashfs.New(), historygen.New(historygen.Options{})
	blockStore := chaintest.Must(store.Open(fileSystem, "data", store.Options{SegmentBytes: 1}))
	for range 5 {
		if err := errors.Join(generator.CommitBatches(generator.GenerateBatches(1, 100)...).AppendTo(blockStore), blockStore.Sync()); err != nil {
			t.Fatal(err)
		}
	}
	if err := fileSystem.CorruptByte(fileSystem.ListFiles()[2], 1000); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		runScrubber(ctx, blockStore, 1<<20, func() {})
	})
	if missing := blockStore.GetMissingHeights(); len(missing) != 1 || missing[0] != (store.Range{First: 3, Last: 3}) {
		t.Fatalf("missing heights are %v, expected height 3", missing)
	}
}

// isDamageFoundByScrubber corrupts the first file of directoryName in a store of one epoch, and runs two passes of the scrubber.
func isDamageFoundByScrubber(t *testing.T, directoryName string) bool {
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = 5
	fileSystem, generator := crashfs.New(), historygen.New(historygen.Options{Parameters: parameters})
	blockStore := chaintest.Must(store.Open(fileSystem, "data", store.Options{}))
	for range parameters.EpochLength {
		if err := generator.CommitBatches(generator.GenerateBatches(1, 10)...).AppendTo(blockStore); err != nil {
			t.Fatal(err)
		}
	}
	if err := blockStore.SaveSnapshot(generator.GetHeight(), generator.State.CaptureSnapshot()); err != nil {
		t.Fatal(err)
	}
	proofs := chaintest.Must(blockStore.GetEpochProofs())
	files := &fileScrubber{
		snapshots: history.StoredSnapshots{Store: blockStore, Genesis: generator.Genesis, Scheme: generator.Scheme},
		state:     generator.State, getEpochProofs: func() []*types.EpochProof { return proofs },
	}
	paths := fileSystem.ListFiles()
	index := slices.IndexFunc(paths, func(path string) bool { return filepath.Base(filepath.Dir(path)) == directoryName })
	if index < 0 {
		t.Fatalf("none of the files %v is in the directory %q", paths, directoryName)
	}
	if err := fileSystem.CorruptByte(paths[index], 200); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*scrubPassInterval)
		defer cancel()
		runScrubber(ctx, blockStore, 1<<20, func() {
			if err := files.scrubFiles(ctx); err != nil {
				t.Error(err)
			}
		})
	})
	damageCount := blockStore.GetDamageCount()
	if _, err := files.snapshots.ReadSnapshot(t.Context(), generator.State.GetView().Context); err != nil {
		t.Errorf("after damage in %q, the snapshot is not repaired: %v", directoryName, err)
	}
	if proofCount := len(chaintest.Must(blockStore.GetEpochProofs())); proofCount != len(proofs) {
		t.Errorf("after damage in %q, %d of %d epoch proofs are readable", directoryName, proofCount, len(proofs))
	}
	return damageCount > 0
}

func TestScrubberFindsDamagedSnapshotsAndEpochProofs(t *testing.T) {
	for _, directoryName := range []string{"log", "snapshots", "epochs"} {
		if !isDamageFoundByScrubber(t, directoryName) {
			t.Errorf("the scrubber reports no damage of a file in %q", directoryName)
		}
	}
}

func TestScrubOfANodeRepairsAnEpochProofFromItsLightClient(t *testing.T) {
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = 5
	fileSystem, generator := crashfs.New(), historygen.New(historygen.Options{Parameters: parameters})
	n := &node{home: &config.Home{Genesis: generator.Genesis}, replica: new(replica.Replica), logger: slog.New(slog.DiscardHandler)}
	n.home.Config.Storage.ScrubBytesPerSecond = 1 << 20
	blockStore := chaintest.Must(store.Open(fileSystem, "data", store.Options{}))
	n.replica.Store, n.replica.State, n.replica.LightClient = blockStore, generator.State, generator.LightClient
	for range parameters.EpochLength {
		if err := generator.CommitBatches().AppendTo(blockStore); err != nil {
			t.Fatal(err)
		}
	}
	for _, path := range fileSystem.ListFiles() {
		if filepath.Dir(path) == "data/epochs" {
			if err := fileSystem.CorruptByte(path, 200); err != nil {
				t.Fatal(err)
			}
		}
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*scrubStartDelay)
		defer cancel()
		n.scrubStore(ctx)
	})
	if damageCount, proofCount := blockStore.GetDamageCount(), len(chaintest.Must(blockStore.GetEpochProofs())); damageCount == 0 || proofCount != 1 {
		t.Errorf("the damage count is %d and %d epoch proofs are readable, expected damage and 1", damageCount, proofCount)
	}
}

// countedLogs counts the bytes that are read from each of its logs, of which it has the lengths.
type countedLogs struct{ lengths, readCounts map[referencelog.ID]int64 }

func (c countedLogs) ListLogs() (logs []referencetable.LogStatus) {
	for id, length := range c.lengths {
		logs = append(logs, referencetable.LogStatus{Log: id, Length: length})
	}
	return logs
}

func (c countedLogs) ReadShard(id referencelog.ID, start, end int64) ([]byte, error) {
	c.readCounts[id] += end - start
	return nil, nil
}

func TestScrubReadsSmallReferenceLogsWholeAndABoundedPartOfLargeOnes(t *testing.T) {
	first, second := referencelog.ID{Firm: 1}, referencelog.ID{Firm: 2}
	for length, expected := range map[int64]int64{5<<20 + 7: 5<<20 + 7, 1 << 40: maxScrubbedShards * referencelog.ShardSize} {
		logs := countedLogs{map[referencelog.ID]int64{first: length, second: 100, {}: 0}, map[referencelog.ID]int64{}}
		synctest.Test(t, func(t *testing.T) { scrubReferenceLogs(t.Context(), logs, 1<<20) })
		if logs.readCounts[first] != expected || logs.readCounts[second] != 100 {
			t.Errorf("the byte counts are %v, expected %d and 100", logs.readCounts, expected)
		}
	}
}
