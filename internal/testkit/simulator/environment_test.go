package simulator

import (
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (s *script) getChainClockError() time.Duration {
	blockTime := s.commits.views[s.commits.tip+1].Context.ParentTime
	return time.Duration(int64(blockTime)-int64(simnet.StartTime))*time.Millisecond - s.GetTime()
}

func TestMinorityCannotMoveBlockTime(t *testing.T) {
	runScript(t, func(config *clusterConfig) { config.diskAuditRate = 0 }, func(s *script) {
		// Unlike setClockOffset, this leaves the checker's bound at the other validators' clocks.
		s.nodes[3].process.ClockOffset = 30 * 24 * time.Hour
		s.awaitCommit(2*time.Minute, s.height+30, s.honest...)
		s.requireCondition(s.getChainClockError().Abs() < 2*time.Second, "chain time is off by %v", s.getChainClockError())
		s.requireCondition(s.commits.views[s.commits.tip].Demoted.Contains(s.getValidatorIndex(s.nodes[3])), "the script expected a quorum to refuse a proposal")
	})
}

func TestChainSurvivesClockJumpsOfHours(t *testing.T) {
	for _, offset := range []time.Duration{4 * time.Hour, -4 * time.Hour} {
		for _, jumpedCount := range []int{2, 3, 4} {
			runScriptWithSeed(t, 1, func(config *clusterConfig) { config.diskAuditRate = 0 }, func(s *script) {
				for _, currentOffset := range []time.Duration{offset, 0} {
					for _, target := range s.honest[:jumpedCount] {
						target.setClockOffset(currentOffset)
					}
					s.awaitCommit(time.Minute, s.commits.tip+10, s.honest...)
				}
				s.healAndRecover()
			})
		}
	}
}

// divergentScheme makes one node refuse a validator that the others admit.
type divergentScheme struct{ modelscheme.Scheme }

func (divergentScheme) VerifyPossession(validators []types.Validator) error {
	if len(validators) == 1 {
		return types.ErrInvalidSignature
	}
	return nil
}

func TestDivergentExecutionNamesNobody(t *testing.T) {
	runScript(t, func(config *clusterConfig) { config.candidateCount = 1 }, func(s *script) {
		divergent := s.nodes[0]
		divergent.kill()
		divergent.scheme = divergentScheme{}
		divergent.start()
		s.waitUntil(time.Minute, "the node votes again", func() bool { return divergent.status.IsVoting })
		// Agreement is not expected of this run; every key stays honest for the evidence checkers.
		s.isBeyondFaultBudget = true
		s.workload.submitReconfiguration(s.newReconfiguration([]types.Power{1, 1, 1, 1, 1}))
		s.waitUntil(time.Minute, "the alarm", func() bool { return divergent.status.HasSeenForeignContext })
		divergedHeight := divergent.getTip()
		s.awaitCommit(2*time.Minute, divergedHeight+25, s.listOtherNodes(divergent)...)
		s.requireCondition(divergent.getTip() == divergedHeight, "the divergent node committed height %d", divergent.getTip())
		s.requireCondition(len(s.offenses.commitHeights) == 0, "committed evidence: %v", s.offenses.commitHeights)
	})
}

func TestDiskFailureStopsSigningUntilItEnds(t *testing.T) {
	for _, setFailure := range []func(target *node, isFailing bool){
		func(target *node, isFailing bool) {
			if target.disk.SetCapacity(0); isFailing {
				target.disk.SetCapacity(target.disk.GetUsedBytes())
			}
		},
		func(target *node, isFailing bool) {
			if target.disk.SetSyncError(nil); isFailing {
				target.disk.SetSyncError(syscall.EIO)
			}
		},
	} {
		runScript(t, nil, func(s *script) {
			target := s.honest[0]
			setFailure(target, true)
			s.waitUntil(2*time.Second, "the node halts", func() bool { return !target.isRunning() })
			signatureCount := len(target.signatures.statements)
			for range 3 {
				setFailure(target, true)
				target.start()
				s.runFor(3 * time.Second)
			}
			s.requireCondition(len(target.signatures.statements) == signatureCount, "signed while its disk failed")
			s.requireCondition(s.commits.tip > s.height+3, "the others stalled at height %d", s.commits.tip)
			setFailure(target, false)
			target.start()
			s.waitUntil(10*time.Second, "the node votes again", func() bool { return target.status.IsVoting })
		})
	}
}

func TestCommitsResumePromptlyAfterAnHourWithoutQuorum(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates five hours")
	}
	for name, test := range map[string]struct {
		breakQuorum func(*script)
		timeout     time.Duration
	}{
		"links down":   {func(s *script) { s.isolateNodes(s.honest[:2]...) }, 5 * time.Second},
		"links silent": {func(s *script) { s.partition(s.honest[:2], linkSilent, linkSilent) }, 5 * time.Second},
		"nodes down":   {func(s *script) { s.honest[0].cutPower(); s.honest[1].cutPower() }, 5 * time.Second},
		// Timeout certificates still form, so the round number and the timers grow for the whole hour.
		"prevotes lost":  {func(s *script) { s.dropSteps(types.Prevote) }, 10 * time.Second},
		"proposals lost": {func(s *script) { s.dropSteps(types.Proposal) }, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScriptWithSeed(t, 1, func(config *clusterConfig) { config.diskAuditRate = 0 }, func(s *script) {
				test.breakQuorum(s)
				s.runFor(time.Hour + s.DrawDuration(0, 10*time.Second))
				s.requireCondition(s.commits.tip < s.height, "committed without a quorum")
				s.startAll()
				s.healNetwork()
				s.awaitCommit(test.timeout, s.height, s.honest...)
			})
		})
	}
}

func TestRoundThatNeedsARecoveringValidatorEndsBeforeItsTimeout(t *testing.T) {
	runScript(t, func(config *clusterConfig) { config.diskAuditRate = 0 }, func(s *script) {
		s.dropSteps(types.Prevote)
		s.awaitRound(8, s.honest...)
		s.wipeAndStart(s.honest[0])
		// The restarted validator's fence leaves no quorum for two rounds, whose timeouts are 8 s each.
		s.honest[1].kill()
		s.honest[1].start()
		s.filterMessage = nil
		s.awaitCommit(7*time.Second, s.height, s.honest...)
	})
}

// Each proposer sends its prevote again to the next one, which can have left that round. That is no sign of a slow network.
func TestRoundsThatLoseTheirProposalsStayShort(t *testing.T) {
	runScriptWithSeed(t, 1, func(config *clusterConfig) { config.diskAuditRate = 0 }, func(s *script) {
		s.dropSteps(types.Proposal)
		s.runFor(10 * time.Minute)
		round := s.honest[0].status.Position.Round
		s.requireCondition(round >= 240, "10 minutes had %d rounds, expected a mean round of at most 2.5 s", round)
	})
}
