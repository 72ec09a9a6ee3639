package archive

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (n *testNode) requireSnapshots(expected ...types.Height) {
	n.t.Helper()
	if actual := chaintest.Must(n.getSource().ListSnapshots(n.t.Context())); !slices.Equal(actual, expected) {
		n.t.Fatalf("the manifest lists the snapshots %v, expected %v", actual, expected)
	}
}

// listWrongSnapshot stores the state of height 27 as the snapshot of height 15, and lists that with its hash.
func (n *testNode) listWrongSnapshot() {
	ctx, content := n.t.Context(), new(bytes.Buffer)
	chaintest.Must(n.snapshots[27].WriteTo(content))
	requireNoError(n.t, writeCompressedObject(ctx, n.bucket, getSnapshotName(15), ReplaceObject, content))
	manifest := chaintest.Must(ReadManifest(ctx, n.bucket, n.Genesis.GetChainID()))
	manifest.Snapshots[0].ObjectHash = chaintest.Must(hashSnapshot(ctx, n.bucket, SnapshotInfo{Height: 15}))
	requireNoError(n.t, writeManifest(ctx, n.bucket, ReplaceObject, *manifest))
}

func TestSnapshotOfAnotherStateLeavesTheManifestWhenItsSegmentIsArchived(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(16)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.listWrongSnapshot()
	n = n.cloneNode().appendHeights(testTip)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireArchived()
	n.requireSnapshots(27)
}

func TestScrubRemovesASnapshotOfAnotherStateFromTheManifest(t *testing.T) {
	original := createArchivedNode(t, nil)
	original.listWrongSnapshot()
	n, _ := original.restartWithUnreadable()
	if n.runFor(t, time.Minute); n.store.GetDamageCount() != 1 {
		t.Errorf("the damage count is %d, expected 1", n.store.GetDamageCount())
	}
	n.requireArchived()
	n.requireSnapshots(27)
}

// Loading a state fails with the genesis of another chain.
func TestWriterLoadsNoStateToCheckASnapshotThatItHasSaved(t *testing.T) {
	n, foreign := createArchivedNode(t, nil).cloneNode(), generateChain(2).Genesis
	info := chaintest.Must(ReadManifest(t.Context(), n.bucket, n.Genesis.GetChainID())).Snapshots[1]
	checkWithoutLoad := func() error {
		n.archiver.Genesis = foreign
		defer func() { n.archiver.Genesis = n.Genesis }()
		_, err := n.archiver.authenticateSnapshot(t.Context(), info, n.heights[info.Height].NextContext)
		return err
	}
	requireNoError(t, checkWithoutLoad())
	if requireNoError(t, n.fileSystem.Remove("data/snapshot-digests")); checkWithoutLoad() == nil {
		t.Fatal("a snapshot without a digest was accepted unchecked")
	}
	chaintest.Must(n.archiver.authenticateSnapshot(t.Context(), info, n.heights[info.Height].NextContext))
	requireNoError(t, checkWithoutLoad())
}
