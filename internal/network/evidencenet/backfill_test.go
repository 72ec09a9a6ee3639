package evidencenet_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The validator replays about 200 blocks, and confirms each, before the snapshot arrives.
func TestValidatorThatReturnsThroughASnapshotProvesOldConflicts(t *testing.T) {
	skipIfShort(t)
	t.Run("replayed heights", func(t *testing.T) { checkReturnThroughSnapshot(t, 150) })
	t.Run("skipped heights", func(t *testing.T) { checkReturnThroughSnapshot(t, 240) })
}

func checkReturnThroughSnapshot(t *testing.T, firstHeight types.Height) {
	const returning, other, offender = 1, 2, 3
	cluster := newTestCluster(t, 4, defaults, offender)
	heal := cluster.isolate(returning)
	cluster.runToHeight(stateSyncHeight)
	newPrevote := func(height types.Height, valueChange byte) types.SignedStatement {
		statement := cluster.getStatement(types.Prevote, height, 7)
		statement.ValueHash[0] ^= valueChange
		return cluster.sign(statement, offender)
	}
	// The counterparts are the commit certificate, another node's agreeing vote, and its lost forward.
	votes := []types.SignedStatement{
		cluster.sign(withValue(cluster.getStatement(types.Precommit, firstHeight, 0), 1), offender),
		newPrevote(firstHeight+1, 1), newPrevote(firstHeight+2, 0),
	}
	// These fill more heights than the detector caches.
	for height := firstHeight; height < firstHeight+135; height++ {
		votes = append(votes, cluster.sign(cluster.getStatement(types.Confirm, height, 0), other))
	}
	cluster.observe(other, offender, newPrevote(firstHeight+1, 0), newPrevote(firstHeight+2, 1))
	if _, err := cluster.submit(returning, evidencenet.Submission{Votes: votes}); err != nil {
		t.Fatal(err)
	}
	cluster.scheduler.RunFor(30 * time.Second)
	heal()
	cluster.expectCommit(newOffense(offender, firstHeight, types.Equivocation),
		newOffense(offender, firstHeight+1, types.Equivocation), newOffense(offender, firstHeight+2, types.Equivocation))
	if snapshotHeight := cluster.nodes[returning].snapshotHeight; snapshotHeight <= firstHeight+2 {
		t.Fatalf("the node installed the snapshot of height %d, expected one above the votes", snapshotHeight)
	}
}
