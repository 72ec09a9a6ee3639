package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The victim has the block, but consensus never gets its commit certificate, so catch-up must not
// wait its grace period of 1 s once the victim has learned that it is behind.
func TestCatchUpDoesNotWaitForAWithheldCertificate(t *testing.T) {
	runScript(t, nil, func(s *script) {
		victim := s.listOtherNodes(s.findProposer(s.view, 0), s.findNextProposer(s.view))[0]
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			return message.To != victim.endpoint || statement.Type != types.Precommit
		}
		s.awaitCommit(time.Minute, s.height, s.listOtherNodes(victim)...)
		s.deliver(&consensus.StatusMessage{Position: consensus.Position{Height: s.height + 1}}, victim)
		s.awaitCommit(900*time.Millisecond, s.height, victim)
	})
}

// A faulty proposer commits its block without the next proposer, which must obtain it before the others time out.
// Otherwise each faulty block removes an honest turn, and the faulty share of the blocks exceeds its bound.
func TestWithheldParentCostsTheNextProposerNoRound(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, intervalMs := range []uint64{200, 1000} {
		for _, blockTime := range []blockTimeChoice{earliestBlockTime, latestBlockTime} {
			for variant := range 4 {
				delay, claimsToBeAhead := maxTimelyDelay*time.Duration(1+variant/2), variant%2 == 1
				t.Run(fmt.Sprintf("interval %d ms, block time choice %d, delay %v, claims to be ahead %t", intervalMs, blockTime, delay, claimsToBeAhead), func(t *testing.T) {
					t.Parallel()
					runWithheldParents(t, intervalMs, delay, strategy{
						isCompliant: true, voteRate: 1, certificateRate: 1, reachRate: 1, proposalRate: 1, exclusionRate: 1, abstainsForOthers: true,
						timesOutEarly: true, timing: immediateTiming, blockTime: blockTime, claimsToBeAhead: claimsToBeAhead,
					})
				})
			}
		}
	}
}

func runWithheldParents(t *testing.T, intervalMs uint64, delay time.Duration, chosen strategy) {
	config := clusterConfig{powers: slices.Repeat([]types.Power{1}, 10), byzantine: []int{0, 1, 2}, parameters: types.NewDefaultParameters()}
	config.parameters.BondPerPower, config.parameters.BlockIntervalMs = 0, intervalMs
	c := newCluster(simnet.NewScheduler(0), config, getScriptTrace())
	c.network.MinDelay, c.network.MaxDelay, c.adversary.strategy = delay-time.Millisecond, delay, chosen
	c.startAll()
	if c.checkTimelyHeights(minTimelyHeights, 0); c.violation != nil || c.counts[lostRoundCountName] > 0 {
		t.Errorf("honest proposers lost %d rounds in %d heights; violation: %v", c.counts[lostRoundCountName], c.commits.tip, c.violation)
	}
}

// A faulty proposer gives a third of the power the manifest of its block, but not the slice. Those validators must
// catch up before honest firms report them, and before their own turns.
func TestWithheldSliceGetsNoHonestValidatorPassedOver(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, intervalMs := range []uint64{200, 500, 1000} {
		for timing := range proposalTimingCount {
			runWithheldParents(t, intervalMs, maxTimelyDelay, strategy{
				isCompliant: true, voteRate: 1, certificateRate: 1, reachRate: 1, proposalRate: 1, exclusionRate: 1, withholdsSlice: true,
				timing: timing, blockTime: earliestBlockTime, reportRate: 1,
			})
		}
	}
}

// enterFaultyTurn runs to the start of a height whose round 0 is the script's to propose. The proposers of round 1 and of
// the next height are honest and differ. It returns the latter.
func (s *script) enterFaultyTurn() *node {
	for {
		second, next := s.nodes[s.view.PredictNextProposer(1)], s.nodes[s.view.PredictProposer(s.height+2, 0)]
		if s.findNextProposer(s.view).isByzantine && !second.isByzantine && !next.isByzantine && second != next {
			s.adversary.strategy.proposalRate = 0
			s.enterHeight(s.height + 1)
			return s.findNextProposer(s.view)
		}
		s.enterHeight(s.height + 1)
	}
}

