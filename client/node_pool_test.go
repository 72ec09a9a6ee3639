package client

import (
	"slices"
	"testing"
)

func TestResendsReachEveryHealthyNodeInTurnAndAvoidedOnesLast(t *testing.T) {
	avoided, down := new(node), new(node)
	avoided.avoidAsEntry()
	down.markDown(failurePenalty)
	pool := &nodePool{nodes: []*node{avoided, down, new(node), new(node), new(node)}}
	var d delivery
	var selected []*node
	for range 8 {
		n := pool.selectEntryNode(d.previousNodes)
		d.recordLatestNode(n)
		selected = append(selected, n)
		pool.selectEntryNode(nil) // Another delivery advances the shared rotation.
	}
	if len(d.previousNodes) != 4 || slices.Contains(selected, down) || selected[3] != avoided || !slices.Equal(selected[:4], selected[4:]) {
		t.Errorf("selected %v among %v, expected two passes over the last three nodes and then the first", selected, pool.nodes)
	}
}
