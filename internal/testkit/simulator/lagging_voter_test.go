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

// Only the next proposer learns of a commit. The others go on making offers to it after it has cut its block.
func TestLaggingVoterJudgesABlockByTheArrivalOfItsProposal(t *testing.T) {
	runScript(t, nil, func(s *script) {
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
			if _, isComplaint := decodeConsensusMessage(message).(*consensus.ComplaintMessage); isComplaint {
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
