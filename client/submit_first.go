package client

import (
	"context"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ownCheckHistory predicts whether an own node will find a firm's next references unused. While it does, rows are signed
// without a check, and their submission to an own node is the check. See journal/submit-first.md.
type ownCheckHistory struct {
	// missTime is the start of the latest request in which an own node found no use. failureTime is when one last found
	// a use, or left a batch unchecked.
	missTime, failureTime latestTime
}

func (h *ownCheckHistory) recordFailure() { h.failureTime.advanceTo(time.Now()) }

// canSubmitFirst reports whether the rows of f may be signed for the verified height without a check. A recent miss also
// shows that this height is recent.
func (c *Client) canSubmitFirst(f *firm) bool {
	missTime, latest := f.ownChecks.missTime.getTime(), c.chain.getBlock(c.chain.getHeight())
	return missTime.After(f.ownChecks.failureTime.getTime()) &&
		time.Since(missTime) < time.Duration(c.getHeightSlack())*c.genesis.Parameters.GetBlockInterval()/2 &&
		latest != nil && latest.isOfProtocol4() && latest.GetHeight() >= c.chain.saved.getHeight() && len(c.listOwnNodes(f, nil, true)) > 0
}

// isCheckableByOwnNode reports whether a miss in the index of the entry's first firm is all that its first signing needs.
// A reference that looks damaged is never signed before its lookup, because attesters do not refuse it.
func (e *entry) isCheckableByOwnNode() bool {
	if e.requiredHeight > 0 || (e.joint != nil && (e.isCosigned() || e.joint.body.Kind != types.GroupBatch || len(e.joint.body.Signers) > 1)) {
		return false
	}
	return !e.hasUsedReference() && e.checkReferenceDamage() == nil
}

// startEntries signs those of entries that can be submitted first, and checks the others.
func (j *job) startEntries(entries []*entry) {
	decisions, checkedFirst := map[*firm]bool{}, []*entry(nil)
	submittedFirst := slices.DeleteFunc(entries, func(e *entry) bool {
		f := e.rows[0].firm
		isAllowed, isKnown := decisions[f]
		if !isKnown {
			isAllowed = f != nil && j.canSubmitFirst(f)
			decisions[f] = isAllowed
		}
		if e.recordEarlierUses(); isAllowed && e.isCheckableByOwnNode() {
			return false
		}
		checkedFirst = append(checkedFirst, e)
		return true
	})
	if len(submittedFirst) > 0 {
		j.steps.Go(func() { j.signAndDeliver(submittedFirst, j.chain.getHeight(), awaitsCheck) })
	}
	j.checkEntries(checkedFirst)
}

// lateCheck is the reference check of signed batches that no own node has checked.
type lateCheck struct {
	batches []*outgoingBatch
	answer  *indexAnswer
	err     error
}

// startLateCheck checks batches before another firm gets them. Their earlier attempts stay open meanwhile.
func (d *delivery) startLateCheck(ctx context.Context, batches []*outgoingBatch) {
	d.firm.ownChecks.recordFailure()
	var transfers []types.Transfer
	for _, batch := range batches {
		batch.check = isInLateCheck
		for _, e := range batch.entries {
			for index := range e.rows {
				transfers = append(transfers, e.rows[index].transfer)
			}
		}
	}
	go func() {
		answer, err := d.firm.checks.fetchAnswer(ctx, d.lifetime, transfers, d.checked.height)
		select {
		case d.lateChecks <- lateCheck{batches: batches, answer: answer, err: err}:
		case <-ctx.Done():
		}
	}()
}

// handleLateCheck releases the batches whose references are all unused. The rows of the others start again with a check.
func (d *delivery) handleLateCheck(check lateCheck) {
	offset := 0
	for _, batch := range check.batches {
		isUnused := false
		if check.err == nil {
			answer := check.answer.getRange(offset, batch.rowCount)
			isUnused = !slices.ContainsFunc(answer.firstUses, isUsedPosition) && !slices.Contains(answer.isUndecided, true)
		}
		switch offset += batch.rowCount; {
		case batch.isDone || batch.check != isInLateCheck:
		case isUnused:
			batch.check = isChecked
			for _, e := range batch.entries {
				e.coveredHeight = check.answer.coveredHeight
			}
		default:
			d.replaceBatch(batch)
		}
	}
}

// recordOwnCheck applies the statement of the own node of a that it has found the references of batches unused.
func (d *delivery) recordOwnCheck(a *attempt, batches []*outgoingBatch) {
	for _, batch := range batches {
		if batch.check.isPending() {
			batch.check = isCheckedByOwnNode
			d.firm.ownChecks.missTime.advanceTo(a.sendTime)
		}
	}
}
