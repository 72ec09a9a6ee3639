package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signingPhase is the progress of the restart fence.
type signingPhase uint8

const (
	// phaseAsking collects the peers' durable positions.
	phaseAsking signingPhase = iota
	// phaseRebuilding is a node without a signer record that waits to commit the height after its fence.
	phaseRebuilding
	phaseSigning
	phaseFollowing
	phaseStopped
)

// fenceRetryDelay is the period at which peers that have not answered are asked again.
const fenceRetryDelay = 500 * time.Millisecond

type fenceState struct {
	phase signingPhase
	// position is the fence, from phaseRebuilding on.
	position Position
	// markedPosition is that of the last SaveMark of this process.
	markedPosition Position
	// answers holds each peer's first answer to this start's nonce.
	answers map[transport.PeerID]Position
	// unapplied holds the answers above this node's position whose certificate it cannot check yet.
	unapplied []peerAnswer
	// genesisPeers have said that they are at height 1. It is nil unless Config.IsKeyDerived.
	genesisPeers map[transport.PeerID]bool
	// startedAt is the time of the first EnterHeight. No peer can reach the node before that.
	startedAt time.Duration
	retryAt   time.Duration
	// minHeight is 0, or the proven height at which the other conditions of the fence first held.
	minHeight types.Height
	// isRollbackProven is set once a commit certificate shows that this key signed above the record of the start.
	isRollbackProven bool
	// startValidatorsHash identifies the set of the first EnterHeight.
	startValidatorsHash types.Hash
}

type peerAnswer struct {
	peer      transport.PeerID
	admission types.SignedStatement
}

func newFenceState(config Config) fenceState {
	if config.Signer == nil {
		return fenceState{phase: phaseFollowing, retryAt: never}
	}
	fence := fenceState{answers: map[transport.PeerID]Position{}, retryAt: config.Clock.GetMonotonicTime()}
	if config.Mark != nil && config.Mark.Admission != nil {
		fence.unapplied = []peerAnswer{{peer: config.Self, admission: *config.Mark.Admission}}
	}
	if config.IsKeyDerived && config.Record == nil && config.Mark == nil {
		fence.genesisPeers = map[transport.PeerID]bool{}
	}
	return fence
}

// IsRecovered reports whether this node is known to have caught up with what it may have signed before its start.
func (m *Machine) IsRecovered() bool {
	return m.fence.phase == phaseSigning || m.fence.phase == phaseFollowing
}

// IsVoting reports whether this node is a validator that may vote at the current position.
func (m *Machine) IsVoting() bool {
	return m.isSigningMember() && !m.isSuperseded() && !m.GetPosition().IsFencedBy(m.fence.position)
}

// isSigningMember reports whether this node is a recovered validator of the current height, and has the height's rules.
func (m *Machine) isSigningMember() bool {
	return m.fence.phase == phaseSigning && m.selfIndex >= 0 && m.view.IsVotable() && !m.HasUnmarkedLock()
}

// HasUnmarkedLock reports whether release 0.4.0 has locked this validator on a block that passes the stop in protocol 3.
func (m *Machine) HasUnmarkedLock() bool {
	if m.height.lock == nil {
		return false
	}
	block := m.findCandidate(m.height.lock.ValueHash)
	return block.isValid() && !m.isVotableBlock(block)
}

// isVotableBlock excludes a block that lacks a due upgrade marker. It stays valid, because a quorum may have committed it.
func (m *Machine) isVotableBlock(block *candidate) bool {
	return block.isValid() && (!m.view.IsProtocol4Due || block.manifest.Report.IsUpgradeMarker())
}

func (m *Machine) retryFence(now time.Duration) {
	if now < m.fence.retryAt {
		return
	}
	m.fence.retryAt = now + fenceRetryDelay
	peers := slices.DeleteFunc(m.getAllPeers(), func(peer transport.PeerID) bool {
		_, hasAnswered := m.fence.answers[peer]
		return hasAnswered
	})
	m.sendToPeers(peers, &PositionRequest{Nonce: m.config.Nonce})
	if m.isAwaitingFirstRecord() {
		m.sendToAll(&StatusMessage{Position: m.GetPosition()})
	}
	// A peer whose answer is still ahead is asked for what this node lacks.
	for _, peer := range m.getAllPeers() {
		if m.fence.answers[peer].Compare(m.GetPosition()) > 0 {
			m.handleStatus(peer, m.fence.answers[peer])
		}
	}
}

// handlePositionRequest answers with the stored record. A node without one may have forgotten a
// higher position, so it stays silent.
func (m *Machine) handlePositionRequest(peer transport.PeerID, nonce types.Hash) {
	if m.record != nil {
		m.sendToPeer(peer, &PositionResponse{Nonce: nonce, Position: m.record.Position, Admission: m.record.Admission})
	}
}

