package simulator

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestRandomFaultsAcrossTheUpgradeToProtocol3(t *testing.T) {
	runCounts := map[types.ProtocolVersion]int{}
	for seed := range *seedCount / 6 {
		scheduler := simnet.NewScheduler(seed)
		config := drawConfig(scheduler)
		config.protocol, config.candidateCount = types.Protocol2, 0
		c := newCluster(scheduler, config, nil)
		stop := &action.ScheduleStop{Height: types.Height(3 + seed%6), Upgrade: types.Protocol3Upgrade}
		c.Schedule(0, func() {
			c.workload.submitReconfiguration(&reconfiguration{validators: c.chain.Genesis.Validators, changes: action.Changes{stop}})
		})
		if result := c.runSteps(seed, (*cluster).runRandomFaults); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		if view := c.commits.views[stop.Height+1]; view != nil && !c.canFork() {
			if runCounts[view.Protocol]++; c.commits.views[stop.Height].IsProtocol3Due != (view.Protocol == types.Protocol3) {
				t.Errorf("seed %d: the height after the stop at %d has protocol %d", seed, stop.Height, view.Protocol)
			}
		}
	}
	if t.Logf("runs by protocol after the stop: %v", runCounts); runCounts[types.Protocol3] == 0 {
		t.Error("no run reached protocol 3")
	}
}
