package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A validator complains if a proposer's block is unacceptable, or is not in hand when the timely part of the round
// ends. Otherwise it offers the block to those that lack it. So either a quorum complains, or the round can still
// decide. A timeout proves nothing of the kind, since fences and abstentions cause it too. See journal/demotion.md.

// complaintCollector judges each strict round's proposer, collects the complaints, and forwards the proposal to those that lack it.
type complaintCollector struct {
	*environment
	guard      *signingGuard
	timer      *roundTimer
	deferred   *deferredQueue
	candidates *candidateSet
	votes      *voteCollector
	rules      *roundRules

	// certified holds the quorums' complaints that no block has recorded, one for each firm.
	certified []types.Complaint
	// tallies belongs to the current height, and is indexed by the first round that the firm proposes.
	tallies [schedule.FirstUnfilteredRound]*tally
	// contested is nil unless a majority has objected in a round of this height, and this node has not complained yet.
	contested *contestedRound
	roundJudgment
}

type contestedRound struct {
	number     types.Round
	recipients []int
}

// roundJudgment is discarded on a round change.
type roundJudgment struct {
	isJudged, isOffered, isOmissionReported bool
	// hasComplained includes a complaint that waits in contested.
	hasComplained bool
	// requesters have complained to this node, and forwardedTo have been sent the proposal by it.
	requesters, forwardedTo types.Bitmap
}

func (c *complaintCollector) resetValidators() { c.certified = nil }

// startHeight forgets the complaints that the chain has recorded, or that have become too old.
func (c *complaintCollector) startHeight() {
	clear(c.tallies[:])
	c.contested = nil
	c.certified = slices.DeleteFunc(c.certified, func(complaint types.Complaint) bool { return c.view.CheckComplaint(&complaint) != nil })
}

func (c *complaintCollector) startRound() {
	validatorCount := c.view.Validators.GetCount()
	c.roundJudgment = roundJudgment{requesters: types.NewBitmap(validatorCount), forwardedTo: types.NewBitmap(validatorCount)}
}

func (c *complaintCollector) listForBlock() []types.Complaint {
	return slices.Clone(c.certified[:min(len(c.certified), types.MaxBlockComplaints)])
}

// getJudgmentDeadline returns when tryJudgeProposer is next due.
func (c *complaintCollector) getJudgmentDeadline() time.Duration {
	if c.isJudged || !c.timer.isStrictRound() || !c.guard.canVote() {
		return never
	}
	return c.timer.getTimelyDeadline()
}

// tryJudgeProposer complains about the round's proposer at most once.
func (c *complaintCollector) tryJudgeProposer() bool {
	deadline := c.getJudgmentDeadline()
	isUnacceptable := deadline != never && c.isProposalUnacceptable()
	if !isUnacceptable && c.getNow() < deadline {
		return false
	}
	c.isJudged = true
	if !c.isRoundCertified() && (isUnacceptable || !c.candidates.hasProposedBlock()) {
		c.hasComplained, c.contested = true, nil
		c.sendComplaint(c.round.proposer, c.getComplaintRecipients())
	}
	return true
}

// tryJoinObjection complains about a proposer to whose block a majority has objected, once its round has failed.
func (c *complaintCollector) tryJoinObjection() bool {
	if c.round.isObjectionUpheld && c.round.withdrawAt > 0 && !c.isOmissionReported {
		c.isOmissionReported = true
		c.emitEffect(ReportOmission{Proposer: c.round.proposer})
	}
	if c.contested == nil && c.round.isObjectionUpheld && !c.hasComplained && c.guard.canVote() {
		c.hasComplained, c.contested = true, &contestedRound{number: c.round.number, recipients: c.getComplaintRecipients()}
	}
	contested := c.contested
	if contested == nil || (contested.number == c.round.number && !c.votes.hasVoted(types.Timeout)) {
		return false
	}
	if c.contested = nil; c.height.commit == nil && c.findPolka(contested.number) == nil && c.guard.canVote() {
		c.sendComplaint(c.view.GetProposer(contested.number), contested.recipients)
	}
	return true
}

func (c *complaintCollector) getComplaintRecipients() []int {
	return append(c.getOwnAggregators(aggregatorCount), c.getComplaintCollectors()...)
}

func (c *complaintCollector) sendComplaint(proposer int, recipients []int) {
	complaint := types.Complaint{Height: c.view.GetHeight(), Firm: c.getFirm(proposer)}
	if c.guard.signComplaint(&complaint) {
		c.sendToIndexes(recipients, &ComplaintMessage{Complaint: complaint})
		c.handleComplaint(c.config.Self, complaint)
	}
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
	return block.check != nil && (block.check.Err != nil || (c.round.proposal.Polka == nil && !c.rules.isAcceptableNewBlock(block)))
}

