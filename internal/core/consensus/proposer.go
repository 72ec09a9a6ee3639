package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// proposerState exists in a round that this node proposes.
type proposerState struct {
	// reportedLocks holds the validators whose lock has arrived.
	reportedLocks types.Bitmap
	// locksDeadline ends the wait for locks, and blockDeadline the wait for a polka's block.
	locksDeadline, blockDeadline time.Duration
	// cutAt is when a new block is due.
	cutAt     time.Duration
	hasChosen bool
}

func (m *Machine) startProposing() {
	if m.round.proposing != nil || m.round.proposer != m.selfIndex || !m.canVote() {
		return
	}
	now := m.getNow()
	m.round.proposing = &proposerState{
		reportedLocks: types.NewBitmap(m.view.Validators.GetCount(), m.selfIndex),
		locksDeadline: now + m.getLockWait(), blockDeadline: now + 3*m.getLockWait(), cutAt: m.getCutTime(),
	}
	if m.round.number > 0 {
		// A collector may have withheld the certificate from validators that it means to lock late.
		m.sendToAll(&CertificateMessage{Certificate: *m.round.admission})
	}
}

// getCutTime returns when this node cuts its block of the round that it enters. After a parent from the future each validator
// waits an interval from its own entry into the height, which the others have done if this node starts in a later round.
func (m *Machine) getCutTime() time.Duration {
	isParentFromFuture := m.view.Context.ParentTime >= m.config.Clock.GetWallTime()
	if now := m.getNow(); m.round.number > 0 && isParentFromFuture && now < m.height.enteredAt+lagDelay {
		return min(m.dueAt, max(now, m.pacer.tokenAt))
	}
	return m.dueAt
}

// sendParentCommit sends the parent's commit certificate to the validators that have not confirmed the parent.
func (m *Machine) sendParentCommit() {
	if m.round.number == 0 && m.parentCommit != nil {
		m.sendToIndexes(slices.Collect(m.selectMissing(m.view.GetHeight()).GetIndexes()), &CertificateMessage{Certificate: *m.parentCommit})
	}
}

func (m *Machine) handleLock(peer transport.PeerID, message *LockMessage) {
	if message.Position.Compare(m.GetPosition()) > 0 {
		m.handleCertificate(peer, message.Admission)
	}
	if message.Position.Height > m.view.GetHeight() {
		m.deferMessage(peer, Position{Height: message.Position.Height}, message)
	}
	m.abstainIfFenced(peer, message.Position)
	// The sender waits for a proposal, and would complain if this node has none because it is past that round.
	if m.sendMissingCertificates(peer, message.Position); m.height.commit != nil && message.Position.Height == m.view.GetHeight() {
		m.sendToPeer(peer, &CertificateMessage{Certificate: *m.height.commit})
	}
	index, isValidator := m.view.Validators.FindNodeKey(peer)
	if m.startProposing(); !isValidator || message.Position != m.GetPosition() || m.round.proposing == nil {
		return
	}
	// A validator that enters the round after the proposal may have lost that with the admitting certificate.
	if m.round.proposal != nil && !m.round.proposing.reportedLocks.Contains(index) {
		m.sendToPeer(peer, m.round.proposal)
	}
	m.round.proposing.reportedLocks.Add(index)
	if message.Lock != nil {
		m.handleCertificate(peer, *message.Lock)
		m.requestLockedBlock(peer, message.Lock.ValueHash)
	}
}

// tryPropose implements rule 1.
func (m *Machine) tryPropose() bool {
	m.startProposing()
	state, now := m.round.proposing, m.getNow()
	if state == nil || state.hasChosen || !m.canVote() || (now < state.locksDeadline && !m.hasAllLocks()) {
		return false
	}
	for _, polka := range slices.Backward(m.height.polkas) {
		block := m.findCandidate(polka.ValueHash)
		if m.isVotableBlock(block) {
			state.hasChosen = true
			m.proposeBlock(block.manifest, new(polka.GetCertificate()))
			return true
		}
		if block.check == nil && now < state.blockDeadline {
			return false
		}
	}
	state.hasChosen = true
	m.emitEffect(BuildBlock{Round: m.round.number, DueAt: state.cutAt, EarliestAt: m.pacer.tokenAt, LastDeferredDeadline: m.height.lastDeferredDeadline})
	return true
}

// hasAllLocks does not wait for a disconnected validator, which could not receive the proposal either.
func (m *Machine) hasAllLocks() bool {
	for index := range m.view.Validators.GetCount() {
		if !m.round.proposing.reportedLocks.Contains(index) && m.isReachable(index) {
			return false
		}
	}
	return true
}

func (m *Machine) getProposerDeadline() time.Duration {
	switch state := m.round.proposing; {
	case state == nil || state.hasChosen || !m.canVote():
		return never
	case m.getNow() < state.locksDeadline:
		return state.locksDeadline
	default:
		return state.blockDeadline
	}
}

// HandleBuiltBlock proposes the block that a BuildBlock effect asked for, unless its round is over.
func (m *Machine) HandleBuiltBlock(round types.Round, manifest *types.Manifest) {
	if round == m.round.number && manifest.Header.Context == m.view.Context && m.round.proposal == nil && m.canVote() {
		m.proposeBlock(manifest, nil)
		m.applyRules()
	}
}

func (m *Machine) proposeBlock(manifest *types.Manifest, polka *types.Certificate) {
	proposal, isSigned := m.signStatement(manifest.Header.GetStatement(types.Proposal, m.round.number), m.view.Validators, m.selfIndex)
	if !isSigned {
		return
	}
	message := &ProposalMessage{Round: m.round.number, Signature: proposal.Signature, Manifest: manifest, Polka: polka}
	m.sendParentCommit()
	m.sendToAll(message)
	m.handleProposal(m.config.Self, message)
}
