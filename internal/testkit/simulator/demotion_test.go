package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func withThreeByzantineOfTen(config *clusterConfig) {
	config.powers, config.byzantine, config.diskAuditRate = slices.Repeat([]types.Power{1}, 10), []int{0, 1, 2}, 0
}

// takeNextTurn silences the adversary, and runs until the block of a byzantine proposer of round 0 is due.
func (s *script) takeNextTurn() {
	for !s.findNextProposer(s.view).isByzantine {
		s.enterHeight(s.height + 1)
	}
	s.adversary.strategy.proposalRate = 0
	s.enterHeight(s.height + 1)
	s.adversary.strategy = strategy{}
	s.runFor(s.view.Parameters.GetBlockInterval())
}

func (s *script) sendBlock(block *types.Block, recipients ...*node) {
	for _, recipient := range recipients {
		s.adversary.send(s.findProposer(s.view, 0), recipient, s.adversary.signProposal(s.view, 0, block.GetManifest(), nil), 0)
	}
}

func TestWastedTurnCostsOneProposalTimeoutAndDemotes(t *testing.T) {
	for name, wasteTurn := range map[string]func(*script){
		"no proposal": func(*script) {},
		"late proposal": func(s *script) {
			s.runFor(330 * time.Millisecond)
			s.sendBlock(newBackdatedBlock(s.view), s.honest...)
		},
		"withheld slice": func(s *script) {
			s.sendBlock(types.NewBlock(s.view.Context, s.view.Context.ParentTime+1, uint16(s.view.GetProposer(0)), []*types.Slice{{Hash: types.Hash{1}}}, nil, nil), s.honest...)
		},
		"invalid block": func(s *script) {
			s.sendBlock(types.NewBlock(s.view.Context, s.view.Context.ParentTime, uint16(s.view.GetProposer(0)), nil, nil, nil), s.honest...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAttackScript(t, withLargeByzantineFirm, func(s *script) {
				s.takeNextTurn()
				dueTime, proposer := s.GetTime(), s.view.GetProposer(0)
				wasteTurn(s)
				s.enterHeight(s.height + 1)
				s.requireCondition(s.GetTime()-dueTime < 500*time.Millisecond, "the height ended %v after its due time", s.GetTime()-dueTime)
				s.enterHeight(s.height + 1)
				s.requireCondition(s.view.Demoted.GetCount() == 1 && s.view.Demoted.Contains(proposer), "demoted validators are %x, expected %d", s.view.Demoted, proposer)
				s.requireCondition(len(s.offenses.commitHeights) == 0, "a wasted turn became evidence")
			})
		})
	}
}

// One validator gets the block in time, so that no quorum complains, and the adversary abstains.
func TestBlockShownToOneValidatorIsStillDecided(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		s.takeNextTurn()
		collectors := s.view.GetCollectors(0, 3)
		witnesses := slices.DeleteFunc(slices.Clone(s.honest), func(honest *node) bool { return slices.Contains(collectors, s.getValidatorIndex(honest)) })
		s.runFor(200 * time.Millisecond)
		s.sendBlock(newBackdatedBlock(s.view), witnesses[0])
		s.awaitCommit(time.Minute, s.height, s.honest...)
		s.requireCondition(s.getDecision().Round == 0, "decided in round %d, expected 0", s.getDecision().Round)
	})
}

// The adversary abstains, so every honest prevote is needed.
func TestProposerThatOneValidatorCannotReachKeepsItsRound(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		for s.findNextProposer(s.view).isByzantine {
			s.enterHeight(s.height + 1)
		}
		s.enterHeight(s.height + 1)
		s.adversary.strategy = strategy{}
		proposer, collectors := s.findProposer(s.view, 0), s.view.GetCollectors(0, 3)
		distant := slices.DeleteFunc(s.listOtherNodes(proposer), func(honest *node) bool { return slices.Contains(collectors, s.getValidatorIndex(honest)) })[0]
		s.filterMessage = func(message *simnet.Message) bool {
			return message.From != proposer.endpoint || message.To != distant.endpoint
		}
		s.awaitCommit(time.Minute, s.height, s.honest...)
		s.requireCondition(s.getDecision().Round == 0, "decided in round %d, expected 0", s.getDecision().Round)
	})
}

func TestDefaultTimersFitLongRoundTripsAndShortBlocks(t *testing.T) {
	configure := func(config *clusterConfig) {
		config.powers, config.diskAuditRate, config.parameters.BlockIntervalMs = slices.Repeat([]types.Power{1}, 7), 0, 100
	}
	for _, delay := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
		s := newScript(t, 0, configure)
		s.network.MinDelay, s.network.MaxDelay = delay*9/10, delay
		s.startAll()
		s.enterHeight(lastFencedHeight + 2)
		s.requireFairSchedule(30)
		s.requireCondition(len(s.view.Penalties) == 0, "penalties are %v with a one-way delay of %v", s.view.Penalties, delay)
	}
}

