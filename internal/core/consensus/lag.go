package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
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

// getMaxExcusedLag returns the number of heights that faulty proposers can pass without a validator's notice.
func (s *protocolState) getMaxExcusedLag() types.Height { return s.getPresenceLead() + paceBurst }

// isAwaitedAt reports whether a peer at position, of a later height, waits for this node's proposal.
func (s *protocolState) isAwaitedAt(position Position) bool {
	return position.Height > s.view.GetHeight() && s.selfIndex == s.view.PredictProposer(position.Height, 0)
}

// scheduleLagCheck follows a message that is ahead of this node.
func (q *deferredQueue) scheduleLagCheck(position Position) {
	delay := lagDelay
	if q.isAwaitedAt(position) && (q.round.proposal == nil || position.Height > q.view.GetHeight()+1) {
		delay = 0
	}
	q.lagCheckAt = min(q.lagCheckAt, q.getNow()+delay)
}

// checkLag asks peers that were ahead for what this node lacks. Each deferred message causes at most one request,
// oldest first, so a false claim neither causes lasting traffic nor hides an honest peer. A proposer asks all
// that await it, because its status also extends their timers.
func (q *deferredQueue) checkLag(now time.Duration) {
	if now < q.lagCheckAt {
		return
	}
	q.lagCheckAt = never
	var peers []transport.PeerID
	for index := range q.messages {
		switch entry := &q.messages[index]; {
		case entry.isSenderAsked || (q.height.isCommitting && entry.position.Height <= q.view.GetHeight()+1):
		case slices.Contains(peers, entry.peer):
			entry.isSenderAsked = true
		case len(peers) < lagCheckFanout || q.isAwaitedAt(entry.position):
			peers, entry.isSenderAsked = append(peers, entry.peer), true
		default:
			q.lagCheckAt = now + lagDelay
		}
	}
	q.sendToPeers(peers, &StatusMessage{Position: q.GetPosition()})
}

// assistLaggingProposer gives time to a proposer of round 0 that is at an earlier height, and sends it the parent's
// manifest if that is all it lacks.
func (m *Machine) assistLaggingProposer(peer transport.PeerID, position Position) {
	if position.Height >= m.view.GetHeight() || m.round.number > 0 || m.round.proposal != nil || peer != m.getPeer(m.round.proposer) {
		return
	}
	m.timer.allowRecovery()
	if m.candidates.parentManifest != nil && position.Height+1 == m.view.GetHeight() {
		m.sendToPeer(peer, &BlockResponse{Manifest: m.candidates.parentManifest})
	}
}

// skipProposerInCatchUp takes a greater lag of the proposer, as after its outage, for an abstention.
func (m *Machine) skipProposerInCatchUp(peer transport.PeerID, position Position) {
	if height := m.view.GetHeight(); peer == m.getPeer(m.round.proposer) && position.Height < height && height-position.Height > m.getMaxExcusedLag() {
		m.timeout.handleAbstention(peer, m.GetPosition())
	}
}

// allowRecovery extends the round for a proposer that lacks the parent. The time counts from this node's entry into the
// height, so a false claim gains little.
func (t *roundTimer) allowRecovery() {
	recoveryTime := lagDelay + recoveryStepCount*(t.config.Timing.ProposalTimeout*timelyEighths/8+t.roundTrip) + t.loadDelay/2
	t.timelyUntil = max(t.timelyUntil, t.enteredAt+recoveryTime)
}

// findCommittedManifest returns the manifest of the block that commit certifies, or nil if consensus has not checked it.
func (c *candidateSet) findCommittedManifest(commit *types.SignedStatement) *types.Manifest {
	if commit != nil {
		if block := c.findCandidate(commit.ValueHash); block.isValid() && block.manifest.Header.Context.Height == commit.Height {
			return block.manifest
		}
	}
	return nil
}
