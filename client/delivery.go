package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// reviewInterval is how often a delivery looks for stalled attempts and due retries.
	reviewInterval = 20 * time.Millisecond
	// maxAbandonedAttempts stalled requests stay open, in case they answer after all.
	maxAbandonedAttempts = 2
	// maxAnswerDelay bounds the wait for a first answer, which the stalls of an outage would otherwise raise to a minute.
	maxAnswerDelay = 2 * maxHedgeDelay
	// minWatchGain is the difference of round trips and lags from which receipts are worth a request to a second node.
	minWatchGain = 60 * time.Millisecond
	// signatureCheckTime is the time allowed to an entry node for each batch of a request.
	signatureCheckTime = 100 * time.Microsecond
)

// delivery sends signed batches of one firm to entry nodes until each has a receipt or cannot execute any more.
// Sending the same bytes again is always safe, so any doubt about a node leads to another one.
type delivery struct {
	*job
	// firm is nil for a draft for which the client holds no key.
	firm         *firm
	queue        *firmQueue
	checked      checkedBlock
	batches      []*outgoingBatch
	signingTime  time.Time
	pendingCount int
	attempts     []*attempt
	events       chan attemptEvent
	lateChecks   chan lateCheck
	// previousNodes holds each node whose attempt has failed once, the latest last.
	previousNodes []*node
	// holdingNode, if set, has ended a request that outlasted a stall of the chain. It still has the batches, so a resend to it adds no copy.
	holdingNode *node
	// stallCount makes each further attempt wait longer for an answer, so that resends do not feed an overload.
	// overdueCount of the stalls were blocks without the batches, and do the same for the wait in blocks.
	stallCount, overdueCount int
	lastErr                  error
	// rechecks collects entries for another reference check.
	rechecks []*entry
}

func (j *job) deliverBatches(batches []*outgoingBatch, checked checkedBlock) {
	d := &delivery{
		job: j, firm: batches[0].entries[0].findFirm(), queue: batches[0].getQueue(), checked: checked, batches: batches,
		signingTime: time.Now(), pendingCount: len(batches), events: make(chan attemptEvent), lateChecks: make(chan lateCheck),
	}
	ctx, cancel := context.WithCancel(j.lifetime)
	defer cancel()
	interval := reviewInterval
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for d.sendDueBatches(ctx); d.pendingCount > 0; {
		select {
		case event := <-d.events:
			d.handleEvent(event)
		case check := <-d.lateChecks:
			d.handleLateCheck(check)
		case <-ticker.C:
			d.abandonStalledAttempts()
		case <-j.ctx.Done():
			d.failPendingBatches()
		}
		d.sendDueBatches(ctx)
		d.startWatches(ctx)
		j.checkLater(d.rechecks, 0)
		d.rechecks = nil
		if next := d.getReviewInterval(); next != interval {
			interval = next
			ticker.Reset(interval)
		}
	}
	for _, a := range d.attempts {
		a.upload.releaseBytes()
		// A moment's grace lets a finished stream end without a reset.
		time.AfterFunc(reviewInterval, a.cancel)
	}
}

// getReviewInterval is longer while every batch only waits for its block. Only a probe or a block can then show a stall.
func (d *delivery) getReviewInterval() time.Duration {
	if slices.ContainsFunc(d.batches, func(batch *outgoingBatch) bool {
		return !batch.isDone && (batch.attempt == nil || !batch.attempt.hasAnswered)
	}) {
		return reviewInterval
	}
	return probeInterval / 2
}

