package evidencenet_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// startAfterStateSync restarts a stopped node, and cuts it off once it has installed a snapshot, before its backfill.
func (c *testCluster) startAfterStateSync(node int) {
	c.t.Helper()
	c.restartAfterPowerLoss(node)
	c.network.Intercept = func(message *simnet.Message) bool {
		const chunkRequestType, blockObject = 3, 1
		isBlockRequest := message.Channel == transport.Sync && message.Payload[1] == chunkRequestType && message.Payload[6] == blockObject
		return !isBlockRequest
	}
	if !c.scheduler.RunUntil(time.Minute, func() bool { return c.nodes[node].snapshotHeight > 0 }) {
		c.t.Fatal("the node has installed no snapshot")
	}
	c.isolate(node)
}

func (c *testCluster) pruneHeights(node int, lastHeight types.Height) {
	if err := c.nodes[node].Store.Prune(lastHeight); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) expectCompleteList(node, caseCount int) {
	c.t.Helper()
	if list := modelchain.Must(c.nodes[node].Evidence.ListCasesNow(0)); list.TotalCount != caseCount || list.MissingHeightCount > 0 || list.DamagedCount > 0 {
		c.t.Fatalf("the node lists %d cases, %d missing heights and %d damaged records, expected %d cases and a complete list",
			list.TotalCount, list.MissingHeightCount, list.DamagedCount, caseCount)
	}
}

func TestVotesThatWaitForBackfillAreComparedAfterAPowerLoss(t *testing.T) {
	skipIfShort(t)
	const returning, other, offender, heightCount = 1, 2, 3, 1100
	cluster := newTestCluster(t, 4, defaults, offender)
	cluster.nodes[returning].process.Stop()
	cluster.runToHeight(heightCount + 250)
	cluster.startAfterStateSync(returning)
	var votes []types.SignedStatement
	for height := types.Height(10); height < heightCount; height++ {
		votes = append(votes, cluster.sign(cluster.getStatement(types.Confirm, height, 0), other))
	}
	votes = append(votes, cluster.sign(withValue(cluster.getStatement(types.Precommit, heightCount, cluster.readCommit(heightCount).Certificate.Round), 1), offender))
	if result, err := cluster.submit(returning, evidencenet.Submission{Votes: votes}); err != nil || result.DeferredCount != len(votes) {
		t.Fatalf("%d of %d votes are deferred, with error %v", result.DeferredCount, len(votes), err)
	}
	cluster.restartAfterPowerLoss(returning)
	cluster.network.Intercept = nil
	cluster.expectCommit(newOffense(offender, heightCount, types.Equivocation))
}

func TestListAfterAStateSyncIsIncompleteUntilBackfillAddsTheOlderCases(t *testing.T) {
	skipIfShort(t)
	cluster := newTestCluster(t, 4, defaults, 3)
	cluster.nodes[1].process.Stop()
	cluster.runToHeight(20)
	cluster.sendEvidence(0, 2, cluster.newDoubleVote(2, 3))
	cluster.runToHeight(stateSyncHeight)
	cluster.startAfterStateSync(1)
	if list := modelchain.Must(cluster.nodes[1].Evidence.ListCasesNow(0)); list.TotalCount > 0 || list.MissingHeightCount == 0 {
		t.Fatalf("before the backfill the node lists %+v, expected no case and missing heights", list)
	}
	cluster.network.Intercept = nil
	cluster.scheduler.RunFor(20 * time.Second)
	cluster.expectCompleteList(1, 1)
}

