package simulator

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestRandomFaultsBreakNoPromiseOfSettlement(t *testing.T) {
	count := *seedCount / 2
	if testing.Short() {
		count /= 5
	}
	summary := RunSeeds(t.Context(), FirstSettlementSeed, count, runtime.GOMAXPROCS(0), nil)
	var text strings.Builder
	if err := summary.WriteText(&text); err != nil || len(summary.Failures) > 0 {
		t.Fatalf("%s(write error: %v)", text.String(), err)
	}
	for _, status := range []string{"settled", "waiting", "expired", "withdrawn", "matched"} {
		if summary.Counts["outcome "+status] == 0 {
			t.Errorf("no outcome had status %s in %d seeds", status, summary.SeedCount)
		}
	}
}

// The faulty proposers date their blocks just after the parent and include every batch, also those that are due to expire.
func TestDeadlinesCostNoHonestProposerARoundAndNoBackdatedBlockSettlesLate(t *testing.T) {
	for seed := range uint64(3) {
		scheduler := simnet.NewScheduler(seed)
		config := clusterConfig{powers: slices.Repeat([]types.Power{1}, 10), byzantine: scheduler.Random.Perm(10)[:3], parameters: types.NewDefaultParameters()}
		config.parameters.BondPerPower, config.parameters.MaxClockDriftMs = 0, 300
		c := newCluster(scheduler, config, getScriptTrace())
		c.adversary.strategy = strategy{
			isCompliant: true, voteRate: 1, certificateRate: 1, reachRate: 1, proposalRate: 1, timing: dueTiming, blockTime: earliestBlockTime,
			relay: relayStrategy{isRelaying: true}, abstainsForOthers: true,
		}
		c.workload.usesSettlement = true
		c.workload.submitAuditedBatches(150 * time.Millisecond)
		c.startAll()
		c.checkTimelyHeights(minTimelyHeights, 0)
		if c.workload.checkLedger(c.getHonestNodes()[0]); c.violation != nil || c.counts[lostRoundCountName] > 0 {
			t.Errorf("seed %d: honest proposers lost %d rounds; violation: %v", seed, c.counts[lostRoundCountName], c.violation)
		}
	}
}

func TestDeadlinesDoNotStallAChainWhoseLinksAreSlowerThanTheAllowedDrift(t *testing.T) {
	runScript(t, func(config *clusterConfig) { config.parameters.MaxClockDriftMs = 10 }, func(s *script) {
		s.network.MinDelay, s.network.MaxDelay = 400*time.Millisecond, 500*time.Millisecond
		// One waiting row is due every 200 ms for the whole run.
		for offset := range types.Time(500) {
			body := s.chain.SignTransfers(s.honest[0].getTip(), types.Transfer{Credit: 1, Amount: types.MaxAmount, Reference: s.workload.newReference()}).BatchBody
			body.Conditions = types.Conditions{Deadline: s.view.Context.ParentTime + 200*offset, WaitsForFunds: true}
			s.requireCondition(s.honest[0].replica.Mempool.Submit(s.workload.signBody(body, 0)) == nil, "batch %d was refused", offset)
		}
		s.waitUntil(90*time.Second, "6 heights commit", func() bool { return s.commits.tip >= s.height+6 })
		s.workload.checkLedger(s.honest[0])
		s.requireCondition(s.counts["outcome waiting"] > 0, "no row waited")
	})
}
