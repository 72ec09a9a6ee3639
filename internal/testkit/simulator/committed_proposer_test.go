package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A faulty collector shows the commit certificate of round 0 only to the proposer of round 1, which then proposes nothing.
func TestProposerThatHasCommittedTheHeightGetsNoComplaint(t *testing.T) {
	for _, isShownInRoundOne := range []bool{false, true} {
		t.Run(fmt.Sprint("shown in round 1: ", isShownInRoundOne), func(t *testing.T) {
			runScript(t, func(config *clusterConfig) { config.powers = slices.Repeat([]types.Power{1}, 7) }, func(s *script) {
				proposer := s.findProposer(s.view, 1)
				voters := s.listOtherNodes(proposer)
				precommit, complaintCount := s.lockNodes(s.holdPolka(), s.honest...), 0
				s.filterMessage = func(message *simnet.Message) bool {
					switch decoded := decodeConsensusMessage(message).(type) {
					case *consensus.ComplaintMessage:
						complaintCount++
					case *consensus.VoteMessage:
						return decoded.Vote.Type == types.Timeout && decoded.Vote.Height == s.height && !decoded.IsRetry
					case *consensus.LockMessage:
						return message.From != voters[0].endpoint // The proposer waits for this lock.
					}
					return message.Channel != transport.Sync
				}
				if s.awaitVotes(types.Timeout, 0, voters[0]); isShownInRoundOne {
					s.awaitRound(1, s.honest...)
					s.runFor(consensus.NewDefaultTiming().LockWait / 2)
				}
				s.showCertificate(precommit, proposer)
				s.awaitCommit(time.Minute, s.height, voters[1:]...)
				s.requireCondition(complaintCount == 0, "%d complaints were sent, expected 0", complaintCount)
			})
		})
	}
}
