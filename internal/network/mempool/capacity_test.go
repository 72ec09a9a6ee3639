package mempool

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestWaitForDataLeavesTwiceTheThroughputAndIsSoonForgotten(t *testing.T) {
	const blockCost = 20_000
	node, now := newCluster(t, 4, 0).nodes[0], time.Duration(0)
	commitBlocks := func(count int, cost types.Work, wait time.Duration) types.Work {
		for range count {
			now += time.Second + wait
			node.HandleDataWait(wait)
			node.meter.addBlock(now, cost, time.Second, node.config.Machine)
		}
		return node.GetStatistics().BlockBudget
	}
	if budget := commitBlocks(10, blockCost, 0); budget < 10*blockCost {
		t.Fatalf("the budget is %d without a wait, expected at least %d", budget, 10*blockCost)
	}
	if budget := commitBlocks(5, blockCost/10, 15*time.Second); budget != 2*blockCost {
		t.Errorf("the budget is %d after long waits for small blocks, expected %d", budget, 2*blockCost)
	}
	if budget := commitBlocks(5, 2*blockCost, 0); budget < 4*blockCost {
		t.Errorf("the budget is %d five heights later, expected at least %d", budget, 4*blockCost)
	}
}

func TestOnePullForALightBlockLeavesTheInitialBudget(t *testing.T) {
	node := newCluster(t, 4, 0).nodes[0]
	initialBudget := node.GetStatistics().BlockBudget
	node.HandleDataWait(200 * time.Millisecond)
	node.meter.addBlock(time.Second, 1000, time.Second, node.config.Machine)
	if budget := node.GetStatistics().BlockBudget; budget < initialBudget {
		t.Errorf("the budget is %d, expected at least %d", budget, initialBudget)
	}
}

func TestOnlyAnOverdueUnfilteredRoundHasASmallerBudget(t *testing.T) {
	node := newCluster(t, 4, 0).nodes[0]
	fullBudget := node.GetStatistics().BlockBudget
	for timeUntilDue, expected := range map[time.Duration]types.Work{time.Second / 2: fullBudget, 0: fullBudget >> 3} {
		if node.EnterRound(node.view, 3, node.getNow()+timeUntilDue); node.getBudget() != expected {
			t.Errorf("the budget is %d when the block is due in %v, expected %d", node.getBudget(), timeUntilDue, expected)
		}
	}
}

func TestOneSlowHeightLeavesTheUsualThroughput(t *testing.T) {
	const blockCost = 100_000
	node, now := newCluster(t, 4, 0).nodes[0], time.Duration(0)
	commitBlock := func(checkTime time.Duration) {
		node.meter.addActivity(now, 1)
		node.meter.addActivity(now+checkTime, -1)
		now += max(checkTime, time.Second)
		node.meter.addBlock(now, blockCost, time.Second, limits.Machine{})
	}
	for range throughputHeightCount {
		commitBlock(300 * time.Millisecond)
	}
	if commitBlock(15 * time.Second); node.getBudget() < blockCost*9/10 {
		t.Errorf("the budget is %d, expected at least 90%% of %d", node.getBudget(), blockCost)
	}
}

func TestHeightIsLightWithoutLongChecksOrWaits(t *testing.T) {
	const ms = time.Millisecond
	node, now := newCluster(t, 4, 0).nodes[0], time.Duration(0)
	for _, test := range []struct {
		checkTime, waitTime time.Duration
		isLight             bool
	}{{300 * ms, 0, false}, {100 * ms, 100 * ms, true}, {100 * ms, 200 * ms, false}} {
		node.meter.addActivity(now, 1)
		node.meter.addActivity(now+test.checkTime, -1)
		node.HandleDataWait(test.waitTime)
		now += 2 * time.Second
		if node.meter.addBlock(now, 1000, time.Second, limits.Machine{}); node.WasHeightLight() != test.isLight {
			t.Errorf("%+v: WasHeightLight is %t", test, node.WasHeightLight())
		}
	}
}
