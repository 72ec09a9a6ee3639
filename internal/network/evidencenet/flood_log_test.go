package evidencenet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// findMissInFlood sends an equivocation of validator 6 in the middle of flood, and returns an error unless it commits in time.
func (c *testCluster) findMissInFlood(sender int, flood []types.SignedStatement) error {
	prevote := c.getStatement(types.Prevote, 3, 100)
	c.observe(1, sender, slices.Insert(flood, len(flood)/2, c.sign(withValue(prevote, 1), 6), c.sign(withValue(prevote, 2), 6))...)
	return c.findMiss(newOffense(6, 3, types.Equivocation))
}

func (c *testCluster) forgeConflictingVotes(count, signer int, round types.Round) []types.SignedStatement {
	prevote := c.getStatement(types.Prevote, 3, round)
	return c.forgeVotes(count, signer, func(number int) types.Statement { return withNumberedValue(prevote, number) })
}

func TestInvalidVotesOnBothSidesHideNoEquivocation(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	prevote := cluster.getStatement(types.Prevote, 3, 100)
	flood := cluster.forgeVotes(6000, 3, func(number int) types.Statement { return withNumberedValue(prevote, number) })
	cluster.observe(1, 3, slices.Insert(flood, len(flood)/2, cluster.sign(withValue(prevote, 1), 3), cluster.sign(withValue(prevote, 2), 3))...)
	if err := cluster.findMiss(newOffense(3, 3, types.Equivocation)); err != nil {
		t.Error(err)
	}
}

// The second flood conflicts with nothing, so its sender's queues give it no check while the debt lasts.
func TestDebtOfAnEarlierFloodHidesNoEquivocation(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 6)
	for _, vote := range cluster.forgeConflictingVotes(1100, 6, 99) {
		cluster.observe(1, 6, vote)
		cluster.scheduler.RunFor(50 * time.Millisecond)
	}
	cluster.scheduler.RunFor(30 * time.Second)
	prevote := cluster.getStatement(types.Prevote, 3, 0)
	flood := cluster.forgeVotes(6000, 6, func(number int) types.Statement { return withRound(prevote, 200+number) })
	if err := cluster.findMissInFlood(6, flood); err != nil {
		t.Error(err)
	}
}

func TestInvalidVotesOfDistantHeightsHideNoEquivocation(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 6)
	distant := cluster.getStatement(types.Prevote, 3, 0)
	distant.Height, distant.ParentTime = 1<<30, distant.ParentTime+1<<40
	flood := cluster.forgeVotes(6000, 6, func(number int) types.Statement { return withRound(distant, number) })
	if err := cluster.findMissInFlood(6, flood); err != nil {
		t.Error(err)
	}
}

func TestFloodsOfAllPeersShareOneBudget(t *testing.T) {
	const maxCheckCount = 8192 + 2*1024 + 20*(256+2*2)
	cluster := newTestCluster(t, 7, defaults, 5, 6)
	for _, sender := range cluster.faulty {
		cluster.observe(1, sender, cluster.forgeConflictingVotes(20_000, sender, 100)...)
	}
	cluster.scheduler.RunFor(20 * time.Second)
	if checkCount := cluster.getMetric(1, "invalid_statements_total"); checkCount > maxCheckCount {
		t.Errorf("40,000 invalid votes cost %v checks in 20 s, expected at most %d", checkCount, maxCheckCount)
	}
}

// Finding two valid signatures among N takes up to N checks, so a node is bound to find only those within its 8,192.
func TestEquivocationAmongInvalidVotesCommitsUpToTheCheckBudget(t *testing.T) {
	cluster := newTestCluster(t, 7, defaults, 5, 6)
	if err := cluster.findMissInFlood(6, cluster.forgeConflictingVotes(8190, 6, 100)); err != nil {
		t.Error(err)
	}
}

func TestEquivocationBeyondTheCheckBudgetCommitsAtTheRefillRate(t *testing.T) {
	const invalidCount, burstCheckCount, checksPerSecond = 40_000, 8192, 256
	cluster := newTestCluster(t, 7, defaults, 5, 6)
	prevote := cluster.getStatement(types.Prevote, 3, 100)
	pair := []types.SignedStatement{cluster.sign(withValue(prevote, 1), 6), cluster.sign(withValue(prevote, 2), 6)}
	cluster.observe(1, 6, slices.Insert(cluster.forgeConflictingVotes(invalidCount, 6, 100), invalidCount/2, pair...)...)
	cluster.scheduler.RunFor((invalidCount - burstCheckCount) * time.Second / checksPerSecond)
	cluster.expectCommit(newOffense(6, 3, types.Equivocation))
}

// A faulty relay can withhold the pair, so only its copy may be lost in its flood.
func TestFloodOfAFaultyRelayHidesNoEquivocationFromAnotherSender(t *testing.T) {
	for _, sender := range []int{4, 6} {
		cluster := newTestCluster(t, 7, defaults, 5, 6)
		prevote := cluster.getStatement(types.Prevote, 3, 100)
		pair := []types.SignedStatement{cluster.sign(withValue(prevote, 1), 6), cluster.sign(withValue(prevote, 2), 6)}
		cluster.observe(1, 5, slices.Insert(cluster.forgeConflictingVotes(6000, 6, 100), 3000, pair...)...)
		cluster.observe(1, sender, pair...)
		cluster.expectCommit(newOffense(6, 3, types.Equivocation))
	}
}

func TestEquivocationBeyondTheCheckBudgetCommitsOnceItIsSubmitted(t *testing.T) {
	for _, flood := range []struct{ sender, count int }{{6, 40_000}, {5, 6000}} {
		cluster := newTestCluster(t, 7, defaults, 5, 6)
		prevote := cluster.getStatement(types.Prevote, 3, 100)
		pair := []types.SignedStatement{cluster.sign(withValue(prevote, 1), 6), cluster.sign(withValue(prevote, 2), 6)}
		cluster.observe(1, flood.sender, slices.Insert(cluster.forgeConflictingVotes(flood.count, 6, 100), flood.count/2, pair...)...)
		cluster.submitVotes(1, pair...)
		cluster.expectCommit(newOffense(6, 3, types.Equivocation))
	}
}
