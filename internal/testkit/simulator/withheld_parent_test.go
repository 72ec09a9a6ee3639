package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A faulty proposer commits its block without the next proposer, which must obtain it before the others time out.
// Otherwise each faulty block removes an honest turn, and the faulty share of the blocks exceeds its bound.
func TestWithheldParentCostsTheNextProposerNoRound(t *testing.T) {
	for _, intervalMs := range []uint64{200, 1000} {
		for _, blockTime := range []blockTimeChoice{earliestBlockTime, latestBlockTime} {
			for variant := range 4 {
				delay, claimsToBeAhead := maxTimelyDelay*time.Duration(1+variant/2), variant%2 == 1
				t.Run(fmt.Sprintf("interval %d ms, block time choice %d, delay %v, claims to be ahead %t", intervalMs, blockTime, delay, claimsToBeAhead), func(t *testing.T) {
					t.Parallel()
					runWithheldParents(t, intervalMs, delay, strategy{
						isCompliant: true, voteRate: 1, certificateRate: 1, reachRate: 1, proposalRate: 1, exclusionRate: 1, abstainsForOthers: true,
						timesOutEarly: true, timing: immediateTiming, blockTime: blockTime, claimsToBeAhead: claimsToBeAhead,
					})
				})
			}
		}
	}
}

func runWithheldParents(t *testing.T, intervalMs uint64, delay time.Duration, chosen strategy) {
	config := clusterConfig{powers: slices.Repeat([]types.Power{1}, 10), byzantine: []int{0, 1, 2}, parameters: types.NewDefaultParameters()}
	config.parameters.BondPerPower, config.parameters.BlockIntervalMs = 0, intervalMs
	c := newCluster(simnet.NewScheduler(0), config, getScriptTrace())
	c.network.MinDelay, c.network.MaxDelay, c.adversary.strategy = delay-time.Millisecond, delay, chosen
	c.startAll()
	if c.checkTimelyHeights(minTimelyHeights, 0); c.violation != nil || c.counts[lostRoundCountName] > 0 {
		t.Errorf("honest proposers lost %d rounds in %d heights; violation: %v", c.counts[lostRoundCountName], c.commits.tip, c.violation)
	}
}