func TestCommittedEvidenceIsReadAgainFromTheBlocksAndTheArchive(t *testing.T) {
	skipIfShort(t)
	cluster := newTestCluster(t, 4, defaults, 3)
	doubleVote := cluster.newDoubleVote(2, 3)
	cluster.sendEvidence(1, 2, doubleVote)
	cluster.runToHeight(300)
	t.Log("the evidence directory is lost, as in a restore")
	cluster.nodes[1].process.Stop()
	for _, path := range cluster.nodes[1].disk.ListFiles() {
		if strings.HasPrefix(path, "data/evidence/") {
			if err := cluster.nodes[1].disk.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
	}
	cluster.restartAfterKill(1)
	cluster.runToHeight(380)
	cluster.expectCompleteList(1, 1)

	t.Log("the record of a pruned height is damaged")
	cluster.pruneHeights(1, 50)
	cluster.damageRecord(1, "committed", doubleVote.First.SignedStatement)
	for range 2 {
		cluster.restartAfterKill(1)
		cluster.scheduler.RunFor(3 * time.Second)
		if list := modelchain.Must(cluster.nodes[1].Evidence.ListCasesNow(0)); list.TotalCount > 0 || list.MissingHeightCount != 1 {
			t.Fatalf("without the archive the node lists %+v, expected no case and one missing height", list)
		}
	}
	cluster.nodes[1].Store.SetArchive(cluster.nodes[0].Store)
	cluster.scheduler.RunFor(3 * time.Second)
	cluster.expectCompleteList(1, 1)
}

func TestForgedCommitOfAPrunedHeightIsComparedWithTheArchiveOrRefused(t *testing.T) {
	parameters := defaults
	parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = 10, 1
	cluster := newTestCluster(t, 4, parameters, 1, 2, 3)
	cluster.runToHeight(40)
	forged := cluster.forgeCommit(4, 0, func(header *types.Header) { header.Context.StateRoot[0]++ })
	cluster.pruneHeights(1, 10)
	if _, err := cluster.submit(1, evidencenet.Submission{ProofFiles: [][]byte{forged.Encode()}}); !errors.Is(err, evidencenet.ErrNotCompared) {
		t.Errorf("without the archive: got error %v, expected ErrNotCompared", err)
	}
	cluster.nodes[1].Store.SetArchive(cluster.nodes[0].Store)
	expectCase(t, cluster.submitProofs(1, forged), types.Lunatic, 4, evidencenet.Expired)
	cluster.expectForkAlarm(1)
}

func TestPrunedHeightsWithoutCoverageAreMissingUntilTheArchiveIsRead(t *testing.T) {
	skipIfShort(t)
	cluster := newTestCluster(t, 4, defaults, 3)
	cluster.sendEvidence(1, 2, cluster.newDoubleVote(2, 3))
	cluster.runToHeight(300)
	cluster.pruneHeights(1, 50)
	cluster.nodes[1].process.Stop()
	for _, path := range cluster.nodes[1].disk.ListFiles() {
		if strings.HasPrefix(path, "data/evidence/committed") || strings.HasPrefix(path, "data/evidence/coverage") {
			if err := cluster.nodes[1].disk.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
	}
	cluster.restartAfterKill(1)
	cluster.scheduler.RunFor(3 * time.Second)
	if list := modelchain.Must(cluster.nodes[1].Evidence.ListCasesNow(0)); list.TotalCount > 0 || list.MissingHeightCount == 0 {
		t.Fatalf("without the archive the node lists %+v, expected no case and missing heights", list)
	}
	cluster.nodes[1].Store.SetArchive(cluster.nodes[0].Store)
	cluster.scheduler.RunFor(20 * time.Second)
	cluster.expectCompleteList(1, 1)
}

// The state drops a case from the pool before the evidence loop gets its block.
func TestCaseIsListedAndExportedAtEveryStepOfItsCommit(t *testing.T) {
	for _, isExport := range []bool{false, true} {
		cluster := newTestCluster(t, 4, defaults, 3)
		service, deadline := cluster.nodes[0].Evidence, cluster.getTip()+5
		found := cluster.submitProofs(0, modelchain.Must(cluster.nodes[0].LightClient.NewEvidenceFile(new(cluster.newDoubleVote(2, 3)))))
		cluster.scheduler.RunUntil(time.Minute, func() bool {
			if isExport {
				if _, err := service.ExportCaseNow(found); err != nil {
					t.Errorf("at height %d: %v", cluster.getTip(), err)
				}
			} else if count := modelchain.Must(service.ListCasesNow(0)).TotalCount; count != 1 {
				t.Errorf("at height %d the node lists %d cases, expected 1", cluster.getTip(), count)
			}
			return cluster.getTip() >= deadline
		})
		if len(cluster.commitHeights) != 1 {
			t.Errorf("%d offenses are committed, expected 1", len(cluster.commitHeights))
		}
	}
}
