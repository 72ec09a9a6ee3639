package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type tallyKey struct {
	statementType types.StatementType
	round         types.Round
}

// ownVote is a vote of this node that is resent until its certificate arrives.
type ownVote struct {
	vote       types.SignedStatement
	retryCount int
	retryAt    time.Duration
}

// voteCollector casts and resends this node's votes, and tallies those of the current height into certificates.
type voteCollector struct {
	*environment
	guard      *signingGuard
	timer      *roundTimer
	deferred   *deferredQueue
	aggregator *voteAggregator
	// onCertificate receives each certificate that this node has built.
	onCertificate func(transport.PeerID, types.SignedStatement)

	tallies map[tallyKey]*tally
	// ownVotes holds this node's votes of the current round by statement type.
	ownVotes [types.Timeout + 1]*ownVote
}

func (v *voteCollector) startHeight() { v.tallies = map[tallyKey]*tally{} }

func (v *voteCollector) startRound() {
	clear(v.ownVotes[:])
	maps.DeleteFunc(v.tallies, func(key tallyKey, _ *tally) bool { return key.round+1 < v.round.number })
}

// hasVoted reports whether this node has cast a vote of statementType in the current round.
func (v *voteCollector) hasVoted(statementType types.StatementType) bool {
	return v.ownVotes[statementType] != nil
}

// isOwnVote reports whether this node has voted for statement in the current round.
func (v *voteCollector) isOwnVote(statement types.Statement) bool {
	return v.hasVoted(statement.Type) && v.ownVotes[statement.Type].vote.Statement == statement
}

// getTimedOut returns the validators whose timeout of the current round has arrived, or nil if none has.
func (v *voteCollector) getTimedOut() types.Bitmap {
	if timeouts := v.tallies[tallyKey{types.Timeout, v.round.number}]; timeouts != nil {
		return timeouts.voters
	}
	return nil
}

func (v *voteCollector) canTimeOut() bool { return v.guard.isActive() && !v.hasVoted(types.Timeout) }

func (v *voteCollector) castVote(statement types.Statement) {
	vote, isSigned := v.guard.signStatement(statement)
	if !isSigned {
		return
	}
	own := &ownVote{vote: vote, retryAt: v.getNow() + v.timer.getFirstRetryDelay()}
	recipients := v.getVoteRecipients(0)
	if !v.guard.canVote() && !v.isGrouped() {
		// Everyone learns of a fenced validator, so that a round which needs its vote ends at once.
		recipients = getPeers(v.view.Validators)
	} else if prevote := v.ownVotes[types.Prevote]; statement.Type == types.Timeout || v.round.withdrawAt > 0 || (prevote != nil && prevote.retryCount > 0) {
		// The first collectors may be why the round has failed, or why its polka was late.
		// Without any link the vote still goes to them, so that no vote is cast without being sent.
		if widened := v.getVoteRecipients(1); slices.ContainsFunc(widened, func(peer transport.PeerID) bool { return peer != v.config.Self }) {
			recipients = widened
		}
	}
	v.ownVotes[statement.Type] = own
	v.observeVerified(v.config.Self, vote, v.view.Validators)
	v.sendToPeers(recipients, &VoteMessage{Vote: vote})
	v.handleVote(v.config.Self, &VoteMessage{Vote: vote})
}

// getPendingVotes returns this round's own votes that no known certificate covers.
func (v *voteCollector) getPendingVotes() []*ownVote {
	var pending []*ownVote
	for _, own := range v.ownVotes {
		if own != nil && v.findCertificate(own.vote.Statement) == nil {
			pending = append(pending, own)
		}
	}
	return pending
}

// retryVotes is the fallback for failed collectors.
func (v *voteCollector) retryVotes(now time.Duration) {
	for _, own := range v.getPendingVotes() {
		if now < own.retryAt {
			continue
		}
		if own.retryCount++; own.retryCount < fastRetryCount {
			own.retryAt = now + v.config.Timing.RetryDelay + v.timer.roundTrip
		} else {
			own.retryAt = now + maxRetryDelay
		}
		v.sendToPeers(v.getVoteRecipients(own.retryCount), &VoteMessage{Vote: own.vote, IsRetry: true})
	}
}

