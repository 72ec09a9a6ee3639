package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// reviewInterval is how often a delivery looks for stalled attempts and due retries.
	reviewInterval = 20 * time.Millisecond
	// overdueBlockCount blocks without the batches mean that their entry node withholds them.
	overdueBlockCount = 3
	// receiptRoundTripCount round trips of the network cover the dissemination and the votes of two blocks.
	receiptRoundTripCount = 4
	// maxAbandonedAttempts stalled requests stay open, in case they answer after all.
	maxAbandonedAttempts = 2
	// maxUnansweredAttempts makes a backlog wait in the client. In an entry node's queue it would exceed the
	// hedge delay and be sent again.
	maxUnansweredAttempts = 256
	// maxAnswerDelay bounds the wait for a first answer, which the stalls of an outage would otherwise raise to a minute.
	maxAnswerDelay = 2 * maxHedgeDelay
	// maxBudgetDelay is the age from which a stalled attempt is abandoned even if the resend budget is empty.
	maxBudgetDelay = 8 * time.Second
	// maxUploadTime is the age up to which a full uplink keeps the first attempt of a delivery from being abandoned.
	maxUploadTime = 8 * time.Second
	// For backlogMemory after a late receipt, the chain is taken to have a backlog.
	backlogMemory = 10 * time.Second
	// signatureCheckTime is the time allowed to an entry node for each batch of a request.
	signatureCheckTime = 100 * time.Microsecond
)

// delivery sends signed batches to entry nodes until each has a receipt or cannot execute any more.
// Sending the same bytes again is always safe, so any doubt about a node leads to another one.
type delivery struct {
	*job
	batches      []*outgoingBatch
	pendingCount int
	attempts     []*attempt
	events       chan attemptEvent
	// previousNodes holds each node that has had an attempt once, the latest last.
	previousNodes []*node
	// stallCount makes each further attempt wait longer for an answer, so that resends do not feed an overload.
	// overdueCount of the stalls were blocks without the batches, and do the same for the wait in blocks.
	stallCount, overdueCount int
	// wasLate says that an attempt was overdue or older than getReceiptTimeout, whether or not it was abandoned.
	wasLate bool
	lastErr error
	// rechecks collects entries for another reference check.
	rechecks []*entry
}

func (j *job) deliverBatches(batches []*outgoingBatch) {
	d := &delivery{job: j, batches: batches, pendingCount: len(batches), events: make(chan attemptEvent)}
	ticker := time.NewTicker(reviewInterval)
	defer ticker.Stop()
	for due := batches; d.pendingCount > 0; {
		var admissionSlots chan<- struct{}
		if len(due) > 0 && d.pool.uplink.hasSpace(d.pool.uplink.submissionBytes.Load()) {
			admissionSlots = d.admissionSlots
		}
		select {
		case admissionSlots <- struct{}{}:
			d.sendBatches(due)
		case event := <-d.events:
			d.handleEvent(event)
			d.updateWindow()
		case <-ticker.C:
			d.abandonStalledAttempts()
		case <-j.ctx.Done():
			d.failPendingBatches()
		}
		due = d.collectDueBatches()
		j.checkLater(d.rechecks, 0)
		d.rechecks = nil
	}
	for _, a := range d.attempts {
		d.releaseBytes(a)
		// A moment's grace lets a finished stream end without a reset.
		time.AfterFunc(reviewInterval, a.cancel)
	}
}

// collectDueBatches returns the batches to send now, and hands the expired ones to the index.
func (d *delivery) collectDueBatches() (due []*outgoingBatch) {
	now, verifiedHeight := time.Now(), d.chain.getHeight()
	for _, batch := range d.batches {
		if batch.isDone || batch.attempt != nil || now.Before(batch.retryTime) {
			continue
		}
		if verifiedHeight > batch.lastHeight && batch.failureCount > 1 {
			d.handOverToIndex(batch)
		} else {
			due = append(due, batch)
		}
	}
	return due
}

