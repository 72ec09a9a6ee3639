package archive

import (
	"bytes"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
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

func TestRestoreRebuildsALostEpochProof(t *testing.T) {
	source := createArchivedNode(t, nil)
	requireNoError(t, source.fileSystem.Remove("archive/"+getEpochProofName(1)))
	n := source.openNode(t, crashfs.New(), source.bucket, testSettings)
	_, err := Restore(t.Context(), n.getSource(), n.store, 0, discardLogger)
	if err != nil {
		requireInvalidHeight(t, err, n.Genesis.Parameters.EpochLength.GetCutoffHeight(1))
	}
	knownissue.ExpectFailure(t, "lost-epoch-proof-fails-restore", err)
}
