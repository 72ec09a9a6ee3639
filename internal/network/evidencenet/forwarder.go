package evidencenet

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// forwardDelay and a random extra of up to the same length batch and spread the forwards that a
	// lost round causes.
	forwardDelay = 500 * time.Millisecond
	// Each signer has a budget of forwards, because a faulty one can diverge without any offense.
	forwardCost  = 4 * time.Second
	forwardBurst = 64
	// recentHeightCount is the number of committed heights whose forwards older ones cannot crowd out.
	recentHeightCount = 16
)

// forwarder forwards the statements that differ from what their height certified. Of two single
// votes that conflict, at least one does, so it reaches the holder of the other.
type forwarder struct {
	*environment
	detector *evidence.Detector
	// votes and widespread wait for sendTimer. history has votes already.
	votes      []forward
	widespread []types.EvidenceStatement
	history    *forwardLog
	budgets    map[forwardBudgetKey]*ratelimit.Bucket
	sendTimer  timer

	// The remaining fields are for a large set.
	commitRounds map[types.Height]types.Round
	sweeps       []sweep
	sweepIndex   int
	sweepTimer   timer
}

// forwardBudgetKey gives each signer a second budget for old heights and high rounds, so that statements
// which no round needs do not use up the forwards of a real equivocation.
type forwardBudgetKey struct {
	signer    crypto.BLSPublicKey
	isSurplus bool
}

func (f *forwarder) queueDivergent(height types.Height) {
	now := f.config.Loop.GetMonotonicTime()
	for _, observation := range f.detector.TakeDivergent(height) {
		if !f.chargeSigners(observation, now) {
			continue
		}
		if observation.Type == types.Proposal || observation.IsQuorum() {
			f.widespread = append(f.widespread, observation.EvidenceStatement)
		} else if vote := f.newForward(observation); vote.signer != f.config.Self || !isLargeSet(f.getSection().GetView()) {
			// The aggregators of a large set forward this node's own votes.
			f.votes = append(f.votes, vote)
			f.history.add(vote)
			f.reportDiskError("write forwards", f.history.log.flush())
		}
		f.startTimer(&f.sendTimer, f.scaleDelay(forwardDelay+time.Duration(f.random.Int64N(int64(forwardDelay)))), f.forwardQueue)
	}
}

// chargeSigners reports whether a signer of observation has a forward left.
func (f *forwarder) chargeSigners(observation *evidence.Observation, now time.Duration) (isCovered bool) {
	isSurplus := f.detector.IsHighRound(observation) || !f.detector.IsFuture(observation.Height+recentHeightCount)
	for index := range observation.Signers.GetIndexes() {
		key := forwardBudgetKey{signer: observation.Validators.GetValidator(index).PublicKey, isSurplus: isSurplus}
		if f.budgets[key] == nil {
			f.budgets[key] = new(ratelimit.Bucket)
		}
		if f.budgets[key].GetRefillTime(now) < forwardBurst*forwardCost {
			f.budgets[key].Spend(now, forwardCost)
			isCovered = true
		}
	}
	return isCovered
}

// forwardQueue sends votes to every validator, because only a few collectors hold a counterpart.
// Consensus sends proposals and certificates to everyone, so a few random peers suffice for those.
func (f *forwarder) forwardQueue() {
	view := f.getSection().GetView()
	f.metrics.forwardedStatements.Add(float64(len(f.votes) + len(f.widespread)))
	if f.forwardVotes(view, f.votes); len(f.widespread) > 0 {
		f.sendStatements(f.widespread, f.chooseGossipPeers(view, repeatFanout))
	}
	f.votes, f.widespread = nil, nil
}

func (f *forwarder) sendStatements(statements []types.EvidenceStatement, peers []transport.PeerID) {
	for chunk := range slices.Chunk(statements, maxMessageItems) {
		f.sendMessage(&Message{Forwarded: chunk}, peers...)
	}
}

// removeExpired removes the budgets that are full again, and the expired forwards.
func (f *forwarder) removeExpired(section *evidence.Section) {
	now := f.config.Loop.GetMonotonicTime()
	maps.DeleteFunc(f.budgets, func(_ forwardBudgetKey, budget *ratelimit.Bucket) bool { return budget.GetRefillTime(now) == 0 })
	f.history.removeExpired(section, f.config.Loop.GetWallTime())
}

func listStatements(forwards []forward) (statements []types.EvidenceStatement) {
	for _, entry := range forwards {
		statements = append(statements, entry.statement)
	}
	return statements
}
