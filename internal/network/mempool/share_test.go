package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const testBudget types.Work = 10_000

// newSlowCluster returns a cluster whose nodes can check only testBudget in an interval.
func newSlowCluster(t *testing.T) *testCluster {
	cluster := newCluster(t, 8, 0)
	cluster.budget = testBudget
	cluster.commitBlock()
	return cluster
}

func TestUnusedSharesGoToTheFirmsWithABacklog(t *testing.T) {
	for _, busyFirmCount := range []types.FirmID{1, 3} {
		cluster := newSlowCluster(t)
		for firm := range busyFirmCount {
			cluster.submitBundles(cluster.nodes[firm], newBundles(firm, 0, 0, 300/int(1+firm), 200*int(1+firm))...)
		}
		for number := range 4 {
			quiet := newBundles(10, 0, number, 1, 10)[0]
			cluster.scheduler.Schedule(800*time.Millisecond, func() { cluster.submitBundles(cluster.nodes[0], quiet) })
			block := cluster.buildBlock()
			for firm := range busyFirmCount {
				if work, expected := sumFirmWork(block)[firm], testBudget/types.Work(busyFirmCount); work < expected*8/10 || work > expected*12/10 {
					t.Errorf("firm %d of %d has the work %d in block %d, expected about %d", firm, busyFirmCount, work, number, expected)
				}
			}
			if reportCount := cluster.commitBlock(block...); !containsBundle(block, quiet) || reportCount > 0 {
				t.Errorf("block %d lacks the quiet firm's bundle, or %d validators report it", number, reportCount)
			}
		}
	}
}

func TestFloodOfAnEntryNodeStaysUnverifiedAtTheRoots(t *testing.T) {
	cluster, flood := newSlowCluster(t), newBundles(1, 0, 0, 400, 1000)
	cluster.submitBundles(cluster.findLeaf(), flood...)
	cluster.scheduler.RunFor(5 * time.Second)
	for index, node := range cluster.nodes {
		if work := types.Work(node.statistics.ReceivedBundles) * flood[0].GetWork(); work > 3*testBudget {
			t.Errorf("node %d has verified the work %d, expected at most three blocks of %d", index, work, testBudget)
		}
	}
}

func TestLargeBundleCommitsButGainsNoShare(t *testing.T) {
	cluster := newSlowCluster(t)
	for number := range 3 {
		cluster.submitBundles(cluster.nodes[1], signBundle(1, types.ListBatches(newBundles(1, 0, number, 4, 4000))...))
	}
	cluster.submitBundles(cluster.nodes[2], newBundles(2, 0, 0, 200, 500)...)
	var committed []*types.Bundle
	for range 8 {
		block := cluster.buildBlock()
		cluster.commitBlock(block...)
		committed = append(committed, block...)
	}
	if work := sumFirmWork(committed); work[1] == 0 || work[1] > work[2] {
		t.Errorf("the firm with bundles above the budget has the work %d, and the other %d", work[1], work[2])
	}
}

func TestRepeatedBatchesAreChargedToTheirEntryNode(t *testing.T) {
	cluster, victim := newSlowCluster(t), newBundles(1, 0, 0, 60, 100)
	committed := newBundles(1, 0, 1, 1, 1000)[0]
	cluster.commitBlock(committed)
	for _, bundle := range newBundles(1, 0, 2, 50, 1) {
		cluster.submitBundles(cluster.nodes[3], signBundle(3, committed.Batches[0], bundle.Batches[0]))
	}
	cluster.scheduler.RunFor(200 * time.Millisecond)
	cluster.submitBundles(cluster.nodes[0], victim...)
	own := slices.DeleteFunc(cluster.buildBlock(), func(bundle *types.Bundle) bool { return len(bundle.Batches) > 1 })
	if work := sumFirmWork(own)[1]; work < testBudget*4/10 {
		t.Errorf("the firm's own bundles have the work %d, expected about half of %d", work, testBudget)
	}
}

func TestBatchInTwoBundlesIsProposedOnce(t *testing.T) {
	cluster, bundle := newCluster(t, 4, 0), newBundles(1, 0, 0, 1, 1)[0]
	cluster.submitBundles(cluster.nodes[0], bundle)
	cluster.submitBundles(cluster.nodes[1], signBundle(1, bundle.Batches...))
	if block := cluster.buildBlock(); len(block) != 1 {
		t.Errorf("the block has %d bundles, expected 1", len(block))
	}
}

