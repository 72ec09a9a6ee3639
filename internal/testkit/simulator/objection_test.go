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

// takeTurnWithOverdueBatch is takeNextTurn with a batch that only holders, which are honest, get during the height.
func (s *script) takeTurnWithOverdueBatch(holders []*node) {
	for !s.findNextProposer(s.view).isByzantine {
		s.enterHeight(s.height + 1)
	}
	s.adversary.strategy.proposalRate = 0
	s.enterHeight(s.height + 1)
	s.adversary.strategy = strategy{}
	s.filterMessage = func(message *simnet.Message) bool {
		isData := message.Channel == transport.Broadcast || message.Channel == transport.Mempool
		return !isData || slices.Contains(holders, s.nodes[message.To.Label]) || holders[0].status.Position.Round > 0
	}
	err := holders[0].replica.Mempool.Submit(s.workload.newBatch(s.height - 1))
	s.requireCondition(err == nil, "the batch was refused: %v", err)
	s.runFor(s.view.Parameters.GetBlockInterval())
}

func (s *script) requireDemotion(proposer int) {
	s.filterMessage = nil
	s.enterHeight(s.height + 1)
	s.enterHeight(s.height + 1)
	s.requireCondition(s.view.Demoted.Contains(proposer), "the proposer is not demoted at height %d", s.height)
}

// The adversary abstains, so a polka and a quorum's complaint each need all seven honest validators.
func TestBlockThatSplitsTheVotersIsDecidedOrDemotes(t *testing.T) {
	for refuserCount := 1; refuserCount <= 7; refuserCount++ {
		t.Run(fmt.Sprint(refuserCount), func(t *testing.T) {
			runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
				s.takeTurnWithOverdueBatch(s.honest[:refuserCount])
				dueTime, proposer := s.GetTime(), s.view.GetProposer(0)
				s.sendBlock(newBackdatedBlock(s.view), s.honest...)
				if refuserCount > 5 {
					s.awaitRound(1, s.honest...)
				} else {
					s.awaitCommit(time.Minute, s.height, s.honest...)
					s.requireCondition(s.getDecision().Round == 0, "decided in round %d, expected 0", s.getDecision().Round)
				}
				s.requireCondition(s.GetTime()-dueTime < 550*time.Millisecond, "round 0 ended %v after its due time", s.GetTime()-dueTime)
				if refuserCount > 5 {
					s.requireDemotion(proposer)
				}
			})
		})
	}
}

// With the adversary's prevotes, those of the four validators would be a polka.
func TestRefusalStandsIfTheBlockIsShownToAMinority(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		s.takeTurnWithOverdueBatch(s.honest)
		proposer := s.view.GetProposer(0)
		s.sendBlock(newBackdatedBlock(s.view), s.honest[:4]...)
		// The others' timers are extended, so that the round outlasts the refusals.
		for _, uninformed := range s.honest[4:] {
			s.adversary.send(s.findProposer(s.view, 0), uninformed, &consensus.StatusMessage{Position: consensus.Position{Height: s.height - 1}}, 0)
		}
		s.awaitRound(1, s.honest...)
		for _, honest := range s.honest {
			_, hasPrevoted := s.findVote(honest, types.Prevote, 0)
			s.requireCondition(!hasPrevoted, "%v has prevoted a block that omits an overdue batch", honest)
		}
		s.requireDemotion(proposer)
	})
}

func TestProposerThatLeavesLateIsDemoted(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		s.takeNextTurn()
		s.runFor(200 * time.Millisecond)
		for _, honest := range s.honest {
			s.adversary.send(s.findProposer(s.view, 0), honest, &consensus.AbstentionMessage{Position: consensus.Position{Height: s.height}}, 0)
		}
		s.requireDemotion(s.view.GetProposer(0))
	})
}
