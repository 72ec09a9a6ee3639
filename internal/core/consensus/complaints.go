package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A validator complains if a proposer's block is unacceptable, or is not in hand when the timely part of the round
// ends. Otherwise it offers the block to those that lack it. So either a quorum complains, or the round can still
// decide. A timeout proves nothing of the kind, since fences and abstentions cause it too. See journal/demotion.md.

// complaintHeights is the number of heights after a turn in which its complaints are signed and collected.
const complaintHeights = 3

// turn is a firm's part in a height: it proposes in a round before schedule.FirstUnfilteredRound.
type turn struct {
	height types.Height
	firm   string
}

// complaintCollector judges proposers, collects the complaints about them, and forwards proposals to those who complain.
type complaintCollector struct {
	*environment
	filter       *peerFilter
	tallyFactory *tallyFactory
	candidates   *candidateSet
	guard        *signingGuard
	timer        *roundTimer
	lag          *lagRecovery
	aggregator   *voteAggregator
	votes        *voteCollector
	prober       *prober

	// certified holds the quorums' complaints that no block has recorded, one for each firm.
	certified []types.Complaint
	// tallies has a key for each recent turn that can be complained about. Its value is nil until the first complaint.
	tallies map[turn]*tally

	// The remaining fields are the round's.
	isJudged, isOffered bool
	// requesters have complained to this node, and forwardedTo have been sent the proposal by it.
	requesters, forwardedTo types.Bitmap
}

func (c *complaintCollector) resetComplaints() { c.certified, c.tallies = nil, map[turn]*tally{} }

// updateComplaints opens the turns of a new height, and forgets the complaints that the chain has recorded, or that have become too old.
func (c *complaintCollector) updateComplaints() {
	height := c.view.GetHeight()
	maps.DeleteFunc(c.tallies, func(accused turn, _ *tally) bool { return accused.height+complaintHeights < height })
	for round := range types.Round(schedule.FirstUnfilteredRound) {
		c.tallies[turn{height, c.getFirm(c.view.GetProposer(round))}] = nil
	}
	c.certified = slices.DeleteFunc(c.certified, func(complaint types.Complaint) bool { return c.view.CheckComplaint(&complaint) != nil })
}

func (c *complaintCollector) resetJudgment() {
	validatorCount := c.view.Validators.GetCount()
	c.isJudged, c.isOffered = false, false
	c.requesters, c.forwardedTo = types.NewBitmap(validatorCount), types.NewBitmap(validatorCount)
}

// getJudgmentDeadline returns when tryJudgeProposer is next due.
func (c *complaintCollector) getJudgmentDeadline() time.Duration {
	if c.isJudged || !c.isFilteredRound() || !c.guard.canVote() {
		return never
	}
	return min(c.timer.getTimelyDeadline(), c.prober.getLateProbeDeadline())
}

// tryJudgeProposer complains about the round's proposer at most once.
func (c *complaintCollector) tryJudgeProposer() bool {
	deadline := c.getJudgmentDeadline()
	isUnacceptable := deadline != never && c.isProposalUnacceptable()
	if !isUnacceptable && c.getNow() < deadline {
		return false
	}
	c.isJudged = true
	if c.height.commit != nil || c.findPolka(c.round.number) != nil || (!isUnacceptable && c.candidates.hasProposedBlock()) || c.isProposerExcused() {
		return true
	}
	c.sendComplaint(turn{c.view.GetHeight(), c.getFirm(c.round.proposer)}, c.getComplaintCollectors(c.round.number+1))
	return true
}

// isProposalUnacceptable excludes a refusal because of this node's lock, which the proposer may not have been told of.
func (c *complaintCollector) isProposalUnacceptable() bool {
	if c.round.proposal == nil || c.votes.hasVoted(types.Prevote) {
		return false
	}
	if c.round.isProposalRefused {
		return true
	}
	block := c.candidates.findCandidate(c.round.payloadHash)
	return block.check != nil && (block.check.Err != nil || (c.round.proposal.Polka == nil && !c.candidates.isAcceptableNewBlock(block)))
}

// isProposerExcused reports whether load can explain why the round has no acceptable block.
func (c *complaintCollector) isProposerExcused() bool {
	if block := c.candidates.findCandidate(c.round.payloadHash); block != nil && block.check != nil && block.check.Err != nil {
		return false
	}
	// The proposer of a shortened round may still use the longer round trip.
	return c.timer.isShortened || c.timer.isSaturated() || (c.config.IsUplinkSlow != nil && c.config.IsUplinkSlow())
}

func (c *complaintCollector) handleOmission(header *types.Header) {
	if !c.guard.isVoting() || c.timer.isSaturated() || header.Context.ValidatorsHash != c.view.Context.ValidatorsHash {
		return
	}
	accused := turn{header.Context.Height, c.getFirm(int(header.Payload.Proposer))}
	if _, isRecent := c.tallies[accused]; isRecent {
		c.sendComplaint(accused, c.getComplaintCollectors(c.round.number))
	}
}

func (c *complaintCollector) sendComplaint(accused turn, collectors []int) {
	complaint := types.Complaint{Height: accused.height, Firm: accused.firm}
	signature, err := c.config.Signer.SignComplaint(&complaint, c.view.Validators)
	if err != nil {
		c.guard.stopSigning(err)
		return
	}
	complaint.Aggregate = types.Aggregate{Signers: types.NewBitmap(c.view.Validators.GetCount(), c.selfIndex), Signature: signature}
	c.sendToIndexes(collectors, &ComplaintMessage{Complaint: complaint})
	c.handleComplaint(c.config.Self, complaint)
}

