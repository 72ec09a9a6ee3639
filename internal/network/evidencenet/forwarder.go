package evidencenet

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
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
	// maxForwardHistory bounds the forwards that are kept for nodes which return from a partition.
	maxForwardHistory = 4096
	// A block that is older than minCatchUpAge and than catchUpIntervals when it is committed shows
	// that the node was cut off or down.
	minCatchUpAge    = 4 * time.Second
	catchUpIntervals = 4
	// resyncInterval separates two resync requests, and is also added to the age that they ask for.
	resyncInterval = 10 * time.Second
)

// forwarder forwards the statements that differ from what their height certified. Of two single
// votes that conflict, at least one does, so it reaches the holder of the other.
type forwarder struct {
	*environment
	detector     *evidence.Detector
	queue        []*evidence.Observation
	history      []forward
	budgets      map[forwardBudgetKey]*ratelimit.Bucket
	nextResyncAt time.Duration
	sendTimer    timer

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

type forward struct {
	statement types.EvidenceStatement
	sentAt    time.Duration
	signer    transport.PeerID
	// isOfLostRound says that its height committed in another round.
	isOfLostRound bool
}

func (f *forwarder) queueDivergent(height types.Height) {
	now := f.config.Loop.GetMonotonicTime()
	for _, observation := range f.detector.TakeDivergent(height) {
		if f.chargeSigners(observation, now) {
			f.queue = append(f.queue, observation)
			f.startTimer(&f.sendTimer, f.scaleDelay(forwardDelay+time.Duration(f.random.Int64N(int64(forwardDelay)))), f.forwardQueue)
		}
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
	now, view := f.config.Loop.GetMonotonicTime(), f.getSection().GetView()
	var votes []forward
	var widespread []types.EvidenceStatement
	for _, observation := range f.queue {
		if observation.Type == types.Proposal || observation.IsQuorum() {
			widespread = append(widespread, observation.EvidenceStatement)
		} else if vote := f.newForward(observation, now); vote.signer != f.config.Self || !isLargeSet(view) {
			// The aggregators of a large set forward this node's own votes.
			votes, f.history = append(votes, vote), append(f.history, vote)
		}
	}
	f.metrics.forwardedStatements.Add(float64(len(f.queue)))
	f.queue, f.history = nil, f.history[max(0, len(f.history)-maxForwardHistory):]
	if f.forwardVotes(view, votes); len(widespread) > 0 {
		f.sendStatements(widespread, f.chooseGossipPeers(view, repeatFanout))
	}
}

func (f *forwarder) sendStatements(statements []types.EvidenceStatement, peers []transport.PeerID) {
	for chunk := range slices.Chunk(statements, maxMessageItems) {
		f.sendMessage(&Message{Forwarded: chunk}, peers...)
	}
}

// removeExpired removes the budgets that are full again, and the forwards that no resync can ask for.
func (f *forwarder) removeExpired() {
	now := f.config.Loop.GetMonotonicTime()
	maps.DeleteFunc(f.budgets, func(_ forwardBudgetKey, budget *ratelimit.Bucket) bool { return budget.GetRefillTime(now) == 0 })
	f.history = slices.DeleteFunc(f.history, func(entry forward) bool { return entry.sentAt+maxResyncAge < now })
}

func (f *forwarder) listForwards(age time.Duration) []forward {
	return slices.DeleteFunc(slices.Clone(f.history), func(entry forward) bool { return entry.sentAt+age < f.config.Loop.GetMonotonicTime() })
}

func listStatements(forwards []forward) (statements []types.EvidenceStatement) {
	for _, entry := range forwards {
		statements = append(statements, entry.statement)
	}
	return statements
}

// checkCatchUp repairs what a partition or a restart dropped, in both directions, when the node
// commits a block long after its time. A wrong clock causes only needless requests.
func (s *Service) checkCatchUp(view *schedule.View, blockTime types.Time) {
	now, wallTime := s.config.Loop.GetMonotonicTime(), s.config.Loop.GetWallTime()
	age := time.Duration(min(max(wallTime, blockTime)-blockTime, types.Time(maxResyncAge.Milliseconds()))) * time.Millisecond
	if age < max(minCatchUpAge, catchUpIntervals*view.Parameters.GetBlockInterval()) || now < s.forwarder.nextResyncAt {
		return
	}
	s.forwarder.nextResyncAt, age = now+resyncInterval, min(age+resyncInterval, maxResyncAge)
	// The delay lets the links to all peers come back.
	s.config.Loop.PostAfter(2*forwardDelay, func() {
		view := s.getSection().GetView()
		s.sendMessage(&Message{ResyncAge: age}, s.listResyncPeers(view)...)
		s.forwarder.forwardVotes(view, s.forwarder.listForwards(age))
		s.gossip.unannounced = s.listPoolEntries()
		s.announceNewEvidence()
	})
}

func (s *Service) handleResync(peer transport.PeerID, age time.Duration) {
	for chunk := range slices.Chunk(listStatements(s.forwarder.listForwards(age)), maxMessageItems) {
		s.sendReply(&Message{Forwarded: chunk}, peer)
	}
	if entries := s.listPoolEntries(); len(entries) > 0 {
		s.sendReply(&Message{Announced: s.summarizeEntries(s.sampleEntries(entries))}, peer)
	}
}
