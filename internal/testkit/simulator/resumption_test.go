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
			s.requireCondition(proposer.replica.Mempool.Submit(s.workload.newBatch(proposer.getTip())) == nil, "the batch was refused")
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
