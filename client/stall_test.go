package client

import (
	"testing"
	"testing/synctest"
	"time"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// stallFixture has an answered attempt, on a chain with blocks of one second.
type stallFixture struct {
	stallDetector
	attempt *attempt
	window  *commitWindow
}

func newStallFixture(n *node) *stallFixture {
	pool := &nodePool{minHedgeDelay: 100 * time.Millisecond, nodes: []*node{n, newMeasuredNode("", n.getRoundTrip())}}
	pool.updateNetworkDelay()
	queue, a := newFirmQueue(nil, &pool.uplink, 1), &attempt{node: n, sendTime: time.Now(), hasAnswered: true, upload: new(upload)}
	a.batches = []*outgoingBatch{{entries: []*entry{{queue: queue}}, attempt: a}}
	return &stallFixture{stallDetector: stallDetector{pool: pool, blockInterval: time.Second}, attempt: a, window: &queue.commits}
}

// measureStall calls onBlock every second, and returns the attempt's age at its stall, in steps of 50 ms.
func (f *stallFixture) measureStall(onBlock func()) time.Duration {
	for {
		time.Sleep(50 * time.Millisecond)
		age := time.Since(f.attempt.sendTime)
		if age%time.Second == 0 {
			onBlock()
		}
		if f.findStall(f.attempt, true, age >= overdueBlockCount*f.blockInterval) != noStall || age > time.Minute {
			return age
		}
	}
}

func TestAnsweredAttemptStallsUnlessAQueueExplainsItsDelay(t *testing.T) {
	const ms = time.Millisecond
	// Each block has the receipts of a batch that was sent lead after the attempt.
	for name, test := range map[string]struct {
		lead                                       time.Duration
		isFull, isLarge, isSameNode, isIdle, isOwn bool
		expectedAge                                time.Duration
	}{
		"overtaken":                        {lead: 200 * ms, expectedAge: 1100 * ms},
		"overtaken at an own node":         {lead: 2600 * ms, isOwn: true, expectedAge: 3100 * ms},
		"overtaken within the node's lag":  {lead: 100 * ms, expectedAge: 10150 * ms},
		"large firm, node without receipt": {lead: 200 * ms, isLarge: true, expectedAge: 1100 * ms},
		"large firm, busy node":            {lead: 200 * ms, isLarge: true, isSameNode: true, expectedAge: 10150 * ms},
		"no receipts":                      {isIdle: true, expectedAge: 3100 * ms},
		"full window, no receipts":         {isFull: true, isIdle: true, expectedAge: 3100 * ms},
		"full window, advancing queue":     {lead: 200 * ms, isFull: true, expectedAge: 10150 * ms},
		"full window, queue has passed":    {lead: 2600 * ms, isFull: true, expectedAge: 3100 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newStallFixture(new(node))
			f.attempt.isAtOwnNode = test.isOwn
			other := &attempt{node: new(node), sendTime: f.attempt.sendTime.Add(test.lead)}
			if test.isSameNode {
				other.node = f.attempt.node
			}
			if test.isLarge {
				f.window.activeWork.Store(smallFirmWork + 1)
			}
			if test.isFull {
				f.window.recordFull()
			}
			age := f.measureStall(func() {
				if !test.isIdle {
					f.recordReceipts(other, f.window, time.Now())
				}
			})
			if age != test.expectedAge {
				t.Errorf("%s: the attempt stalled after %s, expected %s", name, age, test.expectedAge)
			}
		})
	}
}

func TestBlocksWithoutABatchCountOnlyAfterTheReceiptTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStallFixture(newMeasuredNode("", 200*time.Millisecond))
		f.blockInterval, f.pool.minHedgeDelay = 100*time.Millisecond, 0
		// The receipt timeout is 1.5 s, and the node may lag by 400 ms.
		if age := f.measureStall(func() {}); age != 1950*time.Millisecond {
			t.Errorf("the attempt stalled after %s, expected 1.95s", age)
		}
	})
}

func TestNodeThatSeemsDownKeepsItsBatchesLongerTheMoreAResendWouldCost(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		activeWork  int64
		isFull      bool
		expectedAge time.Duration
	}{{activeWork: 100, expectedAge: 50 * ms}, {activeWork: 25_000, expectedAge: 250 * ms}, {activeWork: 1 << 20, expectedAge: 2500 * ms}, {isFull: true, expectedAge: 2500 * ms}} {
		synctest.Test(t, func(t *testing.T) {
			f := newStallFixture(new(node))
			f.attempt.node.markDown(0)
			f.window.activeWork.Store(test.activeWork)
			keepFull := func() {
				if test.isFull {
					f.window.recordFull()
				}
			}
			keepFull()
			if age := f.measureStall(keepFull); age != test.expectedAge {
				t.Errorf("%+v: the attempt stalled after %s", test, age)
			}
		})
	}
}

