package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// fenceRetryDelay is the period at which peers that have not answered are asked again.
const fenceRetryDelay = 500 * time.Millisecond

type fenceState struct {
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
	fence := fenceState{answers: map[transport.PeerID]Position{}, retryAt: config.Clock.GetMonotonicTime()}
	if config.Mark != nil && config.Mark.Admission != nil {
		fence.unapplied = []peerAnswer{{peer: config.Self, admission: *config.Mark.Admission}}
	}
	if config.IsKeyDerived && config.Record == nil && config.Mark == nil {
		fence.genesisPeers = map[transport.PeerID]bool{}
	}
	return fence
}

// restartFence finds the position up to which this key may have signed before the start.
type restartFence struct {
	*environment
	guard  *signingGuard
	lag    *lagRecovery
	rules  *roundRules
	prober *prober

	fenceState
}

// inspectNextHeight precedes the entry into the height of view.
func (f *restartFence) inspectNextHeight(view *schedule.View, parentCommit *types.SignedStatement) {
	if f.view == nil {
		f.startedAt, f.startValidatorsHash = f.getNow(), view.Context.ValidatorsHash
	} else {
		f.detectRollback(view, parentCommit)
	}
}

func (f *restartFence) getFenceDeadline() time.Duration {
	if f.guard.phase != phaseAsking {
		return never
	}
	return f.retryAt
}

func (f *restartFence) retryFence(now time.Duration) {
	if now < f.getFenceDeadline() {
		return
	}
	f.retryAt = now + fenceRetryDelay
	peers := slices.DeleteFunc(f.getAllPeers(), func(peer transport.PeerID) bool {
		_, hasAnswered := f.answers[peer]
		return hasAnswered
	})
	attempt := int((now - f.startedAt) / fenceRetryDelay)
	f.askPeers(f.selectPeerWindow(peers, attempt))
	if f.isAwaitingFirstRecord() {
		f.sendToPeers(f.selectPeerWindow(f.getAllPeers(), attempt), &StatusMessage{Position: f.getPosition()})
	}
	// A peer whose answer is still ahead is asked for what this node lacks.
	for _, peer := range f.getAllPeers() {
		if f.answers[peer].Compare(f.getPosition()) > 0 {
			f.lag.handleStatus(peer, f.answers[peer])
		}
	}
}

// askPeers takes ownership of peers. The question is a probe too, so hung proposers are known when the fence ends.
func (f *restartFence) askPeers(peers []transport.PeerID) {
	for _, peer := range peers {
		if f.config.IsConnected(peer) && !f.isGrouped() {
			f.prober.recordProbe(peer)
		}
	}
	f.sendToPeers(peers, &PositionRequest{Nonce: f.config.Nonce})
}

func (f *restartFence) handlePositionResponse(peer transport.PeerID, response *PositionResponse) {
	if _, hasAnswered := f.answers[peer]; hasAnswered || f.guard.phase != phaseAsking || response.Nonce != f.config.Nonce {
		return
	}
	f.answers[peer] = response.Position
	f.recordGenesisPeer(peer, response.Position)
	if response.Position.Height > f.view.GetHeight() {
		f.emitEffect(ReportPeerTip{Peer: peer, Height: response.Position.Height - 1})
	}
	if response.Admission != nil && response.Position.Compare(f.getPosition()) > 0 {
		f.unapplied = append(f.unapplied, peerAnswer{peer: peer, admission: *response.Admission})
	}
}

// applyAnswers follows the certificates of the answers at the current height, and forwards each that
// is new, because no other honest node may hold it.
func (f *restartFence) applyAnswers() {
	answers := f.unapplied
	f.unapplied = nil
	for _, answer := range answers {
		if answer.admission.Height > f.view.GetHeight() {
			f.unapplied = append(f.unapplied, answer)
		} else if f.rules.handleCertificate(answer.peer, answer.admission) {
			f.publishMessage(&CertificateMessage{Certificate: answer.admission})
		}
	}
}

// tryCompleteFence sets the fence at the current position once a quorum of this height's set and one
// of the next height's have answered with positions at or below it. This node reaches a position only
// through verified certificates, so an unproven claim neither counts nor delays it.
//
// To have signed above the fence, this validator saw a quorum at a position above the current one, in
// one of these two sets. That quorum and the answering one share an honest validator.
func (f *restartFence) tryCompleteFence() bool {
	if f.guard.phase != phaseAsking {
		return false
	}
	before := f.getPosition()
	if f.applyAnswers(); f.getPosition() != before {
		return true
	}
	if f.isBelow(f.guard.record) || f.isBelow(f.config.Mark) {
		return false
	}
	if !f.hasAnsweringQuorum(f.view.Validators) || !f.hasAnsweringQuorum(f.view.GetValidatorsOfNextHeight()) {
		return false
	}
	if f.getNow() < f.startedAt+f.getDiscoveryPeriod() || !f.checkProvenHeight() {
		return false
	}
	f.fenceState = fenceState{}
	f.guard.setFence()
	return true
}

func (f *restartFence) hasAnsweringQuorum(validators *types.ValidatorSet) bool {
	var power, ownPower types.Power
	for index := range validators.GetCount() {
		validator := validators.GetValidator(index)
		answer, hasAnswered := f.answers[validator.NodeKey]
		isSelf := validator.NodeKey == f.config.Self
		if (hasAnswered && answer.Compare(f.getPosition()) <= 0) || (isSelf && f.guard.record != nil && f.getNow() >= f.startedAt+f.config.Timing.FenceGracePeriod) {
			if power += validator.Power; isSelf {
				ownPower = validator.Power
			}
		}
	}
	if f.isAwaitingRollbackAnswers(validators, ownPower, power-ownPower) {
		return false
	}
	return validators.IsQuorum(power)
}

func (f *restartFence) isAwaitingFirstRecord() bool {
	return f.genesisPeers != nil && f.guard.record == nil && f.view.GetHeight() == 1
}

// recordGenesisPeer creates the first record of a derived key once all other validators are at height 1. A silent
// one may hold a chain that this key has signed. The fence follows as for any record.
func (f *restartFence) recordGenesisPeer(peer transport.PeerID, position Position) {
	if _, isValidator := f.view.Validators.FindNodeKey(peer); !isValidator || position.Height != 1 || !f.isAwaitingFirstRecord() {
		return
	}
	if f.genesisPeers[peer] = true; len(f.genesisPeers) == f.view.Validators.GetCount()-1 {
		f.guard.createFirstRecord()
	}
}

// isBelow reports whether this node has yet to reach the position of state, which may be nil.
func (f *restartFence) isBelow(state *VotingState) bool {
	return state != nil && f.getPosition().Compare(state.Position) < 0
}
