package archive

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// createNodeWithStaleManifest returns a node whose manifest lists only the first of four segments, and no snapshot.
func createNodeWithStaleManifest(t *testing.T) *testNode {
	n := createArchivedNode(t, nil)
	manifest := chaintest.Must(ReadManifest(t.Context(), n.bucket, n.ChainID))
	manifest.LastHeight, manifest.Snapshots = 10, nil
	requireNoError(t, writeManifest(t.Context(), n.bucket, *manifest))
	return n
}

func TestRestoreIncludesTheSegmentsAboveAStaleManifest(t *testing.T) {
	source := createNodeWithStaleManifest(t)
	source.openNode(t, crashfs.New(), source.bucket, testSettings).requireRestored(5, 27)
	_, err := Restore(t.Context(), source.getSource(), source.store, 5, discardLogger) // This store is pruned above the manifest.
	requireNoError(t, err)
}

func TestRestoreEndsBeforeAnUnlistedSegmentThatDoesNotContinueTheArchive(t *testing.T) {
	name := getSegmentName(store.Range{First: 31, Last: 40})
	other := generateChainWithPowers(1, map[types.Height]types.Power{30: 11}).openNode(t, crashfs.New(), nil, testSettings).appendHeights(testTip)
	requireNoError(t, other.archiver.ArchiveAndPrune(t.Context()))
	for fault, injectFault := range map[string]func(*testNode) error{
		"missing": func(n *testNode) error { return n.fileSystem.Remove("archive/" + name) },
		"damaged": func(n *testNode) error { return n.fileSystem.CorruptByte("archive/"+name, 200) },
		"of another branch": func(n *testNode) error {
			return writeSmallObject(t.Context(), n.bucket, name, chaintest.Must(readSmallObject(t.Context(), other.bucket, name)))
		},
	} {
		source := createNodeWithStaleManifest(t)
		requireNoError(t, injectFault(source))
		n := source.openNode(t, crashfs.New(), source.bucket, testSettings)
		report, err := Restore(t.Context(), n.getSource(), n.store, 0, discardLogger)
		if proofCount := len(chaintest.Must(n.store.GetEpochProofs())); err != nil || report.LastHeight != 30 || proofCount != 4 {
			t.Errorf("the last segment is %s: got %+v, %d epoch proofs and the error %v, expected 30 heights and 4 proofs", fault, report, proofCount, err)
		}
	}
}
