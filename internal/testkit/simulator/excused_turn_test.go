package simulator

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Only the proposer of round 1 gets the commit certificate of round 0, after the others have begun to wait for it.
func TestProposerPassesOnTheCommitThatEndsItsTurn(t *testing.T) {
	runScript(t, func(*clusterConfig) {}, func(s *script) {
		proposer := s.findProposer(s.view, 1)
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			_, isLockReport := decodeConsensusMessage(message).(*consensus.LockMessage)
			return statement.Type != types.Precommit && !isLockReport
		}
		precommit := s.awaitVotes(types.Precommit, 0, s.honest...)
		s.awaitRound(1, s.honest...)
		s.filterMessage = func(message *simnet.Message) bool { return message.From == proposer.endpoint }
		startTime := s.GetTime()
		s.showCertificate(precommit, proposer)
		s.awaitCommit(time.Minute, s.height, s.honest...)
		s.requireCondition(s.GetTime()-startTime < 100*time.Millisecond, "the others committed after %v", s.GetTime()-startTime)
	})
}
