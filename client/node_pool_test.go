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
		n := pool.selectEntryNode(d.previousNodes, new(firmQueue))
		d.recordLatestNode(n)
		selected = append(selected, n)
		pool.selectEntryNode(nil, new(firmQueue)) // Another delivery advances the shared rotation.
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

func TestBatchesGoToMoreOwnNodesAsTheLoadGrowsAndOtherwiseToTwoNearNodes(t *testing.T) {
	const ms = time.Millisecond
	farOwn, own, secondOwn := newMeasuredNode("own", 80*ms), newMeasuredNode("own", 9*ms), newMeasuredNode("own", 2*ms)
	far, near, secondNear := newMeasuredNode("far", 40*ms), newMeasuredNode("near", ms), newMeasuredNode("second", ms)
	c := &Client{pool: &nodePool{nodes: []*node{farOwn, own, secondOwn, far, new(node), near, secondNear}}}
	c.stalls.pool, c.stalls.blockInterval = c.pool, time.Minute
	f := &firm{ownNodes: c.pool.nodes[:3], queue: newFirmQueue(nil, nil, 1)}
	requireSelection := func(activeWork int64, expected ...*node) {
		t.Helper()
		f.queue.commits.activeWork.Store(activeWork)
		f.selectionCount.Store(math.MaxUint64)
		c.pool.selectionCount.Store(math.MaxUint64)
		for index := range 2 * len(expected) {
			n := c.selectOwnNode(f, nil, false)
			if n == nil {
				n = c.pool.selectEntryNode(nil, f.queue)
			}
			if n != expected[index%len(expected)] {
				t.Fatalf("selection %d at a work of %d is node %d", index, activeWork, slices.Index(c.pool.nodes, n))
			}
		}
	}
	requireSelection(1, own)
	requireSelection(workPerOwnNode, own, secondOwn)
	requireSelection(1<<20, own, secondOwn)
	own.hasStatus = true // It lists no indexed firm.
	requireSelection(1<<20, secondOwn)
	secondOwn.hasStatus, farOwn.hasStatus = true, true
	if requireSelection(1, own); c.selectOwnNode(f, nil, true) != nil {
		t.Error("an unchecked batch goes to a node without the index")
	}
	own.avoidAsEntryUntil = time.Now().Add(-time.Second)
	requireSelection(1, secondOwn)
	own.markDown(0)
	secondOwn.avoidAsEntry()
	requireSelection(0, farOwn)
	requireSelection(1<<20, own) // A large backlog waits for the receipt timeout.
	farOwn.markDown(0)
	requireSelection(0, near, secondNear)
	own.downTime, farOwn.downTime = time.Now().Add(-time.Hour), time.Now().Add(-time.Hour)
	requireSelection(1<<20, near, secondNear, far)
	requireSelection(0, near, secondNear)
	near.markDown(0)
	secondNear.markDown(0)
	requireSelection(0, far)
}

func TestRoundTripFallsAtOnceAndRisesSlowly(t *testing.T) {
	n := newMeasuredNode("", time.Second)
	n.recordRoundTrip(2 * time.Millisecond)
	if n.recordRoundTrip(322 * time.Millisecond); n.getRoundTrip() != 12*time.Millisecond {
		t.Errorf("round trip is %s, expected 12ms", n.getRoundTrip())
	}
}

func TestSilentNodeStartsAProbeOfEveryOperator(t *testing.T) {
	pool := new(nodePool)
	for _, firm := range []string{"a", "b", "b", "c"} {
		pool.nodes = append(pool.nodes, newMeasuredNode(firm, time.Millisecond))
	}
	pool.markSilent(pool.nodes[0])
	for index, expected := range []bool{false, true, false, true} {
		if needsProbe := pool.nodes[index].needsProbe.Load(); needsProbe != expected {
			t.Errorf("node %d needs a probe: %t, expected %t", index, needsProbe, expected)
		}
	}
}
