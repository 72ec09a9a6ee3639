package evidencenet_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func (c *testCluster) submitVotes(node int, votes ...types.SignedStatement) []evidencenet.Case {
	c.t.Helper()
	result, err := c.submit(node, evidencenet.Submission{Votes: votes})
	if err != nil {
		c.t.Fatal(err)
	}
	return result.Cases
}

// findMiss runs 20 heights, and returns an error unless they commit offense.
func (c *testCluster) findMiss(offense types.Offense) error {
	if c.runToHeight(c.getTip() + 20); c.commitHeights[offense] == 0 {
		return fmt.Errorf("%s at height %d is not committed within 20 heights", offense.Class, offense.Height)
	}
	return nil
}

func TestNodeBehindASetChangeRefusesSubmittedOffensesAndKeepsThoseOfPeers(t *testing.T) {
	const removed, lagging, offender = 1, 6, 5
	parameters := defaults
	parameters.EpochLength = 10
	cluster := newTestCluster(t, 7, parameters, removed, offender)
	heal := cluster.isolate(lagging)
	cluster.sendEvidence(0, 2, cluster.newDoubleVote(2, removed))
	cluster.runToHeight(24)
	validators := cluster.nodes[0].State.GetView().Validators
	var votes []types.SignedStatement
	for value := range byte(2) {
		votes = append(votes, cluster.chain.SignStatement(withValue(cluster.getStatement(types.Prevote, 22, 9), value), validators, modelscheme.Key(offender)))
	}
	file := modelchain.Must(cluster.nodes[0].LightClient.NewEvidenceFile(&types.Evidence{
		First:  types.EvidenceStatement{SignedStatement: votes[0], ValidatorsHash: validators.GetHash()},
		Second: types.EvidenceStatement{SignedStatement: votes[1], ValidatorsHash: validators.GetHash()},
	}))
	commit := cluster.readCommit(22)
	for name, submission := range map[string]evidencenet.Submission{
		"votes":    {Votes: votes},
		"evidence": {ProofFiles: [][]byte{file.Encode()}},
		"commit":   {ProofFiles: [][]byte{cluster.nodes[0].LightClient.NewCommitFile(&verify.CommitProof{Header: commit.Header, Commit: commit.Certificate}).Encode()}},
	} {
		if result, err := cluster.submit(lagging, submission); !errors.Is(err, evidencenet.ErrNotCompared) {
			t.Errorf("%s: got %+v and error %v, expected ErrNotCompared", name, result, err)
		}
	}
	cluster.observe(lagging, offender, votes...)
	cluster.scheduler.RunFor(5 * time.Second)
	heal()
	cluster.expectCommit(newOffense(offender, 22, types.Equivocation))
}

// submitSurplusVote requires the answer that node 0 does not store vote.
func (c *testCluster) submitSurplusVote(vote types.SignedStatement) {
	c.t.Helper()
	if result, err := c.submit(0, evidencenet.Submission{Votes: []types.SignedStatement{vote}}); !errors.Is(err, evidencenet.ErrNotCompared) {
		c.t.Fatalf("got %+v and error %v, expected ErrNotCompared", result, err)
	}
}

func TestSurplusVotesMaskNoEquivocationOfTwoCalls(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	for round := range types.Round(16) {
		cluster.submitVotes(0, cluster.sign(cluster.getStatement(types.Prevote, 3, 10+round), 3))
	}
	prevote := cluster.getStatement(types.Prevote, 3, 100)
	cluster.submitSurplusVote(cluster.sign(withValue(prevote, 1), 3))
	if cases := cluster.submitVotes(0, cluster.sign(withValue(prevote, 2), 3)); len(cases) != 1 {
		t.Fatalf("the second call has %d cases, expected 1", len(cases))
	}
}

