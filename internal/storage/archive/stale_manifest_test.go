package archive

import (
	"fmt"
	"strings"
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
	requireNoError(t, writeManifest(t.Context(), n.bucket, ReplaceObject, *manifest))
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
			return writeSmallObject(t.Context(), n.bucket, name, ReplaceObject, chaintest.Must(readSmallObject(t.Context(), other.bucket, name)))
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

func TestDamageBelowTheLastSegmentHasTheSameEffectWithAStaleManifest(t *testing.T) {
	for _, heights := range []store.Range{firstSegment, secondSegment} {
		for _, fault := range objectFaults[:3] {
			t.Run(fmt.Sprint(heights, fault), func(t *testing.T) {
				source, bucket := createNodeWithStaleManifest(t).restartWithFaults(t, map[string]string{getSegmentName(heights): fault})
				restoreNewNode := func(retainHeights uint64) (RestoreReport, error) {
					n := source.openNode(t, crashfs.New(), bucket, testSettings)
					return Restore(t.Context(), n.getSource(), n.store, retainHeights, discardLogger)
				}
				if report, err := restoreNewNode(5); err != nil || report.LastHeight != testArchivedHeight {
					t.Errorf("without a need for the segment: got %+v and the error %v, expected height %d", report, err, testArchivedHeight)
				}
				if report, err := restoreNewNode(0); err == nil || !strings.Contains(err.Error(), getSegmentName(heights)) {
					t.Errorf("got %+v and the error %v, expected an error that names the segment", report, err)
				}
			})
		}
	}
}

func TestRestoreFailsIfTheSegmentsAboveAGapCannotBeVerified(t *testing.T) {
	source, bucket := createNodeWithStaleManifest(t).restartWithFaults(t, map[string]string{getSegmentName(secondSegment): "missing", getEpochProofName(1): "missing"})
	n := source.openNode(t, crashfs.New(), bucket, testSettings)
	_, err := Restore(t.Context(), n.getSource(), n.store, 5, discardLogger)
	requireInvalidHeight(t, err, secondSegment.First)
}

func TestRestoreRefusesAnotherBranchAboveALostSegment(t *testing.T) {
	other := getOtherBranch().openNode(t, crashfs.New(), nil, testSettings).appendHeights(testTip)
	requireNoError(t, other.archiver.ArchiveAndPrune(t.Context()))
	requireNoError(t, other.fileSystem.Remove(getSegmentPath(secondSegment)))
	n := getTestChain().openNode(t, crashfs.New(), other.bucket, testSettings).appendHeights(secondSegment.Last)
	if _, err := Restore(t.Context(), n.getSource(), n.store, 0, discardLogger); !isOtherBranch(err) || n.store.GetTip() != secondSegment.Last {
		t.Fatalf("the error is %v and the tip %d, expected another branch and %d", err, n.store.GetTip(), secondSegment.Last)
	}
}