func (s *script) getBlockTimeAfter(delay time.Duration) types.Time {
	return simnet.StartTime + types.Time((s.GetTime() + delay).Milliseconds())
}

// showBundle gives holder a bundle as a byzantine parent would.
func (s *script) showBundle(holder *node, bundle *types.Bundle) {
	if holder.replica != nil {
		holder.replica.Mempool.HandlePooledBundles(s.adversary.nodes[0].peerID, 0, []broadcast.Bundle{broadcast.NewBundle(bundle.Bytes)})
	}
}

// hideBatchesFrom makes a byzantine entry node show a batch every 50 ms to all validators but excluded.
func (s *script) hideBatchesFrom(excluded ...*node) {
	bundle := s.workload.newBatch(s.commits.tip - 1)
	for _, holder := range s.honest {
		if !slices.Contains(excluded, holder) {
			s.showBundle(holder, bundle)
		}
	}
	s.Schedule(50*time.Millisecond, func() { s.hideBatchesFrom(excluded...) })
}

// requireAllPrevote commits height, and fails if an honest validator has not prevoted in round.
func (s *script) requireAllPrevote(height types.Height, round types.Round) {
	s.t.Helper()
	s.enterHeight(height)
	s.awaitCommit(time.Minute, height, s.honest...)
	for _, voter := range s.honest {
		_, hasPrevoted := s.findVote(voter, types.Prevote, round)
		s.requireCondition(hasPrevoted, "%v has not prevoted the block of honest %v", voter, s.findProposer(s.view, round))
	}
}

func TestHonestProposerAfterAFaultyOneGetsEveryPrevote(t *testing.T) {
	for name, decideParent := range map[string]func(s *script, proposer *node){
		"it saw only the proposal of a lost round": func(s *script, proposer *node) {
			s.runFor(600 * time.Millisecond)
			s.sendBlock(newFaultyBlock(s.view, 0, s.view.Context.ParentTime, nil), s.honest...)
			s.filterMessage = func(message *simnet.Message) bool {
				statement, _ := findStatement(message)
				return message.To != proposer.endpoint || statement.Type != types.Proposal || statement.Round == 0
			}
		},
		"it saw the parent before the voters": func(s *script, proposer *node) {
			block := newFaultyBlock(s.view, 0, s.getBlockTimeAfter(time.Second), nil)
			s.runFor(600 * time.Millisecond)
			s.sendBlock(block, proposer)
			s.runFor(400 * time.Millisecond)
			s.sendBlock(block, s.honest...)
		},
		"it got the parent by catch-up": func(s *script, proposer *node) {
			s.runFor(time.Second)
			s.filterMessage = func(message *simnet.Message) bool {
				return message.To != proposer.endpoint || message.Channel != transport.Consensus
			}
			s.sendBlock(newFaultyBlock(s.view, 0, s.getBlockTimeAfter(0), nil), s.listOtherNodes(proposer)...)
			s.adversary.strategy.certificateRate = 0
			s.awaitCommit(time.Minute, s.height, s.listOtherNodes(proposer)...)
			s.deliver(&consensus.StatusMessage{Position: consensus.Position{Height: s.height + 1}}, proposer)
			s.hideBatchesFrom(proposer)
			s.awaitCommit(time.Minute, s.height, proposer)
			s.healNetwork()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
				proposer := s.enterFaultyTurn()
				decideParent(s, proposer)
				s.awaitCommit(time.Minute, s.height, s.honest...)
				s.adversary.strategy = strategy{isCompliant: true}
				s.hideBatchesFrom(proposer)
				s.requireAllPrevote(s.height+1, 0)
			})
		})
	}
}

const firstByzantineHeight = lastFencedHeight + 5

