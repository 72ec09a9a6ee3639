package evidencenet_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// forgeVotes returns count votes with invalid signatures in the name of signer, each for the statement that getStatement returns.
func (c *testCluster) forgeVotes(count, signer int, getStatement func(number int) types.Statement) (votes []types.SignedStatement) {
	for number := range count {
		vote := c.sign(getStatement(number), signer)
		binary.BigEndian.PutUint32(vote.Signature[50:], uint32(number+1))
		votes = append(votes, vote)
	}
	return votes
}

func withNumberedValue(statement types.Statement, number int) types.Statement {
	statement.ValueHash = types.Hash{0xff, byte(number), byte(number >> 8)}
	return statement
}

func withRound(statement types.Statement, round int) types.Statement {
	statement.Round = types.Round(round)
	return statement
}

// getNextPrevote returns a prevote of the undecided height, for no real block.
func (c *testCluster) getNextPrevote(round types.Round) types.Statement {
	return (&types.Header{Context: c.nodes[0].State.GetView().Context}).GetStatement(types.Prevote, round)
}

func TestFloodOfVotesMasksNoEquivocation(t *testing.T) {
	slowtest.SkipIfShort(t)
	const offender, accomplice = 6, 5
	type flood func(c *testCluster, count int, prevote types.Statement) []types.SignedStatement
	forge := func(signer int, getStatement func(types.Statement, int) types.Statement) flood {
		return func(c *testCluster, count int, prevote types.Statement) []types.SignedStatement {
			return c.forgeVotes(count, signer, func(number int) types.Statement { return getStatement(prevote, number) })
		}
	}
	floods := map[string]flood{
		"invalid copies":     forge(offender, func(prevote types.Statement, _ int) types.Statement { return withValue(prevote, 1) }),
		"invalid values":     forge(offender, withNumberedValue),
		"another signer":     forge(2, withNumberedValue),
		"invalid in a round": forge(offender, func(prevote types.Statement, _ int) types.Statement { return withRound(prevote, 5) }),
		"invalid round pairs": forge(offender, func(prevote types.Statement, number int) types.Statement {
			return withNumberedValue(withRound(prevote, 5+number/2), number)
		}),
		"valid rounds": func(c *testCluster, count int, prevote types.Statement) (votes []types.SignedStatement) {
			for number := range count {
				votes = append(votes, c.sign(withRound(prevote, 5+number), offender))
			}
			return votes
		},
	}
	for name, newFlood := range floods {
		for _, test := range []struct {
			sender, round, countBefore, countAfter int
			pause                                  time.Duration
		}{
			{offender, 1, 128, 0, 50 * time.Millisecond},
			{offender, 1, 5000, 0, 0},
			{offender, 1, 0, 5000, 0},
			{offender, 9000, 600, 0, 3 * time.Second},
			{accomplice, 1, 600, 0, 50 * time.Millisecond},
		} {
			t.Run(fmt.Sprint(name, test), func(t *testing.T) {
				cluster := newTestCluster(t, 7, defaults, accomplice, offender)
				prevote := cluster.getNextPrevote(types.Round(test.round))
				cluster.observe(1, test.sender, newFlood(cluster, test.countBefore, prevote)...)
				cluster.scheduler.RunFor(test.pause)
				cluster.observe(1, test.sender, cluster.sign(withValue(prevote, 1), offender), cluster.sign(withValue(prevote, 2), offender))
				cluster.observe(1, test.sender, newFlood(cluster, test.countAfter, prevote)...)
				cluster.expectCommit(newOffense(offender, prevote.Height, types.Equivocation))
			})
		}
	}
}

func TestReservedSlotsKeepAnEquivocationInTheMiddleOfAFlood(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 6)
	prevote := cluster.getNextPrevote(1)
	flood := cluster.forgeVotes(10_000, 6, func(number int) types.Statement { return withNumberedValue(withRound(prevote, 5), number) })
	cluster.observe(1, 6, slices.Insert(flood, len(flood)/2, cluster.sign(withValue(prevote, 1), 6), cluster.sign(withValue(prevote, 2), 6))...)
	cluster.expectCommit(newOffense(6, prevote.Height, types.Equivocation))
	if checkCount := cluster.getMetric(1, "invalid_statements_total"); checkCount > 1100 {
		t.Errorf("10,000 invalid votes cost %v checks in 20 s", checkCount)
	}
}

func TestEquivocationBetweenInvalidVotesOfItsStepIsFoundInTime(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	prevote := cluster.getNextPrevote(1)
	flood := cluster.forgeVotes(800, 3, func(number int) types.Statement { return withNumberedValue(prevote, number) })
	votes := slices.Insert(flood, len(flood)/2, cluster.sign(withValue(prevote, 1), 3), cluster.sign(withValue(prevote, 2), 3))
	cluster.observe(1, 3, votes...)
	cluster.expectCommit(newOffense(3, prevote.Height, types.Equivocation))
}