// updateWindow counts the batches that no node has admitted, or whose receipts are late, in the admission window.
// A permanent refusal is no sign of overload, and its retries last for a reference window.
func (d *delivery) updateWindow() {
	for _, batch := range d.batches {
		occupiesWindow := batch.refusal == nil && (d.wasLate || batch.attempt == nil || !batch.attempt.hasAnswered)
		if !batch.isDone && batch.entries[0].occupiesWindow != occupiesWindow {
			d.setWindowOccupancy(batch.entries, occupiesWindow)
		}
	}
}

// sendBatches starts an attempt, which releases the admission slot that the caller has taken.
// If another delivery has just filled the uplink, the batches stay due.
func (d *delivery) sendBatches(due []*outgoingBatch) {
	var byteCount int64
	for _, batch := range due {
		byteCount += int64(len(batch.data))
	}
	if !d.pool.uplink.tryReserveBytes(byteCount) {
		<-d.admissionSlots
		return
	}
	now, verifiedHeight := time.Now(), d.chain.getHeight()
	if d.counters.submissions.Add(1); len(d.previousNodes) > 0 {
		d.counters.resends.Add(1)
	} else {
		d.resendBudget.recordSubmission(len(due))
	}
	entryNode := d.pool.selectEntryNode(d.previousNodes, getEntryNodeCount(d.activeRowCount.Load()))
	d.recordLatestNode(entryNode)
	answerDelay := (d.pool.getHedgeDelay() + entryNode.getTransitTime() + time.Duration(len(due))*signatureCheckTime) << getSlowdown(d.stallCount)
	ctx, cancel := context.WithCancel(d.lifetime)
	a := &attempt{
		node: entryNode, batches: due, cancel: cancel, sendTime: now, startTime: now, reservedBytes: byteCount,
		answerDelay: min(answerDelay, max(maxAnswerDelay, d.options.HedgeDelay)),
	}
	if verifiedHeight > 0 {
		a.overdueHeight = verifiedHeight + overdueBlockCount<<getSlowdown(d.overdueCount)
	}
	for _, batch := range due {
		batch.attempt = a
	}
	d.attempts = append(d.attempts, a)
	go d.runAttempt(ctx, a, d.events)
}

func (d *delivery) releaseBytes(a *attempt) {
	d.pool.uplink.submissionBytes.Add(-a.reservedBytes)
	a.reservedBytes = 0
}

// getSlowdown returns how often a wait is doubled. The first resend is not slowed down: two nodes of one machine fail together.
func getSlowdown(stallCount int) int { return min(max(stallCount-1, 0), 5) }

func (d *delivery) recordLatestNode(n *node) {
	d.previousNodes = appendNodeOnce(d.previousNodes, n)
}

func appendNodeOnce(nodes []*node, n *node) []*node {
	return append(excludeNodes(nodes, []*node{n}), n)
}

func (d *delivery) handleEvent(event attemptEvent) {
	a := event.attempt
	if event.err != nil {
		if !errors.Is(event.err, errStreamEnded) {
			a.node.recordFailure(event.err)
		}
		d.closeAttempt(a)
		for _, batch := range a.batches {
			d.handleFailure(a, batch, event.err)
		}
		return
	}
	for _, result := range event.results {
		if result.err != nil {
			d.handleFailure(a, result.batch, result.err)
		} else if !result.batch.isDone && d.fork.Load() == nil {
			d.handleOutcomes(a, result.batch, result.outcomes, result.claimsRepeat)
		}
	}
	if !a.hasAnswered {
		d.recordFirstAnswer(a)
	}
}

// recordFirstAnswer follows the handling of the answer's results: the node has admitted the batches that it did not refuse.
func (d *delivery) recordFirstAnswer(a *attempt) {
	a.hasAnswered = true
	d.releaseBytes(a)
	d.pool.recordResponseTime(a.node, time.Since(a.sendTime))
	admittedRowCount := 0
	for _, batch := range a.batches {
		if batch.attempt == a && !d.wasLate {
			admittedRowCount += batch.rowCount
		}
	}
	d.window.recordAdmission(admittedRowCount)
}