// withTwoByzantineTurns makes the proposers of firstByzantineHeight and of the next height byzantine, among 7 validators.
func withTwoByzantineTurns(config *clusterConfig) {
	config.powers, config.diskAuditRate = slices.Repeat([]types.Power{1}, 7), 0
	unstarted := newCluster(simnet.NewScheduler(0), *config, nil)
	view := &schedule.View{Validators: unstarted.chain.Genesis.Validators, Context: types.Context{Height: firstByzantineHeight}}
	config.byzantine = []int{unstarted.findProposer(view, 0).identity, unstarted.findNextProposer(view).identity}
}

// One faulty proposer dates its block ahead, and the next ends round 0 at once with an invalid block.
func TestProposerOfRoundOneAfterAParentFromTheFutureGetsEveryPrevote(t *testing.T) {
	runAttackScript(t, withTwoByzantineTurns, func(s *script) {
		s.enterHeight(firstByzantineHeight - 1)
		s.takeNextTurn()
		s.adversary.strategy = strategy{isCompliant: true}
		s.sendBlock(newFaultyBlock(s.view, 0, s.getBlockTimeAfter(time.Second), nil), s.honest...)
		s.enterHeight(s.height + 1)
		s.requireCondition(!s.findProposer(s.view, 1).isByzantine, "the script needs an honest proposer of round 1")
		s.hideBatchesFrom(s.findProposer(s.view, 1))
		s.sendBlock(newFaultyBlock(s.view, 0, s.view.Context.ParentTime, nil), s.honest...)
		s.requireAllPrevote(s.height, 1)
	})
}

func TestProposerWhoseClockIsAheadGetsEveryPrevote(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		for s.findNextProposer(s.view).isByzantine {
			s.enterHeight(s.height + 1)
		}
		proposer := s.findNextProposer(s.view)
		proposer.setClockOffset(400 * time.Millisecond)
		s.enterHeight(s.height + 1)
		s.adversary.strategy = strategy{isCompliant: true}
		s.hideBatchesFrom(proposer)
		s.requireAllPrevote(s.height, 0)
	})
}

// The proposer waits only for the offers within the round trip of a quorum.
func TestProposerOfRoundOneGetsNoComplaintOfADistantVoter(t *testing.T) {
	runAttackScript(t, withLargeHonestMajority, func(s *script) {
		s.enterFaultyTurn()
		s.adversary.strategy = strategy{isCompliant: true}
		distant, firm := s.listOtherNodes(s.findProposer(s.view, 1))[0], s.view.Validators.GetValidator(s.view.GetProposer(1)).Firm
		distant.endpoint.ExtraDelay = maxTimelyDelay
		// The first batch reaches the voter shortly before round 0 ends.
		s.runFor(s.view.Parameters.GetBlockInterval() + 280*time.Millisecond)
		s.hideBatchesFrom(s.listOtherNodes(distant)...)
		var violation error
		s.filterMessage = func(message *simnet.Message) bool {
			if decoded, isComplaint := decodeConsensusMessage(message).(*consensus.ComplaintMessage); isComplaint && decoded.Complaint.Firm == firm {
				violation = fmt.Errorf("%v has refused the block of honest firm %s", s.nodes[message.From.Label], firm)
			}
			// A polka would end the round without the voter's judgment.
			statement, _ := findStatement(message)
			return statement.Type != types.Prevote
		}
		s.awaitVotes(types.Timeout, 1, distant)
		s.requireCondition(violation == nil, "%v", violation)
	})
}

func withLargeHonestMajority(config *clusterConfig) {
	withThreeByzantineOfTen(config)
	config.byzantine = config.byzantine[:1]
}

// A late block omits a batch that only two of seven honest validators hold, and the adversary abstains.
func TestBatchThatAMinorityHoldsDoesNotSplitTheVoters(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		s.takeNextTurn()
		s.filterMessage = func(message *simnet.Message) bool { return decodeConsensusMessage(message) != nil }
		batch := s.workload.newBatch(s.height - 1)
		for _, holder := range s.honest[:2] {
			s.showBundle(holder, batch)
		}
		s.runFor(200 * time.Millisecond)
		s.sendBlock(newBackdatedBlock(s.view), s.honest...)
		s.requireAllPrevote(s.height, 0)
	})
}
