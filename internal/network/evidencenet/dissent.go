package evidencenet

import (
	"math"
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
	// dissentDelay and a random extra of up to the same length batch and spread the forwards that a
	// lost round causes.
	dissentDelay = 500 * time.Millisecond
	// Each signer has a budget of forwards, because a faulty one can dissent without any offense.
	forwardCost  = 4 * time.Second
	forwardBurst = 64
	// maxForwardHistory bounds the forwards that are kept for nodes which return from a partition.
	maxForwardHistory = 4096
	// A block that is older than minCatchUpAge and than catchUpIntervals when it is committed shows
	// that the node was cut off or down.
	minCatchUpAge    = 4 * time.Second
	catchUpIntervals = 4
	// resyncInterval separates two resync requests, and is also added to the age that they ask for.
	resyncInterval = 10 * time.Second
)

// dissentState forwards the statements that differ from what their height certified. Of two single
// votes that conflict, at least one does, so it reaches the holder of the other.
type dissentState struct {
	queue        []*evidence.Observation
	history      []forward
	budgets      map[crypto.BLSPublicKey]*ratelimit.Bucket
	nextResyncAt time.Duration
	sendTimer    timer
}

type forward struct {
	statement types.EvidenceStatement
	sentAt    time.Duration
}

func (s *Service) queueDissent(height types.Height) {
	now := s.config.Loop.GetMonotonicTime()
	for _, observation := range s.detector.TakeDissent(height) {
		if s.dissent.chargeSigners(observation, now) {
			s.dissent.queue = append(s.dissent.queue, observation)
			s.startTimer(&s.dissent.sendTimer, dissentDelay+time.Duration(s.random.Int64N(int64(dissentDelay))), s.forwardDissent)
		}
	}
}

// chargeSigners reports whether a signer of observation has a forward left.
func (d *dissentState) chargeSigners(observation *evidence.Observation, now time.Duration) (isCovered bool) {
	if d.budgets == nil {
		d.budgets = map[crypto.BLSPublicKey]*ratelimit.Bucket{}
	}
	for index := range observation.Signers.GetIndexes() {
		key := observation.Validators.GetValidator(index).PublicKey
		if d.budgets[key] == nil {
			d.budgets[key] = new(ratelimit.Bucket)
		}
		if d.budgets[key].GetRefillTime(now) < forwardBurst*forwardCost {
			d.budgets[key].Spend(now, forwardCost)
			isCovered = true
		}
	}
	return isCovered
}

// forwardDissent sends votes to every validator, because only a few collectors hold a counterpart.
// Consensus sends proposals and certificates to everyone, so a few random peers suffice for those.
func (s *Service) forwardDissent() {
	now, view := s.config.Loop.GetMonotonicTime(), s.getSection().GetView()
	var votes, widespread []types.EvidenceStatement
	for _, observation := range s.dissent.queue {
		if observation.Type == types.Proposal || observation.IsQuorum() {
			widespread = append(widespread, observation.EvidenceStatement)
		} else {
			votes = append(votes, observation.EvidenceStatement)
			s.dissent.history = append(s.dissent.history, forward{statement: observation.EvidenceStatement, sentAt: now})
		}
	}
	s.metrics.forwardedStatements.Add(float64(len(s.dissent.queue)))
	s.dissent.queue, s.dissent.history = nil, s.dissent.history[max(0, len(s.dissent.history)-maxForwardHistory):]
	s.sendDissent(view, votes, math.MaxInt)
	s.sendDissent(view, widespread, repeatFanout)
}

func (s *Service) sendDissent(view *schedule.View, statements []types.EvidenceStatement, peerCount int) {
	for chunk := range slices.Chunk(statements, maxMessageItems) {
		s.sendMessage(&Message{Dissent: chunk}, s.choosePeers(view, peerCount)...)
	}
}

func (s *Service) listForwards(age time.Duration) (statements []types.EvidenceStatement) {
	for _, entry := range s.dissent.history {
		if entry.sentAt+age >= s.config.Loop.GetMonotonicTime() {
			statements = append(statements, entry.statement)
		}
	}
	return statements
}

// checkCatchUp repairs what a partition or a restart dropped, in both directions, when the node
// commits a block long after its time. A wrong clock causes only needless requests.
func (s *Service) checkCatchUp(view *schedule.View, blockTime types.Time) {
	now, wallTime := s.config.Loop.GetMonotonicTime(), s.config.Loop.GetWallTime()
	age := time.Duration(min(max(wallTime, blockTime)-blockTime, types.Time(maxResyncAge.Milliseconds()))) * time.Millisecond
	if age < max(minCatchUpAge, catchUpIntervals*view.Parameters.GetBlockInterval()) || now < s.dissent.nextResyncAt {
		return
	}
	s.dissent.nextResyncAt, age = now+resyncInterval, min(age+resyncInterval, maxResyncAge)
	// The delay lets the links to all peers come back.
	s.config.Loop.PostAfter(2*dissentDelay, func() {
		view := s.getSection().GetView()
		s.sendMessage(&Message{ResyncAge: age}, s.choosePeers(view, math.MaxInt)...)
		s.sendDissent(view, s.listForwards(age), math.MaxInt)
		s.gossip.unannounced = s.listPoolEntries()
		s.announceNewEvidence()
	})
}

func (s *Service) handleResync(peer transport.PeerID, age time.Duration) {
	for chunk := range slices.Chunk(s.listForwards(age), maxMessageItems) {
		s.sendReply(&Message{Dissent: chunk}, peer)
	}
	if entries := s.listPoolEntries(); len(entries) > 0 {
		s.sendReply(&Message{Announced: s.summarizeEntries(s.sampleEntries(entries))}, peer)
	}
}