// handleFailure schedules a retry of batch after attempt a got err for it.
func (d *delivery) handleFailure(a *attempt, batch *outgoingBatch, err error) {
	if batch.isDone || batch.attempt != a {
		return
	}
	d.lastErr, batch.attempt = err, nil
	if isPermanent(err) || errors.Is(err, ErrUnauthorized) {
		batch.refusal, batch.refusingNodes = err, appendNodeOnce(batch.refusingNodes, a.node)
		batch.refusalCount++
		a.node.avoidAsEntry()
	}
	switch code := getErrorCode(err); {
	case code == zuvarov1.ErrorCode_ERROR_CODE_BATCH_EXPIRED && d.chain.getHeight() >= batch.lastHeight:
		d.handOverToIndex(batch)
	case code == zuvarov1.ErrorCode_ERROR_CODE_BATCH_EXPIRED && d.recordEarlyExpiry(a.node, batch):
		d.replaceBatch(batch)
	default:
		delay := time.Duration(0)
		if batch.failureCount > 0 {
			delay = getBackoff(batch.failureCount - 1)
		}
		batch.retryTime = time.Now().Add(getRetryDelay(err, delay))
		batch.failureCount++
	}
}

// handOverToIndex stops sending batch. A node may still hold it, so only the reference check can tell whether it
// executed. If not, its entries are signed again, unless most answers were refusals and a quorum sent them.
func (d *delivery) handOverToIndex(batch *outgoingBatch) {
	d.markDone(batch)
	// One used reference refuses a whole batch. The check finds the entry that has it, and the others are signed again.
	concernsEveryEntry := len(batch.entries) == 1 || getErrorCode(batch.refusal) != zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED
	if concernsEveryEntry && batch.refusalCount >= maxRefusalCount && 2*batch.refusalCount > batch.failureCount &&
		d.getEntryQuorum(batch.entries[0]).isReachedBy(batch.refusingNodes) {
		for _, e := range batch.entries {
			e.refusal = batch.refusal
			if e.coveredHeight != noHeightLimit {
				// An earlier submission of the row may have signed any height that the check covered.
				e.requiredHeight = max(e.requiredHeight, max(e.coveredHeight, e.signingHeight)+types.Height(d.genesis.Parameters.ReferenceWindow))
			}
		}
	}
	d.rechecks = append(d.rechecks, batch.entries...)
}

// recordEarlyExpiry records that n calls batch expired within its window, as after the upgrade to protocol 3. It reports
// whether a quorum has done so, and the client can sign the batch again.
func (d *delivery) recordEarlyExpiry(n *node, batch *outgoingBatch) bool {
	batch.expiringNodes = appendNodeOnce(batch.expiringNodes, n)
	return !batch.entries[0].isCosigned() && d.getEntryQuorum(batch.entries[0]).isReachedBy(batch.expiringNodes)
}

// replaceBatch checks and signs the entries of batch again, with a higher checked height. If the refusal was false and
// both batches are included, the rows of the second are duplicates.
func (d *delivery) replaceBatch(batch *outgoingBatch) {
	d.markDone(batch)
	minHeight := batch.lastHeight - types.Height(d.genesis.Parameters.ReferenceWindow) + 1
	for _, e := range batch.entries {
		e.isReplaceable = true
	}
	d.steps.Go(func() {
		if err := d.fetchLatestCommit(d.ctx, minHeight); err != nil {
			d.failEntries(StatusUnknown, err, batch.entries...)
		} else {
			d.checkEntries(batch.entries)
		}
	})
}

func (d *delivery) markDone(batch *outgoingBatch) {
	d.setWindowOccupancy(batch.entries, false)
	batch.isDone = true
	d.pendingCount--
}

