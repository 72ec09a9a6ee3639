package evidencenet_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// damagedArchive has lost the heights up to lastLostHeight.
type damagedArchive struct {
	store.Archive
	lastLostHeight types.Height
	failureCount   int
}

func (a *damagedArchive) ReadCommit(height types.Height) (*store.Commit, error) {
	if height <= a.lastLostHeight {
		a.failureCount++
		return nil, store.ErrNotFound
	}
	return a.Archive.ReadCommit(height)
}

// startWithUnreadArchive leaves node 1 without a record of an expired case, which is committed in a pruned height above 40.
func startWithUnreadArchive(t *testing.T, faulty ...int) (*testCluster, *types.Evidence) {
	parameters := defaults
	parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = 30, 1
	cluster := newTestCluster(t, 4, parameters, faulty...)
	cluster.runToHeight(45)
	doubleVote := cluster.newDoubleVote(44, 3)
	cluster.sendEvidence(1, 2, doubleVote)
	cluster.runToHeight(300)
	cluster.pruneHeights(1, 90)
	cluster.nodes[1].process.Stop()
	for _, path := range cluster.nodes[1].disk.ListFiles() {
		if strings.HasPrefix(path, "data/evidence/") {
			if err := cluster.nodes[1].disk.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
	}
	cluster.restartAfterKill(1)
	return cluster, &doubleVote
}

func TestCommittedCaseIsNotCalledExpiredBeforeItsBlockIsRead(t *testing.T) {
	skipIfShort(t)
	cluster, doubleVote := startWithUnreadArchive(t, 3)
	file := modelchain.Must(cluster.nodes[0].LightClient.NewEvidenceFile(doubleVote))
	if result, err := cluster.submit(1, evidencenet.Submission{ProofFiles: [][]byte{file.Encode()}}); !errors.Is(err, evidencenet.ErrIncomplete) {
		t.Errorf("before the scan: got %d cases and error %v, expected ErrIncomplete", len(result.Cases), err)
	}
	cluster.nodes[1].Store.SetArchive(cluster.nodes[0].Store)
	cluster.scheduler.RunFor(5 * time.Second)
	expectCase(t, cluster.submitProofs(1, file), types.Equivocation, 44, evidencenet.Committed)
}

func TestLostSegmentDoesNotDelayTheScanOfLaterHeights(t *testing.T) {
	skipIfShort(t)
	cluster, _ := startWithUnreadArchive(t, 3)
	archive := &damagedArchive{Archive: cluster.nodes[0].Store, lastLostHeight: 40}
	cluster.nodes[1].Store.SetArchive(archive)
	cluster.scheduler.RunFor(5 * time.Second)
	if list := modelchain.Must(cluster.nodes[1].Evidence.ListCasesNow(0)); list.TotalCount != 1 || list.MissingHeightCount != archive.lastLostHeight {
		t.Fatalf("the node lists %d cases and %d missing heights, expected 1 and %d", list.TotalCount, list.MissingHeightCount, archive.lastLostHeight)
	}
	archive.failureCount = 0
	if cluster.scheduler.RunFor(10 * time.Second); archive.failureCount > 10 {
		t.Errorf("the node has tried lost heights %d times in 10 s, expected at most 10", archive.failureCount)
	}
	archive.lastLostHeight = 0
	cluster.scheduler.RunFor(3 * time.Second)
	cluster.expectCompleteList(1, 1)
}

func TestExpiredCaseIsCommittedIfOtherEvidenceCommittedItsOffenses(t *testing.T) {
	parameters := defaults
	parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = 30, 1
	cluster := newTestCluster(t, 7, parameters, 5, 6)
	cluster.runToHeight(5)
	cluster.sendEvidence(1, 2, cluster.newDoubleVote(4, 6))
	cluster.runToHeight(80)
	cluster.restartAfterKill(1)
	submitOtherPair := func(height types.Height, signers ...int) evidencenet.Case {
		pair := cluster.newDoubleVote(height, signers...)
		pair.Second.SignedStatement = cluster.sign(withValue(pair.Second.Statement, 3), signers...)
		return cluster.submitProofs(1, modelchain.Must(cluster.nodes[0].LightClient.NewEvidenceFile(&pair)))
	}
	expectCase(t, submitOtherPair(4, 6), types.Equivocation, 4, evidencenet.Committed)
	expectCase(t, submitOtherPair(3, 6), types.Equivocation, 3, evidencenet.Expired)
	expectCase(t, submitOtherPair(4, 5, 6), types.Equivocation, 4, evidencenet.Expired)
}

func TestForkIsNotCalledExpiredWhileBlocksAreUnread(t *testing.T) {
	skipIfShort(t)
	cluster, _ := startWithUnreadArchive(t, 1, 2, 3)
	forged := cluster.forgeCommit(100, 0, func(header *types.Header) { header.Context.StateRoot[0]++ })
	expectCase(t, cluster.submitProofs(1, forged), types.Lunatic, 100, "verified")
	cluster.nodes[1].Store.SetArchive(cluster.nodes[0].Store)
	cluster.scheduler.RunFor(5 * time.Second)
	expectCase(t, cluster.submitProofs(1, forged), types.Lunatic, 100, evidencenet.Expired)
}
