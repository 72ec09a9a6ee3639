package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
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

// checkCensorAfterSlowDecision shows all validators a batch batchLead before a block is due, whose decision takes decisionTime.
// The next block is due at once, and omits the batch too.
func checkCensorAfterSlowDecision(t *testing.T, batchLead, decisionTime time.Duration) (err error) {
	runAttackScript(t, withTwoByzantineTurns, func(s *script) {
		s.enterHeight(firstByzantineHeight - 1)
		s.adversary.strategy.proposalRate = 0
		s.enterHeight(s.height + 1)
		s.runFor(s.view.Parameters.GetBlockInterval() - batchLead)
		bundle := s.workload.newBatch(s.commits.tip - 1)
		for _, holder := range s.honest {
			s.showBundle(holder, bundle)
		}
		s.runFor(batchLead)
		s.dropSteps(types.Precommit)
		s.sendBlock(newBackdatedBlock(s.view), s.honest...)
		precommit := s.awaitVotes(types.Precommit, 0, s.honest...)
		s.runFor(decisionTime)
		s.healNetwork()
		s.showCertificate(precommit, s.honest...)
		s.enterHeight(s.height + 1)
		s.sendBlock(newBackdatedBlock(s.view), s.honest...)
		if !s.isDemotedAfterTurn() {
			err = fmt.Errorf("the proposer omitted a batch that had waited for %v, and is not demoted", batchLead+decisionTime)
		}
	})
	return err
}

// The batch is too young for the first offer pass.
func TestCensorAfterASlowDecisionLosesItsTurns(t *testing.T) {
	if err := checkCensorAfterSlowDecision(t, 450*time.Millisecond, 650*time.Millisecond); err != nil {
		t.Error(err)
	}
}

func TestCensorOfABatchThatArrivedAfterTheOfferPassLosesItsTurns(t *testing.T) {
	for _, batchLead := range []time.Duration{0, 150 * time.Millisecond, 300 * time.Millisecond} {
		if err := checkCensorAfterSlowDecision(t, batchLead, 1600*time.Millisecond-batchLead); err != nil {
			t.Error(err)
		}
	}
}

// The faulty validators abstain, so the complaint needs every honest one. A faulty parent has kept the batch from one of them.
func TestCensorLosesItsTurnsAlthoughOneVoterLacksTheBatch(t *testing.T) {
	for _, starvedCount := range []int{0, 1} {
		runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
			for !s.findNextProposer(s.view).isByzantine {
				s.enterHeight(s.height + 1)
			}
			s.adversary.strategy.proposalRate = 0
			s.enterHeight(s.height + 1)
			bundle := s.workload.newBatch(s.commits.tip - 1)
			for _, holder := range s.honest[starvedCount:] {
				s.showBundle(holder, bundle)
			}
			s.runFor(s.view.Parameters.GetBlockInterval())
			s.sendBlock(newBackdatedBlock(s.view), s.honest...)
			s.requireCondition(s.isDemotedAfterTurn(), "the censor is not demoted, with starvedCount = %d", starvedCount)
		})
	}
}

// Release 0.4.0 refused such a block. See journal/censorship.md.
func TestBlockThatOmitsAnOverdueBatchDoesNotCommit(t *testing.T) {
	var violation error
	runAttackScript(t, withTwoByzantineTurns, func(s *script) {
		s.enterHeight(firstByzantineHeight - 1)
		s.adversary.strategy.proposalRate = 0
		s.enterHeight(s.height + 1)
		bundle := s.workload.newBatch(s.commits.tip - 1)
		for _, holder := range s.honest {
			s.showBundle(holder, bundle)
		}
		s.runFor(s.view.Parameters.GetBlockInterval())
		s.sendBlock(newBackdatedBlock(s.view), s.honest...)
		if s.awaitCommit(time.Minute, s.height, s.honest...); s.getDecision().Round == 0 {
			violation = fmt.Errorf("block %d has committed without a batch that every voter had for an interval", s.height)
		}
	})
	knownissue.ExpectFailure(t, "censoring-block-commits", violation)
}
