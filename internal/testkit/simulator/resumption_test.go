package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The validators have the proposal of a late round, whose decision timeout is 5 s, but only its proposer had the block.
func TestLateRoundWhoseBlockDiedWithItsProposerEndsEarly(t *testing.T) {
	const round = schedule.FirstUnfilteredRound
	for _, isRestarted := range []bool{false, true} {
		runScript(t, nil, func(s *script) {
			proposer := s.findProposer(s.view, round)
			s.filterMessage = func(message *simnet.Message) bool {
				statement, _ := findStatement(message)
				isEarlierProposal := statement.Type == types.Proposal && statement.Round < round
				return !isEarlierProposal && (message.From != proposer.endpoint || message.Channel == transport.Consensus)
			}
			s.requireCondition(proposer.replica.Mempool.SubmitBundle(s.workload.newBatch(proposer.getTip())) == nil, "the batch was refused")
			s.awaitVotes(types.Proposal, round, proposer)
			s.runFor(50 * time.Millisecond)
			if proposer.kill(); isRestarted {
				proposer.start()
			}
			s.filterMessage = nil
			s.awaitCommit(3*time.Second, s.height, s.listOtherNodes(proposer)...)
		})
	}
}

// A validator whose prevote is needed misses a round's admission and proposal, on links that stay up.
func TestValidatorThatEntersARoundLateIsSentItsProposal(t *testing.T) {
	const round = schedule.FirstUnfilteredRound
	runScript(t, nil, func(s *script) {
		proposer := s.findProposer(s.view, round)
		others := s.listOtherNodes(proposer)
		late, stopped := others[0], others[1]
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			if message.To == late.endpoint && (statement == s.getTimeout(round-1) || statement.Type == types.Proposal) {
				return false
			}
			return (statement.Type != types.Proposal || statement.Round == round) && statement.Type != types.Prevote
		}
		s.awaitVotes(types.Proposal, round, proposer)
		stopped.kill()
		s.runFor(10 * time.Millisecond)
		s.filterMessage = nil
		s.showCertificate(s.getTimeout(round-1), late)
		s.awaitCommit(time.Minute, s.height, proposer, late)
		s.requireCondition(s.getDecision().Round == round, "decided in round %d, expected %d", s.getDecision().Round, round)
	})
}

// Thirty validators restart: 21 at once, and the others follow 100 ms apart.
func TestValidatorsThatRestartSoonAfterAQuorumVoteInItsFirstRound(t *testing.T) {
	runScriptWithSeed(t, 0, func(config *clusterConfig) {
		config.powers, config.diskAuditRate = slices.Repeat([]types.Power{1}, 30), 0
	}, func(s *script) {
		for _, member := range s.nodes {
			member.cutPower()
		}
		for index, member := range s.nodes {
			s.Schedule(time.Duration(max(index-20, 0))*100*time.Millisecond, member.start)
		}
		s.awaitCommit(time.Minute, s.height, s.nodes[:24]...)
		for _, voter := range s.nodes[:24] {
			_, hasPrevoted := s.findVote(voter, types.Prevote, s.getDecision().Round)
			s.requireCondition(hasPrevoted, "%v has not prevoted in round %d, which decided", voter, s.getDecision().Round)
		}
	})
}

func withTenValidators(config *clusterConfig) {
	config.powers, config.diskAuditRate = slices.Repeat([]types.Power{1}, 10), 0
}

func TestFirstBlockAfterARestartOfAllIsConfirmedWithoutARetry(t *testing.T) {
	runScript(t, func(config *clusterConfig) {
		withTenValidators(config)
		config.hasVoteGroups = true
	}, func(s *script) {
		for _, member := range s.nodes {
			member.cutPower()
		}
		s.startAll()
		s.awaitCommit(time.Minute, s.height, s.honest...)
		s.waitUntil(100*time.Millisecond, "the confirm certificate", func() bool { return s.commits.acknowledgedHeight >= s.height })
	})
}

// Two proposers vanish two heights before their turns. Those heights decide slowly, and their blocks have no participation data.
func TestProposersThatVanishBeforeSlowDecisionsDelayTheirHeightLittle(t *testing.T) {
	runScriptWithSeed(t, 0, withTenValidators, func(s *script) {
		s.network.MinDelay, s.network.MaxDelay = 45*time.Millisecond, 50*time.Millisecond
		s.workload.makeRequests(25 * time.Millisecond)
		var vanished []*node
		for s.enterHeight(s.height + 5); ; s.enterHeight(s.height + 1) {
			vanished = []*node{s.nodes[s.view.PredictProposer(s.height+2, 0)], s.nodes[s.view.PredictProposer(s.height+2, 1)]}
			if !slices.Contains(vanished, s.findProposer(s.view, 0)) && !slices.Contains(vanished, s.findNextProposer(s.view)) {
				break
			}
		}
		s.partition(vanished, linkSilent, linkSilent)
		s.honest = s.listOtherNodes(vanished...)
		lastSlowHeight := s.height + 1
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			_, isVote := decodeConsensusMessage(message).(*consensus.VoteMessage)
			if statement.Height > lastSlowHeight || !isVote || (statement.Type != types.Precommit && statement.Type != types.Confirm) {
				return true
			}
			s.network.Deliver(*message, 700*time.Millisecond)
			return false
		}
		s.enterHeight(lastSlowHeight + 1)
		dueTime := s.view.Context.ParentTime + types.Time(s.view.Parameters.BlockIntervalMs)
		s.enterHeight(s.height + 1)
		delayMs := s.view.Context.ParentTime - dueTime
		s.requireCondition(delayMs < 300, "the block was proposed %d ms after it was due", delayMs)
	})
}

func TestFirstProposerAfterARestartOfAllAwaitsOnlyTheLocksOfAQuorum(t *testing.T) {
	runScript(t, withTenValidators, func(s *script) {
		proposer := s.findProposer(s.view, 2)
		for _, member := range s.nodes {
			member.cutPower()
		}
		s.filterMessage = func(message *simnet.Message) bool {
			_, isLock := decodeConsensusMessage(message).(*consensus.LockMessage)
			return !isLock || message.From != s.listOtherNodes(proposer)[0].endpoint
		}
		s.runFor(s.view.Parameters.GetBlockInterval())
		s.startAll()
		s.awaitRound(2, proposer)
		s.waitUntil(consensus.NewDefaultTiming().LockWait, "the proposal", func() bool {
			_, hasProposed := s.findVote(proposer, types.Proposal, 2)
			return hasProposed
		})
	})
}

// One honest validator gets its fence two rounds after the others, and the faulty ones then stop voting. Rounds 2 and 3 have no quorum.
func TestRoundsThatALateFenceLeavesWithoutAQuorumEndEarly(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		for s.findProposer(s.view, 3).isByzantine {
			s.enterHeight(s.height + 1)
		}
		s.adversary.strategy = strategy{voteRate: 1, reachRate: 1, answerRate: 1, abstainsForOthers: true}
		late := s.listOtherNodes(s.findProposer(s.view, 2), s.findProposer(s.view, 3))[0]
		for _, member := range s.honest {
			member.cutPower()
		}
		s.runFor(s.view.Parameters.GetBlockInterval())
		for _, member := range s.listOtherNodes(late) {
			member.start()
		}
		s.awaitRound(2, s.listOtherNodes(late)...)
		s.adversary.strategy.voteRate = 0
		late.start()
		s.awaitCommit(3*time.Second, s.height, s.honest...)
		s.requireCondition(s.getDecision().Round > 3, "decided in round %d, expected one above the late fence", s.getDecision().Round)
	})
}
