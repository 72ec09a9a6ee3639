package client

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestResendsReachEveryHealthyNodeInTurnAndAvoidedOnesLast(t *testing.T) {
	avoided, down := new(node), new(node)
	avoided.avoidAsEntry()
	down.markDown(failurePenalty)
	pool := &nodePool{nodes: []*node{avoided, down, new(node), new(node), new(node)}}
	var d delivery
	var selected []*node
	for range 8 {
		n := pool.selectEntryNode(d.previousNodes, maxEntryNodes)
		d.recordLatestNode(n)
		selected = append(selected, n)
		pool.selectEntryNode(nil, maxEntryNodes) // Another delivery advances the shared rotation.
	}
	if len(d.previousNodes) != 4 || slices.Contains(selected, down) || selected[3] != avoided || !slices.Equal(selected[:4], selected[4:]) {
		t.Errorf("selected %v among %v, expected two passes over the last three nodes and then the first", selected, pool.nodes)
	}
}

func newMeasuredNode(firm string, roundTrip time.Duration) *node {
	n := &node{Endpoint: Endpoint{Firm: firm}}
	n.recordRoundTrip(roundTrip)
	return n
}

func TestEntryNodesAreNearAndOfMoreOperatorsAsTheLoadGrows(t *testing.T) {
	const ms = time.Millisecond
	farOwn, own, secondOwn := newMeasuredNode("own", 80*ms), newMeasuredNode("own", 9*ms), newMeasuredNode("own", 2*ms)
	far, near := newMeasuredNode("far", 40*ms), newMeasuredNode("near", ms)
	pool := &nodePool{soleFirm: "own", nodes: []*node{farOwn, own, secondOwn, far, new(node), near}}
	requireSelection := func(pendingRowCount int64, expected ...*node) {
		t.Helper()
		pool.selectionCount.Store(math.MaxUint64)
		for index := range 2 * len(expected) {
			if n := pool.selectEntryNode(nil, getEntryNodeCount(pendingRowCount)); n != expected[index%len(expected)] {
				t.Fatalf("selection %d at %d pending rows is node %d", index, pendingRowCount, slices.Index(pool.nodes, n))
			}
		}
	}
	requireSelection(1, own)
	requireSelection(rowsPerEntryNode, own, near)
	requireSelection(1<<20, own, near, secondOwn)
	own.avoidAsEntryUntil = time.Now().Add(-time.Second)
	requireSelection(1, near, secondOwn)
	for _, n := range []*node{own, secondOwn, near} {
		n.markDown(0)
	}
	requireSelection(1<<20, far)
}

func TestRoundTripFallsAtOnceAndRisesSlowly(t *testing.T) {
	n := newMeasuredNode("", time.Second)
	n.recordRoundTrip(2 * time.Millisecond)
	if n.recordRoundTrip(322 * time.Millisecond); n.getRoundTrip() != 12*time.Millisecond {
		t.Errorf("round trip is %s, expected 12ms", n.getRoundTrip())
	}
}

func TestAttemptIsAbandonedOnceAClearlyLaterOneHasReceipts(t *testing.T) {
	const hedgeDelay = 100 * time.Millisecond
	for _, test := range []struct {
		lead                                 time.Duration
		hasReceipts, hasBacklog, isAbandoned bool
	}{{lead: hedgeDelay}, {lead: 2 * hedgeDelay, hasReceipts: true}, {lead: 2 * hedgeDelay, hasBacklog: true}, {lead: 2 * hedgeDelay, isAbandoned: true}} {
		synctest.Test(t, func(t *testing.T) {
			pool := &nodePool{minHedgeDelay: hedgeDelay}
			c := &Client{genesis: &types.Genesis{Parameters: types.NewDefaultParameters()}, chain: newChainTracker(nil, nil), pool: pool}
			a := &attempt{node: new(node), startTime: time.Now(), hasAnswered: true, hasReceipts: test.hasReceipts}
			d := &delivery{job: &job{Client: c}, attempts: []*attempt{a}}
			if d.recordReceipts(&attempt{startTime: a.startTime.Add(test.lead)}); test.hasBacklog {
				d.recordReceipts(&attempt{startTime: a.startTime.Add(-time.Minute)})
			}
			for _, expected := range []bool{false, test.isAbandoned} { // The node may lag by the hedge delay.
				time.Sleep(hedgeDelay)
				if d.abandonStalledAttempts(); a.isAbandoned != expected {
					t.Errorf("isAbandoned is %v after %s for %+v", a.isAbandoned, time.Since(a.startTime), test)
				}
			}
		})
	}
}

func TestBlocksWithoutABatchCountOnlyAfterTheReceiptTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		n := newMeasuredNode("", 200*ms)
		c := &Client{genesis: &types.Genesis{Parameters: types.Parameters{BlockIntervalMs: 100}}, chain: &chainTracker{height: 9}, pool: &nodePool{nodes: []*node{n}}}
		c.pool.updateNetworkDelay()
		a := &attempt{node: n, startTime: time.Now(), hasAnswered: true, overdueHeight: 4}
		d := &delivery{job: &job{Client: c}, attempts: []*attempt{a}}
		for ; !a.isAbandoned; d.abandonStalledAttempts() {
			time.Sleep(100 * ms)
		}
		// The receipt timeout is 1.5 s, and the node may lag by 400 ms.
		if age := time.Since(a.startTime); age != 2000*ms {
			t.Errorf("the attempt was abandoned after %s, expected 2s", age)
		}
	})
}
