package consensus

import (
	"maps"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// participationDelay is how long after a quorum of confirms a collector waits for the rest.
const participationDelay = 150 * time.Millisecond

// sumCollector adds the groups' sums into certificates. It also gives the coming proposers the parent's confirm certificate
// with its late signers, which they would otherwise collect from every validator.
type sumCollector struct {
	*environment
	deferred *deferredQueue
	presence *presenceTracker
	confirms *confirmCollector
	rules    *roundRules

	tallies map[tallyKey]*sumTally
	// parentConfirm is set by this node's first total of confirms, and participationAt until the second has been sent.
	parentConfirm   *types.Statement
	participationAt time.Duration
}

func (s *sumCollector) startHeight() {
	s.tallies, s.parentConfirm, s.participationAt = map[tallyKey]*sumTally{}, nil, never
}

func (s *sumCollector) startRound() {
	maps.DeleteFunc(s.tallies, func(key tallyKey, _ *sumTally) bool { return key.round+1 < s.round.number })
}

func (s *sumCollector) handleSum(peer transport.PeerID, message *GroupSumMessage) {
	statement := message.Sum.Statement
	position := Position{statement.Height, statement.Round}
	if statement.Type == types.Confirm {
		position = Position{Height: statement.Height + 1}
	}
	if position.Height > s.view.GetHeight() || (position.Height == s.view.GetHeight() && position.Round > s.round.number+1) {
		s.deferred.deferMessage(peer, position, message)
		return
	}
	sender, isValidator := s.view.Validators.FindNodeKey(peer)
	if !s.isGrouped() || !isValidator || position.Height < s.view.GetHeight() || !s.isExpected(statement) {
		return
	}
	key := tallyKey{statement.Type, statement.Round}
	if s.tallies[key] == nil {
		s.tallies[key] = &sumTally{environment: s.environment}
	}
	s.tallies[key].addSum(sender, message.Sum)
	s.certifyStatement(statement)
}

func (s *sumCollector) isExpected(statement types.Statement) bool {
	if statement.Round+1 < s.round.number {
		return false
	}
	if statement.Type == types.Confirm {
		return s.confirms.findGroupedCollection(statement) != nil
	}
	return s.isCertificateNew(statement)
}

func (s *sumCollector) certifyStatement(statement types.Statement) {
	sums, isConfirm := s.tallies[tallyKey{statement.Type, statement.Round}], statement.Type == types.Confirm
	if sums == nil || !s.isExpected(statement) || (isConfirm && s.parentConfirm != nil) {
		return
	}
	certificate := sums.buildCertificate(statement, func() { s.certifyStatement(statement) })
	if certificate == nil {
		return
	}
	s.observeVerified(s.config.Self, *certificate, s.view.Validators)
	if isConfirm {
		s.parentConfirm, s.participationAt = &statement, s.getNow()+participationDelay
		s.confirms.acceptCertificate(s.confirms.findGroupedCollection(statement), *certificate, true)
	} else {
		s.rules.applyCertificate(s.config.Self, *certificate)
	}
}

// sendParticipationEarly precedes the entry into the next height, which short blocks reach within participationDelay.
func (s *sumCollector) sendParticipationEarly() {
	if s.participationAt != never {
		s.sendParticipationIfDue(s.participationAt)
	}
}

func (s *sumCollector) sendParticipationIfDue(now time.Duration) {
	if now < s.participationAt {
		return
	}
	s.participationAt = never
	sums := s.tallies[tallyKey{statementType: types.Confirm}]
	if sums == nil {
		return
	}
	certificate := sums.buildCertificate(*s.parentConfirm, func() { s.participationAt = s.getNow() })
	if certificate == nil {
		return
	}
	proposers := types.NewBitmap(s.view.Validators.GetCount(), s.view.GetProposer(0), s.view.GetProposer(1), s.presence.predictReporter())
	for index := range proposers.GetIndexes() {
		s.sendToPeer(s.getPeer(index), &CertificateMessage{Certificate: *certificate})
	}
	s.confirms.acceptCertificate(s.confirms.findGroupedCollection(certificate.Statement), *certificate, true)
}
