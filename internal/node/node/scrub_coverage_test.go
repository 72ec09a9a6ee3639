package node

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
