package evidencenet

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// announceDelay batches new evidence into one sync and one message for each peer.
	announceDelay = 25 * time.Millisecond
	// announceFanout reaches 99.5% of the honest nodes in one wave if a third of the nodes is silent.
	announceFanout = 8
	// While evidence is pending, it is announced again to a few random peers. An empty pool sends nothing.
	repeatInterval = time.Second
	repeatFanout   = 3
	// requestTimeout is how long a second announcer of the same identities waits to be asked too.
	// Every announcer is asked in the end, so a silent one suppresses nothing.
	requestTimeout = 500 * time.Millisecond
	// maxDelayedRequests bounds the announcements of one peer that wait for requestTimeout.
	maxDelayedRequests = 512
	// pushAge is the number of heights after which evidence is sent to proposers without a request.
	pushAge = evidence.InclusionDelay - 2
)

type gossipState struct {
	unannounced []*evidence.PoolEntry
	// requested holds the encoded summaries that were requested since requestTimer started.
	requested    map[string]bool
	delayed      map[transport.PeerID][]evidence.Summary
	delayedPeers []transport.PeerID

	announceTimer, repeatTimer, requestTimer timer
}

// HandleMessage takes a message of the evidence channel. One over the peer's budget is dropped unread.
func (s *Service) HandleMessage(peer transport.PeerID, payload []byte) {
	const messageCostBytes = 256
	s.metrics.receivedBytes.Add(float64(len(payload)))
	if !s.chargeBytes(peer, messageCostBytes+len(payload)) || !s.config.Loop.TryPost(func() { s.processMessage(peer, payload) }) {
		s.metrics.droppedMessages.Inc()
	}
}

func (s *Service) mutePeer(peer transport.PeerID, cause error) {
	s.intake.mutePeer(peer, s.config.Loop.GetMonotonicTime())
	s.metrics.mutedPeers.Inc()
	s.logger.Info("peer sent an invalid evidence message", "peer", peer, "error", cause, "mute_duration", muteDuration)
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
	s.handleAnnouncements(peer, message.Announced)
	s.handleRequests(peer, message.Requested)
	for index := range message.Evidence {
		s.handleEvidence(section, peer, &message.Evidence[index])
	}
	s.handlePreview(section.GetView(), peer, message.Preview)
	// A follower has no link to other followers, so its forwards are forwarded again.
	isRelayed := isValidator(section.GetView(), peer)
	for _, statement := range message.Forwarded {
		observation := &evidence.Observation{EvidenceStatement: statement, Source: peer, IsRelayed: isRelayed}
		s.floods.addObservation(observation, s.config.Loop.GetMonotonicTime())
		s.votes.enqueueObservation(section, observation)
	}
	if message.ResyncAge > 0 {
		s.handleResync(peer, message.ResyncAge)
	}
	if len(message.Evidence)+len(message.Preview)+len(message.Forwarded) > 0 {
		s.startTimer(&s.scheduler.nextRun, 0, s.runScheduler)
	}
}

// handleEvidence queues evidence that claims a new identity. Evidence that is stale, or that names a
// set which this node does not know yet, is dropped without a penalty.
func (s *Service) handleEvidence(section *evidence.Section, peer transport.PeerID, received *types.Evidence) {
	if !s.chargeBytes(peer, identityCostBytes*min(received.First.Signers.GetCount(), received.Second.Signers.GetCount())) {
		return
	}
	if s.findNewClaim(section, received) != nil {
		s.enqueueClaim(section.GetView(), peer, received)
	}
}

// forEachSummary calls visit, under the mutex, with the identities of each summary that peer can pay for.
func (s *Service) forEachSummary(peer transport.PeerID, summaries []evidence.Summary, visit func(*evidence.Pool, *evidence.Section, evidence.Summary, []types.Offense)) {
	for _, summary := range summaries {
		if !s.chargeBytes(peer, identityCostBytes*summary.Culprits.GetCount()) {
			return
		}
		s.withPool(func(pool *evidence.Pool, section *evidence.Section) {
			visit(pool, section, summary, section.ExpandSummary(&summary))
		})
	}
}

func (s *Service) selectMissing(peer transport.PeerID, summaries []evidence.Summary) (missing []evidence.Summary) {
	s.forEachSummary(peer, summaries, func(pool *evidence.Pool, section *evidence.Section, summary evidence.Summary, identities []types.Offense) {
		if pool.IsAnyNew(section, identities) {
			missing = append(missing, summary)
		}
	})
	return missing
}

func (s *Service) handleAnnouncements(peer transport.PeerID, summaries []evidence.Summary) {
	gossip := &s.gossip
	var requests []evidence.Summary
	for _, summary := range s.selectMissing(peer, summaries) {
		if gossip.requested == nil {
			gossip.requested, gossip.delayed = map[string]bool{}, map[transport.PeerID][]evidence.Summary{}
			s.startTimer(&gossip.requestTimer, s.scaleDelay(requestTimeout), s.sendDelayedRequests)
		}
		if key := string(summary.AppendTo(nil)); !gossip.requested[key] {
			gossip.requested[key], requests = true, append(requests, summary)
		} else if len(gossip.delayed[peer]) < maxDelayedRequests {
			if len(gossip.delayed[peer]) == 0 {
				gossip.delayedPeers = append(gossip.delayedPeers, peer)
			}
			gossip.delayed[peer] = append(gossip.delayed[peer], summary)
		}
	}
	s.sendRequests(peer, requests)
}

