package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func isComplaint(message *simnet.Message) bool {
	_, isComplaint := decodeConsensusMessage(message).(*consensus.ComplaintMessage)
	return isComplaint
}

// Two validators lack the parent. They go on making offers to the next proposer after it has cut its block.
func TestLaggingVoterJudgesABlockByTheArrivalOfItsProposal(t *testing.T) {
	runScript(t, func(config *clusterConfig) { config.powers = slices.Repeat([]types.Power{1}, 7) }, func(s *script) {
		proposer := s.findNextProposer(s.view)
		voters := s.listOtherNodes(proposer, s.findProposer(s.view, 0))[:2]
		isProposed := false
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			isNextProposal := statement.Type == types.Proposal && statement.Height > s.height
			isProposed = isProposed || isNextProposal
			switch decoded := decodeConsensusMessage(message).(type) {
			case nil:
				return message.Channel != transport.Sync
			case *consensus.CertificateMessage:
				if decoded.Certificate.Type == types.Precommit && message.From == proposer.endpoint && proposer.getTip() >= s.height {
					return true
				}
			}
			isOfVoter := slices.Contains(voters, s.nodes[message.To.Label]) || slices.Contains(voters, s.nodes[message.From.Label])
			return isNextProposal || (!isOfVoter && statement.Height <= s.height)
		}
		s.waitUntil(time.Minute, "the next proposal", func() bool { return isProposed })
		s.requireCondition(voters[0].replica.Mempool.Submit(s.workload.newBatch(s.height-1)) == nil, "the batch was refused")
		s.runFor(500 * time.Millisecond)
		complaintCount := 0
		s.filterMessage = func(message *simnet.Message) bool {
			if isComplaint(message) {
				complaintCount++
			}
			// A polka would end the round without the voters' judgment.
			statement, _ := findStatement(message)
			return statement.Height <= s.height
		}
		s.requireCondition(!slices.ContainsFunc(voters, func(voter *node) bool { return voter.getTip() >= s.height }), "a voter did not lag")
		s.awaitCommit(time.Minute, s.height, voters...)
		s.runFor(200 * time.Millisecond)
		s.requireCondition(complaintCount == 0, "%d complaints were sent, expected 0", complaintCount)
		s.healNetwork()
		s.awaitCommit(time.Minute, s.height+1, s.honest...)
	})
}

// Only the next proposer learns of a commit. Like one of release 0.3.0, it sends no certificate with its proposal, so the
// others go on making offers to it after it has cut its block.
func TestLaggingVoterJudgesABlockWithoutACertificateByTheArrivalOfItsProposal(t *testing.T) {
	runScript(t, func(config *clusterConfig) { config.protocol = types.Protocol2 }, func(s *script) {
		proposer := s.findNextProposer(s.view)
		for proposer == s.findProposer(s.view, 0) {
			s.enterHeight(s.height + 1)
			proposer = s.findNextProposer(s.view)
		}
		voters := s.listOtherNodes(proposer)
		precommit := s.lockNodes(s.holdPolka(), s.honest...)
		isProposed := false
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			isNextProposal := statement.Type == types.Proposal && statement.Height > s.height
			isProposed = isProposed || isNextProposal
			return isNextProposal || (message.Channel != transport.Consensus && message.Channel != transport.Sync)
		}
		s.showCertificate(precommit, proposer)
		s.waitUntil(time.Minute, "the next proposal", func() bool { return isProposed })
		s.requireCondition(voters[0].replica.Mempool.Submit(s.workload.newBatch(s.height-1)) == nil, "the batch was refused")
		s.runFor(500 * time.Millisecond)
		complaintCount := 0
		s.filterMessage = func(message *simnet.Message) bool {
			if isComplaint(message) {
				complaintCount++
			}
			return true
		}
		s.requireCondition(!slices.ContainsFunc(voters, func(voter *node) bool { return voter.getTip() >= s.height }), "a voter did not lag")
		s.showCertificate(precommit, voters...)
		s.awaitCommit(time.Minute, s.height+1, s.honest...)
		s.requireCondition(complaintCount == 0, "%d complaints were sent, expected 0", complaintCount)
	})
}

// A faulty collector withholds the commit certificate, and the next proposer sends its block ahead of it.
func TestProposalThatPrecedesASlowParentsCommitAnswersForLaterBatches(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		for s.findProposer(s.view, 0).isByzantine || !s.findNextProposer(s.view).isByzantine {
			s.enterHeight(s.height + 1)
		}
		s.adversary.strategy = strategy{}
		precommit, voters := s.lockNodes(s.holdPolka(), s.honest...), s.honest[1:]
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			return statement.Type == types.Proposal || (message.Channel != transport.Consensus && message.Channel != transport.Sync)
		}
		// The script needs one commit for the next context, which a faulty proposer computes itself.
		s.showCertificate(precommit, s.honest[0])
		s.awaitCommit(time.Minute, s.height, s.honest[0])
		s.height, s.view = s.height+1, s.commits.views[s.height+1]
		s.sendBlock(newBackdatedBlock(s.view), voters...)
		s.runFor(100 * time.Millisecond)
		s.requireCondition(voters[0].replica.Mempool.Submit(s.workload.newBatch(s.height-2)) == nil, "the batch was refused")
		s.runFor(time.Second)
		s.showCertificate(precommit, voters...)
		s.awaitVotes(types.Timeout, 0, voters...)
		for _, voter := range voters {
			_, hasPrevoted := s.findVote(voter, types.Prevote, 0)
			s.requireCondition(!hasPrevoted, "%v prevoted a block that omits the batch", voter)
		}
	})
}