// The first vote leaves the detector before the second arrives, and an older flood fills the lazy queue.
func TestFloodBetweenTwoVotesMasksNoEquivocation(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	prevote := cluster.getNextPrevote(9000)
	flood := cluster.forgeVotes(600, 3, func(int) types.Statement { return withRound(prevote, 5) })
	for _, votes := range [][]types.SignedStatement{
		flood[:300], {cluster.sign(withValue(prevote, 1), 3)}, flood[300:], {cluster.sign(withValue(prevote, 2), 3)},
	} {
		cluster.observe(1, 3, votes...)
		cluster.scheduler.RunFor(50 * time.Millisecond)
	}
	cluster.expectCommit(newOffense(3, prevote.Height, types.Equivocation))
}

func TestFloodsAroundEarlierOffensesDelayNoLaterConviction(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	for range 4 {
		prevote := cluster.getNextPrevote(1)
		flood := cluster.forgeVotes(800, 3, func(number int) types.Statement { return withNumberedValue(prevote, number) })
		votes := slices.Insert(flood, len(flood)/2, cluster.sign(withValue(prevote, 1), 3), cluster.sign(withValue(prevote, 2), 3))
		cluster.observe(1, 3, votes...)
		cluster.expectCommit(newOffense(3, prevote.Height, types.Equivocation))
	}
}

func TestRefundsOfAllConvictedValidatorsShareOneRate(t *testing.T) {
	const heightCount, maxCheckCount = 20, 2*1024 + 1024 + 20*(64+2*2)
	cluster := newTestCluster(t, 7, defaults, 5, 6)
	for range heightCount / 4 {
		prevote := cluster.getNextPrevote(1)
		for _, offender := range cluster.faulty {
			cluster.observe(1, offender, cluster.forgeVotes(900, offender, func(int) types.Statement { return withRound(prevote, 5) })...)
			cluster.scheduler.RunFor(50 * time.Millisecond)
			cluster.observe(1, offender, cluster.forgeVotes(1, offender, func(int) types.Statement { return withValue(withRound(prevote, 5), 1) })...)
			cluster.scheduler.RunFor(50 * time.Millisecond)
			cluster.observe(2, offender, cluster.sign(withValue(prevote, 1), offender), cluster.sign(withValue(prevote, 2), offender))
		}
		cluster.runToHeight(cluster.getTip() + 4)
	}
	if checkCount := cluster.getMetric(1, "invalid_statements_total"); checkCount > maxCheckCount {
		t.Errorf("9,000 invalid votes cost %v checks in 20 s, expected at most %d: two bursts and the refunds", checkCount, maxCheckCount)
	}
}

func TestSurplusVotesDoNotUseUpTheForwardsOfAnEquivocation(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 6)
	for number := range 5 * 16 {
		surplus := withValue(cluster.getStatement(types.Prevote, types.Height(1+number%5), types.Round(5+number/5)), 1)
		cluster.observeVerified(1, 6, cluster.sign(surplus, 6))
	}
	agreeing := cluster.getStatement(types.Prevote, 5, 1)
	cluster.observeVerified(1, 6, cluster.sign(withValue(agreeing, 1), 6))
	cluster.observe(2, 6, cluster.sign(agreeing, 6))
	cluster.expectCommit(newOffense(6, 5, types.Equivocation))
}

func TestInvalidSubmittedVotesMaskNoDoubleVote(t *testing.T) {
	skipIfShort(t)
	for name, getStatement := range map[string]func(types.Statement, int) types.Statement{
		"one statement": func(prevote types.Statement, _ int) types.Statement { return withRound(prevote, 5) },
		"conflicting":   withNumberedValue,
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 4, defaults, 3)
			doubleVote := cluster.newDoubleVote(2, 3)
			flood := cluster.forgeVotes(4096, 3, func(number int) types.Statement { return getStatement(doubleVote.First.Statement, number) })
			modelchain.Must(cluster.nodes[0].Evidence.StartSubmission(evidencenet.Submission{Votes: flood}))
			cluster.scheduler.RunFor(time.Millisecond)
			startTime := cluster.scheduler.GetTime()
			// Each vote has its own call, so the first must be kept.
			modelchain.Must(cluster.submit(0, evidencenet.Submission{Votes: []types.SignedStatement{doubleVote.First.SignedStatement}}))
			result, err := cluster.submit(0, evidencenet.Submission{Votes: []types.SignedStatement{doubleVote.Second.SignedStatement}})
			if elapsed := cluster.scheduler.GetTime() - startTime; err != nil || len(result.Cases) != 1 || elapsed > time.Second {
				t.Fatalf("got %d cases and error %v after %v, expected one case within 1 s", len(result.Cases), err, elapsed)
			}
		})
	}
}

