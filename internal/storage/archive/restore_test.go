package archive

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// requireRestored restores the node, and replays from its snapshot with the local disk alone.
func (n *testNode) requireRestored(retainHeights uint64, expectedSnapshotHeight types.Height) RestoreReport {
	n.t.Helper()
	report, err := Restore(n.t.Context(), n.getSource(), n.store, retainHeights, discardLogger)
	requireNoError(n.t, err)
	n = n.openNode(n.t, n.fileSystem.CrashLosingUnsynced(), n.bucket, testSettings)
	n.requireFullHistory(testArchivedHeight)
	if report.SnapshotHeight != expectedSnapshotHeight || n.store.GetVotingState() != nil || len(chaintest.Must(n.store.GetEpochProofs())) != 5 {
		n.t.Fatalf("report is %+v, or the voting state or the epoch proofs are wrong", report)
	}
	state := n.NewState()
	if report.SnapshotHeight > 0 {
		state = chaintest.Must(chain.ReadSnapshot(n.Genesis, chaintest.Must(n.store.OpenSnapshot(report.SnapshotHeight)), n.Scheme))
		chaintest.Must(n.store.ReadCommit(report.SnapshotHeight))
	}
	for height := report.SnapshotHeight + 1; height <= testArchivedHeight; height++ {
		chaintest.CommitBlock(state, chaintest.Must(n.store.ReadCommitted(height)).Block)
	}
	if state.GetView().Context != n.heights[testArchivedHeight].NextContext {
		n.t.Fatal("the restored state is wrong")
	}
	return report
}

func TestRestoreFromTheArchiveAlone(t *testing.T) {
	source := createArchivedNode(t, nil)
	for retainHeights, expectedFirstHeight := range map[uint64]types.Height{0: 1, 5: 23, 1000: 1} {
		report := source.openNode(t, crashfs.New(), source.bucket, testSettings).requireRestored(retainHeights, 27)
		if report.FirstHeight != expectedFirstHeight || report.LastHeight != testArchivedHeight {
			t.Errorf("with a retention of %d the report is %+v", retainHeights, report)
		}
	}
	source.openNode(t, crashfs.New(), source.bucket, testSettings).appendHeights(7).requireRestored(5, 27)

	var accountsFile bytes.Buffer
	if requireNoError(t, CopyAccountsFile(t.Context(), source.getSource(), &accountsFile)); !bytes.Equal(accountsFile.Bytes(), source.AccountsFile) {
		t.Fatal("the accounts file differs")
	}
}

func TestRestoreFallsBackFromInvalidSnapshots(t *testing.T) {
	source := createArchivedNode(t, nil)
	for _, heights := range [][2]types.Height{{27, 15}, {15, 0}} {
		requireNoError(t, source.fileSystem.CorruptByte("archive/"+getSnapshotName(heights[0]), 200))
		source.openNode(t, crashfs.New(), source.bucket, testSettings).requireRestored(5, heights[1])
	}
}

func TestRestoreContinuesAfterACrashAtEveryWrite(t *testing.T) {
	source := createArchivedNode(t, nil)
	for crashIndex, isComplete := 1, false; !isComplete; crashIndex += getFaultStride() {
		n := source.openNode(t, crashfs.New(), source.bucket, testSettings)
		n.fileSystem.CrashAtWrite(crashIndex)
		_, err := Restore(t.Context(), n.getSource(), n.store, 5, discardLogger)
		isComplete = err == nil
		source.openNode(t, n.fileSystem.Crash(uint64(crashIndex)), source.bucket, testSettings).requireRestored(5, 27)
	}
}

// requireRebuiltEpochProofs restores from the archive of source, which has faultsByName.
func requireRebuiltEpochProofs(t *testing.T, source *testNode, faultsByName map[string]string) {
	t.Helper()
	_, bucket := source.restartWithFaults(t, faultsByName)
	n := source.openNode(t, crashfs.New(), bucket, testSettings)
	_, err := Restore(t.Context(), n.getSource(), n.store, 0, discardLogger)
	requireNoError(t, err)
	n.requireFullHistory(testArchivedHeight)
	if !slices.EqualFunc(chaintest.Must(n.store.GetEpochProofs()), source.LightClient.GetEpochProofs(), func(actual, expected *types.EpochProof) bool {
		return bytes.Equal(actual.AppendTo(nil), expected.AppendTo(nil))
	}) || bucket.writeCount > 0 {
		t.Fatalf("the restored epoch proofs differ from the chain's, or the archive has had %d writes", bucket.writeCount)
	}
}

func TestRestoreRebuildsALostEpochProof(t *testing.T) {
	source := createArchivedNode(t, nil)
	runFaultCombinations(t, []string{getEpochProofName(1)}, func(t *testing.T, faultsByName map[string]string) {
		requireRebuiltEpochProofs(t, source, faultsByName)
	})
}

func TestRestoreRebuildsTheEpochProofsOfChangedValidatorSets(t *testing.T) {
	changed := generateChainWithPowers(1, map[types.Height]types.Power{2: 11, 28: 12})
	faultsByName := map[string]string{}
	for epoch, proof := range changed.LightClient.GetEpochProofs() {
		if faultsByName[getEpochProofName(types.Epoch(epoch))] = "missing"; (proof.NextValidators != nil) != (epoch == 0 || epoch == 3) {
			t.Fatalf("the next validators of epoch %d are %v, expected a change only in epochs 0 and 3", epoch, proof.NextValidators)
		}
	}
	source := changed.openNode(t, crashfs.New(), nil, testSettings).appendHeights(testTip)
	requireNoError(t, source.archiver.ArchiveAndPrune(t.Context()))
	for _, name := range []string{getSnapshotName(27), manifestName} {
		requireRebuiltEpochProofs(t, source, faultsByName)
		faultsByName[name] = "missing"
	}
	requireRebuiltEpochProofs(t, source, faultsByName)
}

func TestRestoreFailsIfAnEpochProofAndItsSegmentAreLost(t *testing.T) {
	source := createArchivedNode(t, nil)
	_, bucket := source.restartWithFaults(t, map[string]string{getEpochProofName(0): "missing", getSegmentName(firstSegment): "missing"})
	n := source.openNode(t, crashfs.New(), bucket, testSettings)
	_, err := Restore(t.Context(), n.getSource(), n.store, 5, discardLogger)
	requireInvalidHeight(t, err, n.Genesis.Parameters.EpochLength.GetCutoffHeight(0))
}

func TestRestoredSnapshotOutlastsAHigherDamagedOne(t *testing.T) {
	n := createArchivedNode(t, nil)
	requireNoError(t, n.store.SaveSnapshot(testTip, bytes.NewBufferString("damaged")))
	report, err := Restore(t.Context(), n.getSource(), n.store, 5, discardLogger)
	requireNoError(t, err)
	snapshot, err := n.store.OpenSnapshot(report.SnapshotHeight)
	requireNoError(t, err)
	chaintest.Must(chain.ReadSnapshot(n.Genesis, snapshot, n.Scheme))
}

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