func TestLateAnswerRaisesTheSilenceLimitOfItsNodeForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, n := &nodePool{minHedgeDelay: 100 * time.Millisecond}, new(node)
		expectLimit := func(n *node, expected time.Duration) {
			t.Helper()
			if limit := pool.getSilenceLimit(n); limit != expected {
				t.Errorf("the limit is %s, expected %s", limit, expected)
			}
		}
		n.peakDelay.recordDelay(400 * time.Millisecond)
		n.peakDelay.recordDelay(time.Millisecond)
		expectLimit(n, 800*time.Millisecond)
		expectLimit(new(node), 100*time.Millisecond)
		time.Sleep(peakHalfLife)
		expectLimit(n, 400*time.Millisecond)
		n.peakDelay.recordDelay(time.Hour)
		expectLimit(n, maxHedgeDelay)
		time.Sleep(6 * peakHalfLife)
		expectLimit(n, 100*time.Millisecond)
	})
}

// newDelivery returns the delivery of the fixture's attempt at height 10. Its node has just sent receipts of that height.
func (f *stallFixture) newDelivery(isAtOwnNode bool) *delivery {
	c := &Client{pool: f.pool, chain: &chainTracker{height: 10}, stalls: stallDetector{pool: f.pool, blockInterval: time.Second}}
	f.attempt.isAtOwnNode, f.attempt.overdueHeight, f.attempt.upload.window = isAtOwnNode, 1, &uploadWindow{uplink: new(uplink)}
	f.attempt.node.receiptHeight.Store(10)
	return &delivery{job: &job{Client: c}, queue: f.attempt.batches[0].getQueue(), attempts: []*attempt{f.attempt}, signingTime: time.Now()}
}

func TestOwnNodeKeepsItsBacklogWhileItDeliversReceipts(t *testing.T) {
	for _, test := range []struct {
		isOwn, isKept  bool
		verifiedHeight types.Height
	}{{isOwn: true, verifiedHeight: 12, isKept: true}, {isOwn: true, verifiedHeight: 13}, {verifiedHeight: 12}} {
		synctest.Test(t, func(t *testing.T) {
			admitted, refused := newStallFixture(new(node)), newStallFixture(new(node))
			waiting, resending := admitted.newDelivery(test.isOwn), refused.newDelivery(test.isOwn)
			waiting.chain.height, resending.chain.height = test.verifiedHeight, test.verifiedHeight
			for range 20 {
				time.Sleep(time.Second)
				waiting.abandonStalledAttempts()
			}
			resending.handleFailure(refused.attempt, refused.attempt.batches[0], &NodeError{Code: zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED})
			if admitted.attempt.isAbandoned() == test.isKept || (len(resending.previousNodes) == 0) != test.isKept {
				t.Errorf("%+v: the stall is %d, and the resend avoids %d nodes", test, admitted.attempt.stall, len(resending.previousNodes))
			}
		})
	}
}

func TestBatchThatAnOwnNodeOmitsAmongOthersGoesToASecondNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStallFixture(new(node))
		d := f.newDelivery(true)
		d.chain.height = 12
		for !f.attempt.isAbandoned() && time.Since(f.attempt.sendTime) < time.Minute {
			later := &attempt{node: f.attempt.node, sendTime: time.Now()}
			time.Sleep(500 * time.Millisecond)
			d.stalls.recordReceipts(later, f.window, later.sendTime)
			d.abandonStalledAttempts()
		}
		if age := time.Since(f.attempt.sendTime); age > 4*time.Second || f.attempt.node.isAvoidedAsEntry() {
			t.Errorf("the attempt stalled after %v, and isAvoidedAsEntry is %t; expected at most 4 s and false", age, f.attempt.node.isAvoidedAsEntry())
		}
	})
}

func TestOverloadedFirmWaitsTwiceAsLongAsItsReceiptsTake(t *testing.T) {
	const ms = time.Millisecond
	for meanDelay, expectedAge := range map[time.Duration]time.Duration{time.Second: 3100 * ms, 3 * time.Second: 6150 * ms, time.Minute: 10150 * ms} {
		synctest.Test(t, func(t *testing.T) {
			f := newStallFixture(new(node))
			f.attempt.isAtOwnNode, f.window.progress.meanDelay = true, meanDelay
			if age := f.measureStall(f.window.recordFull); age != expectedAge {
				t.Errorf("with a mean delay of %v, the attempt stalled after %v, expected %v", meanDelay, age, expectedAge)
			}
		})
	}
}