func (m *Machine) handlePositionResponse(peer transport.PeerID, response *PositionResponse) {
	if _, hasAnswered := m.fence.answers[peer]; hasAnswered || m.fence.phase != phaseAsking || response.Nonce != m.config.Nonce {
		return
	}
	m.fence.answers[peer] = response.Position
	m.recordGenesisPeer(peer, response.Position)
	if response.Position.Height > m.view.GetHeight() {
		m.emitEffect(ReportPeerTip{Peer: peer, Height: response.Position.Height - 1})
	}
	if response.Admission != nil && response.Position.Compare(m.GetPosition()) > 0 {
		m.fence.unapplied = append(m.fence.unapplied, peerAnswer{peer: peer, admission: *response.Admission})
	}
}

// applyAnswers follows the certificates of the answers at the current height, and forwards each that
// is new, because no other honest node may hold it.
func (m *Machine) applyAnswers() {
	answers := m.fence.unapplied
	m.fence.unapplied = nil
	for _, answer := range answers {
		if answer.admission.Height > m.view.GetHeight() {
			m.fence.unapplied = append(m.fence.unapplied, answer)
		} else if m.handleCertificate(answer.peer, answer.admission) {
			m.sendToAll(&CertificateMessage{Certificate: answer.admission})
		}
	}
}

// tryCompleteFence sets the fence at the current position once a quorum of this height's set and one
// of the next height's have answered with positions at or below it. This node reaches a position only
// through verified certificates, so an unproven claim neither counts nor delays it.
//
// To have signed above the fence, this validator saw a quorum at a position above the current one, in
// one of these two sets. That quorum and the answering one share an honest validator.
func (m *Machine) tryCompleteFence() bool {
	if m.fence.phase != phaseAsking {
		return false
	}
	before := m.GetPosition()
	if m.applyAnswers(); m.GetPosition() != before {
		return true
	}
	if m.isBelow(m.record) || m.isBelow(m.config.Mark) {
		return false
	}
	if !m.hasAnsweringQuorum(m.view.Validators) || !m.hasAnsweringQuorum(m.view.GetValidatorsOfNextHeight()) {
		return false
	}
	if m.getNow() < m.fence.startedAt+m.getDiscoveryPeriod() || !m.checkProvenHeight() {
		return false
	}
	m.fence = fenceState{phase: phaseRebuilding, position: m.GetPosition(), retryAt: never}
	if m.record != nil {
		m.enableSigning()
	}
	return true
}

func (m *Machine) hasAnsweringQuorum(validators *types.ValidatorSet) bool {
	var power, ownPower types.Power
	for index := range validators.GetCount() {
		validator := validators.GetValidator(index)
		answer, hasAnswered := m.fence.answers[validator.NodeKey]
		isSelf := validator.NodeKey == m.config.Self
		if (hasAnswered && answer.Compare(m.GetPosition()) <= 0) || (isSelf && m.record != nil && m.getNow() >= m.fence.startedAt+m.config.Timing.FenceGracePeriod) {
			if power += validator.Power; isSelf {
				ownPower = validator.Power
			}
		}
	}
	if m.isAwaitingRollbackAnswers(validators, ownPower, power-ownPower) {
		return false
	}
	return validators.IsQuorum(power)
}

// recreateRecordIfDue ends an empty-disk start once the height after the fence is committed. Until
// then a forgotten lock could still matter.
func (m *Machine) recreateRecordIfDue() {
	if m.fence.phase == phaseRebuilding && m.view.GetHeight() > m.fence.position.Height+1 {
		m.record = NewVotingState()
		m.enableSigning()
	}
}

func (m *Machine) isAwaitingFirstRecord() bool {
	return m.fence.genesisPeers != nil && m.record == nil && m.view.GetHeight() == 1
}

// recordGenesisPeer creates the first record of a derived key once all other validators are at height 1. A silent
// one may hold a chain that this key has signed. The fence follows as for any record.
func (m *Machine) recordGenesisPeer(peer transport.PeerID, position Position) {
	if _, isValidator := m.view.Validators.FindNodeKey(peer); !isValidator || position.Height != 1 || !m.isAwaitingFirstRecord() {
		return
	}
	if m.fence.genesisPeers[peer] = true; len(m.fence.genesisPeers) == m.view.Validators.GetCount()-1 {
		m.record = NewVotingState()
		m.saveState(types.Hash{})
	}
}

func (m *Machine) enableSigning() {
	m.fence.phase = phaseSigning
	m.config.Signer.Enable(m.fence.position)
}
