package client

import (
	"slices"
	"testing"
	"time"
)

func TestResendLeavesTheOperatorOfASilentNode(t *testing.T) {
	silent, other := newMeasuredNode("own", time.Millisecond), newMeasuredNode("other", 40*time.Millisecond)
	pool := &nodePool{nodes: []*node{silent, newMeasuredNode("own", time.Millisecond), other}}
	silent.markDown(0)
	f := &firm{ownNodes: pool.nodes[:2], queue: newFirmQueue(nil, nil, 1)}
	if (&Client{pool: pool, stalls: stallDetector{pool: pool}}).selectOwnNode(f, []*node{silent}, false) != nil || pool.selectEntryNode([]*node{silent}) != other {
		t.Error("the resend goes to a node of the same operator, which may be on the failed machine")
	}
}

func TestNewClientAsksEveryOwnIndexBeforeOtherFirms(t *testing.T) {
	f := &firm{FirmKey: FirmKey{Firm: "own"}}
	for _, operator := range []string{"own", "own", "first", "second", "third"} {
		f.trustedNodes = append(f.trustedNodes, &node{Endpoint: Endpoint{Firm: operator}})
	}
	if index := slices.Index(f.getIndexNodes(), f.trustedNodes[1]); index > 1 {
		t.Errorf("%d other firms precede the second own node", index-1)
	}
}