func TestFutureVoteBeyondTheAllowanceIsRefusedInsteadOfDeferred(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	var votes []types.SignedStatement
	for height := range types.Height(257) {
		votes = append(votes, cluster.sign(types.Statement{Type: types.Prevote, Height: 1000 + 2*height, ParentTime: 1<<50 + types.Time(height)}, 3))
	}
	cluster.submitVotes(0, votes[:256]...)
	if result, err := cluster.submit(0, evidencenet.Submission{Votes: votes[256:]}); !errors.Is(err, evidencenet.ErrNotCompared) {
		t.Errorf("got %+v and error %v, expected ErrNotCompared", result, err)
	}
}

// newAbsentSignerCluster returns a cluster whose validator 3 has signed nothing from height 7 to lastAbsentHeight, and whose
// node 0 holds a later statement of it.
func newAbsentSignerCluster(t *testing.T, lastAbsentHeight types.Height) *testCluster {
	cluster := newTestCluster(t, 4, defaults, 3)
	cluster.nodes[3].process.Stop()
	cluster.runToHeight(lastAbsentHeight + 5)
	cluster.submitVotes(0, cluster.sign(cluster.getStatement(types.Prevote, lastAbsentHeight+2, 1), 3))
	return cluster
}

func TestForwardLunaticVotesOfDistantPastHeightsAreCompared(t *testing.T) {
	for name, submit := range map[string]func(c *testCluster, ordinary, foreign types.SignedStatement) []evidencenet.Case{
		"one call": func(c *testCluster, ordinary, foreign types.SignedStatement) []evidencenet.Case {
			return c.submitVotes(0, ordinary, foreign)
		},
		"foreign time last": func(c *testCluster, ordinary, foreign types.SignedStatement) []evidencenet.Case {
			c.submitVotes(0, ordinary)
			return c.submitVotes(0, foreign)
		},
		"foreign time before a restart": func(c *testCluster, ordinary, foreign types.SignedStatement) []evidencenet.Case {
			c.submitVotes(0, foreign)
			c.restartAfterPowerLoss(0)
			return c.submitVotes(0, ordinary)
		},
	} {
		for _, heights := range [][2]types.Height{{10, 15}, {15, 10}} {
			cluster := newAbsentSignerCluster(t, 20)
			ordinary, foreign := cluster.getStatement(types.Prevote, heights[0], 0), cluster.getStatement(types.Prevote, heights[1], 0)
			foreign.ParentTime = ordinary.ParentTime
			cases := submit(cluster, cluster.sign(ordinary, 3), cluster.sign(foreign, 3))
			if len(cases) != 1 || cases[0].Verdict.Class != types.ForwardLunatic.String() {
				t.Errorf("%s, heights %v: got %+v, expected one forward lunatic", name, heights, cases)
			}
		}
	}
}

func TestSubmitterOfAKnownOffenseGetsItsCaseAlthoughOneVoteIsDormant(t *testing.T) {
	cluster := newAbsentSignerCluster(t, 12)
	precommit := cluster.getStatement(types.Precommit, 10, cluster.readCommit(10).Certificate.Round)
	votes := []types.SignedStatement{cluster.sign(precommit, 3), cluster.sign(withValue(precommit, 1), 3)}
	cluster.submitVotes(0, votes...)
	cluster.expectCommit(newOffense(3, 10, types.Equivocation))
	for node, calls := range map[int][][]types.SignedStatement{1: {votes}, 2: {votes[:1], votes[1:]}} {
		var cases []evidencenet.Case
		for _, call := range calls {
			cases = cluster.submitVotes(node, call...)
		}
		if len(cases) != 1 || cases[0].State != evidencenet.Committed {
			t.Errorf("in %d calls: got %+v, expected the committed case", len(calls), cases)
		}
	}
}

