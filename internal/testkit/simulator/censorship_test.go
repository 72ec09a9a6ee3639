package simulator

import (
	"testing"
	"time"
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
