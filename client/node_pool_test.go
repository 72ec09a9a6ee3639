package client

import (
	"math"
	"slices"
	"testing"
	"time"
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
