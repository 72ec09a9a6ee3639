package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// withLargeByzantineFirm has 10 honest validators, and a byzantine one with 32% of the power.
func withLargeByzantineFirm(config *clusterConfig) {
	config.powers, config.byzantine, config.diskAuditRate = append(slices.Repeat([]types.Power{10}, 10), 47), []int{10}, 0
}

func (s *script) getValidatorIndex(member *node) int {
	index, _ := s.view.Validators.FindNodeKey(member.peerID)
	return index
}

// newCapturingBlock omits from the participation data each validator that would be drawn next, until a byzantine
// one is or no quorum would be left, and reports all honest validators. It is nil until they have all confirmed.
func (s *script) newCapturingBlock(view *schedule.View) *types.Block {
	confirm, signers := s.commits.views[view.GetHeight()-1].Context.GetConfirmStatement(&view.Context), s.faultyKeys
	report := &types.ScheduleReport{Missing: types.NewBitmap(view.Validators.GetCount())}
	for _, honest := range s.honest {
		if signers |= newKeySet(honest.identity); !s.votes.signers[confirm].contains(honest.identity) {
			return nil
		}
		report.Missing.Add(s.getValidatorIndex(honest))
	}
	next := &schedule.View{Validators: view.Validators, Context: types.Context{Height: view.GetHeight() + 1}, Absent: types.NewBitmap(view.Validators.GetCount())}
	for drawn := s.findProposer(next, 0); !drawn.isByzantine; drawn = s.findProposer(next, 0) {
		if !view.Validators.IsQuorum((signers &^ newKeySet(drawn.identity)).sumPower(view.Validators)) {
			break
		}
		signers &^= newKeySet(drawn.identity)
		next.Absent.Add(s.getValidatorIndex(drawn))
	}
	participation := s.chain.SignStatement(confirm, view.Validators, signers.getKeys()...).Aggregate
	return types.NewBlock(view.Context, view.Context.ParentTime+1, uint16(view.GetProposer(0)), nil, nil, &participation).WithReport(report)
}

// requireFairSchedule runs heightCount heights, and fails if an honest validator is absent or loses its round.
func (s *script) requireFairSchedule(heightCount int) (byzantineCount int) {
	s.t.Helper()
	for range heightCount {
		for _, honest := range s.honest {
			s.requireCondition(!s.view.Absent.Contains(s.getValidatorIndex(honest)), "%v is absent at height %d", honest, s.height)
		}
		proposer := s.findProposer(s.view, 0)
		s.enterHeight(s.height + 1)
		if s.commits.proofs[s.height-1].Commit.Round > 0 {
			s.requireCondition(proposer.isByzantine, "%v lost round 0 of height %d", proposer, s.height-1)
		} else if proposer.isByzantine {
			byzantineCount++
		}
	}
	return byzantineCount
}

// A proposer omits from its participation data each validator that would be drawn, until its own firm is.
func TestProposerCannotChooseItsSuccessor(t *testing.T) {
	slowtest.SkipIfShort(t)
	runAttackScript(t, withLargeByzantineFirm, func(s *script) {
		s.proposeOnEntry(s.newCapturingBlock)
		s.enterHeight(s.height + 2)
		byzantineCount := s.requireFairSchedule(100)
		s.requireCondition(byzantineCount >= 27 && byzantineCount <= 37, "32%% of the power built %d of 100 blocks", byzantineCount)
	})
}

// delayMessagesOf makes every message from a node of distant take delay longer.
func (s *script) delayMessagesOf(distant []*node, delay time.Duration) {
	filterMessage := s.filterMessage
	s.filterMessage = func(message *simnet.Message) bool {
		isDelivered := filterMessage == nil || filterMessage(message)
		if isDelivered && slices.Contains(distant, s.nodes[message.From.Label]) {
			s.network.Deliver(*message, delay)
			return false
		}
		return isDelivered
	}
}

// The distant validators' confirms reach each proposer after its block is cut, and the byzantine firm reports them.
func TestDistantValidatorsKeepTheirTurnsWithShortBlocks(t *testing.T) {
	configure := func(config *clusterConfig) {
		withLargeByzantineFirm(config)
		config.parameters.BlockIntervalMs = 100
	}
	runAttackScript(t, configure, func(s *script) {
		s.proposeOnEntry(s.newCapturingBlock)
		s.delayMessagesOf(s.honest[:2], 250*time.Millisecond)
		s.enterHeight(s.height + 2)
		s.requireFairSchedule(100)
	})
}

// A proposer is rarely a confirm collector in a set of this size, so it depends on the announcements. After the
// byzantine validator's early block, the next one is cut before a distant announcement can arrive.
func TestHonestProposersDoNotReportDistantValidators(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, intervalMs := range []uint64{100, 1000} {
		configure := func(config *clusterConfig) {
			config.powers, config.byzantine, config.diskAuditRate = slices.Repeat([]types.Power{1}, 20), []int{19}, 0
			config.parameters.BlockIntervalMs = intervalMs
		}
		runAttackScript(t, configure, func(s *script) {
			s.proposeOnEntry(newBackdatedBlock)
			s.delayMessagesOf(s.honest[:2], 250*time.Millisecond)
			s.enterHeight(15)
			reportCount := 0
			for range 35 {
				s.enterHeight(s.height + 1)
				report := modelchain.Must(s.honest[0].replica.Store.ReadCommitted(s.height - 1)).Block.Report
				for _, distant := range s.honest[:2] {
					s.requireCondition(report == nil || !report.Missing.Contains(s.getValidatorIndex(distant)), "block %d reports %v", s.height-1, distant)
				}
				if report != nil {
					reportCount++
				}
			}
			s.requireCondition(reportCount >= 20, "%d of 35 blocks have a report, expected at least 20", reportCount)
		})
	}
}

func TestStoppedValidatorIsPassedOverUntilItReturns(t *testing.T) {
	for _, intervalMs := range []uint64{100, 1000} {
		configure := func(config *clusterConfig) {
			config.powers, config.diskAuditRate = slices.Repeat([]types.Power{1}, 10), 0
			config.parameters.BlockIntervalMs, config.parameters.EpochLength = intervalMs, 6
		}
		runScriptWithSeed(t, 0, configure, func(s *script) {
			stopped := s.honest[0]
			s.honest = s.honest[1:]
			stopped.kill()
			s.enterHeight(s.height + 8 + types.Height(1000/intervalMs))
			for range 15 {
				s.requireCondition(s.view.Absent.GetCount() == 1 && s.view.Absent.Contains(s.getValidatorIndex(stopped)),
					"absent validators of height %d are %x, expected only %v", s.height, s.view.Absent, stopped)
				s.requireFairSchedule(1)
			}
			stopped.start()
			s.awaitNodes(time.Minute, "the restarted validator votes", []*node{stopped}, func(restarted *node) bool { return restarted.status.IsVoting })
			s.honest = s.getHonestNodes()
			s.enterHeight(s.commits.tip + 4)
			s.requireFairSchedule(15)
		})
	}
}
