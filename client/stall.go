package client

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// overdueBlockCount blocks without the batches mean that their entry node withholds them, unless the chain has a queue.
	overdueBlockCount = 3
	// A receipt is late after two block intervals, receiptProcessingTime and receiptRoundTripCount round trips of the network.
	receiptProcessingTime = 500 * time.Millisecond
	receiptRoundTripCount = 4
	// A queue excuses at most maxQueueFactor receipt timeouts, so a node cannot hold batches by passing on a few.
	maxQueueFactor = 4
	// The batches of an overloaded firm are late after queueDelayFactor times the mean delay of its receipts.
	queueDelayFactor = 2
	// A firm with at most smallFirmWork in its commit window can afford to resend all of it at the first doubt.
	smallFirmWork = 8192
	// failoverDelayPerWork is about what the nodes spend on each unit of work that is sent again.
	failoverDelayPerWork = 10 * time.Microsecond
)

// stall says why the batches of an attempt should also go to another node.
type stall int

const (
	noStall stall = iota
	// silenceStall: the node has not answered the request.
	silenceStall
	// downStall: the node fails its probes.
	downStall
	// omissionStall: blocks lack the batches, and no queue explains that.
	omissionStall
	// lagStall: a block lacks the batches, and the node is too slow as an entry.
	lagStall
)

// stallDetector tells a failed entry node from a busy chain, by probes and verified receipts, never by a node's claim.
type stallDetector struct {
	pool          *nodePool
	blockInterval time.Duration
	// includedSendTime is the latest at which an attempt with receipts was sent.
	includedSendTime latestTime
	// chainStallTime is the latest at which no probed node had shown a new block for the receipt timeout. isStalled says that this lasts.
	chainStallTime latestTime
	isStalled      atomic.Bool
	// observedHeight was verified at observationTime. Both belong to the monitor.
	observedHeight  types.Height
	observationTime time.Time
}

// observeChain follows the verified height. That shows the chain's progress only while nodes are probed.
func (s *stallDetector) observeChain(verifiedHeight types.Height, isProbing bool) {
	if !isProbing || verifiedHeight != s.observedHeight || s.observationTime.IsZero() {
		s.observedHeight, s.observationTime = verifiedHeight, time.Now()
	}
	if s.isStalled.Store(time.Since(s.observationTime) > s.getReceiptTimeout()); s.isStalled.Load() {
		s.chainStallTime.advanceTo(time.Now())
	}
}

// hasMetChainStall reports whether the chain has stalled since a was sent, which is no fault of its node.
func (s *stallDetector) hasMetChainStall(a *attempt) bool {
	return s.chainStallTime.getTime().After(a.sendTime)
}

// getReceiptTimeout allows a batch to miss one block.
func (s *stallDetector) getReceiptTimeout() time.Duration {
	return 2*s.blockInterval + receiptProcessingTime + receiptRoundTripCount*time.Duration(s.pool.networkDelay.Load())
}

// isReceiptTimely reports whether a receipt of a in the block of height shows no queue. Slow disks can make every height outlast the timeout.
func (s *stallDetector) isReceiptTimely(a *attempt, height types.Height) bool {
	return time.Since(a.sendTime) < s.getReceiptTimeout() || height <= a.sendHeight+overdueBlockCount
}

// getOmissionTimeout returns how long a batch of a firm with progress may wait in queues that the firm has filled itself.
func (s *stallDetector) getOmissionTimeout(progress receiptProgress) time.Duration {
	timeout := s.getReceiptTimeout()
	if !progress.isOverloaded() {
		return timeout
	}
	return min(max(timeout, queueDelayFactor*progress.meanDelay), maxQueueFactor*timeout)
}

// isOvertaken reports whether the firm with progress has receipts of batches that were sent so long after a that no queue explains it.
func (s *stallDetector) isOvertaken(a *attempt, progress receiptProgress) bool {
	return progress.latestSendTime.Sub(a.sendTime) > s.getOmissionTimeout(progress) && !s.hasMetChainStall(a)
}

// isDelivering reports whether n has sent receipts within the receipt timeout, or of one of the last blocks.
func (s *stallDetector) isDelivering(n *node, verifiedHeight types.Height) bool {
	receiptHeight := types.Height(n.receiptHeight.Load())
	return time.Since(n.receiptTime.getTime()) < s.getReceiptTimeout() || (receiptHeight > 0 && verifiedHeight < receiptHeight+overdueBlockCount)
}

