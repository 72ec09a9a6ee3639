package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Validators can disagree on whether a block omits an overdue batch, and a proposer can aim at that. So a refusal stands
// only if over half of the power objects to the block, and then every validator complains unless the block gets a polka.
// Otherwise the refusal is withdrawn. A validator that lacks the block objects too, or the proposer would show it to a
// minority alone. See journal/demotion.md.

// objectionCollector sends this node's objection to the round's block, and collects those of the others.
type objectionCollector struct {
	*environment
	guard      *signingGuard
	timer      *roundTimer
	deferred   *deferredQueue
	candidates *candidateSet
	votes      *voteCollector
	roundObjections
}

// roundObjections is discarded on a round change.
type roundObjections struct {
	// objections is nil until one arrives. They need a certificate only once isRefusalClaimed.
	objections                      *tally
	isRefusalClaimed, hasJudgedLack bool
}

// GetObjectionSigningBytes returns the message that an objection to the new block at position signs.
func GetObjectionSigningBytes(chainID types.Hash, position Position) []byte {
	return position.appendTo(types.NewSigningBytes("zuvaro/objection/v1", chainID))
}

func (o *objectionCollector) startRound() { o.roundObjections = roundObjections{} }

func (o *objectionCollector) canObject() bool {
	return o.round.withdrawAt == 0 && !o.votes.hasVoted(types.Prevote) && o.timer.isStrictRound() && o.guard.canVote() && !o.isRoundCertified()
}

// getObjectionDeadline returns when this node objects to a block that it lacks. A large set has no refusals to support.
func (o *objectionCollector) getObjectionDeadline() time.Duration {
	if o.hasJudgedLack || !o.canObject() || o.isGrouped() {
		return never
	}
	return o.timer.objectAt
}

// tryObject holds back the prevote for a new block that omits transfers, or objects to a missing block.
func (o *objectionCollector) tryObject() bool {
	block := o.candidates.findCandidate(o.round.payloadHash)
	switch {
	case o.round.proposal != nil && o.round.proposal.Polka == nil && block.isValid() && block.check.OmitsTransfers && o.canObject():
		o.round.withdrawAt = o.timer.getWithdrawalTime(o.getNow())
		o.sendObjection(true)
	case o.getNow() >= o.getObjectionDeadline():
		if o.hasJudgedLack = true; !o.candidates.hasProposedBlock() {
			o.sendObjection(false)
		}
	default:
		return false
	}
	return true
}

func (o *objectionCollector) sendObjection(isRefusal bool) {
	if o.round.isObjectionUpheld {
		return
	}
	if aggregate, isSigned := o.guard.signObjection(); isSigned {
		message := &ObjectionMessage{Position: o.GetPosition(), Aggregate: aggregate, IsRefusal: isRefusal}
		o.sendToIndexes(o.getComplaintCollectors(), message)
		o.handleObjection(o.config.Self, message)
	}
}

// handleObjection collects a validator's own objection, or follows a majority's.
func (o *objectionCollector) handleObjection(peer transport.PeerID, message *ObjectionMessage) {
	order := message.Position.Compare(o.GetPosition())
	if order > 0 {
		o.deferred.deferMessage(peer, message.Position, message)
	}
	if order != 0 || o.round.isObjectionUpheld || o.selfIndex < 0 {
		return
	}
	validators, vote := o.view.Validators, types.SignedStatement{Aggregate: message.Aggregate}
	signingBytes := GetObjectionSigningBytes(o.view.ChainID, message.Position)
	isMajority := func(power types.Power) bool { return 2*power > validators.GetTotalPower() }
	index, isVoter := findVoter(validators, peer, vote)
	switch {
	case isVoter:
		if o.objections == nil {
			o.objections = o.newTally(validators)
			o.objections.isEnough, o.objections.getSigningBytes = isMajority, func(types.Statement) []byte { return signingBytes }
			o.objections.newMessage = func(vote types.SignedStatement) Message {
				return &ObjectionMessage{Position: message.Position, Aggregate: vote.Aggregate}
			}
		}
		o.objections.addVote(index, vote)
		if o.isRefusalClaimed = o.isRefusalClaimed || message.IsRefusal; !o.isRefusalClaimed {
			return
		}
		if certificate := o.objections.buildCertificate(vote.Statement); certificate != nil {
			o.upholdObjection(&ObjectionMessage{Position: message.Position, Aggregate: certificate.Aggregate})
		}
	case message.Signers.Fits(validators.GetCount()) && isMajority(validators.SumPower(message.Signers)) &&
		o.config.Scheme.Verify(types.SignatureCheck{Validators: validators, Message: signingBytes, Aggregate: message.Aggregate}):
		o.upholdObjection(message)
	default:
		o.distrustPeer(peer)
	}
}

// upholdObjection passes a majority's objection on. A faulty collector may have shown it to only some validators.
func (o *objectionCollector) upholdObjection(certificate *ObjectionMessage) {
	o.round.isObjectionUpheld = true
	if collectors := o.getComplaintCollectors(); slices.Contains(collectors, o.selfIndex) {
		o.sendToAll(certificate)
	} else {
		o.sendToIndexes(collectors, certificate)
	}
}