func TestOffenseBeyondTheQuotaOfARemovedValidatorIsThrottled(t *testing.T) {
	parameters := defaults
	parameters.EpochLength = 80
	cluster := newTestCluster(t, 7, parameters, 6)
	cluster.sendEvidence(0, 2, cluster.newDoubleVote(1, 6))
	cluster.runToHeight(85)
	cluster.sendEvidence(0, 2, cluster.newDoubleVotes(evidence.QuotaCapacity+1, 6)...)
	cluster.runToHeight(110)
	result := modelchain.Must(cluster.submitEvidence(0, cluster.newDoubleVote(70, 6)))
	if expectCase(t, result.Cases[0], types.Equivocation, 70, evidencenet.Throttled); cluster.sumMetric("pending_identities") > 0 {
		t.Error("an offense that no block can commit is pending")
	}
}

func TestVotesAtDifferentNodesMeetInTimeWithShortBlocks(t *testing.T) {
	parameters := defaults
	parameters.BlockIntervalMs = 50
	cluster := newTestCluster(t, 7, parameters, 6)
	prevote := cluster.getStatement(types.Prevote, 3, 1)
	cluster.observe(1, 6, cluster.sign(withValue(prevote, 1), 6))
	cluster.observe(2, 6, cluster.sign(withValue(prevote, 2), 6))
	cluster.expectCommit(newOffense(6, 3, types.Equivocation))
}

// A key can sign more votes than any node can store, so only a pair in one call is bound to be compared.
func TestSurplusVotesAreReportedAndConvictWhenBothComeInOneCall(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	for round := range types.Round(16) {
		cluster.submitVotes(0, cluster.sign(cluster.getStatement(types.Prevote, 3, 10+round), 3))
	}
	for value := range byte(2) {
		cluster.submitSurplusVote(cluster.sign(withValue(cluster.getStatement(types.Prevote, 3, 100), value), 3))
		for round := range types.Round(16) {
			cluster.submitSurplusVote(cluster.sign(cluster.getStatement(types.Prevote, 3, 200+100*types.Round(value)+round), 3))
		}
	}
	prevote := cluster.getStatement(types.Prevote, 3, 100)
	cluster.submitVotes(0, cluster.sign(withValue(prevote, 0), 3), cluster.sign(withValue(prevote, 1), 3))
	cluster.expectCommit(newOffense(3, 3, types.Equivocation))
}

func TestEquivocationOfAFutureHeightLeavesNoVoteUnexamined(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	prevote := types.Statement{Type: types.Prevote, Height: 1 << 20, ParentTime: 1 << 50}
	result, err := cluster.submit(0, evidencenet.Submission{Votes: []types.SignedStatement{cluster.sign(prevote, 3), cluster.sign(withValue(prevote, 1), 3)}})
	if err != nil || len(result.Cases) != 1 || result.UnexaminedCount > 0 {
		t.Errorf("got %d cases, %d unexamined votes and error %v, expected one case", len(result.Cases), result.UnexaminedCount, err)
	}
}

func TestSubmissionThatEndsDuringAChangeOfTheSetLeavesNoWork(t *testing.T) {
	skipIfShort(t)
	const removed, lagging = 1, 6
	parameters := defaults
	parameters.EpochLength = 10
	cluster := newTestCluster(t, 7, parameters, removed)
	heal := cluster.isolate(lagging)
	cluster.sendEvidence(0, 2, cluster.newDoubleVote(2, removed))
	cluster.runToHeight(24)
	validators := cluster.nodes[0].State.GetView().Validators
	var votes []types.SignedStatement
	for round := range types.Round(12_000) {
		votes = append(votes, cluster.chain.SignStatement(cluster.getStatement(types.Prevote, 22, round), validators, 5))
	}
	cluster.scheduler.Schedule(2*time.Second, heal)
	if _, err := cluster.submit(lagging, evidencenet.Submission{Votes: votes}); !errors.Is(err, evidencenet.ErrNotCompared) {
		t.Errorf("got error %v, expected ErrNotCompared", err)
	}
	cluster.runToHeight(cluster.getTip() + 5)
	if _, err := cluster.submit(lagging, evidencenet.Submission{Votes: votes[:10]}); err != nil {
		t.Errorf("the repeated call fails: %v", err)
	}
}