func TestAdminActionPassesTheBacklogOfItsFirm(t *testing.T) {
	cluster := newSlowCluster(t)
	cluster.submitBundles(cluster.getNode(1), newBundles(1, 0, 0, 200, 1000)...)
	cluster.runInterval()
	body := types.BatchBody{
		Kind: types.ActionBatch, Signers: []types.Signer{{Firm: 1, Key: testKey.GetPublicKey()}}, ActionReference: "revocation",
		Action: chaintest.Must(action.Encode(&action.SetKeys{Keys: []types.FirmKey{{PublicKey: testKey.GetPublicKey(), Roles: types.RoleAdmin}}})),
	}
	revocation := signBundle(0, chaintest.Must(body.Sign(testChainID, testKey)))
	if cluster.submitBundles(cluster.getNode(1), revocation); !containsBundle(cluster.buildBlock(), revocation) {
		t.Error("the block lacks the revocation")
	}
}

func TestBudgetFollowsTheMeasuredCheckTime(t *testing.T) {
	node := newCluster(t, 1, 0).nodes[0]
	var now time.Duration
	for _, step := range []struct {
		cost, expected types.Work
		checkTime      time.Duration
	}{{0, 400_000, 0}, {60_000, 27_000, 2 * time.Second}, {27_000, 27_000, 900 * time.Millisecond}, {9_000, 243_000, 100 * time.Millisecond}, {0, minBudget, time.Second}} {
		for range 20 {
			node.meter.addActivity(now, 1)
			now += step.checkTime
			node.meter.addActivity(now, -1)
			node.meter.addBlock(now, step.cost, time.Second, limits.Machine{})
		}
		if budget := node.getBudget(); budget < step.expected*9/10 || budget > step.expected*11/10 {
			t.Errorf("the budget after %+v is %d", step, budget)
		}
	}
}

func TestBudgetCountsTheCoresThatJobsLeaveIdle(t *testing.T) {
	const cost, busyTime = 900_000, 900 * time.Millisecond
	parameters := &types.Parameters{MaxBlockWork: 10 * cost}
	for _, test := range []struct {
		coreCount           int
		jobTime, serialTime time.Duration
		expected            types.Work
	}{
		{coreCount: 3, jobTime: busyTime / 10, expected: cost},
		{coreCount: 6, jobTime: 5 * busyTime, expected: cost},
		{coreCount: 6, serialTime: busyTime, expected: cost},
		{coreCount: 6, jobTime: 3 * busyTime / 4, serialTime: busyTime / 4, expected: 3.25 * cost}, // Over a third of the 450 ms count as fixed.
	} {
		meter, machine := new(capacityMeter), limits.Machine{CoreCount: test.coreCount}
		for now := time.Duration(0); now < 20*time.Second; now += time.Second {
			meter.addActivity(now, 1)
			meter.addActivity(now+busyTime, -1)
			meter.jobTime, meter.serialTime = test.jobTime, test.serialTime
			meter.addBlock(now+busyTime, cost, time.Second, machine)
		}
		if budget := meter.getBudget(parameters, machine); budget < test.expected*95/100 || budget > test.expected*105/100 {
			t.Errorf("the budget after %+v is %d", test, budget)
		}
	}
}

func TestCostCoversEveryLimitOfABlock(t *testing.T) {
	bundle := newBundles(1, 0, 0, 1, 10)[0]
	for _, parameters := range []types.Parameters{
		{MaxBlockWork: 40_000, MaxBlockBytes: 1 << 30, MaxBlockSignatures: 1 << 20},
		{MaxBlockWork: 400_000, MaxBlockBytes: 1 << 20, MaxBlockSignatures: 1 << 20},
		{MaxBlockWork: 400_000, MaxBlockBytes: 1 << 30, MaxBlockSignatures: 1000},
	} {
		expected := min(uint64(parameters.MaxBlockWork/bundle.GetWork()), parameters.MaxBlockBytes/uint64(len(bundle.Bytes)+3), parameters.MaxBlockSignatures)
		if count := uint64(parameters.MaxBlockWork / getCost(bundle, &parameters)); count > expected || count < expected*95/100 {
			t.Errorf("%d bundles fit by their cost, expected about %d", count, expected)
		}
	}
}

func TestBacklogOfASaturatedNetworkIsNotCopiedToProposers(t *testing.T) {
	cluster, directCount := newSlowCluster(t), 0
	cluster.submitBundles(cluster.findLeaf(), newBundles(1, 0, 0, 200, 1000)...)
	cluster.scheduler.RunFor(minBacklogIntervals * time.Second)
	cluster.isDropped = func(message *simnet.Message) bool {
		if message.Channel == transport.Mempool && overlay.Tree(message.Payload[1]) == noTree {
			directCount++
		}
		return false
	}
	for range 4 {
		cluster.commitBlock(cluster.buildBlock()...)
	}
	if directCount > 0 {
		t.Errorf("the entry node sent %d messages to proposers", directCount)
	}
}

