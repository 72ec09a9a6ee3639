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

// getJudgmentDeadline returns when tryJudgeProposer is next due.
func (m *Machine) getJudgmentDeadline() time.Duration {
	if m.round.isJudged || !m.isFilteredRound() || !m.canVote() {
		return never
	}
	return m.getTimelyDeadline()
}

// tryJudgeProposer complains about the round's proposer at most once.
func (m *Machine) tryJudgeProposer() bool {
	deadline := m.getJudgmentDeadline()
	isUnacceptable := deadline != never && m.isProposalUnacceptable()
	if !isUnacceptable && m.getNow() < deadline {
		return false
	}
	m.round.isJudged = true
	if m.height.commit != nil || m.findPolka(m.round.number) != nil || (!isUnacceptable && m.hasProposedBlock()) || m.isProposerExcused() {
		return true
	}
	m.sendComplaint(turn{m.view.GetHeight(), m.getFirm(m.round.proposer)}, m.getComplaintCollectors(m.round.number+1))
	return true
}

// HandleOmission complains about the builder of a committed block that omits a bundle which it owed.
func (m *Machine) HandleOmission(header *types.Header) {
	if !m.IsVoting() || header.Context.ValidatorsHash != m.view.Context.ValidatorsHash {
		return
	}
	accused := turn{header.Context.Height, m.getFirm(int(header.Payload.Proposer))}
	if _, isRecent := m.complaintTallies[accused]; isRecent {
		m.sendComplaint(accused, m.getComplaintCollectors(m.round.number))
	}
}

func (m *Machine) sendComplaint(accused turn, collectors []int) {
	complaint := types.Complaint{Height: accused.height, Firm: accused.firm}
	signature, err := m.config.Signer.SignComplaint(&complaint, m.view.Validators)
	if err != nil {
		m.stopSigning(err)
		return
	}
	complaint.Aggregate = types.Aggregate{Signers: types.NewBitmap(m.view.Validators.GetCount(), m.selfIndex), Signature: signature}
	m.sendToIndexes(collectors, &ComplaintMessage{Complaint: complaint})
	m.handleComplaint(m.config.Self, complaint)
}

func (m *Machine) getFirm(index int) string { return m.view.Validators.GetValidator(index).Firm }

// getComplaintCollectors returns the collectors of a retried vote, since the first ones may be the proposer's accomplices,
// and the proposer of nextRound, who can record the complaint first.
func (m *Machine) getComplaintCollectors(nextRound types.Round) []int {
	collectors := m.view.GetCollectors(m.round.number, retryCollectorFactor*m.config.Timing.CollectorCount)
	if successor := m.view.GetProposer(nextRound); !slices.Contains(collectors, successor) {
		collectors = append(collectors, successor)
	}
	return collectors
}

// isProposalUnacceptable excludes a refusal because of this node's lock, which the proposer may not have been told of.
func (m *Machine) isProposalUnacceptable() bool {
	if m.round.proposal == nil || m.round.ownVotes[types.Prevote] != nil {
		return false
	}
	if m.round.isProposalRefused {
		return true
	}
	block := m.findCandidate(m.round.payloadHash)
	return block.check != nil && (block.check.Err != nil || (m.round.proposal.Polka == nil && !m.isAcceptableNewBlock(block)))
}

// handleComplaint collects a validator's own complaint, or keeps a quorum's for this node's next block.
func (m *Machine) handleComplaint(peer transport.PeerID, complaint types.Complaint) {
	if complaint.Height == m.view.GetHeight()+1 {
		m.deferMessage(peer, Position{Height: complaint.Height}, &ComplaintMessage{Complaint: complaint})
	}
	validators := m.view.Validators
	vote := types.SignedStatement{Aggregate: complaint.Aggregate}
	index, isVoter := findVoter(validators, peer, vote)
	if isVoter && complaint.Height == m.view.GetHeight() {
		m.round.requesters.Add(index)
	}
	if m.view.CheckComplaint(&complaint) != nil || m.findComplaint(complaint.Firm) >= 0 {
		return
	}
	if isVoter {
		if votes := m.openComplaintTally(complaint); votes != nil {
			votes.addVote(index, vote)
			if certificate := votes.buildCertificate(vote.Statement); certificate != nil {
				complaint.Aggregate = certificate.Aggregate
				m.complaints = append(m.complaints, complaint)
				m.sendToAll(&ComplaintMessage{Complaint: complaint})
			}
		}
	} else if complaint.Height >= m.validatorsSeenFrom {
		if complaint.VerifyQuorum(m.config.Scheme, m.view.ChainID, validators) != nil {
			m.distrustPeer(peer)
		} else {
			m.complaints = append(m.complaints, complaint)
		}
	}
}

// openComplaintTally returns nil unless the complaint is about a recent turn.
func (m *Machine) openComplaintTally(complaint types.Complaint) *tally {
	accused := turn{complaint.Height, complaint.Firm}
	votes, isRecent := m.complaintTallies[accused]
	if isRecent && votes == nil {
		votes = m.newTally(m.view.Validators)
		message := complaint.GetSigningBytes(m.view.ChainID, m.view.Validators)
		votes.getSigningBytes = func(types.Statement) []byte { return message }
		votes.newMessage = func(vote types.SignedStatement) Message {
			return &ComplaintMessage{Complaint: types.Complaint{Height: complaint.Height, Firm: complaint.Firm, Aggregate: vote.Aggregate}}
		}
		m.complaintTallies[accused] = votes
	}
	return votes
}

func (m *Machine) findComplaint(firm string) int {
	return slices.IndexFunc(m.complaints, func(complaint types.Complaint) bool { return complaint.Firm == firm })
}

// updateComplaints opens the turns of a new height, and forgets the complaints that the chain has recorded, or that have become too old.
func (m *Machine) updateComplaints() {
	height := m.view.GetHeight()
	maps.DeleteFunc(m.complaintTallies, func(accused turn, _ *tally) bool { return accused.height+complaintHeights < height })
	for round := range types.Round(schedule.FirstUnfilteredRound) {
		m.complaintTallies[turn{height, m.getFirm(m.view.GetProposer(round))}] = nil
	}
	m.complaints = slices.DeleteFunc(m.complaints, func(complaint types.Complaint) bool { return m.view.CheckComplaint(&complaint) != nil })
}

// forwardProposal offers a new block that this node has prevoted, but that has no polka when the timely part of the
// round ends, to the collectors. Any holder passes it on to those that have complained to it, or timed out.
func (m *Machine) forwardProposal() {
	round := &m.round
	if round.ownVotes[types.Prevote] == nil || round.proposal.Polka != nil || m.height.commit != nil || m.findPolka(round.number) != nil {
		return
	}
	recipients := slices.Collect(round.requesters.GetIndexes())
	if timeouts := m.height.tallies[tallyKey{types.Timeout, round.number}]; timeouts != nil {
		recipients = slices.AppendSeq(recipients, timeouts.voters.GetIndexes())
	}
	if round.isJudged && !round.isOffered {
		recipients, round.isOffered = append(recipients, m.getComplaintCollectors(m.round.number+1)...), true
	}
	recipients = slices.DeleteFunc(recipients, func(index int) bool {
		isServed := round.forwardedTo.Contains(index)
		round.forwardedTo.Add(index)
		return isServed || index == round.proposer
	})
	forwarded := *round.proposal
	forwarded.IsForwarded = true
	m.sendToIndexes(recipients, &forwarded)
}
