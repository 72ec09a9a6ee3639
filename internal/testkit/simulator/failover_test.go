package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestProposerThatAbstainsAfterItsDueTimeIsDemoted(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		s.takeNextTurn()
		s.runFor(200 * time.Millisecond)
		for _, voter := range s.honest {
			s.adversary.send(s.findProposer(s.view, 0), voter, &consensus.AbstentionMessage{Position: consensus.Position{Height: s.height}}, 0)
		}
		s.requireCondition(s.isDemotedAfterTurn(), "the proposer abstained 200 ms after its due time, and is not demoted")
	})
}

// checkDelay returns an error if isDone needs more than limit to hold.
func (s *script) checkDelay(limit time.Duration, description string, isDone func() bool) error {
	startTime := s.GetTime()
	if s.waitUntil(time.Minute, description, isDone); s.GetTime()-startTime > limit {
		return fmt.Errorf("%s took %v, expected at most %v", description, s.GetTime()-startTime, limit)
	}
	return nil
}

func TestConfirmThatItsCollectorsLoseIsRetriedLikeAVote(t *testing.T) {
	runScriptWithSeed(t, 0, func(config *clusterConfig) { config.powers = slices.Repeat([]types.Power{1}, 10) }, func(s *script) {
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			return statement.Type != types.Confirm || statement.Height != s.height ||
				!slices.Contains(s.commits.views[s.height+1].GetParentConfirmCollectors(3), s.getValidatorIndex(s.nodes[message.To.Label]))
		}
		s.awaitCommit(time.Minute, s.height, s.honest...)
		violation := s.checkDelay(2*consensus.NewDefaultTiming().RetryDelay, "the confirm certificate", func() bool {
			return slices.ContainsFunc(s.honest, func(holder *node) bool {
				confirm, _ := holder.replica.Store.ReadConfirm(s.height)
				return confirm != nil
			})
		})
		if violation != nil {
			t.Error(violation)
		}
	})
}

// The participation data of the parent already lacks the proposer.
func TestProposerThatVanishedTwoHeightsEarlierDelaysNoBlock(t *testing.T) {
	runScriptWithSeed(t, 0, func(config *clusterConfig) {
		config.powers, config.diskAuditRate = slices.Repeat([]types.Power{1}, 10), 0
	}, func(s *script) {
		s.enterHeight(35) // The probes that follow the rounds lost at the start have ended.
		proposer := s.nodes[s.view.PredictProposer(s.height+2, 0)]
		proposer.process.SetPaused(true)
		s.awaitCommit(time.Minute, s.height+1, s.listOtherNodes(proposer)...)
		violation := s.checkDelay(s.view.Parameters.GetBlockInterval()+200*time.Millisecond, "the height", func() bool { return s.commits.tip >= s.height+2 })
		s.requireCondition(violation == nil, "%v", violation)
	})
}
