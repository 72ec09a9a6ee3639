package client

import (
	"testing"
	"testing/synctest"
	"time"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// lagFixture has a firm with two own nodes and a node of another firm, on a chain with blocks of one second.
type lagFixture struct {
	*delivery
	own, sibling, other *node
}

func newLagFixture() *lagFixture {
	f := &lagFixture{own: newMeasuredNode("own", time.Millisecond), sibling: newMeasuredNode("own", time.Millisecond), other: newMeasuredNode("other", time.Millisecond)}
	pool := &nodePool{minHedgeDelay: 100 * time.Millisecond, nodes: []*node{f.own, f.sibling, f.other}}
	c := &Client{
		pool: pool, chain: newChainTracker(nil, nil), stalls: stallDetector{pool: pool, blockInterval: time.Second},
		genesis: &types.Genesis{Parameters: types.NewDefaultParameters()},
	}
	ownFirm := &firm{FirmKey: FirmKey{Firm: "own"}, ownNodes: pool.nodes[:2], queue: newFirmQueue(nil, &pool.uplink, 1)}
	f.delivery = &delivery{job: &job{Client: c}, firm: ownFirm, queue: ownFirm.queue}
	f.chain.height = 100
	return f
}

// runChain advances the chain by blockCount, and probes each node, which commits a block after its lag. onProbe may be nil.
func (f *lagFixture) runChain(blockCount int, lags map[*node]time.Duration, onProbe func()) {
	for range blockCount {
		f.chain.height++
		f.chain.clock.recordRise(f.chain.height)
		for phase := time.Duration(0); phase < time.Second; phase += probeInterval {
			for _, n := range f.pool.nodes {
				height := f.chain.height - types.Height((lags[n]-phase+time.Second-1)/time.Second)
				f.recordHeight(n, height, time.Now())
				n.recordStatus(&zuvarov1.GetStatusResponse{IsReady: true, Height: uint64(height), IndexedFirms: []string{"own"}}, f.chain.height, f.pool.getMaxLag(n))
			}
			if time.Sleep(probeInterval); onProbe != nil {
				onProbe()
			}
		}
	}
}

func TestBatchesLeaveLaggingOwnNodesAndReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLagFixture()
		expectEntryNode := func(expected *node) {
			t.Helper()
			for range 4 {
				selected := f.selectOwnNode(f.firm, nil, false)
				if selected == nil {
					selected = f.pool.selectEntryNode(nil, f.queue)
				}
				if selected != expected {
					t.Fatalf("selected a node of firm %q with a lag of %s", selected.Firm, selected.lag.getDelay())
				}
			}
		}
		f.runChain(2, map[*node]time.Duration{f.own: 250 * time.Millisecond}, nil)
		expectEntryNode(f.sibling)
		if f.queue.commits.activeWork.Store(1 << 20); len(f.listOwnNodes(f.firm, nil, true)) != 2 {
			t.Error("a slight lag sends all of a large load to the other own node")
		}
		if f.runChain(1, map[*node]time.Duration{f.own: 900 * time.Millisecond}, nil); f.selectOwnNode(f.firm, nil, false) != nil {
			t.Error("the last prompt own node gets all of a large load")
		}
		f.queue.commits.activeWork.Store(0)
		expectEntryNode(f.sibling)
		f.runChain(1, map[*node]time.Duration{f.own: 900 * time.Millisecond, f.sibling: 900 * time.Millisecond}, nil)
		expectEntryNode(f.other)
		f.runChain(15, map[*node]time.Duration{f.sibling: 900 * time.Millisecond}, nil)
		expectEntryNode(f.own)
		f.runChain(3, map[*node]time.Duration{f.own: 900 * time.Millisecond, f.sibling: 900 * time.Millisecond, f.other: 900 * time.Millisecond}, nil)
		if f.selectOwnNode(f.firm, nil, false) == nil {
			t.Error("the batches left the own nodes for one that lags as much")
		}
	})
}

