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
	// answers holds each peer's first answer to this start's nonce.
	answers map[transport.PeerID]Position
	// unapplied holds the answers above this node's position whose certificate it cannot check yet.
	unapplied   []peerAnswer
	selfCountAt time.Duration
	retryAt     time.Duration
}

type peerAnswer struct {
	peer      transport.PeerID
	admission types.SignedStatement
}

// certificateHandler verifies and applies a certificate, and reports whether it was new.
type certificateHandler func(peer transport.PeerID, certificate types.SignedStatement) bool

func newFenceState(config Config) fenceState {
	if config.Signer == nil {
		return fenceState{phase: phaseFollowing, retryAt: never}
	}
	now := config.Clock.GetMonotonicTime()
	return fenceState{answers: map[transport.PeerID]Position{}, selfCountAt: now + config.Timing.FenceGracePeriod, retryAt: now}
}

func (g *signingGuard) retryFence(now time.Duration) {
	if now < g.fence.retryAt {
		return
	}
	g.fence.retryAt = now + fenceRetryDelay
	peers := slices.DeleteFunc(g.getAllPeers(), func(peer transport.PeerID) bool {
		_, hasAnswered := g.fence.answers[peer]
		return hasAnswered
	})
	g.sendToPeers(peers, &PositionRequest{Nonce: g.config.Nonce})
	// A peer whose answer is still ahead is asked for what this node lacks.
	for _, peer := range g.getAllPeers() {
		if g.fence.answers[peer].Compare(g.GetPosition()) > 0 {
			g.dispatcher.dispatchMessage(peer, &StatusMessage{Position: g.fence.answers[peer]})
		}
	}
}

// askNewLink asks a peer whose link has just come up without waiting for the next retry.
func (g *signingGuard) askNewLink(peer transport.PeerID) {
	if g.fence.phase == phaseAsking {
		g.sendToPeer(peer, &PositionRequest{Nonce: g.config.Nonce})
	}
}

// handlePositionRequest answers with the stored record. A node without one may have forgotten a
// higher position, so it stays silent.
func (g *signingGuard) handlePositionRequest(peer transport.PeerID, nonce types.Hash) {
	if g.record != nil {
		g.sendToPeer(peer, &PositionResponse{Nonce: nonce, Position: g.record.Position, Admission: g.record.Admission})
	}
}

func (g *signingGuard) handlePositionResponse(peer transport.PeerID, response *PositionResponse) {
	if _, hasAnswered := g.fence.answers[peer]; hasAnswered || g.fence.phase != phaseAsking || response.Nonce != g.config.Nonce {
		return
	}
	g.fence.answers[peer] = response.Position
	if response.Position.Height > g.view.GetHeight() {
		g.emitEffect(ReportPeerTip{Peer: peer, Height: response.Position.Height - 1})
	}
	if response.Admission != nil && response.Position.Compare(g.GetPosition()) > 0 {
		g.fence.unapplied = append(g.fence.unapplied, peerAnswer{peer: peer, admission: *response.Admission})
	}
}

// applyAnswers follows the certificates of the answers at the current height, and forwards each that
// is new, because no other honest node may hold it.
func (g *signingGuard) applyAnswers(handleCertificate certificateHandler) {
	answers := g.fence.unapplied
	g.fence.unapplied = nil
	for _, answer := range answers {
		if answer.admission.Height > g.view.GetHeight() {
			g.fence.unapplied = append(g.fence.unapplied, answer)
		} else if handleCertificate(answer.peer, answer.admission) {
			g.sendToAll(&CertificateMessage{Certificate: answer.admission})
		}
	}
}

// tryCompleteFence sets the fence at the current position once a quorum of this height's set and one
// of the next height's have answered with positions at or below it. This node reaches a position only
// through verified certificates, so an unproven claim neither counts nor delays it.
//
// To have signed above the fence, this validator saw a quorum at a position above the current one, in
// one of these two sets. That quorum and the answering one share an honest validator.
func (g *signingGuard) tryCompleteFence(handleCertificate certificateHandler) bool {
	if g.fence.phase != phaseAsking {
		return false
	}
	before := g.GetPosition()
	if g.applyAnswers(handleCertificate); g.GetPosition() != before {
		return true
	}
	if g.record != nil && g.GetPosition().Compare(g.record.Position) < 0 {
		return false
	}
	if !g.hasAnsweringQuorum(g.view.Validators) || !g.hasAnsweringQuorum(g.view.GetValidatorsOfNextHeight()) {
		return false
	}
	g.fence = fenceState{phase: phaseRebuilding, position: g.GetPosition(), retryAt: never}
	if g.record != nil {
		g.enableSigning()
	}
	return true
}

func (g *signingGuard) hasAnsweringQuorum(validators *types.ValidatorSet) bool {
	var power types.Power
	for index := range validators.GetCount() {
		validator := validators.GetValidator(index)
		answer, hasAnswered := g.fence.answers[validator.NodeKey]
		isSelf := validator.NodeKey == g.config.Self
		if (hasAnswered && answer.Compare(g.GetPosition()) <= 0) || (isSelf && g.record != nil && g.getNow() >= g.fence.selfCountAt) {
			power += validator.Power
		}
	}
	return validators.IsQuorum(power)
}

// recreateRecordIfDue ends an empty-disk start once the height after the fence is committed. Until
// then a forgotten lock could still matter.
func (g *signingGuard) recreateRecordIfDue() {
	if g.fence.phase == phaseRebuilding && g.view.GetHeight() > g.fence.position.Height+1 {
		g.record = NewVotingState()
		g.enableSigning()
	}
}

func (g *signingGuard) enableSigning() {
	g.fence.phase = phaseSigning
	g.config.Signer.Enable(g.fence.position)
}
