package admission

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newStalledGate returns a gate at which firm 0 has committed the work 10,000 and firm 1 the work 1,000 in each height, until 2 s ago.
func newStalledGate() *testGate {
	gate := newTestGate()
	for range 2 * rateBlockCount {
		var batches []*types.Batch
		for index := range 11 {
			batches = append(batches, gate.newBatch(types.FirmID(index/10)))
			gate.EnqueueBatch(gate.now, batches[index], "")
		}
		gate.now += time.Second
		bundles := []*types.Bundle{{Batches: batches[:10], EntryNode: getNodeKey(0)}, {Batches: batches[10:], EntryNode: getNodeKey(0)}}
		gate.HandleCommit(gate.now, Commit{Block: &types.Block{Slices: []*types.Slice{{Bundles: bundles}}}, Executed: batches, Parameters: &testParameters})
	}
	gate.TakeAdmittedBatches()
	gate.now += 2 * time.Second
	return gate
}

func TestStalledChainAdmitsOnlyWhatCommitsHaveEarned(t *testing.T) {
	gate := newStalledGate()
	// Each firm has three heights of its own work, and the mean of 5,500.
	for firm, expectedCount := range []int{36, 9} {
		if count := len(gate.fillFirmQueue(types.FirmID(firm), "")); count != expectedCount {
			t.Errorf("firm %d has %d admitted batches, expected %d", firm, count, expectedCount)
		}
	}
	if gate.EnqueueBatch(gate.now, gate.newAdminAction(1), ""); len(gate.TakeAdmittedBatches()) != 1 {
		t.Error("an admin action waits for the credit of the transfers")
	}
}

func TestQuietFirmKeepsTheColdWindowThroughStalls(t *testing.T) {
	gate := newStalledGate()
	for range 3 {
		if limit := gate.GetUsage(2).LimitWork; limit < coldStartWorkRate || limit > 2*coldStartWorkRate {
			t.Fatalf("the window of an idle firm is %d, expected one to two times %d", limit, coldStartWorkRate)
		}
		gate.commitBatches(4*time.Second, gate.fillFirmQueue(0, ""))
	}
}

// The chain commits 20 batches in each height, on time, and the firm always has more.
func TestHeadroomStaysAwayWhileABacklogLasts(t *testing.T) {
	gate := newStalledGate()
	gate.commitBatches(15*time.Second, gate.fillFirmQueue(0, ""))
	for range 3 * peakBlockCount {
		gate.now += time.Second - time.Millisecond
		admitted := gate.fillFirmQueue(0, "")
		gate.commitBatches(time.Millisecond, admitted[:20])
		for _, batch := range admitted {
			gate.ReleaseBatch(gate.now, batch.ID)
		}
	}
	if limit := gate.GetUsage(0).LimitWork; limit > 61_000 {
		t.Errorf("the window is %d, expected the credit of three heights of 20,000", limit)
	}
}

func TestSlowLinksLowerTheCreditOnlyBesideLateCommits(t *testing.T) {
	for delay, expectedLimit := range map[time.Duration]types.Work{0: 174_000 + 30_000, 2 * time.Second: 25_000} {
		slow := window{interval: time.Second, headroomFraction: 1, areLinksSlow: true}
		for range rateBlockCount {
			slow.addBlock(blockSample{duration: time.Second, work: 10_000, workByRoute: map[route]types.Work{{firm: 0}: 10_000}}, delay, true)
		}
		if limit := slow.getFirmSize(0, 0); limit != expectedLimit {
			t.Errorf("the window is %d after delays of %v, expected %d", limit, delay, expectedLimit)
		}
	}
}

// Firm 1 has committed nothing, because its backlog waits at another node. This node has none.
func TestColdWindowStaysAwayWhileOverloadedLinksAreSlow(t *testing.T) {
	slow := window{interval: time.Second, headroomFraction: 1, areLinksSlow: true}
	addBlock := func(delay time.Duration) {
		slow.addBlock(blockSample{duration: time.Second, work: 10_000, workByRoute: map[route]types.Work{{firm: 0}: 10_000}}, delay, false)
	}
	addBlock(2 * time.Second)
	for index := range 15 {
		if busyLimit, quietLimit := slow.getFirmSize(0, 0), slow.getFirmSize(1, 0); busyLimit > 35_000 || quietLimit < 10_000 || quietLimit > 17_000 {
			t.Fatalf("%d heights after a late commit, the windows are %d and %d, expected at most 35,000, and 10,000 to 17,000", index, busyLimit, quietLimit)
		}
		addBlock(0)
	}
	// The claim may be false.
	for range 20 {
		addBlock(0)
	}
	if limit := slow.getFirmSize(1, 0); limit < coldStartWorkRate {
		t.Errorf("the window is %d after 35 timely commits, expected at least %d", limit, coldStartWorkRate)
	}
}

// Every height takes 2 s, and the load is constant.
func TestWindowFollowsLongHeightsOnlyIfTheyAreLight(t *testing.T) {
	for _, test := range []struct{ isLight, areLinksSlow, hasHeadroom bool }{{true, false, true}, {false, false, false}, {true, true, false}} {
		gate := newTestGate()
		for range peakBlockCount {
			gate.now += 2 * time.Second
			batches := []*types.Batch{gate.newBatch(0), gate.newBatch(0)}
			gate.HandleCommit(gate.now, Commit{
				Block: &types.Block{Slices: []*types.Slice{{Bundles: []*types.Bundle{{Batches: batches, EntryNode: getNodeKey(0)}}}}}, Executed: batches,
				Parameters: &testParameters, WasHeightLight: test.isLight, AreLinksSlow: test.areLinksSlow,
			})
		}
		if limit := gate.GetUsage(0).LimitWork; (limit >= coldStartWorkRate) != test.hasHeadroom {
			t.Errorf("%+v: the window is %d", test, limit)
		}
	}
}

func TestDroppedBatchReturnsItsCredit(t *testing.T) {
	gate := newStalledGate()
	gate.ReleaseBatch(gate.now, gate.fillFirmQueue(0, "")[0].ID)
	if count := len(gate.TakeAdmittedBatches()); count != 1 {
		t.Errorf("%d batches were admitted for a dropped one, expected 1", count)
	}
}

func TestBacklogOfAStallEntersAtAGrowingRate(t *testing.T) {
	gate := newStalledGate()
	admitted, counts := gate.fillFirmQueue(0, ""), []int{}
	for delay := 15 * time.Second; len(counts) < 6; delay = time.Second {
		gate.commitBatches(delay, admitted)
		admitted = gate.fillFirmQueue(0, "")
		counts = append(counts, len(admitted))
	}
	if counts[0] < 10 || counts[0] > 40 || counts[len(counts)-1] < 200 {
		t.Errorf("the heights after the stall admitted %v batches, expected 10 to 40 in the first and at least 200 in the last", counts)
	}
}

func TestSlowStartOfAnIdleChainKeepsTheColdWindow(t *testing.T) {
	gate := newTestGate()
	gate.now += time.Minute
	gate.HandleCommit(gate.now, Commit{Block: new(types.Block), Parameters: &testParameters})
	if limit := gate.GetUsage(0).LimitWork; limit < coldStartWorkRate/2 {
		t.Errorf("the window is %d, expected at least %d", limit, coldStartWorkRate/2)
	}
}