func (s *stallDetector) recordReceipts(a *attempt, window *commitWindow, signingTime time.Time) {
	now := time.Now()
	a.hasReceipts = true
	a.node.receiptTime.advanceTo(now)
	s.includedSendTime.advanceTo(a.sendTime)
	// The delay predicts that of the next batch, so it starts no earlier than the end of the last stall of the chain.
	delay := min(now.Sub(signingTime), now.Sub(s.chainStallTime.getTime()))
	window.recordReceipt(a.sendTime, delay, a.stall == noStall && now.Sub(a.sendTime) > s.getReceiptTimeout())
}

// findStall judges a, which isFirst if no earlier attempt of its delivery has stalled. hasMissedBlocks says that the chain has reached a.overdueHeight.
func (s *stallDetector) findStall(a *attempt, isFirst, hasMissedBlocks bool) stall {
	window, isPending := &a.batches[0].getQueue().commits, a.hasPendingBatch()
	failoverDelay := s.getFailoverDelay(window)
	isDue := time.Since(a.sendTime) > a.answerDelay+failoverDelay
	isOmitted := isDue && isPending && s.isOmitted(a, window, isFirst, hasMissedBlocks)
	if !isOmitted {
		a.omissionTime = time.Time{}
	} else if a.omissionTime.IsZero() {
		a.omissionTime = time.Now()
	}
	// While every node fails its probes, copies would only wait in further sockets, and all enter when the nodes return.
	hasAlternative := func() bool { return slices.ContainsFunc(s.pool.nodes, (*node).isHealthy) }
	switch {
	case isDue && !a.hasAnswered && (hasAlternative() || time.Since(a.sendTime) > passTimeout):
		return silenceStall
	case (isDue || isFirst) && a.node.isDownFor(failoverDelay) && hasAlternative():
		return downStall
	case isOmitted && time.Since(a.omissionTime) >= s.pool.getMaxLag(a.node):
		return omissionStall
	}
	return noStall
}

// getFailoverDelay returns how much longer the firm of window waits for a node that seems down. The more work it would send
// again, the more a false alarm costs. A fast failover gains nothing for an overloaded firm, whose rows wait anyway.
func (s *stallDetector) getFailoverDelay(window *commitWindow) time.Duration {
	if window.getProgress().isOverloaded() {
		return s.getReceiptTimeout()
	}
	return min(time.Duration(window.activeWork.Load())*failoverDelayPerWork, s.getReceiptTimeout())
}

// isOmitted reports whether the batches of a, whose firm has window, should have their receipts.
func (s *stallDetector) isOmitted(a *attempt, window *commitWindow, isFirst, hasMissedBlocks bool) bool {
	age, timeout, progress := time.Since(a.sendTime), s.getReceiptTimeout(), window.getProgress()
	hasMetChainStall := s.hasMetChainStall(a)
	if hasMetChainStall {
		age = time.Since(s.chainStallTime.getTime())
	}
	// Heights alone mislead if blocks are shorter than the way to the proposer, or if the verified height was stale.
	isLate := hasMissedBlocks && age > s.getOmissionTimeout(progress)+a.upload.allowance
	if a.isAtOwnNode {
		return isLate
	}
	isSmall := window.activeWork.Load() <= smallFirmWork
	isLoaded := hasMetChainStall || min(time.Since(progress.fullTime), time.Since(progress.lateTime)) < loadMemory
	if isLoaded || (!isSmall && a.node.receiptTime.getTime().After(a.sendTime)) {
		isQueueAdvancing := time.Since(progress.receiptTime) < timeout && (hasMetChainStall || progress.latestSendTime.Sub(a.sendTime) < timeout)
		return isLate && (!isQueueAdvancing || age > maxQueueFactor*timeout)
	}
	// Without a queue, batches commit in order. So one block shows a node that withholds or cannot forward them.
	return isLate || (isFirst && !a.hasReceipts && s.includedSendTime.getTime().Sub(a.sendTime) > s.pool.getMaxLag(a.node)+a.upload.allowance)
}