func TestSteadyLagIsNoFailureAndSelectsAWatchNodeAndAnEarlierCheckedHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLagFixture()
		entries := []*entry{{rows: []row{{firm: f.firm}}}}
		if f.runChain(2, nil, nil); f.selectWatchNode(f.own) != nil || f.limitCheckedHeight(entries, f.chain.height) != f.chain.height {
			t.Error("a node without lag got a watch, or lowered the checked height")
		}
		lags := map[*node]time.Duration{f.own: 1500 * time.Millisecond}
		f.runChain(5, lags, nil)
		f.runChain(5, lags, func() {
			if height := f.limitCheckedHeight(entries, f.chain.height); !f.own.isHealthy() || uint64(height) != f.own.claimedHeight.Load() {
				t.Fatalf("the node is healthy: %t, and the checked height is %d, expected its height %d", f.own.isHealthy(), height, f.own.claimedHeight.Load())
			}
		})
		if f.selectWatchNode(f.own) != f.other {
			t.Error("the watch does not go to the other firm")
		}
		f.runChain(12, map[*node]time.Duration{f.own: time.Minute}, nil)
		if height := f.limitCheckedHeight(entries, f.chain.height); f.own.isHealthy() || height != f.chain.height {
			t.Errorf("a node that is a minute behind is healthy: %t, and the checked height is %d of %d", f.own.isHealthy(), height, f.chain.height)
		}
	})
}

func TestBatchesThatMissABlockLeaveOnlyANodeThatIsTooSlow(t *testing.T) {
	for lag, expectedAge := range map[time.Duration]time.Duration{200 * time.Millisecond: 0, 900 * time.Millisecond: 1200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f, age := newLagFixture(), time.Duration(0)
			lags := map[*node]time.Duration{f.own: lag}
			f.runChain(3, lags, nil)
			a := &attempt{node: f.own, sendTime: time.Now(), sendHeight: f.chain.height, upload: new(upload)}
			a.batches = []*outgoingBatch{{attempt: a}}
			f.runChain(3, lags, func() {
				if age == 0 && f.isDelayedByLag(a) {
					age = time.Since(a.sendTime)
				}
			})
			if age != expectedAge {
				t.Errorf("at a lag of %s the batches left after %s, expected %s", lag, age, expectedAge)
			}
		})
	}
}

func TestUploadsAtOneSlowNodeDoNotSuspendTheProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := new(uplink)
		slow, fast := &newFirmQueue(nil, link, 2).uploads, &newFirmQueue(nil, link, 2).uploads
		slow.startUpload(1 << 20)
		if delay, isLinkFull := link.getProbeDelay(); delay != maxUploadAllowance || !isLinkFull {
			t.Errorf("without any answer the delay is %s, expected %s", delay, maxUploadAllowance)
		}
		fast.startUpload(8 << 20).recordAnswer(0)
		if delay, isLinkFull := link.getProbeDelay(); delay != 500*time.Millisecond || isLinkFull {
			t.Errorf("after answers to 4 MiB a second the delay is %s, expected 500ms", delay)
		}
	})
}

func TestChecksLeaveLaggingOwnNodesOnlyIfThoseAnswerSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLagFixture()
		f.firm.trustedNodes = f.pool.nodes
		f.runChain(3, map[*node]time.Duration{f.own: 900 * time.Millisecond, f.sibling: 900 * time.Millisecond}, nil)
		if f.firm.getIndexNodes()[0] != f.own {
			t.Error("the checks left an own node that answers promptly")
		}
		if f.firm.ownCheckDelay.recordDelay(time.Second); f.firm.getIndexNodes()[0] != f.other {
			t.Error("the checks stay at an own node that lags and answers slowly")
		}
	})
}

func TestNodeThatQueuesBehindAFarSmallerWindowThanMostIsTooSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLagFixture()
		isTooSlowAfterClaim := func(n *node, limitWork uint64) bool {
			a := &attempt{node: n, batches: []*outgoingBatch{{entries: []*entry{{queue: f.queue}}}}}
			a.recordWindows([]*zuvarov1.FirmWindow{{LimitWork: limitWork, QueuedWork: 1}})
			return n.isTooSlowAsEntry()
		}
		if isTooSlowAfterClaim(f.other, 400_000) || isTooSlowAfterClaim(f.own, 50_000) {
			t.Error("the claim of one other node made a node too slow")
		}
		if isTooSlowAfterClaim(f.sibling, 400_000) || !isTooSlowAfterClaim(f.own, 50_000) {
			t.Error("expected exactly the node with an eighth of the others' window to be too slow")
		}
	})
}

func TestOverloadedFirmLeavesItsOwnNodesOnlyForALongLag(t *testing.T) {
	for lag, expectsOwnNode := range map[time.Duration]bool{500 * time.Millisecond: true, 2 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			f := newLagFixture()
			f.runChain(4, map[*node]time.Duration{f.own: lag, f.sibling: lag}, f.queue.commits.recordFull)
			if hasOwnNode := f.selectOwnNode(f.firm, nil, false) != nil; hasOwnNode != expectsOwnNode {
				t.Errorf("an own node is selected at a lag of %v: %t, expected %t", lag, hasOwnNode, expectsOwnNode)
			}
		})
	}
}
