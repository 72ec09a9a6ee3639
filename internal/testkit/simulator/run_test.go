package simulator

import (
	"bytes"
	"flag"
	"runtime"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

var seedCount = flag.Uint64("simulator.seeds", 300, "number of seeds of TestRandomFaultsBreakNoPromise")

func TestRandomFaultsBreakNoPromise(t *testing.T) {
	count := *seedCount
	if testing.Short() {
		count /= 6
	}
	summary := RunSeeds(t.Context(), 1, count, runtime.GOMAXPROCS(0), nil)
	var text strings.Builder
	if err := summary.WriteText(&text); err != nil || len(summary.Failures) > 0 {
		t.Fatalf("%s(write error: %v)", text.String(), err)
	}
	if testing.Short() {
		return
	}
	summary.Counts["fork"] = summary.Counts["fork with culprits named"] + summary.Counts["fork by amnesia"]
	expected := []string{
		"state sync", "validator set change", "height decided after round 0", "transfer", "current read",
		"committed offense", "fork", "offense after junk", "forged snapshot installed", "run on timely links", "run on a topology",
	}
	for _, kind := range faults {
		expected = append(expected, kind.name)
	}
	for _, name := range expected {
		if summary.Counts[name] == 0 {
			t.Errorf("%q never occurred in %d seeds", name, summary.SeedCount)
		}
	}
}

func TestRandomFaultsBreakNoRuleOfSettlement(t *testing.T) {
	slowtest.SkipIfShort(t)
	summary := RunSeeds(t.Context(), FirstSettlementSeed, *seedCount/10, runtime.GOMAXPROCS(0), nil)
	var text strings.Builder
	if err := summary.WriteText(&text); err != nil || len(summary.Failures) > 0 {
		t.Fatalf("%s(write error: %v)", text.String(), err)
	}
	for _, name := range []string{
		"state sync", "ledger: row offset", "ledger: row ended as expired", "ledger: row ended as withdrawn", "ledger: trade ended as settled", "ledger: cycle ended as settled",
	} {
		if summary.Counts[name] == 0 {
			t.Errorf("%q never occurred in %d seeds", name, summary.SeedCount)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(20) {
		var trace bytes.Buffer
		first, second := Run(seed, nil), Run(seed, &trace)
		if first.Digest != second.Digest || first.SimulatedTime != second.SimulatedTime || trace.Len() == 0 {
			t.Fatalf("seed %d gave %+v and then %+v", seed, first, second)
		}
	}
}