// getComplaintCollectors returns the collectors of a retried vote, since the first ones may be the proposer's accomplices,
// and the proposer of nextRound, who can record the complaint first. In a large set it returns the aggregators.
func (c *complaintCollector) getComplaintCollectors(nextRound types.Round) []int {
	if c.isGrouped() {
		return c.getOwnAggregators(retryAggregatorCount)
	}
	collectors := c.view.GetCollectors(c.round.number, retryCollectorFactor*c.config.Timing.CollectorCount)
	if successor := c.view.GetProposer(nextRound); !slices.Contains(collectors, successor) {
		collectors = append(collectors, successor)
	}
	return collectors
}

// handleComplaint collects a validator's own complaint or a group's sum, or keeps a quorum's for this node's next block.
func (c *complaintCollector) handleComplaint(peer transport.PeerID, complaint types.Complaint) {
	if complaint.Height == c.view.GetHeight()+1 {
		c.lag.deferMessage(peer, Position{Height: complaint.Height}, &ComplaintMessage{Complaint: complaint})
	}
	validators := c.view.Validators
	vote := types.SignedStatement{Aggregate: complaint.Aggregate}
	_, isOwn := c.findSender(validators, peer, vote, false)
	index, isVoter := c.findSender(validators, peer, vote, !isOwn)
	if isVoter && complaint.Height == c.view.GetHeight() {
		c.requesters.Add(index)
	}
	if c.view.CheckComplaint(&complaint) != nil || c.findComplaint(complaint.Firm) >= 0 {
		return
	}
	if isVoter {
		if votes := c.openComplaintTally(complaint); votes != nil {
			c.aggregator.countVote(votes, index, &VoteMessage{Vote: vote, IsSum: !isOwn})
			if certificate := votes.buildCertificate(vote.Statement); certificate != nil {
				complaint.Aggregate = certificate.Aggregate
				c.certified = append(c.certified, complaint)
				if message := (&ComplaintMessage{Complaint: complaint}); c.isGrouped() {
					c.relayToGroups(message, true)
				} else {
					c.sendToAll(message)
				}
			}
		}
	} else if complaint.Height >= c.validatorsSeenFrom && (!c.isGrouped() || validators.IsQuorum(validators.SumPower(complaint.Signers))) {
		if complaint.VerifyQuorum(c.config.Scheme, c.view.ChainID, validators) != nil {
			c.filter.distrustPeer(peer)
		} else {
			c.certified = append(c.certified, complaint)
			c.relayToGroups(&ComplaintMessage{Complaint: complaint}, false)
		}
	}
}

// openComplaintTally returns nil unless the complaint is about a recent turn.
func (c *complaintCollector) openComplaintTally(complaint types.Complaint) *tally {
	accused := turn{complaint.Height, complaint.Firm}
	votes, isRecent := c.tallies[accused]
	if isRecent && votes == nil {
		votes = c.tallyFactory.newTally(c.view.Validators)
		message := complaint.GetSigningBytes(c.view.ChainID, c.view.Validators)
		votes.isCertified = func() bool { return c.view.CheckComplaint(&complaint) != nil || c.findComplaint(complaint.Firm) >= 0 }
		votes.getSigningBytes = func(types.Statement) []byte { return message }
		votes.newMessage = func(vote types.SignedStatement) Message {
			return &ComplaintMessage{Complaint: types.Complaint{Height: complaint.Height, Firm: complaint.Firm, Aggregate: vote.Aggregate}}
		}
		c.tallies[accused] = votes
	}
	return votes
}

func (c *complaintCollector) findComplaint(firm string) int {
	return slices.IndexFunc(c.certified, func(complaint types.Complaint) bool { return complaint.Firm == firm })
}

func (c *complaintCollector) listForBlock() []types.Complaint {
	return slices.Clone(c.certified[:min(len(c.certified), types.MaxBlockComplaints)])
}

func (c *complaintCollector) handleProposalRequest(peer transport.PeerID, request *ProposalRequest) {
	index, isValidator := c.view.Validators.FindNodeKey(peer)
	if order := request.Position.Compare(c.getPosition()); order > 0 {
		c.lag.deferMessage(peer, request.Position, request)
	} else if order == 0 && isValidator {
		c.requesters.Add(index)
	}
}

// forwardProposal offers a new block that this node has prevoted, but that has no polka when the timely part of the
// round ends, to the collectors. Any holder passes it on to those that have complained to it, or timed out.
func (c *complaintCollector) forwardProposal() {
	round := &c.round
	if !c.votes.hasVoted(types.Prevote) || round.proposal.Polka != nil || c.height.commit != nil || c.findPolka(round.number) != nil {
		return
	}
	recipients := slices.Collect(c.requesters.GetIndexes())
	recipients = slices.AppendSeq(recipients, c.votes.getTimedOut().GetIndexes())
	if c.isJudged && !c.isOffered {
		recipients, c.isOffered = append(recipients, c.getComplaintCollectors(c.round.number+1)...), true
		if c.isAggregator() {
			recipients = append(recipients, c.getCommittee()...)
		}
	}
	recipients = slices.DeleteFunc(recipients, func(index int) bool {
		isServed := c.forwardedTo.Contains(index)
		c.forwardedTo.Add(index)
		return isServed || index == round.proposer
	})
	forwarded := *round.proposal
	forwarded.IsForwarded = true
	c.sendToIndexes(recipients, &forwarded)
}