// collectDueBatches returns the batches to send now, and hands the expired ones to the index.
func (d *delivery) collectDueBatches() (due []*outgoingBatch) {
	now, verifiedHeight := time.Now(), d.chain.getHeight()
	for _, batch := range d.batches {
		if batch.isDone || batch.attempt != nil || batch.check == isInLateCheck || now.Before(batch.retryTime) {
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

// sendDueBatches sends as many as the firm's windows allow. Batches may exceed the limit of the upload
// window twofold, so that they go before further rows are checked. ctx ends with the delivery.
func (d *delivery) sendDueBatches(ctx context.Context) {
	isUnchecked := func(batch *outgoingBatch) bool { return batch.check.isPending() }
	for due := d.queue.commits.selectFittingBatches(d.collectDueBatches()); len(due) > 0; {
		pendingBytes, limit := d.queue.uploads.getUsage()
		if pendingBytes >= 2*limit {
			return
		}
		needsIndex := slices.ContainsFunc(due, isUnchecked)
		entryNode := d.holdingNode
		if entryNode == nil || !entryNode.isHealthy() || (needsIndex && !entryNode.isOwnedBy(d.firm.Firm)) {
			entryNode = d.selectOwnNode(d.firm, d.previousNodes, needsIndex)
		}
		if entryNode == nil && needsIndex {
			unchecked := slices.DeleteFunc(slices.Clone(due), func(batch *outgoingBatch) bool { return !isUnchecked(batch) })
			due = slices.DeleteFunc(due, isUnchecked)
			d.startLateCheck(ctx, unchecked)
			continue
		}
		if entryNode == nil {
			entryNode = d.pool.selectEntryNode(d.previousNodes, d.queue)
		}
		count, byteCount := 1, len(due[0].data)
		for ; count < len(due) && byteCount+len(due[count].data) <= min(entryNode.bodyLimit.getBytes(), int(2*limit)); count++ {
			byteCount += len(due[count].data)
		}
		d.startAttempt(entryNode, due[:count], d.queue.uploads.startUpload(byteCount))
		due = due[count:]
	}
}

func (d *delivery) startAttempt(entryNode *node, due []*outgoingBatch, upload *upload) {
	if d.counters.submissions.Add(1); due[0].failureCount > 0 {
		d.counters.resends.Add(1)
	}
	answerDelay := (d.pool.getSilenceLimit(entryNode) + entryNode.getTransitTime() + time.Duration(len(due))*signatureCheckTime) << getSlowdown(d.stallCount)
	ctx, cancel := context.WithCancel(d.lifetime)
	a := &attempt{
		node: entryNode, batches: due, cancel: cancel, sendTime: time.Now(), sendHeight: d.chain.getHeight(), upload: upload,
		isAtOwnNode: d.firm != nil && entryNode.isOwnedBy(d.firm.Firm),
		answerDelay: min(answerDelay, max(maxAnswerDelay, d.options.HedgeDelay)) + upload.allowance,
	}
	if a.sendHeight > 0 {
		a.overdueHeight = a.sendHeight + overdueBlockCount<<getSlowdown(d.overdueCount)
	}
	for _, batch := range due {
		batch.setAttempt(a)
		a.check = max(a.check, batch.check)
	}
	d.attempts = append(d.attempts, a)
	go d.runAttempt(ctx, a, d.events)
}

// startWatches asks a second node for the receipts of each answered attempt whose node is distant or lags. ctx ends with the delivery.
func (d *delivery) startWatches(ctx context.Context) {
	for _, a := range d.attempts {
		if a.isWatchDecided || !a.hasAnswered || a.isAbandoned() || (a.node.getRoundTrip() < minWatchGain && !a.node.hasLag()) {
			continue
		}
		// Only the entry node can tell whether the submitter of a draft was the first.
		batches := slices.DeleteFunc(slices.Clone(a.batches), func(batch *outgoingBatch) bool {
			return batch.attempt != a || batch.check.isPending() || batch.entries[0].isCosigned()
		})
		if len(batches) == 0 {
			continue
		}
		a.isWatchDecided = true
		if n := d.selectWatchNode(a.node); n != nil {
			ctx, cancel := context.WithCancel(ctx)
			watch := &attempt{node: n, batches: batches, cancel: cancel, sendTime: a.sendTime, upload: a.upload, hasAnswered: true, watched: a}
			go d.runAttempt(ctx, watch, d.events)
		}
	}
}

// selectWatchNode returns a node whose receipts arrive sooner than those of entryNode, or nil.
func (d *delivery) selectWatchNode(entryNode *node) *node {
	if !d.isLagWorthCopies(entryNode, 0) {
		return nil
	}
	// The nodes of one operator may share the slow machine.
	excludedNodes := slices.DeleteFunc(slices.Clone(d.pool.nodes), func(n *node) bool {
		return n != entryNode && (n.Firm == "" || n.Firm != entryNode.Firm || !entryNode.hasLag())
	})
	n := d.pool.selectEntryNode(excludedNodes, d.queue)
	if n.isHealthy() && entryNode.getRoundTrip()+entryNode.lag.getDelay()-n.getRoundTrip()-n.lag.getDelay() >= minWatchGain {
		return n
	}
	return nil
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
	d.recordOwnCheck(a, event.checkedBatches)
	for _, result := range event.results {
		if result.err != nil {
			d.handleFailure(a, result.batch, result.err)
		} else if !result.batch.isDone && d.fork.Load() == nil {
			d.handleOutcomes(a, &result)
		}
	}
	if !a.hasAnswered {
		a.hasAnswered = true
		a.upload.recordAnswer(a.node.getRoundTrip())
		d.pool.recordResponseTime(a.node, time.Since(a.sendTime))
		a.node.peakDelay.recordDelay(time.Since(a.sendTime) - a.node.getTransitTime() - a.upload.allowance)
	}
}

// handleFailure schedules a retry of batch after attempt a got err for it.
func (d *delivery) handleFailure(a *attempt, batch *outgoingBatch, err error) {
	if batch.isDone || batch.attempt != a {
		return
	}
	d.lastErr = err
	d.queue.latestFailure.Store(&timedError{err, time.Now()})
	batch.setAttempt(nil)
	code := getErrorCode(err)
	// A node lacks the history if it cannot read the block of a probable use.
	if (code == zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED || lacksHistory(err)) && batch.check.isPending() {
		d.firm.ownChecks.recordFailure()
		d.replaceBatch(batch)
		return
	}
	if code == zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND && batch.check.isPending() {
		a.node.checkFailureTime.advanceTo(time.Now())
	}
	// A node whose window is full keeps the batch while it proves its progress. Another one would add to the firm's backlog.
	isBusy := code == zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED && d.stalls.isDelivering(a.node, d.chain.getHeight())
	if d.holdingNode = nil; code == zuvarov1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN && (d.stalls.isStalled.Load() || d.stalls.hasMetChainStall(a)) {
		d.holdingNode = a.node
	} else if !isBusy || (!a.isAtOwnNode && time.Since(d.signingTime) > maxQueueFactor*d.stalls.getReceiptTimeout()) {
		d.recordLatestNode(a.node)
	}
	if isPermanent(err) || errors.Is(err, ErrUnauthorized) {
		batch.refusal, batch.refusingNodes = err, appendNodeOnce(batch.refusingNodes, a.node)
		batch.refusalCount++
		a.node.avoidAsEntry()
		releaseWork(batch.entries...) // The retries last for a reference window, and cost the chain nothing.
	}
	switch {
	case code == zuvarov1.ErrorCode_ERROR_CODE_BATCH_EXPIRED && d.chain.getHeight() >= batch.lastHeight:
		d.handOverToIndex(batch)
	case errors.Is(err, errBodyTooLarge) && len(batch.entries) > 1 && len(batch.data) > a.node.bodyLimit.getBytes():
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
			if batch.check == isCheckedByOwnNode || batch.check.isPending() {
				e.coveredHeight = d.chain.getHeight()
			}
			if e.coveredHeight != noHeightLimit {
				// An earlier submission of the row may have signed any height that the check covered.
				e.requiredHeight = max(e.requiredHeight, max(e.coveredHeight, e.signingHeight)+types.Height(d.genesis.Parameters.ReferenceWindow))
			}
		}
	}
	d.rechecks = append(d.rechecks, batch.entries...)
}

// replaceBatch checks the entries of batch, and signs the unused ones again. If both copies of a row are included,
// the second is a duplicate.
func (d *delivery) replaceBatch(batch *outgoingBatch) {
	d.markDone(batch)
	for _, e := range batch.entries {
		e.isReplaceable, e.replacedRows = true, append(e.replacedRows, e.signedRows)
	}
	d.rechecks = append(d.rechecks, batch.entries...)
}

func (d *delivery) markDone(batch *outgoingBatch) {
	batch.setAttempt(nil)
	batch.isDone = true
	d.pendingCount--
}

// handleOutcomes handles the verified leaves that attempt a got for batch. A leaf does not name its batch, and any
// proposer can produce the statuses unauthorized and repeated_batch for a copy of the rows. So those are only claims.
func (d *delivery) handleOutcomes(a *attempt, result *batchResult) {
	batch, header := result.batch, &result.outcomes.Confirmation.Header
	hasStatus := func(status types.Status) bool { return slices.Contains(result.statuses, byte(status)) }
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
	// Other salts may be those of another draft with these rows, so only a quorum's word shows that this one has executed.
	if hasStatus(types.StatusDuplicateReference) && batch.entries[0].isCosigned() && batch.entries[0].findFirm() != nil && !result.hasOwnSalts() {
		if batch.duplicateNodes = appendNodeOnce(batch.duplicateNodes, a.node); !d.getEntryQuorum(batch.entries[0]).isReachedBy(batch.duplicateNodes) {
			d.handleFailure(a, batch, fmt.Errorf("node %s answered %s at height %d", a.node.URL, types.StatusDuplicateReference, header.Context.Height))
			return
		}
	}
	d.markDone(batch)
	entryAttempt := cmp.Or(a.watched, a)
	entryAttempt.node.receiptHeight.Store(uint64(header.Context.Height))
	d.stalls.recordReceipts(entryAttempt, &d.queue.commits, d.signingTime)
	if d.stalls.isReceiptTimely(entryAttempt, header.Context.Height) {
		d.queue.commits.addCredit(batch.work)
	}
	if d.kind != backlogJob {
		d.linger.recordInclusion(header, d.startTime, batch.rowCount)
	}
	d.rechecks = append(d.rechecks, d.finishBatch(result)...)
}

// hasOwnSalts reports whether the client's own signing of the batch has executed. Its rows have consecutive positions, so the first decides.
func (r *batchResult) hasOwnSalts() bool {
	return r.batch.entries[0].signedRows.hasSalt(0, r.outcomes.Outcomes[r.offset].Salt)
}

// finishBatch reports the outcomes of result, and returns the entries that need another reference check instead.
func (d *delivery) finishBatch(result *batchResult) (rechecks []*entry) {
	outcomes, offset := result.outcomes, result.offset
	isOwnBatch := result.hasOwnSalts()
	var finishedRowCount, work int64
	for _, e := range result.batch.entries {
		leaves := outcomes.Outcomes[offset : offset+len(e.rows)]
		if work, e.work = work+e.work, 0; leaves[0].Status == types.StatusQueueFull {
			// The batch has executed without an effect. It counts as replaced, in case the leaves are those of another one.
			e.isQueueFull, e.isReplaceable, e.replacedRows, rechecks = true, true, append(e.replacedRows, e.signedRows), append(rechecks, e)
		} else if index := slices.IndexFunc(leaves, isDuplicateOutcome); index >= 0 && e.isCosigned() {
			// A batch executes once, and a draft is not signed again. So it has failed for good, unless the check shows a repeat.
			e.refusal = fmt.Errorf("%w: %q of the draft, or too many of its lookalikes; its firms must sign a new draft", ErrReferenceUsed, leaves[index].GetReference())
			e.requiredHeight, rechecks = outcomes.Confirmation.GetHeight(), append(rechecks, e)
		} else if hasUnusedReference(leaves) {
			// Another batch has used a reference of the entry, and the reference check finds that outcome. If it finds
			// none, the reference has too many lookalikes in the window, so the next signing waits until those have left it.
			e.requiredHeight = max(e.requiredHeight, outcomes.Confirmation.GetHeight()+types.Height(d.genesis.Parameters.ReferenceWindow))
			e.isDuplicate, rechecks = true, append(rechecks, e)
		} else {
			results := e.newResults()
			for index := range results {
				results[index] = d.newResult(outcomes, offset+index)
				results[index].IsRepeat = (!isOwnBatch && e.isRepeat(index, &results[index])) || (result.claimsRepeat && e.lacksOwnSignature())
			}
			e.done(results)
			finishedRowCount += int64(len(results))
		}
		offset += len(leaves)
	}
	d.queue.commits.activeWork.Add(-work)
	d.releaseCapacity(finishedRowCount)
	return rechecks
}

func isDuplicateOutcome(leaf types.Outcome) bool {
	return leaf.Status == types.StatusDuplicateReference
}

func hasUnusedReference(leaves []types.Outcome) bool {
	for index := range leaves {
		if !leaves[index].Status.UsesReference() {
			return true
		}
	}
	return false
}

func (d *delivery) abandonStalledAttempts() {
	verifiedHeight := d.chain.getHeight()
	for _, a := range d.attempts {
		if a.overdueHeight == 0 && verifiedHeight > 0 {
			a.overdueHeight = verifiedHeight + overdueBlockCount
		}
		if a.isAbandoned() {
			continue
		}
		// An own node that delivers receipts has a queue. Avoiding it would add a check and an attestation to each batch of a busy firm.
		hasMissedBlocks := a.overdueHeight > 0 && verifiedHeight >= a.overdueHeight &&
			(!a.isAtOwnNode || !d.stalls.isDelivering(a.node, verifiedHeight) || d.stalls.isOvertaken(a, d.queue.commits.getProgress()))
		if a.stall = d.stalls.findStall(a, d.stallCount == 0, hasMissedBlocks); a.stall == noStall && d.isDelayedByLag(a) {
			a.stall = lagStall
		}
		if a.isAbandoned() {
			d.abandonAttempt(a)
		}
	}
	for d.countAbandonedAttempts() > maxAbandonedAttempts {
		d.closeAttempt(d.attempts[slices.IndexFunc(d.attempts, (*attempt).isAbandoned)])
	}
}

func (d *delivery) abandonAttempt(a *attempt) {
	switch a.stall {
	case silenceStall:
		d.pool.markSilent(a.node)
	case omissionStall:
		d.penalizeOmission(a)
		d.overdueCount++
	default:
	}
	a.upload.releaseBytes()
	d.recordLatestNode(a.node)
	d.holdingNode = nil
	d.stallCount++
	for _, batch := range a.batches {
		if batch.attempt == a {
			batch.setAttempt(nil)
			batch.failureCount++
		}
	}
}

// penalizeOmission avoids the node of a, unless it is an own node that delivers the firm's other batches. If another firm's node is late
// too with those of an overloaded firm, then the chain is the cause. The firm returns to its own nodes, because attestations would
// add to that load for as long as it stays away. See journal/bugs/slow-links-decay-under-overload.md.
func (d *delivery) penalizeOmission(a *attempt) {
	if a.isAtOwnNode {
		if !d.stalls.isDelivering(a.node, d.chain.getHeight()) {
			a.node.avoidAsEntry()
		}
		return
	}
	if a.node.avoidAsForeignEntry(); d.firm != nil && d.queue.commits.getProgress().isOverloaded() {
		for _, n := range d.firm.ownNodes {
			n.endOwnEntryPenalty()
		}
	}
}

func (d *delivery) countAbandonedAttempts() (count int) {
	for _, a := range d.attempts {
		if a.isAbandoned() {
			count++
		}
	}
	return count
}

func (d *delivery) closeAttempt(a *attempt) {
	a.cancel()
	a.upload.releaseBytes()
	d.attempts = slices.DeleteFunc(d.attempts, func(other *attempt) bool { return other == a })
}

func (d *delivery) failPendingBatches() {
	cause := d.queue.checks.addLastError(joinCause(d.ctx, d.lastErr))
	for _, batch := range d.batches {
		if !batch.isDone {
			d.markDone(batch)
			d.failEntries(StatusUnknown, cause, batch.entries...)
		}
	}
}