// resendVotes sends a peer whose link has just come up the pending votes that it may have missed.
func (v *voteCollector) resendVotes(peer transport.PeerID) {
	for _, own := range v.getPendingVotes() {
		if own.retryCount > 0 || !v.guard.canVote() || slices.Contains(v.getVoteRecipients(0), peer) {
			v.sendToPeer(peer, &VoteMessage{Vote: own.vote, IsRetry: true})
		}
	}
}

func (v *voteCollector) getVoteRetryDeadline() time.Duration {
	deadline := never
	for _, own := range v.getPendingVotes() {
		deadline = min(deadline, own.retryAt)
	}
	return deadline
}

// findVoter returns the index of peer in validators, if vote is that validator's own.
func findVoter(validators *types.ValidatorSet, peer transport.PeerID, vote types.SignedStatement) (int, bool) {
	index, isValidator := validators.FindNodeKey(peer)
	return index, isValidator && vote.Signers.GetCount() == 1 && vote.Signers.Contains(index)
}

// handleVote collects a vote other than a confirm. Any node that receives a quorum of them builds the certificate.
func (v *voteCollector) handleVote(peer transport.PeerID, message *VoteMessage) {
	vote := message.Vote
	position := Position{vote.Height, vote.Round}
	switch {
	case vote.Type == types.Proposal:
	case vote.Height > v.view.GetHeight():
		v.deferred.deferMessage(peer, Position{Height: vote.Height}, message)
	case vote.Height == v.view.GetHeight() && vote.Round > v.round.number+1:
		v.deferred.deferMessage(peer, position, message)
	case vote.Height < v.view.GetHeight():
		if message.IsRetry {
			v.sendMissingCertificates(peer, position)
		}
	default:
		v.handleCurrentVote(peer, message)
	}
}

func (v *voteCollector) handleCurrentVote(peer transport.PeerID, message *VoteMessage) {
	vote := message.Vote
	known := v.findCertificate(vote.Statement)
	if message.IsRetry {
		v.guard.abstainIfFenced(peer, Position{vote.Height, vote.Round})
		switch {
		case known != nil:
			v.sendToPeer(peer, &CertificateMessage{Certificate: *known})
		case vote.Round > v.round.number:
			v.sendToPeer(peer, &StatusMessage{Position: v.GetPosition()})
		default:
			v.sendMissingCertificates(peer, Position{vote.Height, vote.Round})
		}
	}
	index, isVoter := findVoter(v.view.Validators, peer, vote)
	if known != nil || !isVoter || vote.Round+1 < v.round.number {
		return
	}
	key := tallyKey{vote.Type, vote.Round}
	if v.tallies[key] == nil {
		v.tallies[key] = v.newTally(v.view.Validators)
	}
	votes := v.tallies[key]
	votes.addVote(index, vote)
	if !v.isCertificateNew(vote.Statement) {
		return
	}
	if votes.groups[vote.Statement] != nil {
		v.aggregator.addVote(index, message)
	}
	if certificate := votes.buildCertificate(vote.Statement); certificate != nil {
		v.publishCertificate(*certificate, votes)
		v.onCertificate(v.config.Self, *certificate)
	}
}

// publishCertificate sends a first collector's certificate to everyone, and a fallback collector's to
// the validators that turned to it.
func (v *voteCollector) publishCertificate(certificate types.SignedStatement, votes *tally) {
	message := &CertificateMessage{Certificate: certificate}
	rank := slices.Index(v.view.GetCollectors(certificate.Round, v.config.Timing.CollectorCount), v.selfIndex)
	// A timeout certificate is rare and often needed by distant voters whose own collectors have failed.
	if !v.publishAsCollector(message, rank, Position{certificate.Height, certificate.Round}) || (rank < 0 && certificate.Type == types.Timeout) {
		v.sendToIndexes(slices.Collect(votes.voters.GetIndexes()), message)
	}
	v.observeVerified(v.config.Self, certificate, votes.validators)
}
