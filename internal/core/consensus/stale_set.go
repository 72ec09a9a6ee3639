package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The fence asks the validators of this node's own state. Restored validators that are within the fault budget now can
// have been a quorum of that set, and only the current validators can tell them. See journal/bugs/old-backup-signs-again.md.
const (
	// The discovery period is 1/discoveryPeriodDivisor of the tip's age, and at most maxDiscoveryPeriod.
	discoveryPeriodDivisor = 4
	maxDiscoveryPeriod     = 3 * time.Second
	// maxLoneDiscoveryPeriod applies to a validator that is a quorum by itself, where one restored backup is enough for a fork.
	maxLoneDiscoveryPeriod = 6 * time.Second
)

// getDiscoveryPeriod returns how long after the start the fence waits for validators of a later set to dial this node and
// prove that set. It is 0 if the tip is too recent for its epoch to have ended.
func (f *restartFence) getDiscoveryPeriod() time.Duration {
	parameters, height := &f.view.Parameters, f.view.GetHeight()
	remainingHeights := parameters.EpochLength.GetLastHeight(parameters.EpochLength.GetEpoch(height)) - height + 1
	limit := maxDiscoveryPeriod
	if f.view.Validators.IsQuorum(f.getOwnPower()) {
		limit = maxLoneDiscoveryPeriod
	}
	now, tipTime := f.config.Clock.GetWallTime(), f.view.Context.ParentTime
	if now+types.Time(parameters.MaxClockDriftMs) < tipTime {
		// The clock is wrong, so the age is unknown.
		return limit
	}
	ageMs := max(now, tipTime) - tipTime
	if uint64(ageMs)/parameters.BlockIntervalMs*paceRatePercent/100+paceBurst < uint64(remainingHeights) {
		return 0
	}
	return time.Duration(min(int64(ageMs/discoveryPeriodDivisor), limit.Milliseconds())) * time.Millisecond
}

// checkProvenHeight reports whether the proofs of later heights allow a fence here. It records the first such height, because
// a node that trails the chain never reaches a rising one. A later proof counts only if it shows another validator set.
//
// A node without a record has no minHeight, because it needs a commit above its fence, which a stalled chain never supplies.
// It does not count itself, so a quorum of other validators of the latest set has bounded what it signed before its start.
func (f *restartFence) checkProvenHeight() bool {
	if f.minHeight == 0 && f.guard.record != nil {
		f.minHeight = f.config.GetProvenHeight()
	}
	return !f.guard.isProvenBehind() ||
		(f.view.GetHeight() >= f.minHeight && f.config.GetLatestValidators().GetHash() == f.view.GetValidatorsOfNextHeight().GetHash())
}

// detectRollback looks for the own precommit above the record of the start. An intact disk never has one, because a position
// is synced before any vote in it. A new record proves nothing: the operator has recreated it for a key that signed before.
func (f *restartFence) detectRollback(view *schedule.View, parentCommit *types.SignedStatement) {
	record, length := f.config.Record, view.Parameters.EpochLength
	if f.guard.phase != phaseAsking || parentCommit == nil || record == nil || record.ContextHash == (types.Hash{}) || parentCommit.Height <= record.Position.Height {
		return
	}
	index := -1
	if parentCommit.Height == f.view.GetHeight() {
		index = f.selfIndex
	} else if length.GetEpoch(parentCommit.Height) == length.GetEpoch(view.GetHeight()) {
		// State sync has skipped heights.
		index = f.findSelf(view.Validators)
	}
	if index >= 0 && parentCommit.Signers.Contains(index) {
		f.isRollbackProven = true
	}
}

// isAwaitingRollbackAnswers reports whether a rolled-back validator has caught up to another set, in which it is in every quorum,
// and otherPower, which has answered, is under two thirds of the rest. Two quorums of that set can share this validator only.
// It cannot wait for a quorum without itself: if the set is current, none exists. See journal/bugs/backup-forks-in-intermediate-epoch.md.
func (f *restartFence) isAwaitingRollbackAnswers(validators *types.ValidatorSet, ownPower, otherPower types.Power) bool {
	remainingPower := validators.GetTotalPower() - ownPower
	return f.isRollbackProven && validators.GetHash() != f.startValidatorsHash &&
		!validators.IsQuorum(remainingPower) && 3*otherPower < 2*remainingPower
}
