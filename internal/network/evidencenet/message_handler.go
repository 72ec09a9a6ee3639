package evidencenet

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
)

// HandleMessage takes a message of the evidence channel. One over the peer's budget is dropped unread.
func (s *Service) HandleMessage(peer transport.PeerID, payload []byte) {
	const messageCostBytes = 256
	s.metrics.receivedBytes.Add(float64(len(payload)))
	if !s.chargeBytes(peer, messageCostBytes+len(payload)) || !s.config.Loop.TryPost(func() { s.processMessage(peer, payload) }) {
		s.metrics.droppedMessages.Inc()
	}
}

func (s *Service) processMessage(peer transport.PeerID, payload []byte) {
	if !s.chargeBytes(peer, 0) {
		s.metrics.droppedMessages.Inc()
		return
	}
	message, err := DecodeMessage(payload)
	if err != nil {
		s.mutePeer(peer, err)
		return
	}
	section := s.getSection()
	s.gossip.handleAnnouncements(peer, message.Announced)
	s.gossip.handleRequests(peer, message.Requested)
	for index := range message.Evidence {
		s.claims.handleEvidence(section, peer, &message.Evidence[index])
	}
	s.handlePreview(section.GetView(), peer, message.Preview)
	for _, statement := range message.Forwarded {
		s.votes.enqueueObservation(section, &evidence.Observation{EvidenceStatement: statement, Source: peer, IsRelayed: true})
	}
	if message.ResyncAge > 0 {
		s.gossip.handleResync(peer, message.ResyncAge)
	}
	if len(message.Evidence)+len(message.Preview)+len(message.Forwarded) > 0 {
		s.startTimer(&s.scheduler.nextRun, 0, s.runScheduler)
	}
}
