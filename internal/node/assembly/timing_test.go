package assembly_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/assembly"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestBlockWithAnOmittedBundleEndsAsSoonAsThePaceAllows(t *testing.T) {
	for age, expected := range map[time.Duration]time.Duration{0: time.Second, 2 * time.Second: 375 * time.Millisecond} {
		h := newHarness()
		chaintest.Must(0, h.mempool.SubmitBundle(h.newSlice("a", 1).Bundles[0]))
		h.scheduler.RunFor(age)
		var buildTime time.Duration
		assembly.NewBuilder(h.process.NewLoop(), h.assembler, 100*time.Millisecond, func(consensus.Position, []*types.Slice, []types.Evidence) {
			buildTime = h.scheduler.GetTime() - age
		}).Build(h.view, consensus.BuildBlock{DueAt: age + time.Second, EarliestAt: age + 300*time.Millisecond})
		if h.scheduler.RunFor(2 * time.Second); buildTime.Round(5*time.Millisecond) != expected {
			t.Errorf("a block with a bundle of age %v took %v, expected %v", age, buildTime, expected)
		}
	}
}

func TestLatePartsShrinkTheBudget(t *testing.T) {
	h := newHarness()
	slice, initialBudget := h.newSlice("a", 1), h.mempool.GetStatistics().BlockBudget
	h.load(slice)
	if h.scheduler.RunFor(500 * time.Millisecond); h.mempool.GetStatistics().BlockBudget != initialBudget {
		t.Error("a part that is only withheld has changed the budget")
	}
	if h.stream(0, slice); h.mempool.GetStatistics().BlockBudget > initialBudget/10 {
		t.Errorf("the budget is %d after the late part, and was %d", h.mempool.GetStatistics().BlockBudget, initialBudget)
	}
}
