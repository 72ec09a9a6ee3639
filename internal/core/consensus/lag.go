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
	// recoveryTimeoutCount is the number of proposal timeouts that a proposer gets to obtain the parent: one
	// each for the certificate, the parts and its own proposal.
	recoveryTimeoutCount = 3
)

// isAwaitedAt reports whether a peer at position, of a later height, waits for this node's proposal.
func (m *Machine) isAwaitedAt(position Position) bool {
	return position.Height > m.view.GetHeight() && m.selfIndex == m.view.PredictProposer(position.Height, 0)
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

// getRecoveryDeadline returns the timeout of round 0 for a proposer that lacks the parent. It counts from this node's
// entry into the height, so a false claim gains little. After a parent from the future, the proposer also waits a
// whole interval from its own, later entry.
func (m *Machine) getRecoveryDeadline() time.Duration {
	startAt := m.getNow()
	if interval := m.view.Parameters.GetBlockInterval(); m.getTimeUntilDue() == interval {
		startAt += interval
	}
	return startAt + lagDelay + recoveryTimeoutCount*m.config.Timing.ProposalTimeout + m.loadDelay/2
}

// assistLaggingProposer gives time to a proposer of round 0 that is at an earlier height, and sends it the parent's
// manifest if that is all it lacks.
func (m *Machine) assistLaggingProposer(peer transport.PeerID, position Position) {
	if position.Height >= m.view.GetHeight() || m.round.number > 0 || m.round.proposal != nil || peer != m.getPeer(m.round.proposer) {
		return
	}
	m.round.timeoutAt = max(m.round.timeoutAt, m.height.recoveryDeadline)
	m.round.latestTimeoutAt = max(m.round.latestTimeoutAt, m.round.timeoutAt)
	if m.height.parentManifest != nil && position.Height+1 == m.view.GetHeight() {
		m.sendToPeer(peer, &BlockResponse{Manifest: m.height.parentManifest})
	}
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

// HasCommitCertificate reports whether the current height is decided, so that this node needs only its block.
func (m *Machine) HasCommitCertificate() bool { return m.height.commit != nil }
