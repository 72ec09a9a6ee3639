package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (s *script) pauseNodes(duration time.Duration, nodes ...*node) {
	for _, paused := range nodes {
		paused.process.SetPaused(true)
		s.Schedule(duration, func() { paused.process.SetPaused(false) })
	}
}

func TestValidatorsThatAreShortOfProcessorTimeDemoteNobody(t *testing.T) {
	runScript(t, func(config *clusterConfig) { config.powers = slices.Repeat([]types.Power{1}, 7) }, func(s *script) {
		s.enterHeight(s.height + 1)
		proposer := s.findProposer(s.view, 0)
		s.runFor(s.view.Parameters.GetBlockInterval() - 50*time.Millisecond)
		s.pauseNodes(500*time.Millisecond, proposer)
		s.runFor(250 * time.Millisecond)
		s.pauseNodes(200*time.Millisecond, s.listOtherNodes(proposer)...)
		s.requireCondition(!s.isDemotedAfterTurn(), "honest %v is demoted", proposer)
	})
}

func TestWastedTurnDemotesAgainAfterASchedulingDelay(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		s.pauseNodes(2*time.Second, s.honest...)
		s.enterHeight(s.height + 5)
		s.takeNextTurn()
		s.requireCondition(s.isDemotedAfterTurn(), "the proposer is not demoted")
	})
}

// Voters cannot tell a proposer that waits for a processor from one that withholds its block.
func TestSlowProposerLosesOnlyItsTurnsAndOnlyBeyondTheTimelyBound(t *testing.T) {
	slowtest.SkipIfShort(t)
	for lateness, isDemotionExpected := range map[time.Duration]bool{230 * time.Millisecond: false, 450 * time.Millisecond: true} {
		runScriptWithSeed(t, 0, func(config *clusterConfig) {
			config.powers, config.diskAuditRate = slices.Repeat([]types.Power{1}, 7), 0
		}, func(s *script) {
			s.enterHeight(s.height + 1)
			proposer, endHeight := s.findProposer(s.view, 0), s.height+130
			s.runFor(s.view.Parameters.GetBlockInterval() - 50*time.Millisecond)
			s.pauseNodes(50*time.Millisecond+lateness, proposer)
			s.requireCondition(s.isDemotedAfterTurn() == isDemotionExpected, "a proposer that is %v late: expected demotion %t", lateness, isDemotionExpected)
			s.requireCondition(proposer.status.IsVoting && len(s.offenses.commitHeights) == 0, "the proposer has lost its vote or is convicted")
			s.awaitCommit(5*time.Minute, endHeight, s.honest...)
			s.requireCondition(s.commits.views[endHeight].Demoted.GetCount() == 0, "the proposer is still demoted at height %d", endHeight)
		})
	}
}
