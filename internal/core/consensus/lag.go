package consensus

import (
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

// isAwaitedAt reports whether a peer at position, of a later height, waits for this node's proposal, or will if faulty
// proposers end the earlier strict rounds at once.
func (m *Machine) isAwaitedAt(position Position) bool {
	for round := range types.Round(schedule.FirstUnfilteredRound) {
		if position.Height > m.view.GetHeight() && m.selfIndex == m.view.PredictProposer(position.Height, round) {
			return true
		}
	}
	return false
}

// scheduleLagCheck follows a message that is ahead of this node.
func (m *Machine) scheduleLagCheck(position Position) {
	delay := lagDelay
	if m.isAwaitedAt(position) && (m.round.proposal == nil || position.Height > m.view.GetHeight()+1) {
		delay = 0
	}
	m.lagCheckAt = min(m.lagCheckAt, m.getNow()+delay)
}

// checkLag asks peers that were ahead for what this node lacks. Each deferred message causes at most one request,
// oldest first, so a false claim neither causes lasting traffic nor hides an honest peer. A proposer asks all
// that await it, because its status also extends their timers.
func (m *Machine) checkLag(now time.Duration) {
	if now < m.lagCheckAt {
		return
	}
	m.lagCheckAt = never
	var peers []transport.PeerID
	for index := range m.deferred {
		switch entry := &m.deferred[index]; {
		case entry.isSenderAsked || (m.height.isCommitting && entry.position.Height <= m.view.GetHeight()+1):
		case slices.Contains(peers, entry.peer):
			entry.isSenderAsked = true
		case len(peers) < lagCheckFanout || m.isAwaitedAt(entry.position):
			peers, entry.isSenderAsked = append(peers, entry.peer), true
		default:
			m.lagCheckAt = now + lagDelay
		}
	}
	m.sendToPeers(peers, &StatusMessage{Position: m.GetPosition()})
}

// assistLaggingProposer gives time to the proposer of a strict round that is at an earlier height, and sends it the parent's
// manifest if that is all it lacks.
func (m *Machine) assistLaggingProposer(peer transport.PeerID, position Position) {
	if position.Height >= m.view.GetHeight() || m.round.number >= schedule.FirstUnfilteredRound || m.round.proposal != nil || peer != m.getPeer(m.round.proposer) {
		return
	}
	// The time counts from this node's entry into the height, so a false claim gains little.
	recoveryTime := lagDelay + recoveryStepCount*(m.config.Timing.ProposalTimeout*timelyEighths/8+m.round.roundTrip) + m.loadDelay/2
	m.round.timelyUntil = max(m.round.timelyUntil, m.height.enteredAt+recoveryTime)
	if m.height.parentManifest != nil && position.Height+1 == m.view.GetHeight() {
		m.sendToPeer(peer, &BlockResponse{Manifest: m.height.parentManifest})
	}
}

// findDeferredProposalTime returns when the proposer of the current round sent a proposal for it that is still deferred, or 0.
func (m *Machine) findDeferredProposalTime() time.Duration {
	for _, entry := range m.deferred {
		if _, isProposal := entry.message.(*ProposalMessage); isProposal && entry.position == m.GetPosition() && entry.peer == m.getPeer(m.round.proposer) {
			return entry.arrivedAt
		}
	}
	return 0
}

// findCommittedManifest returns the manifest of the block that commit certifies, or nil if consensus has not checked it.
func (m *Machine) findCommittedManifest(commit *types.SignedStatement) *types.Manifest {
	if commit != nil {
		if block := m.findCandidate(commit.ValueHash); block.isValid() && block.manifest.Header.Context.Height == commit.Height {
			return block.manifest
		}
	}
	return nil
}

// GetCommitCertificate returns the certificate that decides the current height, or nil. The caller must not modify it.
func (m *Machine) GetCommitCertificate() *types.SignedStatement { return m.height.commit }
