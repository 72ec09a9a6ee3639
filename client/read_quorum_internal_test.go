package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
)

func TestTricklingNodeIsReplacedByAsManyAsTheQuorumNeeds(t *testing.T) {
	for _, responseTime := range []time.Duration{0, 1500 * time.Millisecond} {
		checkReadBesideTricklingNode(t, responseTime)
	}
}

func checkReadBesideTricklingNode(t *testing.T, responseTime time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const requiredPower, tricklingPower = 6, 5
		pool := &nodePool{minHedgeDelay: time.Second}
		for range 10 {
			pool.nodes = append(pool.nodes, new(node))
		}
		trickling, answeredPower, startTime := pool.nodes[0], 0, time.Now()
		err := request[bool]{getCandidates: pool.getAllNodes, send: func(ctx context.Context, n *node) (bool, error) {
			for n == trickling && wait.ForDelay(ctx, 100*time.Millisecond) == nil {
				pool.downloads.arrivalTime.Store(new(time.Now()))
			}
			return true, wait.ForDelay(ctx, responseTime)
		}}.askCandidates(t.Context(), pool, func(pendingNodes []*node) bool {
			power := answeredPower + len(pendingNodes)
			if slices.Contains(pendingNodes, trickling) {
				power += tricklingPower - 1
			}
			return power < requiredPower
		}, func(answer[bool]) passAction {
			if answeredPower++; answeredPower == requiredPower {
				return acceptAnswer
			}
			return awaitPendingNodes
		})
		if elapsed := time.Since(startTime); err != nil || answeredPower < requiredPower || elapsed > 2*pool.minHedgeDelay+3*responseTime {
			t.Errorf("power %d answered in %v with error %v, expected %d soon from nodes that take %v", answeredPower, elapsed, err, requiredPower, responseTime)
		}
	})
}
