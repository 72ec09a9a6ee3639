package evidencenet_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var defaults = types.NewDefaultParameters()

func TestHonestHeightsCostNoSignatureCheckAndNoMessage(t *testing.T) {
	cluster := newTestCluster(t, 10, defaults)
	cluster.runToHeight(10)
	checkCount, byteCount := cluster.sumMetric("signature_checks_total"), cluster.sumMetric("sent_bytes_total")
	cluster.runToHeight(60)
	checkCount, byteCount = cluster.sumMetric("signature_checks_total")-checkCount, cluster.sumMetric("sent_bytes_total")-byteCount
	if droppedCount := cluster.sumMetric("dropped_statements_total"); checkCount+byteCount+droppedCount > 0 {
		t.Errorf("50 heights cost %v checks and %v bytes, and dropped %v statements", checkCount, byteCount, droppedCount)
	}
}

func TestEveryClassIsFoundInOldVotes(t *testing.T) {
	skipIfShort(t)
	cluster := newTestCluster(t, 7, defaults, 5, 6)
	cluster.runToHeight(400) // Beyond the cached heights and the first segment.
	cluster.restartAfterPowerLoss(1)
	lunatic, early := cluster.getStatement(types.Prevote, 20, 3), cluster.getStatement(types.Prevote, 400, 0)
	lunatic.ContextHash[0] ^= 1
	early.Height, early.ParentTime = 1<<40, 1
	cluster.observe(1, 5,
		cluster.sign(withValue(cluster.getStatement(types.Precommit, 10, 0), 1), 5, 6), cluster.sign(lunatic, 5, 6),
		cluster.sign(withValue(cluster.getStatement(types.Confirm, 30, 0), 1), 5, 6))
	cluster.observe(2, 6, cluster.sign(early, 6))
	cluster.expectCommit(newOffense(5, 10, types.Equivocation), newOffense(6, 10, types.Equivocation), newOffense(5, 20, types.Lunatic),
		newOffense(6, 31, types.Lunatic), newOffense(6, 1, types.ForwardLunatic))
}

func TestVotesAtDifferentNodesMeetThroughOneForward(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 6)
	cluster.nodes[2].process.ClockOffset = 700 * time.Millisecond
	agreeing := cluster.getStatement(types.Prevote, 3, 1)
	cluster.observe(1, 6, cluster.sign(agreeing, 6))
	// Sending the vote as a forward first must not keep its holder from forwarding it.
	divergent := types.EvidenceStatement{SignedStatement: cluster.sign(withValue(agreeing, 1), 6), ValidatorsHash: cluster.chain.Genesis.Validators.GetHash()}
	cluster.sendMessage(2, 6, &evidencenet.Message{Forwarded: []types.EvidenceStatement{divergent}})
	cluster.scheduler.RunFor(3 * time.Second)
	cluster.observe(2, 6, divergent.SignedStatement, divergent.SignedStatement)
	cluster.expectCommit(newOffense(6, 3, types.Equivocation))
	if forwardCount := cluster.sumMetric("forwarded_statements_total"); forwardCount != 1 {
		t.Errorf("the vote was forwarded %v times", forwardCount)
	}
}

func TestVoteThatOnlyAFollowerHoldsMeetsItsCounterpart(t *testing.T) {
	for _, holders := range [][2]int{{4, 1}, {1, 4}, {4, 5}} {
		for _, isDivergentFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(holders, isDivergentFirst), func(t *testing.T) {
				cluster := newTestCluster(t, 4, defaults, 3)
				cluster.startFollower()
				cluster.startFollower()
				cluster.runToHeight(30) // The resyncs after the starts have ended.
				agreeing := cluster.getStatement(types.Prevote, 25, 1)
				statements := []types.Statement{agreeing, withValue(agreeing, 1)}
				if isDivergentFirst {
					slices.Reverse(statements)
				}
				for index, statement := range statements {
					modelchain.Must(cluster.submit(holders[index], evidencenet.Submission{Votes: []types.SignedStatement{cluster.sign(statement, 3)}}))
					cluster.scheduler.RunFor(time.Duration(1-index) * 8 * time.Second)
				}
				cluster.expectCommit(newOffense(3, 25, types.Equivocation))
			})
		}
	}
}