// handleOutcomes handles the verified leaves that attempt a got for batch. A leaf does not name its batch, and any
// proposer can produce the statuses unauthorized and repeated_batch for a copy of the rows. So those are only claims.
func (d *delivery) handleOutcomes(a *attempt, batch *outgoingBatch, outcomes *verify.OutcomeRange, claimsRepeat bool) {
	header := &outcomes.Confirmation.Header
	hasStatus := func(status types.Status) bool {
		return slices.ContainsFunc(outcomes.Outcomes, func(leaf types.Outcome) bool { return leaf.Status == status })
	}
	switch {
	case hasStatus(types.StatusUnauthorized):
		d.handleFailure(a, batch, fmt.Errorf("%w at height %d", ErrUnauthorized, header.Context.Height))
		return
	case hasStatus(types.StatusRepeatedBatch):
		if batch.repeatingNodes = appendNodeOnce(batch.repeatingNodes, a.node); d.getEntryQuorum(batch.entries[0]).isReachedBy(batch.repeatingNodes) {
			d.handOverToIndex(batch)
		} else {
			d.handleFailure(a, batch, fmt.Errorf("node %s answered %s at height %d", a.node.URL, types.StatusRepeatedBatch, header.Context.Height))
		}
		return
	}
	d.markDone(batch)
	d.recordReceipts(a)
	d.linger.recordInclusion(header, d.startTime, batch.rowCount)
	first := d.newResult(outcomes, 0)
	if !batch.entries[0].needsProtocol(0, &first) {
		d.rechecks = append(d.rechecks, d.finishBatch(batch, outcomes, claimsRepeat)...)
		return
	}
	d.steps.Go(func() {
		d.setProtocol2Height(d.ctx, batch.entries, first.Height)
		d.checkLater(d.finishBatch(batch, outcomes, claimsRepeat), 0)
	})
}

// finishBatch reports the results in outcomes, and returns the entries of batch that need another reference check instead.
func (j *job) finishBatch(batch *outgoingBatch, outcomes *verify.OutcomeRange, claimsRepeat bool) (rechecks []*entry) {
	offset := 0
	for _, e := range batch.entries {
		leaves := outcomes.Outcomes[offset : offset+len(e.rows)]
		if slices.ContainsFunc(leaves, func(leaf types.Outcome) bool { return !leaf.Status.UsesReference() }) {
			// Another batch has used a reference of the entry, and the reference check finds that outcome. If it finds
			// none, the reference has too many lookalikes in the window, so the next signing waits until those have left it.
			e.requiredHeight = max(e.requiredHeight, outcomes.Confirmation.GetHeight()+types.Height(j.genesis.Parameters.ReferenceWindow))
			e.mayHaveExecuted, rechecks = false, append(rechecks, e)
		} else {
			results := e.newResults()
			for index := range results {
				results[index] = j.newResult(outcomes, offset+index)
				results[index].IsRepeat = e.isRepeat(index, &results[index]) || (claimsRepeat && e.lacksOwnSignature())
			}
			j.finishEntry(e, results)
		}
		offset += len(leaves)
	}
	return rechecks
}

func (d *delivery) abandonStalledAttempts() {
	now := time.Now()
	for _, a := range d.attempts {
		if d.isUploading(a, now) {
			a.startTime, a.overdueHeight, a.omissionTime = now, 0, time.Time{}
			continue
		}
		isDue, isLate := now.Sub(a.startTime) > a.answerDelay, now.Sub(a.startTime) > d.getReceiptTimeout()
		d.recordOmission(a, now, isLate)
		isOverdue := !a.omissionTime.IsZero() && now.Sub(a.omissionTime) >= d.pool.getMaxLag(a.node) && isDue
		if !d.wasLate && (isOverdue || isLate) {
			d.wasLate = true
			d.updateWindow()
		}
		isSilent := !a.hasAnswered && isDue
		// Leaving a node that is down helps only if another one is up.
		isDown := !a.isAbandoned && !a.node.isHealthy() && (isDue || d.stallCount == 0) && slices.ContainsFunc(d.pool.nodes, (*node).isHealthy)
		if !a.isAbandoned && (isOverdue || isSilent || isDown) && d.mayResend(a, now) {
			if d.abandonAttempt(a, isSilent); isOverdue {
				d.overdueCount++
			}
		}
	}
	for d.countAbandonedAttempts() > maxAbandonedAttempts {
		d.closeAttempt(d.attempts[slices.IndexFunc(d.attempts, func(a *attempt) bool { return a.isAbandoned })])
	}
}

