package simulator

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The validators have the proposal of a late round, whose decision timeout is 5 s, but only its proposer had the block.
func TestLateRoundWhoseBlockDiedWithItsProposerEndsEarly(t *testing.T) {
	const round = schedule.FirstUnfilteredRound
	for _, isRestarted := range []bool{false, true} {
		runScript(t, nil, func(s *script) {
			proposer := s.findProposer(s.view, round)
			s.filterMessage = func(message *simnet.Message) bool {
				statement, _ := findStatement(message)
				isEarlierProposal := statement.Type == types.Proposal && statement.Round < round
				return !isEarlierProposal && (message.From != proposer.endpoint || message.Channel == transport.Consensus)
			}
			s.requireCondition(proposer.replica.Mempool.SubmitBundle(s.workload.newBatch(proposer.getTip())) == nil, "the batch was refused")
			s.awaitVotes(types.Proposal, round, proposer)
			s.runFor(50 * time.Millisecond)
			if proposer.kill(); isRestarted {
				proposer.start()
			}
			s.filterMessage = nil
			s.awaitCommit(3*time.Second, s.height, s.listOtherNodes(proposer)...)
		})
	}
}

// A validator whose prevote is needed misses a round's admission and proposal, on links that stay up.
func TestValidatorThatEntersARoundLateIsSentItsProposal(t *testing.T) {
	const round = schedule.FirstUnfilteredRound
	runScript(t, nil, func(s *script) {
		proposer := s.findProposer(s.view, round)
		others := s.listOtherNodes(proposer)
		late, stopped := others[0], others[1]
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			if message.To == late.endpoint && (statement == s.getTimeout(round-1) || statement.Type == types.Proposal) {
				return false
			}
			return (statement.Type != types.Proposal || statement.Round == round) && statement.Type != types.Prevote
		}
		s.awaitVotes(types.Proposal, round, proposer)
		stopped.kill()
		s.runFor(10 * time.Millisecond)
		s.filterMessage = nil
		s.showCertificate(s.getTimeout(round-1), late)
		s.awaitCommit(time.Minute, s.height, proposer, late)
		s.requireCondition(s.getDecision().Round == round, "decided in round %d, expected %d", s.getDecision().Round, round)
	})
}