// handleComplaint collects a validator's own complaint, or keeps a quorum's for this node's next block.
func (c *complaintCollector) handleComplaint(peer transport.PeerID, complaint types.Complaint) {
	if complaint.Height == c.view.GetHeight()+1 {
		c.deferred.deferMessage(peer, Position{Height: complaint.Height}, &ComplaintMessage{Complaint: complaint})
	}
	validators := c.view.Validators
	vote := types.SignedStatement{Aggregate: complaint.Aggregate}
	index, isVoter := findVoter(validators, peer, vote)
	if isVoter && complaint.Height == c.view.GetHeight() {
		c.requesters.Add(index)
	}
	if c.view.CheckComplaint(&complaint) != nil || c.findComplaint(complaint.Firm) >= 0 {
		return
	}
	if isVoter {
		if votes := c.openComplaintTally(complaint); votes != nil {
			votes.addVote(index, vote)
			if certificate := votes.buildCertificate(vote.Statement); certificate != nil {
				complaint.Aggregate = certificate.Aggregate
				c.addCertified(complaint)
				c.sendToAll(&ComplaintMessage{Complaint: complaint})
			}
		}
	} else if complaint.Height >= c.validatorsSeenFrom {
		if complaint.VerifyQuorum(c.config.Scheme, c.view.ChainID, validators) != nil {
			c.distrustPeer(peer)
		} else {
			c.addCertified(complaint)
		}
	}
}

func (c *complaintCollector) addCertified(complaint types.Complaint) {
	c.certified = append(c.certified, complaint)
	if complaint.Height == c.view.GetHeight() && complaint.Firm == c.getFirm(c.round.proposer) {
		c.round.hasQuorumComplained = true
	}
}

// openComplaintTally returns nil unless the complaint is about a proposer of a strict round of this height.
func (c *complaintCollector) openComplaintTally(complaint types.Complaint) *tally {
	for round := range types.Round(schedule.FirstUnfilteredRound) {
		if complaint.Height != c.view.GetHeight() || complaint.Firm != c.getFirm(c.view.GetProposer(round)) {
			continue
		}
		if c.tallies[round] == nil {
			votes, message := c.newTally(c.view.Validators), complaint.GetSigningBytes(c.view.ChainID, c.view.Validators)
			votes.getSigningBytes = func(types.Statement) []byte { return message }
			votes.newMessage = func(vote types.SignedStatement) Message {
				return &ComplaintMessage{Complaint: types.Complaint{Height: complaint.Height, Firm: complaint.Firm, Aggregate: vote.Aggregate}}
			}
			c.tallies[round] = votes
		}
		return c.tallies[round]
	}
	return nil
}

func (c *complaintCollector) findComplaint(firm string) int {
	return slices.IndexFunc(c.certified, func(complaint types.Complaint) bool { return complaint.Firm == firm })
}

// forwardProposal offers a new block that this node has prevoted, but that has no polka when the timely part of the
// round ends, to the collectors. Any holder passes it on to those that have complained to it, or timed out.
func (c *complaintCollector) forwardProposal() {
	round := &c.round
	if !c.votes.hasVoted(types.Prevote) || round.proposal.Polka != nil || c.isRoundCertified() {
		return
	}
	recipients := slices.AppendSeq(slices.Collect(c.requesters.GetIndexes()), c.votes.getTimedOut().GetIndexes())
	if c.isJudged && !c.isOffered {
		if recipients, c.isOffered = append(recipients, c.getOwnAggregators(aggregatorCount)...), true; !c.isGrouped() || c.isAggregator() {
			recipients = append(recipients, c.getComplaintCollectors()...)
		}
	}
	recipients = slices.DeleteFunc(recipients, func(index int) bool {
		isServed := c.forwardedTo.Contains(index)
		c.forwardedTo.Add(index)
		return isServed || index == round.proposer
	})
	forwarded := *round.proposal
	forwarded.IsForwarded, forwarded.IsRelayed = true, false
	c.sendToIndexes(recipients, &forwarded)
}

func (c *complaintCollector) handleProposalRequest(peer transport.PeerID, request *ProposalRequest) {
	index, isValidator := c.view.Validators.FindNodeKey(peer)
	if order := request.Position.Compare(c.GetPosition()); order > 0 {
		c.deferred.deferMessage(peer, request.Position, request)
	} else if order == 0 && isValidator {
		c.requesters.Add(index)
	}
}