// isUploading reports whether a waits for the full uplink. The time allowed for that doubles with each stall, so
// that a faulty node cannot hold the batches, and the next attempt has more time.
func (d *delivery) isUploading(a *attempt, now time.Time) bool {
	return !a.hasAnswered && d.pool.uplink.isDelaying(a.node) && now.Sub(a.sendTime) < maxUploadTime<<getSlowdown(d.stallCount+1)
}

// recordOmission sets a.omissionTime once blocks should have had the batches. Heights count only if isLate: alone
// they mislead if blocks are shorter than the way to the proposer, or if the verified height was stale.
func (d *delivery) recordOmission(a *attempt, now time.Time, isLate bool) {
	verifiedHeight := d.chain.getHeight()
	if a.overdueHeight == 0 && verifiedHeight > 0 {
		a.overdueHeight = verifiedHeight + overdueBlockCount
	}
	if a.omissionTime.IsZero() && ((isLate && a.overdueHeight > 0 && verifiedHeight >= a.overdueHeight) || d.isOvertaken(a)) {
		a.omissionTime = now
	}
}

func (d *delivery) recordReceipts(a *attempt) {
	a.hasReceipts = true
	if latest := d.pool.latestIncludedStart.Load(); latest == nil || a.startTime.After(*latest) {
		d.pool.latestIncludedStart.Store(new(a.startTime))
	}
	if time.Since(a.startTime) > d.getReceiptTimeout() {
		d.pool.lateReceiptTime.Store(new(time.Now()))
	}
}

// isOvertaken reports whether the first attempt of a delivery has no receipt, while one that started clearly later has.
// That shows a node that withholds or cannot forward batches after one block. A chain with a backlog reorders batches anyway.
func (d *delivery) isOvertaken(a *attempt) bool {
	if late := d.pool.lateReceiptTime.Load(); late != nil && time.Since(*late) < backlogMemory {
		return false
	}
	latest := d.pool.latestIncludedStart.Load()
	return d.stallCount == 0 && !a.hasReceipts && latest != nil && latest.Sub(a.startTime) > d.pool.getMaxLag(a.node)
}

// getReceiptTimeout allows a batch to miss one block. An overloaded chain makes few, large blocks, so heights show a backlog too late.
func (c *Client) getReceiptTimeout() time.Duration {
	return 2*c.genesis.Parameters.GetBlockInterval() + targetAdmissionTime + receiptRoundTripCount*time.Duration(c.pool.networkDelay.Load())
}

// mayResend charges the resend of a stalled attempt to the budget, unless the stall is too long for a false alarm.
func (d *delivery) mayResend(a *attempt, now time.Time) bool {
	return a.node.isStopped.Load() || now.Sub(a.startTime) >= maxBudgetDelay || d.resendBudget.takeResend(len(a.batches))
}

func (d *delivery) abandonAttempt(a *attempt, isSilent bool) {
	if isSilent {
		a.node.markDown(0)
	} else if a.node.isHealthy() {
		a.node.avoidAsEntry()
	}
	a.isAbandoned = true
	d.releaseBytes(a)
	d.recordLatestNode(a.node)
	d.stallCount++
	for _, batch := range a.batches {
		if batch.attempt == a {
			batch.attempt = nil
			batch.failureCount++
		}
	}
	d.updateWindow()
}

func (d *delivery) countAbandonedAttempts() (count int) {
	for _, a := range d.attempts {
		if a.isAbandoned {
			count++
		}
	}
	return count
}

func (d *delivery) closeAttempt(a *attempt) {
	a.cancel()
	d.releaseBytes(a)
	d.attempts = slices.DeleteFunc(d.attempts, func(other *attempt) bool { return other == a })
}

func (d *delivery) failPendingBatches() {
	cause := joinCause(d.ctx, d.lastErr)
	for _, batch := range d.batches {
		if !batch.isDone {
			d.markDone(batch)
			d.failEntries(StatusUnknown, cause, batch.entries...)
		}
	}
}
