package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A faulty proposer can commit its block with a quorum that lacks the next proposer. If that cost the next proposer
// its round, each faulty block would remove an honest turn. See journal/fair-schedule.md.
const (
	// lagCheckFanout is the number of peers that one lag check asks for help, beside those that await this node.
	lagCheckFanout = 3
	// recoveryStepCount is the number of steps that a proposer gets to obtain the parent: two for the parts, and one
	// each for the certificate and its own proposal.
	recoveryStepCount = 4
)

// getMaxHiddenHeights returns the number of heights that can pass unnoticed by a validator with timely links.
func (s *decisionState) getMaxHiddenHeights() types.Height {
	return types.Height((presenceLead-1)/s.view.Parameters.GetBlockInterval()) + 1 + paceBurst
}

// deferredMessage waits until this node reaches position.
type deferredMessage struct {
	peer     transport.PeerID
	position Position
	message  Message
	// arrivedAt is the monotonic time at which the message was deferred.
	arrivedAt time.Duration
	// isSenderAsked says that a lag check has asked peer since the message arrived.
	isSenderAsked bool
}

// lagRecovery holds the messages that are ahead of this node, asks for what it lacks, and helps the peers that are behind.
type lagRecovery struct {
	*environment
	timer *roundTimer

	deferred       []deferredMessage
	deferredCounts map[transport.PeerID]int
	lagCheckAt     time.Duration
	// hasReplayed says that the messages deferred until this position have been dispatched.
	hasReplayed bool
}

// deferMessage keeps a message that is slightly ahead, which is normal around a commit or a round
// change. A peer that is further ahead is reported for catch-up.
func (r *lagRecovery) deferMessage(peer transport.PeerID, position Position, message Message) {
	if position.Height > r.view.GetHeight()+1 {
		r.emitEffect(ReportPeerTip{Peer: peer, Height: position.Height - 1})
	}
	if r.deferredCounts[peer] >= maxDeferredPerPeer {
		oldest := slices.IndexFunc(r.deferred, func(entry deferredMessage) bool { return entry.peer == peer })
		r.deferred = slices.Delete(r.deferred, oldest, oldest+1)
		r.deferredCounts[peer]--
	}
	r.deferredCounts[peer]++
	r.deferred = append(r.deferred, deferredMessage{peer: peer, position: position, message: message, arrivedAt: r.getNow()})
	r.scheduleLagCheck(position)
}

func (r *lagRecovery) allowReplay() { r.hasReplayed = false }

// takeReadyMessages removes and returns, once a round, the messages whose position has been reached.
func (r *lagRecovery) takeReadyMessages() (ready []deferredMessage) {
	if r.hasReplayed {
		return nil
	}
	r.hasReplayed = true
	maps.DeleteFunc(r.deferredCounts, func(_ transport.PeerID, count int) bool { return count == 0 })
	r.deferred = slices.DeleteFunc(r.deferred, func(entry deferredMessage) bool {
		isReady := entry.position.Compare(r.getPosition()) <= 0
		if isReady {
			ready = append(ready, entry)
			r.deferredCounts[entry.peer]--
		}
		return isReady
	})
	if len(r.deferred) == 0 {
		r.lagCheckAt = never
	}
	return ready
}

// isAwaitedAt reports whether a peer at position, of a later height, waits for this node's proposal, or will if faulty
// proposers end the earlier filtered rounds at once.
func (r *lagRecovery) isAwaitedAt(position Position) bool {
	for round := range types.Round(schedule.FirstUnfilteredRound) {
		if position.Height > r.view.GetHeight() && r.selfIndex == r.view.PredictProposer(position.Height, round) {
			return true
		}
	}
	return false
}

// scheduleLagCheck follows a message that is ahead of this node.
func (r *lagRecovery) scheduleLagCheck(position Position) {
	delay := lagDelay
	if r.isAwaitedAt(position) && (r.round.proposal == nil || position.Height > r.view.GetHeight()+1) {
		delay = 0
	}
	r.lagCheckAt = min(r.lagCheckAt, r.getNow()+delay)
}

// checkLag asks peers that were ahead for what this node lacks. Each deferred message causes at most one request,
// oldest first, so a false claim neither causes lasting traffic nor hides an honest peer. A proposer asks all
// that await it, because its status also extends their timers.
func (r *lagRecovery) checkLag(now time.Duration) {
	if now < r.lagCheckAt {
		return
	}
	r.lagCheckAt = never
	var peers []transport.PeerID
	for index := range r.deferred {
		switch entry := &r.deferred[index]; {
		case entry.isSenderAsked || (r.height.isCommitting && entry.position.Height <= r.view.GetHeight()+1):
		case slices.Contains(peers, entry.peer):
			entry.isSenderAsked = true
		case len(peers) < lagCheckFanout || r.isAwaitedAt(entry.position):
			peers, entry.isSenderAsked = append(peers, entry.peer), true
		default:
			r.lagCheckAt = now + lagDelay
		}
	}
	r.sendToPeers(peers, &StatusMessage{Position: r.getPosition()})
}

func (r *lagRecovery) handleStatus(peer transport.PeerID, position Position) {
	if position.Height > r.view.GetHeight() {
		r.emitEffect(ReportPeerTip{Peer: peer, Height: position.Height - 1})
	}
	if position.Height == r.view.GetHeight() && position.Round > r.round.number {
		r.sendToPeer(peer, &StatusMessage{Position: r.getPosition()})
	}
	r.sendMissingCertificates(peer, position)
	r.assistLaggingProposer(peer, position)
}

// assistLaggingProposer gives time to the proposer of a filtered round that is at an earlier height, and sends it the parent's
// manifest if that is all it lacks.
func (r *lagRecovery) assistLaggingProposer(peer transport.PeerID, position Position) {
	if position.Height >= r.view.GetHeight() || r.round.number >= schedule.FirstUnfilteredRound || r.round.proposal != nil || peer != r.getPeer(r.round.proposer) {
		return
	}
	r.timer.allowRecovery()
	if r.height.parentManifest != nil && position.Height+1 == r.view.GetHeight() {
		r.sendToPeer(peer, &BlockResponse{Manifest: r.height.parentManifest})
	}
}