func TestNodesWithDifferentVotesCommitOneOffenseOfAnUndecidedHeight(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 6)
	statement := cluster.getStatement(types.Prevote, 3, 0)
	statement.Height, statement.ParentTime = 5000, statement.ParentTime+1<<30
	for node := range 6 {
		statement.Round = types.Round(node)
		cluster.observe(node, 6, cluster.sign(withValue(statement, byte(node)), 6), cluster.sign(withValue(statement, byte(node+1)), 6))
	}
	cluster.expectCommit(newOffense(6, 5000, types.Equivocation))
	cluster.expectNoLostRound(5)
	if mutedCount := cluster.sumMetric("muted_peers_total"); len(cluster.commitHeights) != 1 || mutedCount > 0 {
		t.Errorf("%d identities were committed and %v peers muted", len(cluster.commitHeights), mutedCount)
	}
}

func TestForgedVotesNameNobodyAndMaskNothing(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 5, 6)
	doubleVote := cluster.newDoubleVote(3, 6)
	for value := range byte(200) {
		for _, signer := range []int{2, 6} {
			forged := cluster.sign(withValue(doubleVote.First.Statement, value), 5)
			forged.Signers = types.NewBitmap(7, signer)
			cluster.observe(1, 5, forged)
		}
	}
	cluster.scheduler.RunFor(100 * time.Millisecond)
	cluster.observe(1, 6, doubleVote.First.SignedStatement, doubleVote.Second.SignedStatement)
	cluster.expectCommit(newOffense(6, 3, types.Equivocation))
	if checkCount := cluster.getMetric(1, "signature_checks_total"); checkCount > 40 {
		t.Errorf("400 forged votes cost %v checks in 20 s", checkCount)
	}
}

func (c *testCluster) getEvidenceBytes(node int) (byteCount int64) {
	for _, path := range c.nodes[node].disk.ListFiles() {
		if strings.Contains(path, "evidence/") {
			byteCount += modelchain.Must(modelchain.Must(c.nodes[node].disk.Open(path)).GetSize())
		}
	}
	return byteCount
}

func TestOneVoteInEachOfAMillionRoundsAndHeightsIsBounded(t *testing.T) {
	skipIfShort(t)
	const voteCount = 1_000_000
	cluster := newTestCluster(t, 4, defaults, 3)
	highRound, future := cluster.getStatement(types.Prevote, 3, 5), cluster.getStatement(types.Prevote, 5, 0)
	future.Height, future.ParentTime = 10_000, future.ParentTime+1<<30
	for number := range voteCount / 2 {
		highRound.Round, future.Height, future.ParentTime = highRound.Round+1, future.Height+1, future.ParentTime+1
		// Node 1 gets them from the peer. Node 2 gets them as if their verification were free.
		for _, vote := range []types.SignedStatement{cluster.sign(highRound, 3), cluster.sign(future, 3)} {
			cluster.observe(1, 3, vote)
			if number%16 == 0 {
				cluster.observeVerified(2, 3, vote)
			}
		}
		if number%(voteCount/40) == 0 {
			cluster.scheduler.RunFor(time.Second)
		}
	}
	cluster.scheduler.RunFor(5 * time.Second)
	for _, node := range []int{1, 2} {
		storedCount := cluster.getMetric(node, "stored_statements_total") - cluster.getMetric(0, "stored_statements_total")
		byteCount, checkCount := cluster.getEvidenceBytes(node)-cluster.getEvidenceBytes(0), cluster.getMetric(node, "signature_checks_total")
		if storedCount > 350 || byteCount > 100_000 || checkCount > 150 {
			t.Errorf("node %d stored %v further statements in %d bytes, with %v checks", node, storedCount, byteCount, checkCount)
		}
	}
	cluster.expectNoLostRound(5)
	doubleVote := cluster.newDoubleVote(4, 3)
	cluster.observe(2, 3, doubleVote.First.SignedStatement, doubleVote.Second.SignedStatement)
	cluster.expectCommit(newOffense(3, 4, types.Equivocation))
}

