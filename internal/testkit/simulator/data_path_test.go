package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// runWithTransfers runs 10 validators, 3 of them byzantine, under a steady load on timely links. It fails if a block
// omits an overdue batch or an honest proposer loses its round.
func runWithTransfers(t *testing.T, chosen strategy) {
	t.Helper()
	chosen.isCompliant, chosen.voteRate, chosen.certificateRate, chosen.reachRate, chosen.proposalRate, chosen.timing = true, 1, 1, 1, 1, dueTiming
	for seed := range uint64(3) {
		scheduler := simnet.NewScheduler(seed)
		config := clusterConfig{powers: slices.Repeat([]types.Power{1}, 10), byzantine: scheduler.Random.Perm(10)[:3], parameters: types.NewDefaultParameters()}
		config.parameters.BondPerPower, config.parameters.ReferenceWindow = 0, 16
		c := newCluster(scheduler, config, getScriptTrace())
		c.adversary.strategy = chosen
		c.adversary.drawVictims()
		c.workload.submitAuditedBatches(150 * time.Millisecond)
		c.startAll()
		c.checkTimelyHeights(minTimelyHeights, 0)
		if c.violation != nil || c.counts[lostRoundCountName] > 0 {
			t.Errorf("seed %d: honest proposers lost %d rounds; violation: %v", seed, c.counts[lostRoundCountName], c.violation)
		}
	}
}

func TestFaultyRelaysDelayNoBatchAndCostNoRound(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, relay := range []relayStrategy{
		{isRelaying: true, dropRate: 1}, {isRelaying: true, dropRate: 0.3}, {isRelaying: true, maxDelay: time.Second},
		{isRelaying: true, starvedRate: 0.5}, {isRelaying: true, claimsRoots: true, dropRate: 1}, {isRelaying: true, claimsRoots: true, starvedRate: 0.5},
	} {
		t.Run(fmt.Sprintf("%+v", relay), func(t *testing.T) { runWithTransfers(t, strategy{relay: relay, abstainsForOthers: true}) })
	}
}

func TestCensoredBatchCommitsInTheNextHonestBlock(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, censorshipRate := range []float64{0.3, 1} {
		runWithTransfers(t, strategy{relay: relayStrategy{isRelaying: true}, censorshipRate: censorshipRate})
	}
}

// A faulty entry node shows a batch to a few validators while 30% abstains, at each honest proposer's turn.
func TestBatchShownToAFewValidatorsCostsNoHonestRound(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithTransfers(t, strategy{relay: relayStrategy{isRelaying: true}, partialBatchRate: 1, abstainsForOthers: true, timesOutEarly: true})
}