// A visit of a lane allocates, because it moves the lane to the end of its list.
func TestMessageVisitsNoLaneThatWaitsAlready(t *testing.T) {
	const senderCount = 500
	cluster := newSlowCluster(t)
	root, bundles := cluster.findRoot(0), encodeBundles(newBundles(1, 0, 0, 2*senderCount, 100)...)
	sendNext := func() {
		payload, _ := encodeForwardMessage(0, bundles[:1])
		root.HandleMessage(transport.PeerID{byte(len(bundles) % senderCount), byte(len(bundles) % senderCount >> 8)}, payload)
		bundles = bundles[1:]
	}
	for range senderCount + senderCount/2 {
		sendNext()
		cluster.scheduler.RunFor(time.Millisecond)
	}
	if laneCount, allocationCount := root.inbox.active.elements.Len(), testing.AllocsPerRun(100, sendNext); laneCount < senderCount/2 || allocationCount > 100 {
		t.Errorf("a message took %.0f allocations beside %d waiting lanes, expected at most 100 beside at least %d", allocationCount, laneCount, senderCount/2)
	}
}

// newOversizedBundle returns the largest batch, whose rows each have three times the usual work.
func newOversizedBundle(firm types.FirmID, number int) *types.Bundle {
	body := newBundles(firm, 0, number, 1, types.MaxBatchTransfers)[0].Batches[0].BatchBody
	for index := range body.Transfers {
		body.Transfers[index].Reference += "Ü"
	}
	return signBundle(0, chaintest.Must(body.Sign(testChainID, testKey)))
}

// A block of 100 ms gets only this fraction of its budget. The other firms have a backlog of small bundles, if hasBacklog.
func TestBundleAboveTheFractionOfAShortBlockCommits(t *testing.T) {
	const budgetFraction, maxHeightCount = 0.29, 8
	large := newOversizedBundle(1, 0)
	for _, hasBacklog := range []bool{false, true} {
		cluster := newCluster(t, 4, 0)
		cluster.maxBlockWork = 8 * types.MaxBatchTransfers
		cluster.commitBlock()
		cluster.submitBundles(cluster.getNode(1), large)
		for firm := types.FirmID(2); firm < 12 && hasBacklog; firm++ {
			cluster.submitBundles(cluster.getNode(2), newBundles(firm, 0, 0, 60, 100)...)
		}
		isCommitted := false
		for heightCount := 0; heightCount < maxHeightCount && !isCommitted; heightCount++ {
			cluster.runInterval()
			proposer := cluster.getNode(0)
			block := proposer.TakeBundles(CutRequest{Height: proposer.height + 1, BudgetFraction: budgetFraction}).Bundles
			isCommitted = containsBundle(block, large)
			cluster.commitBlock(block...)
		}
		if !isCommitted {
			t.Errorf("%d blocks omit the large bundle, with hasBacklog = %t", maxHeightCount, hasBacklog)
		}
	}
}

// Three firms have a backlog of bundles that each exceed the fraction of a short block.
func TestOversizedBundlesLeaveAQuietFirmItsShare(t *testing.T) {
	cluster := newCluster(t, 4, 0)
	cluster.maxBlockWork = 8 * types.MaxBatchTransfers
	cluster.commitBlock()
	for firm := types.FirmID(1); firm <= 3; firm++ {
		for number := range 4 {
			cluster.submitBundles(cluster.getNode(1), newOversizedBundle(firm, number))
		}
	}
	for height := range 8 {
		cluster.runInterval()
		proposer, quiet := cluster.getNode(0), newBundles(4, 0, height, 2, 10)
		block := proposer.TakeBundles(CutRequest{Height: proposer.height + 1, BudgetFraction: 0.15}).Bundles
		cluster.submitBundles(cluster.getNode(2), quiet...)
		cluster.scheduler.RunFor(200 * time.Millisecond)
		block = append(block, proposer.TakeBundles(CutRequest{Height: proposer.height + 1, BudgetFraction: 0.29}).Bundles...)
		if !containsBundle(block, quiet[0]) || !containsBundle(block, quiet[1]) {
			t.Errorf("block %d omits a bundle of the quiet firm", proposer.height+1)
		}
		cluster.commitBlock(block...)
	}
}
