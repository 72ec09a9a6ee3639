package node

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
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
		runScrubber(ctx, blockStore, 1<<20)
	})
	return blockStore.GetDamageCount() > 0
}

func TestScrubberFindsDamagedSnapshotsAndEpochProofs(t *testing.T) {
	if !isDamageFoundByScrubber(t, "log") {
		t.Fatal("the scrubber reports no damage of the log")
	}
	for _, directoryName := range []string{"snapshots", "epochs"} {
		var violation error
		if !isDamageFoundByScrubber(t, directoryName) {
			violation = fmt.Errorf("the scrubber reports no damage of a file in %q", directoryName)
		}
		knownissue.ExpectFailure(t, "scrub-skips-snapshots-and-epoch-proofs", violation)
	}
}