// One honest prevote is missing, as after a refusal that few share, and the adversary abstains. No quorum complains.
func TestBlockThatGetsNoPolkaDoesNotCostTheDecisionTimeout(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		s.takeNextTurn()
		dueTime := s.GetTime()
		s.sendBlock(newBackdatedBlock(s.view), s.honest[1:]...)
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			return message.To != s.honest[0].endpoint || statement.Type != types.Proposal || statement.Round > 0
		}
		s.awaitRound(1, s.honest...)
		s.requireCondition(s.GetTime()-dueTime < 700*time.Millisecond, "the round ended %v after its due time", s.GetTime()-dueTime)
	})
}

func TestSilentCollectorsNeitherProlongAWastedRoundNorPreventItsComplaint(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		s.takeNextTurn()
		dueTime, proposer, collectors := s.GetTime(), s.view.GetProposer(0), append(s.view.GetCollectors(0, 3), s.view.GetProposer(1))
		s.filterMessage = func(message *simnet.Message) bool {
			isCollected := false
			switch decoded := decodeConsensusMessage(message).(type) {
			case *consensus.VoteMessage:
				isCollected = decoded.Vote.Type == types.Timeout
			case *consensus.ComplaintMessage:
				isCollected = decoded.Complaint.Signers.GetCount() == 1
			}
			return !isCollected || !slices.Contains(collectors, s.getValidatorIndex(s.nodes[message.To.Label]))
		}
		s.enterHeight(s.height + 1)
		s.requireCondition(s.GetTime()-dueTime < 750*time.Millisecond, "the height ended %v after its due time", s.GetTime()-dueTime)
		s.enterHeight(s.height + 1)
		s.requireCondition(s.view.Demoted.Contains(proposer), "the proposer is not demoted at height %d", s.height)
	})
}

// isDemotedAfterTurn runs until the chain can have recorded a complaint about the script's height.
func (s *script) isDemotedAfterTurn() bool {
	proposer := s.view.GetProposer(0)
	s.enterHeight(s.height + 3)
	return s.view.Demoted.Contains(proposer)
}

// countMessagesOfLostRound returns the consensus messages that a mean validator sends in a height whose first proposal is lost.
func countMessagesOfLostRound(t *testing.T, validatorCount int) (messageCount int) {
	runScriptWithSeed(t, 0, func(config *clusterConfig) {
		config.powers, config.diskAuditRate = slices.Repeat([]types.Power{1}, validatorCount), 0
	}, func(s *script) {
		s.enterHeight(s.height + 1)
		s.filterMessage = func(message *simnet.Message) bool {
			if message.Channel == transport.Consensus {
				messageCount++
			}
			statement, _ := findStatement(message)
			return statement.Type != types.Proposal || statement.Round > 0
		}
		s.awaitCommit(time.Minute, s.height, s.honest...)
		s.requireCondition(s.getDecision().Round == 1, "decided in round %d, expected 1", s.getDecision().Round)
	})
	return messageCount / validatorCount
}

func TestMessagesOfALostRoundDoNotGrowWithTheValidatorCount(t *testing.T) {
	slowtest.SkipIfShort(t)
	smallCount, largeCount := countMessagesOfLostRound(t, 24), countMessagesOfLostRound(t, 60)
	if t.Logf("%d and %d messages a validator", smallCount, largeCount); 4*largeCount > 5*smallCount {
		t.Errorf("one of 60 validators sends %d messages, expected at most a quarter more than the %d of one of 24", largeCount, smallCount)
	}
}

// withholdBlock keeps the block of height from victim, until the returned function is called.
func (s *script) withholdBlock(height types.Height, victim *node) (release func()) {
	var manifest *types.Manifest
	s.filterMessage = func(message *simnet.Message) bool {
		isBlock := message.Channel == transport.Sync
		switch decoded := decodeConsensusMessage(message).(type) {
		case *consensus.BlockResponse:
			isBlock = true
		case *consensus.ProposalMessage:
			if isBlock = decoded.Manifest.Header.Context.Height == height; isBlock {
				manifest = decoded.Manifest
			}
		}
		return message.To != victim.endpoint || !isBlock
	}
	return func() {
		s.filterMessage = nil
		proof := s.commits.proofs[height]
		s.showCertificate(proof.Header.GetStatement(types.Precommit, proof.Commit.Round), victim)
		s.deliver(&consensus.BlockResponse{Manifest: manifest}, victim)
	}
}

