package simulator

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// showEquivocation sends every honest node two conflicting prevotes of the byzantine validator.
func (s *script) showEquivocation(view *schedule.View) {
	for value := range byte(2) {
		statement := (&types.Header{Context: view.Context, Payload: types.Payload{Proposer: uint16(value)}}).GetStatement(types.Prevote, 0)
		for _, recipient := range s.honest {
			s.deliver(&consensus.VoteMessage{Vote: s.chain.SignStatement(statement, view.Validators, modelscheme.Key(3))}, recipient)
		}
	}
}

func TestOffenseShownAtEveryHeightCommitsOnce(t *testing.T) {
	runScript(t, withByzantine, func(s *script) {
		offenseView := s.view
		for range 10 {
			s.showEquivocation(offenseView)
			s.enterHeight(s.height + 1)
		}
		s.requireCondition(len(s.offenses.commitHeights) == 1, "committed %d offenses, expected 1", len(s.offenses.commitHeights))
	})
}

func TestConvictedValidatorThatIsAQuorumAloneAwaitsItsTimersWhenIsolated(t *testing.T) {
	runScript(t, func(config *clusterConfig) { config.powers[3] = 7 }, func(s *script) {
		convicted := s.nodes[3]
		s.faultyKeys = newKeySet(convicted.identity)
		s.showEquivocation(s.commits.views[s.height-1])
		s.waitUntil(time.Minute, "the conviction", func() bool { return convicted.view.Excluded.GetCount() > 0 })
		s.isolateNodes(convicted)
		s.runFor(10 * time.Second)
		s.requireCondition(convicted.status.Position.Round < 10, "reached round %d in 10 s", convicted.status.Position.Round)
		s.healAndRecover()
	})
}

func TestBlockThatOmitsOverdueEvidenceGetsNoPrevote(t *testing.T) {
	runScript(t, withByzantine, func(s *script) {
		// The adversary confirms, so that the schedule no longer passes over it as absent.
		s.adversary.strategy = strategy{voteRate: 1, reachRate: 1}
		s.enterHeight(s.height + 3)
		s.showEquivocation(s.view)
		// Only the adversary's empty blocks arrive. After enough lost rounds the rule is waived for them.
		s.dropSteps(types.Proposal)
		for overdueHeight := s.height + evidence.InclusionDelay + 2; s.height < overdueHeight || !s.findProposer(s.view, 0).isByzantine; {
			round := types.Round(1)
			for !s.findProposer(s.view, round).isByzantine || !evidence.IsInclusionWaived(s.view, round) {
				round++
			}
			s.proposeEmptyBlock(round)
			s.enterHeight(s.height + 1)
		}
		s.proposeEmptyBlock(0)
		s.awaitRound(1, s.honest...)
		for _, voter := range s.honest {
			_, hasPrevoted := s.findVote(voter, types.Prevote, 0)
			s.requireCondition(!hasPrevoted, "%v prevoted a block that omits overdue evidence", voter)
		}
		s.healAndRecover()
		s.requireCondition(len(s.offenses.commitHeights) > 0, "the offense was not committed")
	})
}

func (s *script) proposeEmptyBlock(round types.Round) {
	s.t.Helper()
	s.awaitRound(round, s.honest...)
	manifest := types.NewBlock(s.view.Context, s.adversary.getBlockTime(s.view), uint16(s.view.GetProposer(round)), nil, nil, nil).GetManifest()
	for _, recipient := range s.honest {
		s.deliver(s.adversary.signProposal(s.view, round, manifest, nil), recipient)
	}
}
