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

// getJudgmentDeadline returns when tryJudgeProposer is next due.
func (m *Machine) getJudgmentDeadline() time.Duration {
	if m.round.isJudged || !m.isStrictRound() || !m.canVote() {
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
	complaint := types.Complaint{Height: m.view.GetHeight(), Firm: m.getFirm(m.round.proposer)}
	signature, err := m.config.Signer.SignComplaint(&complaint, m.view.Validators)
	if err != nil {
		m.stopSigning(err)
		return true
	}
	complaint.Aggregate = types.Aggregate{Signers: types.NewBitmap(m.view.Validators.GetCount(), m.selfIndex), Signature: signature}
	m.sendToIndexes(m.getComplaintCollectors(), &ComplaintMessage{Complaint: complaint})
	m.handleComplaint(m.config.Self, complaint)
	return true
}

func (m *Machine) getFirm(index int) string { return m.view.Validators.GetValidator(index).Firm }

// getComplaintCollectors returns the collectors of a retried vote, since the first ones may be the proposer's accomplices,
// and the next round's proposer.
func (m *Machine) getComplaintCollectors() []int {
	collectors := m.view.GetCollectors(m.round.number, retryCollectorFactor*m.config.Timing.CollectorCount)
	if successor := m.view.GetProposer(m.round.number + 1); !slices.Contains(collectors, successor) {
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

// openComplaintTally returns nil unless the complaint is about a proposer of a strict round of this height.
func (m *Machine) openComplaintTally(complaint types.Complaint) *tally {
	for round := range types.Round(schedule.FirstUnfilteredRound) {
		if complaint.Height != m.view.GetHeight() || complaint.Firm != m.getFirm(m.view.GetProposer(round)) {
			continue
		}
		if m.height.complaintTallies[round] == nil {
			votes, message := m.newTally(m.view.Validators), complaint.GetSigningBytes(m.view.ChainID, m.view.Validators)
			votes.getSigningBytes = func(types.Statement) []byte { return message }
			votes.newMessage = func(vote types.SignedStatement) Message {
				return &ComplaintMessage{Complaint: types.Complaint{Height: complaint.Height, Firm: complaint.Firm, Aggregate: vote.Aggregate}}
			}
			m.height.complaintTallies[round] = votes
		}
		return m.height.complaintTallies[round]
	}
	return nil
}

func (m *Machine) findComplaint(firm string) int {
	return slices.IndexFunc(m.complaints, func(complaint types.Complaint) bool { return complaint.Firm == firm })
}

// dropOldComplaints forgets those that the chain has recorded, or that have become too old.
func (m *Machine) dropOldComplaints() {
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
		recipients, round.isOffered = append(recipients, m.getComplaintCollectors()...), true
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