// Two faulty proposers empty the pace buckets. The next proposer has got the block before theirs late, so its token is late too.
func TestHonestProposerKeepsItsTurnsAfterALateBlock(t *testing.T) {
	for name, isLaggingInOwnTurn := range map[string]bool{"it lags in its turn": true, "it has caught up": false} {
		t.Run(name, func(t *testing.T) {
			runAttackScript(t, withTwoByzantineTurns, func(s *script) {
				s.enterHeight(firstByzantineHeight - 1)
				s.complainers, s.adversary.strategy.proposalRate = map[complaintKey]keySet{}, 0
				proposer := s.nodes[s.view.PredictProposer(firstByzantineHeight+2, 0)]
				s.requireCondition(!proposer.isByzantine && proposer != s.findProposer(s.view, 0), "the script needs an honest proposer without the first turn")
				releaseBlock := s.withholdBlock(s.height, proposer)
				for range 2 {
					s.awaitCommit(time.Minute, s.height, s.listOtherNodes(proposer)...)
					s.height, s.view = s.height+1, s.commits.views[s.height+1]
					s.sendBlock(newBackdatedBlock(s.view), s.honest...)
				}
				if !isLaggingInOwnTurn { // The parent then needs the vote of the next proposer.
					s.adversary.strategy.voteRate = 0
				}
				s.runFor(600 * time.Millisecond)
				releaseBlock()
				s.requireAllPrevote(s.height+1, 0)
				s.requireCondition(!s.isDemotedAfterTurn(), "honest %v is demoted", proposer)
			})
		})
	}
}

// A voter that lacks the parent offers a bundle to the next proposer, whose block has arrived already.
func TestValidatorThatGetsTheParentLateReportsNoHonestOmission(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		proposer := s.enterFaultyTurn()
		voter := s.listOtherNodes(proposer)[0]
		s.complainers = map[complaintKey]keySet{}
		releaseBlock := s.withholdBlock(s.height, voter)
		// The bundle is too young for the voter's first offer pass, and is offered in its second.
		s.runFor(550 * time.Millisecond)
		s.showBundle(voter, s.workload.newBatch(s.commits.tip-1))
		s.runFor(450 * time.Millisecond)
		s.sendBlock(newBackdatedBlock(s.view), s.honest...)
		s.runFor(900 * time.Millisecond)
		offeredCount := voter.replica.Mempool.GetStatistics().OfferedBundles
		s.requireCondition(offeredCount > 0 && voter.getTip() < s.height && proposer.getTip() > s.height, "the script needs an offer of a voter that lags")
		releaseBlock()
		s.enterHeight(s.height + 3)
	})
}

// The proposer gets two blocks from the future late and at once, and counts its interval from then.
func TestHonestProposerKeepsItsTurnsAfterLateBlocksFromTheFuture(t *testing.T) {
	runAttackScript(t, withTwoByzantineTurns, func(s *script) {
		s.enterHeight(firstByzantineHeight - 1)
		s.adversary.strategy.proposalRate = 0
		proposer := s.nodes[s.view.PredictProposer(firstByzantineHeight+2, 0)]
		s.enterHeight(firstByzantineHeight)
		s.runFor(s.view.Parameters.GetBlockInterval())
		releaseBlock := s.withholdBlock(s.height, proposer)
		s.sendBlock(newFaultyBlock(s.view, 0, s.getBlockTimeAfter(1900*time.Millisecond), nil), s.honest...)
		s.awaitCommit(time.Minute, s.height, s.listOtherNodes(proposer)...)
		s.height, s.view = s.height+1, s.commits.views[s.height+1]
		s.sendBlock(newBackdatedBlock(s.view), s.honest...)
		s.runFor(600 * time.Millisecond)
		releaseBlock()
		s.enterHeight(s.height + 1)
		s.complainers = map[complaintKey]keySet{}
		s.runFor(2 * time.Second)
	})
}

// A restart loses the proposer's slices, and the offers that it has received.
func TestProposerThatRestartsBeforeOrInItsRoundKeepsItsTurns(t *testing.T) {
	slowtest.SkipIfShort(t)
	for delay := time.Duration(0); delay < 2200*time.Millisecond; delay += 200 * time.Millisecond {
		runScriptWithSeed(t, 0, func(config *clusterConfig) { config.diskAuditRate = 0 }, func(s *script) {
			proposer := s.findNextProposer(s.view)
			entry := s.listOtherNodes(proposer)[0]
			for index := range 60 {
				s.Schedule(time.Duration(index)*50*time.Millisecond, func() { _ = entry.replica.Mempool.SubmitBundle(s.workload.newBatch(entry.getTip())) })
			}
			s.runFor(delay)
			proposer.kill()
			s.runFor(20 * time.Millisecond)
			proposer.start()
			s.enterHeight(s.height + 6)
			s.requireCondition(len(s.view.Penalties) == 0, "penalties are %v after a restart %v into the previous height", s.view.Penalties, delay)
		})
	}
}