func TestSubmitterIsToldOfUnexaminedVotes(t *testing.T) {
	skipIfShort(t)
	cluster := newTestCluster(t, 4, defaults, 3)
	doubleVote := cluster.newDoubleVote(2, 3)
	flood := cluster.forgeVotes(8000, 2, func(number int) types.Statement {
		return withRound(cluster.getStatement(types.Prevote, types.Height(2+number%4), 0), 3)
	})
	if _, err := cluster.submit(0, evidencenet.Submission{Votes: flood}); !errors.Is(err, evidencenet.ErrOverloaded) {
		t.Errorf("without a case: got error %v, expected ErrOverloaded", err)
	}
	result, err := cluster.submit(1, evidencenet.Submission{Votes: append(flood, doubleVote.First.SignedStatement, doubleVote.Second.SignedStatement)})
	examinedCount := int(cluster.getMetric(1, "invalid_statements_total"))
	if err != nil || len(result.Cases) != 1 || result.UnexaminedCount == 0 || result.UnexaminedCount < len(flood)-examinedCount {
		t.Errorf("got %d cases, %d unexamined votes and error %v after %d checks", len(result.Cases), result.UnexaminedCount, err, examinedCount)
	}
}

func TestSmallSubmissionDisplacesALargeOneFromAFullTable(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	doubleVote := cluster.newDoubleVote(2, 3)
	flood := evidencenet.Submission{Votes: cluster.forgeVotes(8, 2, func(int) types.Statement { return doubleVote.First.Statement })}
	getFirstResult := modelchain.Must(cluster.nodes[0].Evidence.StartSubmission(flood))
	for err := error(nil); err == nil; {
		_, err = cluster.nodes[0].Evidence.StartSubmission(flood)
	}
	result, err := cluster.submit(0, evidencenet.Submission{Votes: []types.SignedStatement{doubleVote.First.SignedStatement, doubleVote.Second.SignedStatement}})
	if _, _, displacedErr := getFirstResult(); err != nil || len(result.Cases) != 1 || !errors.Is(displacedErr, evidencenet.ErrOverloaded) {
		t.Errorf("got %d cases and error %v; the displaced submission got error %v", len(result.Cases), err, displacedErr)
	}
}

func TestSubmittedVoteIsAnsweredWithAnUnverifiedCounterpartAndAgainOnARepeat(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	doubleVote := cluster.newDoubleVote(2, 3)
	cluster.observe(0, 3, doubleVote.First.SignedStatement)
	for attempt := range 2 {
		result, err := cluster.submit(0, evidencenet.Submission{Votes: []types.SignedStatement{doubleVote.Second.SignedStatement}})
		if err != nil || len(result.Cases) != 1 {
			t.Errorf("attempt %d: got %d cases and error %v", attempt+1, len(result.Cases), err)
		}
	}
}

func TestSubmitterIsToldOfExpiredVotes(t *testing.T) {
	parameters := defaults
	parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = 10, 10_000
	cluster := newTestCluster(t, 4, parameters, 3)
	doubleVote := cluster.newDoubleVote(2, 3)
	cluster.runToHeight(30)
	result, err := cluster.submit(0, evidencenet.Submission{Votes: []types.SignedStatement{doubleVote.First.SignedStatement, doubleVote.Second.SignedStatement}})
	if err != nil || result.ExpiredCount != 2 {
		t.Errorf("got %+v and error %v, expected 2 expired votes", result, err)
	}
}

// The offender's later messages must not bury the pair in the queue, and the promise counts heights.
func TestEquivocationAfterAFloodIsNotDelayedByLaterTrafficOrShortBlocks(t *testing.T) {
	parameters := defaults
	parameters.BlockIntervalMs = 200
	cluster := newTestCluster(t, 7, parameters, 6)
	prevote := cluster.getNextPrevote(1)
	cluster.observe(1, 6, cluster.forgeVotes(2000, 6, func(number int) types.Statement { return withNumberedValue(prevote, number) })...)
	cluster.scheduler.RunFor(100 * time.Millisecond)
	cluster.observe(1, 6, cluster.sign(withValue(prevote, 1), 6), cluster.sign(withValue(prevote, 2), 6))
	for range 20 {
		for number := range 100 {
			cluster.observe(1, 6, cluster.sign(cluster.getStatement(types.Confirm, cluster.getTip(), 0), number%6))
		}
		cluster.runToHeight(cluster.getTip() + 1)
	}
	if cluster.commitHeights[newOffense(6, prevote.Height, types.Equivocation)] == 0 {
		t.Error("the offense is not committed after 20 heights")
	}
}

// The accomplice has used up the budget of the flood log, so only the offender's own burst reaches the pair in time.
func TestFloodOfAnAccompliceDelaysNoEquivocationBetweenInvalidVotes(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 5, 6)
	cluster.observe(1, 5, cluster.forgeConflictingVotes(20_000, 5, 100)...)
	cluster.runToHeight(cluster.getTip() + 3)
	prevote := cluster.getNextPrevote(1)
	flood := cluster.forgeVotes(2000, 6, func(number int) types.Statement { return withNumberedValue(prevote, number) })
	cluster.observe(1, 6, slices.Insert(flood, len(flood)-200, cluster.sign(withValue(prevote, 1), 6), cluster.sign(withValue(prevote, 2), 6))...)
	offense := newOffense(6, prevote.Height, types.Equivocation)
	cluster.expectCommit(offense)
	if delay := cluster.commitHeights[offense] - prevote.Height; delay > 2 {
		t.Errorf("the offense was committed after %d heights, expected at most 2", delay)
	}
}
