package client

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

func TestResendLeavesTheOperatorOfASilentNode(t *testing.T) {
	silent, other := newMeasuredNode("own", time.Millisecond), newMeasuredNode("other", 40*time.Millisecond)
	pool := &nodePool{nodes: []*node{silent, newMeasuredNode("own", time.Millisecond), other}}
	silent.markDown(0)
	f := &firm{ownNodes: pool.nodes[:2], queue: newFirmQueue(nil, nil, 1)}
	if (&Client{pool: pool, stalls: stallDetector{pool: pool}}).selectOwnNode(f, []*node{silent}, false) != nil || pool.selectEntryNode([]*node{silent}, f.queue) != other {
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

func TestRequestLeavesASilentOperatorAsSoonAsAProbeFindsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := &nodePool{minHedgeDelay: time.Second}
		for _, operator := range []string{"own", "own", "own", "own", "other"} {
			pool.nodes = append(pool.nodes, newMeasuredNode(operator, time.Millisecond))
		}
		read := request[string]{getCandidates: pool.getAllNodes, send: func(ctx context.Context, n *node) (string, error) {
			if n.Firm == "own" {
				<-ctx.Done()
			}
			return n.Firm, ctx.Err()
		}}
		const detectionTime = 200 * time.Millisecond
		time.AfterFunc(detectionTime, func() { pool.markSilent(pool.nodes[0]) })
		startTime := time.Now()
		if operator, err := read.runPass(t.Context(), pool); operator != "other" || time.Since(startTime) != detectionTime {
			t.Errorf("got %q and error %v after %s, expected the other operator after %s", operator, err, time.Since(startTime), detectionTime)
		}
	})
}

func TestSilentNodeDoesNotTakeDownASiblingThatHasJustAnswered(t *testing.T) {
	pool := &nodePool{nodes: []*node{newMeasuredNode("own", 1), newMeasuredNode("own", 1), newMeasuredNode("own", 1), new(node)}}
	busy, idle := pool.nodes[1], pool.nodes[2]
	busy.statusTime = time.Now().Add(time.Hour)
	idle.openRequestCount.Add(1)
	if pool.markSilent(pool.nodes[0]); !busy.isHealthy() || !pool.nodes[3].isHealthy() || idle.isHealthy() || !idle.needsProbe.Load() {
		t.Errorf("expected only the idle sibling to be down until its next probe")
	}
}

func TestFirmsWithoutOwnNodesSpreadOverOtherNodesByTheirWork(t *testing.T) {
	pool := new(nodePool)
	for index := range 20 {
		pool.nodes = append(pool.nodes, newMeasuredNode(fmt.Sprint(index), time.Millisecond))
	}
	listSelectedNodes := func(queueIndex int, activeWork int64) (nodes []*node) {
		queue := &firmQueue{index: queueIndex}
		queue.commits.activeWork.Store(activeWork)
		for range 2 * len(pool.nodes) {
			nodes = appendNodeOnce(nodes, pool.selectEntryNode(nil, queue))
		}
		return nodes
	}
	first, second := listSelectedNodes(0, 1), listSelectedNodes(1, 1)
	if len(first) != 2 || len(excludeNodes(second, first)) != 2 {
		t.Errorf("two small firms use %d and %d nodes, expected 2 different ones each", len(first), len(second))
	}
	if count := len(listSelectedNodes(0, 4*workPerForeignNode)); count != 6 {
		t.Errorf("a large firm uses %d nodes, expected 6", count)
	}
}

func TestNodeThatReturnsFromAnOutageGetsNoBatchesAtFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for outage, expected := range map[time.Duration]bool{time.Second: false, 15 * time.Second: true} {
			n := new(node)
			n.markDown(0)
			time.Sleep(outage)
			if n.recordStatus(&zuvarov1.GetStatusResponse{IsReady: true}, 0, 0); !n.isHealthy() || n.isAvoidedAsEntry() != expected {
				t.Errorf("after %s the node has isHealthy = %t and isAvoidedAsEntry = %t", outage, n.isHealthy(), n.isAvoidedAsEntry())
			}
			if time.Sleep(returnPenalty); n.isAvoidedAsEntry() {
				t.Errorf("after %s the node stays avoided", outage)
			}
		}
	})
}

func TestFirmKeepsItsForeignNodesWhileOthersFail(t *testing.T) {
	pool, queue := new(nodePool), &firmQueue{index: 3}
	for index := range 20 {
		pool.nodes = append(pool.nodes, newMeasuredNode(fmt.Sprint(index), time.Millisecond))
	}
	used := []*node{pool.selectEntryNode(nil, queue), pool.selectEntryNode(nil, queue)}
	for _, n := range excludeNodes(pool.nodes, used)[:10] {
		n.markDown(0)
		if selected := pool.selectEntryNode(nil, queue); !slices.Contains(used, selected) || pool.selectEntryNode(used[:1], queue) != used[1] {
			t.Fatalf("the failure of node %s moved the firm's batches or resends", n.Firm)
		}
	}
	used[0].markDown(0)
	if selected := []*node{pool.selectEntryNode(nil, queue), pool.selectEntryNode(nil, queue)}; len(excludeNodes(selected, used)) != 1 || !slices.Contains(selected, used[1]) {
		t.Error("the failure of one of the firm's two nodes did not replace exactly that one")
	}
}