func (s *Service) sendDelayedRequests() {
	for _, peer := range s.gossip.delayedPeers {
		s.sendRequests(peer, s.selectMissing(peer, s.gossip.delayed[peer]))
	}
	s.gossip.requested, s.gossip.delayed, s.gossip.delayedPeers = nil, nil, nil
}

func (s *Service) sendRequests(peer transport.PeerID, summaries []evidence.Summary) {
	for chunk := range slices.Chunk(summaries, maxMessageItems) {
		s.sendMessage(&Message{Requested: chunk}, peer)
	}
}

func (s *Service) handleRequests(peer transport.PeerID, summaries []evidence.Summary) {
	var list []types.Evidence
	isListed := map[*evidence.PoolEntry]bool{}
	s.forEachSummary(peer, summaries, func(pool *evidence.Pool, _ *evidence.Section, _ evidence.Summary, identities []types.Offense) {
		for _, identity := range identities {
			if entry := pool.FindEntry(identity); entry != nil && !isListed[entry] {
				list, isListed[entry] = append(list, entry.Claim.Evidence), true
			}
		}
	})
	for chunk := range slices.Chunk(list, maxMessageItems) {
		s.sendReply(&Message{Evidence: chunk}, peer)
	}
}

func appendValidators(peers []transport.PeerID, view *schedule.View, indexes ...int) []transport.PeerID {
	for _, index := range indexes {
		if peer := view.Validators.GetValidator(index).NodeKey; !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (s *Service) scheduleAnnouncement() {
	s.startTimer(&s.gossip.announceTimer, announceDelay, s.announceNewEvidence)
}

// announceNewEvidence syncs the pending log, and then tells random peers and the next proposers.
func (s *Service) announceNewEvidence() {
	if len(s.gossip.unannounced) == 0 {
		return
	}
	s.reportDiskError("sync pending evidence", s.pending.sync())
	view := s.getSection().GetView()
	peers := s.chooseGossipPeers(view, announceFanout)
	if !isLargeSet(view) {
		peers = appendValidators(peers, view, view.GetProposer(0), view.PredictNextProposer(0))
	}
	for chunk := range slices.Chunk(s.summarizeEntries(s.gossip.unannounced), maxMessageItems) {
		s.sendMessage(&Message{Announced: chunk}, peers...)
	}
	s.gossip.unannounced = nil
	s.startTimer(&s.gossip.repeatTimer, s.scaleDelay(repeatInterval), s.repeatAnnouncements)
}

func (s *Service) summarizeEntries(entries []*evidence.PoolEntry) (summaries []evidence.Summary) {
	s.withPool(func(*evidence.Pool, *evidence.Section) {
		for _, entry := range entries {
			if len(entry.Identities) > 0 {
				summaries = append(summaries, entry.Summarize())
			}
		}
	})
	return summaries
}

// sampleEntries returns all of entries that fit one message, or else a random choice of them.
func (s *Service) sampleEntries(entries []*evidence.PoolEntry) []*evidence.PoolEntry {
	s.random.Shuffle(len(entries), func(left, right int) { entries[left], entries[right] = entries[right], entries[left] })
	return entries[:min(len(entries), maxMessageItems)]
}

func (s *Service) repeatAnnouncements() {
	entries := s.listPoolEntries()
	if len(entries) == 0 {
		return
	}
	s.sendMessage(&Message{Announced: s.summarizeEntries(s.sampleEntries(entries))}, s.choosePeers(s.getSection().GetView(), repeatFanout)...)
	s.startTimer(&s.gossip.repeatTimer, s.scaleDelay(repeatInterval), s.repeatAnnouncements)
}

// pushOverdue sends the admissible evidence that the inclusion rule enforces, or soon will, to the
// proposers of rounds.
func (s *Service) pushOverdue(view *schedule.View, rounds ...types.Round) {
	var overdue []*evidence.PoolEntry
	s.withPool(func(pool *evidence.Pool, section *evidence.Section) {
		isAdmissible := func(identity types.Offense) bool { return section.CheckIdentity(identity) == nil }
		for _, entry := range pool.GetEntries() {
			if entry.GetHeldHeightCount(view.GetHeight()) >= pushAge && slices.ContainsFunc(entry.Identities, isAdmissible) {
				overdue = append(overdue, entry)
			}
		}
	})
	if len(overdue) == 0 || !s.shouldPush(view, overdue[0].GetHeldHeightCount(view.GetHeight())-pushAge) {
		return
	}
	message := new(Message)
	for _, entry := range s.sampleEntries(overdue) {
		message.Evidence = append(message.Evidence, entry.Claim.Evidence)
	}
	var proposers []transport.PeerID
	for _, round := range rounds {
		proposers = appendValidators(proposers, view, view.GetProposer(round))
	}
	s.sendMessage(message, proposers...)
}
