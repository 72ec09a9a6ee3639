package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func TestResendLeavesTheOperatorOfASilentNode(t *testing.T) {
	silent, other := newMeasuredNode("own", time.Millisecond), newMeasuredNode("other", 40*time.Millisecond)
	pool := &nodePool{soleFirm: "own", nodes: []*node{silent, newMeasuredNode("own", time.Millisecond), other}}
	silent.markDown(0)
	var violation error
	if pool.selectEntryNode([]*node{silent}, 1) != other {
		violation = errors.New("the resend goes to a node of the same operator, which may be on the failed machine")
	}
	knownissue.ExpectFailure(t, "failover-order-adds-latency", violation)
}

func TestNewClientAsksEveryOwnIndexBeforeOtherFirms(t *testing.T) {
	f := &firm{FirmKey: FirmKey{Firm: "own"}}
	for _, operator := range []string{"own", "own", "first", "second", "third"} {
		f.trustedNodes = append(f.trustedNodes, &node{Endpoint: Endpoint{Firm: operator}})
	}
	var violation error
	if index := slices.Index(f.getIndexNodes(), f.trustedNodes[1]); index > 1 {
		violation = fmt.Errorf("%d other firms precede the second own node", index-1)
	}
	knownissue.ExpectFailure(t, "failover-order-adds-latency", violation)
}