func TestReturningValidatorProvesConflictsAmongThousandsOfOldVotes(t *testing.T) {
	const validatorCount, heightCount, returning, other, offender = 30, 280, 1, 2, 29
	skipIfShort(t)
	cluster := newTestCluster(t, validatorCount, defaults, offender)
	cluster.runToHeight(heightCount - 30)
	heal := cluster.isolate(returning)
	cluster.runToHeight(heightCount)
	var votes []types.SignedStatement
	for height := types.Height(1); height <= heightCount; height++ {
		for _, statementType := range []types.StatementType{types.Prevote, types.Precommit, types.Confirm} {
			for signer := range validatorCount {
				vote := cluster.sign(cluster.getStatement(statementType, height, cluster.readCommit(height).Certificate.Round), signer)
				if len(votes)%97 == 0 {
					vote.ValueHash[0] ^= 1
				}
				votes = append(votes, vote)
			}
		}
	}
	plant := func(height types.Height, value byte) types.SignedStatement {
		statement := cluster.getStatement(types.Prevote, height, 7)
		statement.ValueHash[0] ^= value
		return cluster.sign(statement, offender)
	}
	votes = append(votes, plant(heightCount-4, 1), plant(heightCount-4, 2), plant(heightCount-3, 1), plant(heightCount-2, 0), plant(10, 1),
		cluster.sign(withValue(cluster.getStatement(types.Precommit, 20, 0), 1), offender))
	cluster.observe(other, offender, plant(heightCount-3, 0), plant(heightCount-2, 1), plant(10, 0))
	if result, err := cluster.submit(returning, evidencenet.Submission{Votes: votes}); err != nil || len(result.Cases) != 2 || len(votes) < 25_000 {
		t.Fatalf("%d votes gave %d cases and error %v, expected the 2 that need no other node", len(votes), len(result.Cases), err)
	}
	cluster.scheduler.RunFor(5 * time.Second)
	heal()
	healHeight := cluster.getTip()
	cluster.scheduler.RunFor(10 * time.Second)
	for _, height := range []types.Height{10, 20, heightCount - 4, heightCount - 3, heightCount - 2} {
		if cluster.commitHeights[newOffense(offender, height, types.Equivocation)] == 0 {
			t.Errorf("the conflict at height %d is not committed 10 s after the return", height)
		}
	}
	cluster.expectNoLostRound(healHeight + 1)
}

// The signer bitmap of a statement means nothing outside the set under which it was verified.
func TestStatementsVerifiedUnderAnotherSetNameNoValidatorOfThisOne(t *testing.T) {
	const honest = 2
	cluster := newTestCluster(t, 4, defaults, 3)
	prevote := cluster.getNextPrevote(1)
	droppedCount := cluster.getMetric(1, "dropped_statements_total")
	for _, vote := range cluster.forgeVotes(2, honest, func(number int) types.Statement { return withNumberedValue(prevote, number) }) {
		cluster.nodes[1].Evidence.Observe(getPeer(3), vote, types.Hash{1})
	}
	cluster.scheduler.RunFor(100 * time.Millisecond)
	if pending := cluster.nodes[1].Evidence.ListPending(); len(pending) > 0 {
		t.Errorf("pending offenses are %v, expected none", pending)
	}
	if count := cluster.getMetric(1, "dropped_statements_total") - droppedCount; count != 2 {
		t.Errorf("dropped %v statements of the unknown set, expected 2", count)
	}
}
