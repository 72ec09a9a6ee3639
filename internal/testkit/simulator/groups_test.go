package simulator

import (
	"flag"
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

var groupedSeedCount = flag.Uint64("simulator.grouped-seeds", 40, "number of seeds of TestRandomFaultsBreakNoPromiseWithVoteGroups")

func TestRandomFaultsBreakNoPromiseWithVoteGroups(t *testing.T) {
	for seed := range *groupedSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scheduler := simnet.NewScheduler(seed)
			config := drawConfig(scheduler)
			config.hasVoteGroups = true
			if result := newCluster(scheduler, config, nil).runSteps(seed, (*cluster).runRandomFaults); result.Violation != nil {
				t.Error(result.Violation)
			}
		})
	}
}
