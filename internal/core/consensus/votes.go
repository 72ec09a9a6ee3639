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

// voteCollector sends this node's prevotes, precommits and timeouts, and turns those that it receives into certificates.
type voteCollector struct {
	*environment
	tallyFactory *tallyFactory
	aggregator   *voteAggregator
	guard        *signingGuard
	timer        *roundTimer
	lag          *lagRecovery

	// onCertificate receives each certificate that this node builds.
	onCertificate func(transport.PeerID, types.SignedStatement)
	tallies       map[tallyKey]*tally
	// ownVotes holds this node's votes of the round, by statement type.
	ownVotes [types.Timeout + 1]*ownVote
}

func (c *voteCollector) clearTallies() { c.tallies = map[tallyKey]*tally{} }

// startCollecting follows the entry into a round.
func (c *voteCollector) startCollecting() {
	clear(c.ownVotes[:])
	maps.DeleteFunc(c.tallies, func(key tallyKey, _ *tally) bool { return key.round+1 < c.round.number })
}

func (c *voteCollector) hasVoted(statementType types.StatementType) bool {
	return c.ownVotes[statementType] != nil
}

// getTimedOut returns the validators whose timeout of this round has arrived, or nil.
func (c *voteCollector) getTimedOut() types.Bitmap {
	if timeouts := c.tallies[tallyKey{types.Timeout, c.round.number}]; timeouts != nil {
		return timeouts.voters
	}
	return nil
}

func (c *voteCollector) castVote(statement types.Statement) {
	if c.guard.phase != phaseSigning {
		return
	}
	vote, isSigned := c.guard.signStatement(statement, c.view.Validators, c.selfIndex)
	if !isSigned {
		return
	}
	own := &ownVote{vote: vote, retryAt: c.getNow() + c.timer.getFirstRetryDelay()}
	recipients := c.getVoteRecipients(0)
	if !c.guard.canVote() && !c.isGrouped() {
		// Everyone learns of a fenced validator, so that a round which needs its vote ends at once.
		recipients = getPeers(c.view.Validators)
	} else if statement.Type == types.Timeout {
		// The first collectors may be why the round has failed.
		recipients = c.getVoteRecipients(1)
		if !c.isGrouped() { // The next proposer then needs no collector.
			recipients = appendMissing(recipients, c.getPeer(c.view.GetProposer(c.round.number+1)))
		}
	}
	c.ownVotes[statement.Type] = own
	c.observeVerified(c.config.Self, vote, c.view.Validators)
	c.sendToPeers(recipients, &VoteMessage{Vote: vote})
	c.handleVote(c.config.Self, &VoteMessage{Vote: vote})
}

// getPendingVotes returns this round's own votes that no known certificate covers.
func (c *voteCollector) getPendingVotes() []*ownVote {
	var pending []*ownVote
	for _, own := range c.ownVotes {
		if own != nil && c.findCertificate(own.vote.Statement) == nil {
			pending = append(pending, own)
		}
	}
	return pending
}

// retryVotes is the fallback for failed collectors.
func (c *voteCollector) retryVotes(now time.Duration) {
	for _, own := range c.getPendingVotes() {
		if now < own.retryAt {
			continue
		}
		if own.retryCount++; own.retryCount < fastRetryCount {
			own.retryAt = now + c.config.Timing.RetryDelay + c.timer.roundTrip
		} else {
			own.retryAt = now + maxRetryDelay
		}
		c.sendToPeers(c.getVoteRecipients(own.retryCount), &VoteMessage{Vote: own.vote, IsRetry: true})
	}
}

// resendVotes sends a new link the pending votes that it may have missed.
func (c *voteCollector) resendVotes(peer transport.PeerID) {
	for _, own := range c.getPendingVotes() {
		if (!c.isGrouped() && (own.retryCount > 0 || !c.guard.canVote())) || slices.Contains(c.getVoteRecipients(0), peer) {
			c.sendToPeer(peer, &VoteMessage{Vote: own.vote, IsRetry: true})
		}
	}
}

func (c *voteCollector) shortenRetryDelays(now time.Duration) {
	for _, own := range c.getPendingVotes() {
		own.retryAt = min(own.retryAt, now+c.timer.getFirstRetryDelay())
	}
}

func (c *voteCollector) getVoteRetryDeadline() time.Duration {
	deadline := never
	for _, own := range c.getPendingVotes() {
		deadline = min(deadline, own.retryAt)
	}
	return deadline
}

// handleVote collects a vote. Any node that receives a quorum of them builds the certificate.
func (c *voteCollector) handleVote(peer transport.PeerID, message *VoteMessage) {
	vote := message.Vote
	position := Position{vote.Height, vote.Round}
	switch {
	case vote.Type == types.Proposal:
	case vote.Height > c.view.GetHeight():
		c.lag.deferMessage(peer, Position{Height: vote.Height}, message)
	case vote.Height == c.view.GetHeight() && vote.Round > c.round.number+1:
		c.lag.deferMessage(peer, position, message)
	case vote.Height < c.view.GetHeight():
		if message.IsRetry {
			c.sendMissingCertificates(peer, position)
		}
	default:
		c.handleCurrentVote(peer, message)
	}
}

func (c *voteCollector) handleCurrentVote(peer transport.PeerID, message *VoteMessage) {
	vote := message.Vote
	known := c.findCertificate(vote.Statement)
	if message.IsRetry {
		c.guard.abstainIfFenced(peer, Position{vote.Height, vote.Round})
		switch {
		case known != nil:
			c.sendToPeer(peer, &CertificateMessage{Certificate: *known})
		case vote.Round > c.round.number:
			c.sendToPeer(peer, &StatusMessage{Position: c.getPosition()})
		default:
			c.sendMissingCertificates(peer, Position{vote.Height, vote.Round})
		}
	}
	index, isSender := c.findSender(c.view.Validators, peer, vote, message.IsSum)
	if known != nil || !isSender || vote.Round+1 < c.round.number {
		return
	}
	key := tallyKey{vote.Type, vote.Round}
	if c.tallies[key] == nil {
		c.tallies[key] = c.tallyFactory.newTally(c.view.Validators)
	}
	votes := c.tallies[key]
	c.aggregator.countVote(votes, index, message)
	if !c.isCertificateNew(vote.Statement) {
		return
	}
	if certificate := votes.buildCertificate(vote.Statement); certificate != nil {
		c.publishCertificate(*certificate, votes)
		c.onCertificate(c.config.Self, *certificate)
	}
}

// publishCertificate sends a first collector's certificate to everyone, and a fallback collector's to
// the validators that turned to it.
func (c *voteCollector) publishCertificate(certificate types.SignedStatement, votes *tally) {
	message := &CertificateMessage{Certificate: certificate}
	rank := slices.Index(c.view.GetCollectors(certificate.Round, c.config.Timing.CollectorCount), c.selfIndex)
	// A timeout certificate is rare and often needed by distant voters whose own collectors have failed.
	if !c.publishAsCollector(message, rank, Position{certificate.Height, certificate.Round}) || (rank < 0 && certificate.Type == types.Timeout) {
		c.sendToIndexes(slices.Collect(votes.voters.GetIndexes()), message)
	}
	c.observeVerified(c.config.Self, certificate, votes.validators)
}

// getFirstRetryDelay returns how long a vote waits for its certificate before it goes to more collectors.
func (t *roundTimer) getFirstRetryDelay() time.Duration {
	return t.config.Timing.RetryDelay/2 + t.getNetworkDelay()
}

func (c *voteCollector) canTimeOut() bool { return c.guard.isActive() && !c.hasVoted(types.Timeout) }
