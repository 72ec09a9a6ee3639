package evidencenet_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Submissions that the node cannot tell apart share one budget of signature checks.
func TestLongSubmissionIsExaminedDuringAFloodOfSubmittedVotes(t *testing.T) {
	skipIfShort(t)
	cluster := newTestCluster(t, 4, defaults, 3)
	newSubmission := func(round types.Round) evidencenet.Submission {
		prevote := cluster.getStatement(types.Prevote, 2, round)
		return evidencenet.Submission{Votes: cluster.forgeVotes(400, 3, func(number int) types.Statement { return withNumberedValue(prevote, number) })}
	}
	if _, err := cluster.submit(1, newSubmission(1)); err != nil {
		t.Fatalf("without a flood: %v", err)
	}
	for round := range types.Round(32) {
		modelchain.Must(cluster.nodes[0].Evidence.StartSubmission(newSubmission(2 + round)))
	}
	_, err := cluster.submit(0, newSubmission(1))
	if err != nil && !errors.Is(err, evidencenet.ErrOverloaded) {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "flood-fails-long-evidence-call", err)
}

// startInvalidSubmissions opens callCount submissions of caller at node 0, each with voteCount invalid votes for height 2.
func (c *testCluster) startInvalidSubmissions(caller evidencenet.Caller, callCount, voteCount int) {
	prevote := withValue(c.getStatement(types.Prevote, 2, 0), 1)
	votes := c.forgeVotes(voteCount, 2, func(number int) types.Statement {
		prevote.Round = types.Round(10 + number)
		return prevote
	})
	for range callCount {
		modelchain.Must(c.nodes[0].Evidence.StartSubmission(evidencenet.Submission{Votes: votes, Caller: caller}))
	}
}

func TestLongSubmissionIsExaminedDuringTheFloodOfAnotherCaller(t *testing.T) {
	skipIfShort(t)
	for name, test := range map[string]struct {
		caller               evidencenet.Caller
		noisyCallers         []evidencenet.Caller
		callCount, voteCount int
	}{
		"many calls of another address": {evidencenet.Caller{Name: "a"}, []evidencenet.Caller{{Name: "b"}}, 32, 400},
		"full table of another address": {evidencenet.Caller{Name: "a"}, []evidencenet.Caller{{Name: "b"}}, 64, 20},
		"another firm and any addresses": {
			evidencenet.Caller{Name: "a", HasCredential: true}, []evidencenet.Caller{{Name: "b", HasCredential: true}, {Name: "a"}, {Name: "b"}, {Name: "c"}}, 8, 400,
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 4, defaults, 3)
			for _, caller := range test.noisyCallers {
				cluster.startInvalidSubmissions(caller, test.callCount, test.voteCount)
			}
			prevote, doubleVote := cluster.getStatement(types.Prevote, 3, 1), cluster.newDoubleVote(3, 3)
			votes := cluster.forgeVotes(400, 3, func(number int) types.Statement { return withNumberedValue(prevote, number) })
			result, err := cluster.submit(0, evidencenet.Submission{Votes: append(votes, doubleVote.First.SignedStatement, doubleVote.Second.SignedStatement), Caller: test.caller})
			if err != nil || len(result.Cases) != 1 || result.UnexaminedCount > 0 {
				t.Errorf("got %d cases, %d unexamined votes and error %v, expected one case", len(result.Cases), result.UnexaminedCount, err)
			}
		})
	}
}

func TestSubmissionsLeaveTurnsForTheLazyChecksOfPeers(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	cluster.startInvalidSubmissions(evidencenet.Caller{}, 8, 400)
	doubleVote := cluster.newDoubleVote(3, 3)
	cluster.observe(0, 3, doubleVote.First.SignedStatement)
	if cluster.scheduler.RunFor(3 * time.Second); cluster.getMetric(0, "forwarded_statements_total") == 0 {
		t.Error("the peer's vote is not verified and forwarded after 3 s")
	}
}

// One run of the scheduler starts one signature check, so its comparisons bound the rate of checks for all callers.
func TestOneRunComparesFewVotesOfACrowdedHeight(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	cluster.startInvalidSubmissions(evidencenet.Caller{}, 1, 2000)
	service := cluster.nodes[0].Evidence
	cluster.scheduler.RunUntil(time.Second, func() bool { return service.CountUncomparedVotes() < 900 })
	previousCount := service.CountUncomparedVotes()
	cluster.scheduler.RunUntil(time.Second, func() bool { return service.CountUncomparedVotes() < previousCount })
	if comparedCount := previousCount - service.CountUncomparedVotes(); comparedCount != 1 {
		t.Errorf("one run compared %d votes with 1,024 others each, expected 1", comparedCount)
	}
}
