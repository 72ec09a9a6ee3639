package simulator

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The first censor owes the offers of its own height. It backdates its block, so the second one's is due at once, and owes the same offers.
func TestConsecutiveCensorsLoseTheirTurnsWithoutALostRound(t *testing.T) {
	runAttackScript(t, withTwoByzantineTurns, func(s *script) {
		s.adversary.strategy.relay.isRelaying, s.adversary.strategy.answerRate = true, 1
		s.enterHeight(firstByzantineHeight - 1)
		s.workload.submitAuditedBatches(50 * time.Millisecond)
		s.adversary.strategy.proposalRate = 0
		for range 2 {
			s.enterHeight(s.height + 1)
			s.runFor(s.view.Parameters.GetBlockInterval())
			s.sendBlock(newBackdatedBlock(s.view), s.honest...)
			s.requireAllPrevote(s.height, 0)
		}
		s.enterHeight(s.height + 3)
		s.requireCondition(s.view.Demoted.GetCount() == 2 && s.counts[censorCountName] > 0, "demoted validators are %x, expected both censors", s.view.Demoted)
	})
}

// The batch is too young for the first offer pass of a height that decides slowly. The next block is due at once.
func TestCensorAfterASlowDecisionLosesItsTurns(t *testing.T) {
	runAttackScript(t, withTwoByzantineTurns, func(s *script) {
		s.enterHeight(firstByzantineHeight - 1)
		s.adversary.strategy.proposalRate = 0
		s.enterHeight(s.height + 1)
		s.runFor(550 * time.Millisecond)
		bundle := s.workload.newBatch(s.commits.tip - 1)
		for _, holder := range s.honest {
			s.showBundle(holder, bundle)
		}
		s.runFor(450 * time.Millisecond)
		s.dropSteps(types.Precommit)
		s.sendBlock(newBackdatedBlock(s.view), s.honest...)
		precommit := s.awaitVotes(types.Precommit, 0, s.honest...)
		s.runFor(650 * time.Millisecond)
		s.healNetwork()
		s.showCertificate(precommit, s.honest...)
		s.enterHeight(s.height + 1)
		s.sendBlock(newBackdatedBlock(s.view), s.honest...)
		s.requireCondition(s.isDemotedAfterTurn(), "the proposer omitted a batch that had waited for 1.1 s, and is not demoted")
	})
}
