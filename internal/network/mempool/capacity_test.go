package mempool

import (
	"testing"
	"time"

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
