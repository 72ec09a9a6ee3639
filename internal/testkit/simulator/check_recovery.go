package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// recoveryTimeout bounds each stage of the recovery. The adversary is still active, and can waste
// several consecutive rounds whose timeouts have grown during the faults.
const recoveryTimeout = 90 * time.Second

// resumptionTimeout bounds the time from healing to the first commit. It is typically under 5 s, but
// a late round whose block died with its proposer waits out a decision timeout of 8 s first.
const resumptionTimeout = 20 * time.Second

// Runs that exceed resumptionTarget are counted, and do not fail.
const (
	resumptionTarget        = 5 * time.Second
	slowResumptionCountName = "run without a faulty validator whose commits resumed after more than 5 s"
)

// waitUntil fails the run unless isDone holds within timeout, and reports whether the run goes on.
func (c *cluster) waitUntil(timeout time.Duration, description string, isDone func() bool) bool {
	if !c.runUntil(timeout, isDone) {
		c.fail("not within %v: %s%s", timeout, description, c.describeNodes())
	}
	return c.violation == nil
}

// pollUntil is waitUntil for a condition that is costly, or that makes a client's request.
func (c *cluster) pollUntil(timeout time.Duration, description string, isDone func() bool) bool {
	const pollInterval = 250 * time.Millisecond
	for deadline := c.GetTime() + timeout; c.violation == nil && !isDone(); c.runFor(pollInterval) {
		if c.GetTime() >= deadline {
			c.fail("not within %v: %s%s", timeout, description, c.describeNodes())
		}
	}
	return c.violation == nil
}

func areAllNodes(nodes []*node, predicate func(*node) bool) bool {
	return !slices.ContainsFunc(nodes, func(candidate *node) bool { return !predicate(candidate) })
}

// checkRecovery requires of a healed cluster that every honest node commits and recovers, that a
// transfer is acknowledged, that a read completes, and that every node holds the whole history.
func (c *cluster) checkRecovery() {
	honest, height := c.getHonestNodes(), c.commits.tip+1
	// With every validator honest, the time to the first commit depends on no adversary.
	if c.faultyKeys == 0 && !c.checkCommitsResume(height) {
		return
	}
	if !c.waitUntil(recoveryTimeout, "every honest node recovers and commits a new height", func() bool {
		return areAllNodes(honest, func(candidate *node) bool { return candidate.status.IsRecovered && candidate.getTip() >= height })
	}) {
		return
	}
	entry, hasRead := drawElement(c.Scheduler, honest...), false
	pending, seenHeight := c.listPendingOffenses(), c.commits.tip
	c.workload.readCurrentHeight(entry, func() { hasRead = true })
	if c.checkOffensesCommit(pending, seenHeight) && c.checkTransferIsAcknowledged(entry) &&
		c.waitUntil(recoveryTimeout, "a read completes", func() bool { return hasRead }) && c.checkHistoryIsComplete(honest) {
		c.workload.checkLedger(entry)
	}
}

func (c *cluster) checkCommitsResume(height types.Height) bool {
	healTime := c.GetTime()
	hasResumed := c.waitUntil(resumptionTimeout, "commits resume", func() bool { return c.commits.tip >= height })
	c.counts["run without a faulty validator"]++
	if c.GetTime()-healTime > resumptionTarget {
		c.counts[slowResumptionCountName]++
	}
	return hasResumed
}

func (c *cluster) checkTransferIsAcknowledged(entry *node) bool {
	var batch *types.Bundle
	var position types.Position
	var signingProtocol types.ProtocolVersion
	return c.pollUntil(recoveryTimeout, "a transfer is acknowledged", func() bool {
		if batch != nil && position.Height == 0 {
			position, _ = entry.replica.State.FindBatch(batch.Batches[0].ID)
		}
		if position.Height != 0 {
			entry.replica.RequestConfirm(position.Height)
			confirm, _ := entry.replica.Store.ReadConfirm(position.Height)
			return confirm != nil
		}
		// Faulty proposers can outlast a short window, and the upgrade to protocol 3 ends one; the client then signs again.
		view := entry.replica.State.GetView()
		hasCrossedUpgrade := signingProtocol < types.Protocol3 && view.Protocol >= types.Protocol3
		if batch == nil || c.hasVoidAttestations(batch, view) || !batch.Batches[0].IsInWindow(view.GetHeight(), view.Parameters.ReferenceWindow) ||
			(hasCrossedUpgrade && errors.Is(entry.replica.State.CheckBundle(batch), chain.ErrBatchExpired)) {
			batch, signingProtocol = c.workload.newBatch(entry.getTip()), view.Protocol
			if entry.replica.Mempool.SubmitBundle(batch) != nil {
				batch = nil
			}
		}
		return false
	})
}

func (c *cluster) checkHistoryIsComplete(honest []*node) bool {
	return c.pollUntil(recoveryTimeout, "every honest node holds every block", func() bool {
		return areAllNodes(honest, func(holder *node) bool {
			return len(holder.replica.Store.GetMissingHeights()) == 0 && (!holder.wasEverDamaged || canReadHistory(holder.replica.Store))
		})
	})
}

// canReadHistory reads every block, which is how a store finds damage in old segments.
func canReadHistory(log *store.Store) bool {
	isComplete := true
	for height := range log.GetTip() {
		_, err := log.ReadCommitted(height + 1)
		isComplete = isComplete && err == nil
	}
	return isComplete
}
