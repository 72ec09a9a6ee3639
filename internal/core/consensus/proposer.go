package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// proposerRole collects the locks and chooses the block in the rounds that this node proposes.
type proposerRole struct {
	*environment
	guard      *signingGuard
	timer      *roundTimer
	deferred   *deferredQueue
	candidates *candidateSet
	rules      *roundRules

	proposing *proposerState
	isExcused bool
}

// proposerState exists in a round that this node proposes.
type proposerState struct {
	// reportedLocks holds the validators whose lock has arrived.
	reportedLocks types.Bitmap
	// locksDeadline ends the wait for locks, and blockDeadline the wait for a polka's block.
	locksDeadline, blockDeadline time.Duration
	hasSentPolka, hasChosen      bool
}

func (p *proposerRole) startRound() { p.proposing, p.isExcused = nil, false }

func (p *proposerRole) startProposing() {
	if p.proposing != nil || p.round.proposer != p.selfIndex || !p.guard.canVote() {
		return
	}
	now := p.getNow()
	p.proposing = &proposerState{
		reportedLocks: types.NewBitmap(p.view.Validators.GetCount(), p.selfIndex),
		locksDeadline: now + p.timer.getLockWait(), blockDeadline: now + (1+blockWaitFactor)*p.timer.getLockWait(),
	}
	if p.round.number > 0 && !p.isGroupsOnlyRound() {
		// A collector may have withheld the certificate from validators that it means to lock late.
		p.sendToAll(&CertificateMessage{Certificate: *p.round.admission})
	}
}

func (p *proposerRole) handleLock(peer transport.PeerID, message *LockMessage) {
	if message.Position.Compare(p.GetPosition()) > 0 {
		p.rules.handleCertificate(peer, message.Admission)
	}
	if message.Position.Height > p.view.GetHeight() {
		p.deferred.deferMessage(peer, Position{Height: message.Position.Height}, message)
	}
	if message.Position.Height < p.view.GetHeight() {
		p.sendMissingCertificates(peer, message.Position)
	}
	p.guard.abstainIfFenced(peer, message.Position)
	index, isValidator := p.view.Validators.FindNodeKey(peer)
	if p.startProposing(); !isValidator || message.Position != p.GetPosition() || p.proposing == nil {
		return
	}
	// A validator that enters the round after the proposal may have lost that with the admitting certificate.
	if p.round.proposal != nil && !p.proposing.reportedLocks.Contains(index) {
		p.sendToPeer(peer, p.round.proposal)
	}
	p.proposing.reportedLocks.Add(index)
	if message.Lock != nil {
		p.rules.handleCertificate(peer, *message.Lock)
		p.candidates.requestLockedBlock(peer, message.Lock.ValueHash)
	}
}

// excuseTurn tells the validators, once, why this node will not propose its round, so that they neither wait nor complain:
// it has not finished its recovery, or an earlier round has decided the height.
func (p *proposerRole) excuseTurn() {
	if p.isExcused || p.round.proposer != p.selfIndex || p.round.proposal != nil {
		return
	}
	switch {
	case p.height.commit != nil && p.round.number > 0:
		p.sendToAll(&CertificateMessage{Certificate: *p.height.commit})
	case p.height.commit == nil && !p.guard.isRecovered() && p.parentCommit != nil:
		p.sendToAll(&AbstentionMessage{Position: p.GetPosition()})
	default:
		return
	}
	p.isExcused = true
}

// tryPropose implements rule 1.
func (p *proposerRole) tryPropose() bool {
	p.startProposing()
	p.excuseTurn()
	state, now := p.proposing, p.getNow()
	if state == nil || state.hasChosen || !p.guard.canVote() || (now < state.locksDeadline && !p.hasAllLocks()) {
		return false
	}
	for _, polka := range slices.Backward(p.height.polkas) {
		block := p.candidates.findCandidate(polka.ValueHash)
		if block.isValid() {
			state.hasChosen = true
			p.proposeBlock(block.manifest, new(polka.GetCertificate()))
			return true
		}
		if block.check == nil && now < state.blockDeadline {
			// Validators allow for this wait only if they know of a polka.
			if !state.hasSentPolka {
				state.hasSentPolka = true
				p.sendToAll(&CertificateMessage{Certificate: polka})
			}
			return false
		}
	}
	state.hasChosen = true
	p.emitEffect(BuildBlock{Round: p.round.number, DueAt: p.timer.getCutTime()})
	return true
}

// hasAllLocks does not wait for a disconnected validator, which could not receive the proposal either.
func (p *proposerRole) hasAllLocks() bool {
	for index := range p.view.Validators.GetCount() {
		if !p.proposing.reportedLocks.Contains(index) && p.isReachable(index) {
			return false
		}
	}
	return true
}

func (p *proposerRole) getProposerDeadline() time.Duration {
	switch state := p.proposing; {
	case state == nil || state.hasChosen || !p.guard.canVote():
		return never
	case p.getNow() < state.locksDeadline:
		return state.locksDeadline
	default:
		return state.blockDeadline
	}
}

// HandleBuiltBlock proposes the block that a BuildBlock effect asked for, unless its round is over.
func (m *Machine) HandleBuiltBlock(round types.Round, manifest *types.Manifest) {
	if round == m.round.number && manifest.Header.Context == m.view.Context && m.round.proposal == nil && m.guard.canVote() {
		m.proposer.proposeBlock(manifest, nil)
		m.applyRules()
	}
}

func (p *proposerRole) proposeBlock(manifest *types.Manifest, polka *types.Certificate) {
	proposal, isSigned := p.guard.signStatement(manifest.Header.GetStatement(types.Proposal, p.round.number))
	if !isSigned {
		return
	}
	message := &ProposalMessage{Round: p.round.number, Signature: proposal.Signature, Manifest: manifest, Polka: polka}
	if p.isGrouped() {
		p.sendToIndexes(p.getCommittee(), message)
	}
	if !p.isGroupsOnlyRound() {
		p.sendToAll(message)
	}
	p.rules.handleProposal(p.config.Self, message)
}
