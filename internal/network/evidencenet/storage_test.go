package evidencenet_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// findEvidenceFile returns the path of the node's log with name.
func (c *testCluster) findEvidenceFile(node int, name string) string {
	paths := c.nodes[node].disk.ListFiles()
	return paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasPrefix(path, "data/evidence/"+name) })]
}

// damageRecord inverts one byte of the first record of a log that holds statement.
func (c *testCluster) damageRecord(node int, name string, statement types.SignedStatement) {
	path, disk := c.findEvidenceFile(node, name), c.nodes[node].disk
	if err := disk.CorruptByte(path, int64(bytes.Index(modelchain.Must(vfs.ReadFile(disk, path)), statement.AppendTo(nil)))); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) restartAfterKill(node int) {
	c.nodes[node].process.Stop()
	c.nodes[node].disk = c.nodes[node].disk.Clone()
	c.start(node)
}

func (c *testCluster) submitEvidence(node int, doubleVote types.Evidence) (evidencenet.SubmitResult, error) {
	file := modelchain.Must(c.nodes[node].LightClient.NewEvidenceFile(&doubleVote))
	return c.submit(node, evidencenet.Submission{ProofFiles: [][]byte{file.Encode()}})
}

func TestDamageToTheSecondOfAHundredPendingRecordsIsReportedAndLosesNoOther(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 5, 6)
	cluster.runToHeight(50)
	cluster.isolate(1)
	for number := range 100 {
		modelchain.Must(cluster.submitEvidence(1, cluster.newDoubleVote(types.Height(1+number%50), 5+number/50)))
	}
	cluster.damageRecord(1, "pending", cluster.newDoubleVote(2, 5).First.SignedStatement)
	for restartCount, expectedDamage := range []int{1, 0} {
		cluster.restartAfterKill(1)
		cluster.isolate(1)
		cluster.scheduler.RunFor(time.Millisecond)
		list := modelchain.Must(cluster.nodes[1].Evidence.ListCasesNow(0))
		if list.TotalCount != 99 || list.DamagedCount != expectedDamage || cluster.getMetric(1, "damage_total") != float64(expectedDamage) {
			t.Fatalf("restart %d: the node lists %d cases and %d damaged records, expected 99 and %d", restartCount+1, list.TotalCount, list.DamagedCount, expectedDamage)
		}
	}
}

func TestDamagedCopyOfCommittedEvidenceIsRepairedFromTheBlocks(t *testing.T) {
	skipIfShort(t)
	cluster := newTestCluster(t, 4, defaults, 3)
	for height := types.Height(1); height <= 3; height++ {
		cluster.sendEvidence(1, 2, cluster.newDoubleVote(height, 3))
		cluster.expectCommit(newOffense(3, height, types.Equivocation))
	}
	cluster.runToHeight(400) // Beyond the heights that every start reads again.
	expected := modelchain.Must(cluster.nodes[2].Evidence.ListCasesNow(0))
	cluster.damageRecord(1, "committed", cluster.newDoubleVote(2, 3).First.SignedStatement)
	for restartCount, expectedDamage := range []float64{1, 1, 0} {
		if restartCount > 0 {
			cluster.restartAfterKill(1)
			cluster.scheduler.RunFor(time.Second)
		}
		list, err := cluster.nodes[1].Evidence.ListCasesNow(0)
		if err != nil || !reflect.DeepEqual(list, expected) || cluster.getMetric(1, "damage_total") != expectedDamage {
			t.Errorf("after %d restarts: got %d of %d cases, %d damaged records and error %v", restartCount, list.TotalCount, expected.TotalCount, list.DamagedCount, err)
		}
	}
}

func TestDamageToOneStoredStatementLosesNoLaterOne(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	earlier, later := cluster.newDoubleVote(2, 3), cluster.newDoubleVote(3, 3)
	cluster.isolate(1)
	for _, doubleVote := range []types.Evidence{earlier, later} {
		cluster.observeVerified(1, 3, doubleVote.First.SignedStatement)
	}
	cluster.scheduler.RunFor(2 * time.Second)
	cluster.network.Intercept = nil
	cluster.runToHeight(80) // Beyond the next periodic sync.
	cluster.damageRecord(1, "statements", earlier.First.SignedStatement)
	cluster.restartAfterKill(1)
	result, err := cluster.submit(1, evidencenet.Submission{Votes: []types.SignedStatement{later.Second.SignedStatement}})
	if err != nil || len(result.Cases) != 1 || cluster.getMetric(1, "damage_total") != 1 {
		t.Errorf("got %d cases and error %v, expected one case and one damaged record", len(result.Cases), err)
	}
}

func TestFailedSyncFailsTheSubmissionAndItsRepeatIsDurable(t *testing.T) {
	for name, test := range map[string]struct {
		newFile  func(*testCluster) []byte
		expected evidencenet.Status
	}{
		"offense": {func(c *testCluster) []byte {
			return modelchain.Must(c.nodes[0].LightClient.NewEvidenceFile(new(c.newDoubleVote(2, 3)))).Encode()
		}, evidencenet.Status{PendingCount: 1}},
		"fork": {func(c *testCluster) []byte {
			return c.forgeCommit(4, 5, func(header *types.Header) { header.Payload.Time++ }).Encode()
		}, evidencenet.Status{PendingCount: 1, ForkCount: 1}},
	} {
		cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
		submission := evidencenet.Submission{ProofFiles: [][]byte{test.newFile(cluster)}}
		cluster.isolate(0)
		cluster.nodes[0].disk.SetSyncError(syscall.EIO)
		result, err := cluster.submit(0, submission)
		if test.expected.ForkCount == 0 && !errors.Is(err, evidencenet.ErrNotStored) {
			t.Errorf("%s: got error %v, expected ErrNotStored", name, err)
		}
		if test.expected.ForkCount > 0 && (err != nil || len(result.Cases) != 1 || result.UnexaminedCount != 1) {
			t.Errorf("%s: got %+v and error %v, expected its evidence, counted as not kept", name, result, err)
		}
		cluster.nodes[0].disk.SetSyncError(nil)
		modelchain.Must(cluster.submit(0, submission))
		if cluster.restartAfterPowerLoss(0); cluster.nodes[0].Evidence.GetStatus() != test.expected {
			t.Errorf("%s: status after a power loss is %+v", name, cluster.nodes[0].Evidence.GetStatus())
		}
	}
}

func TestDistantOffensesAndVotesLeaveNoPendingState(t *testing.T) {
	parameters := defaults
	parameters.EpochLength, parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = 20, 20, 1
	cluster := newTestCluster(t, 7, parameters, 6)
	distant := cluster.getStatement(types.Prevote, 5, 0)
	for number := range types.Height(100) {
		distant.Height, distant.ParentTime = 1<<50+64*number, types.Time(1<<50+64*number)
		for value := range byte(2) {
			cluster.observeVerified(int(number%2), 6, cluster.sign(withValue(distant, value), 6))
		}
	}
	cluster.runToHeight(200)
	if len(cluster.commitHeights) != 1 || cluster.sumMetric("pending_identities") > 0 {
		t.Errorf("%d offenses are committed and %v pending, expected 1 and 0", len(cluster.commitHeights), cluster.sumMetric("pending_identities"))
	}
	if content := modelchain.Must(vfs.ReadFile(cluster.nodes[1].disk, cluster.findEvidenceFile(1, "pending"))); len(content) > 100 {
		t.Errorf("the pending log has %d bytes after the offender's last set has expired", len(content))
	}
	cluster.expectNoLostRound(5)
}