func TestOverloadedFirmReturnsToItsOwnNodesIfAnotherFirmsNodeIsLateToo(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newLagFixture()
			if f.runChain(1, nil, nil); isOverloaded {
				f.queue.commits.recordFull()
			}
			omitBatches := func(n *node) {
				f.abandonAttempt(&attempt{node: n, isAtOwnNode: n != f.other, stall: omissionStall, upload: f.queue.uploads.startUpload(1)})
			}
			omitBatches(f.own)
			if omitBatches(f.sibling); f.selectOwnNode(f.firm, nil, false) != nil {
				t.Fatal("an own node is selected after its omission")
			}
			if omitBatches(f.other); (f.selectOwnNode(f.firm, nil, false) != nil) != isOverloaded || !f.other.isAvoidedAsEntry() {
				t.Errorf("with isOverloaded = %t, expected an own node exactly then, and that the other node is avoided", isOverloaded)
			}
			if f.selectOwnNode(&firm{FirmKey: FirmKey{Firm: "other"}, ownNodes: []*node{f.other}, queue: f.queue}, nil, false) == nil {
				t.Error("the other node is avoided for the batches of its own firm too")
			}
		})
	}
}

func TestBacklogOfAStallWaitsInTheClientWhateverTheNodesClaim(t *testing.T) {
	const claim, claimedLimit = 160_000, 200_000
	for sentWork, expectedLimit := range map[int64]int64{100: claimedLimit, 10_000: 10_000 + minCreditWork} {
		synctest.Test(t, func(t *testing.T) {
			f := newLagFixture()
			window := &f.queue.commits
			expectLimit := func(phase string, expected int64) {
				if limit := window.getLimit(); limit != expected {
					t.Errorf("%s, a firm that had sent %d has the limit %d, expected %d", phase, sentWork, limit, expected)
				}
			}
			f.firms = map[string]*firm{"own": f.firm}
			f.pendingRowCount.Store(1)
			window.recordClaim(f.own, claim)
			window.sentWork.Store(sentWork)
			for range 40 {
				f.detectChainStall()
				time.Sleep(time.Second)
			}
			expectLimit("in the stall", expectedLimit)
			window.addCredit(5000)
			expectLimit("after a receipt", min(expectedLimit+5000, claimedLimit))
			time.Sleep(creditLifetime)
			expectLimit("long after the stall", claimedLimit)
		})
	}
}

func TestReceiptOfSlowHeightsIsTimelyUnlessItHasMissedBlocks(t *testing.T) {
	detector := &newLagFixture().stalls
	slow := &attempt{sendTime: time.Now().Add(-2 * detector.getReceiptTimeout()), sendHeight: 10}
	for height, expected := range map[types.Height]bool{12: true, 13: true, 14: false} {
		if detector.isReceiptTimely(slow, height) != expected {
			t.Errorf("the receipt of height %d is timely: %t, expected %t", height, !expected, expected)
		}
	}
}

func TestStallOfTheChainIsNoOmissionOfTheEntryNode(t *testing.T) {
	const stallDuration = 20 * time.Second
	// The backlog's first block has a later batch, and each further one has the receipts of the firm, if hasReceipts.
	for hasReceipts, expectedAge := range map[bool]time.Duration{false: 22_550 * time.Millisecond, true: 30_050 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := newStallFixture(new(node))
			for ; time.Since(f.attempt.sendTime) < stallDuration; time.Sleep(probeInterval) {
				f.observeChain(1, true)
			}
			other := &attempt{node: new(node), sendTime: time.Now()}
			f.includedSendTime.advanceTo(other.sendTime)
			age := f.measureStall(func() {
				if hasReceipts {
					f.recordReceipts(other, f.window, time.Now())
				}
			})
			if age != expectedAge {
				t.Errorf("with receipts %t, the attempt stalled after %s, expected %s", hasReceipts, age, expectedAge)
			}
		})
	}
}

func TestStallOfTheChainDoesNotShortenTheTimeoutOfWaitingRows(t *testing.T) {
	const timeout, receiptDelay = 3 * time.Minute, 80 * time.Second
	for isStalled, expectedMargin := range map[bool]time.Duration{true: maxStartMargin, false: timeout * 3 / 4} {
		synctest.Test(t, func(t *testing.T) {
			f := newStallFixture(new(node))
			for height := types.Height(1); time.Since(f.attempt.sendTime) < receiptDelay; time.Sleep(probeInterval) {
				if f.observeChain(height, true); !isStalled {
					height++
				}
			}
			for range 100 {
				f.recordReceipts(f.attempt, f.window, f.attempt.sendTime)
			}
			if margin := f.attempt.batches[0].getQueue().getStartMargin(timeout); margin != expectedMargin {
				t.Errorf("with a stall %t, the margin is %s, expected %s", isStalled, margin, expectedMargin)
			}
		})
	}
}

func TestSilentRequestIsRepeatedLateWhileEveryNodeIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStallFixture(new(node))
		f.attempt.hasAnswered, f.attempt.isAtOwnNode, f.blockInterval = false, true, time.Hour
		for _, n := range f.pool.nodes {
			n.markDown(0)
		}
		if age := f.measureStall(func() {}); age <= passTimeout || age > passTimeout+time.Second {
			t.Errorf("the attempt stalled after %s, expected %s", age, passTimeout)
		}
	})
}
