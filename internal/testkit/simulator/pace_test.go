package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// runAttackScript is runScript for one seed, with an adversary that follows the protocol until steps changes its
// strategy. A silent one would be demoted before the script begins.
func runAttackScript(t *testing.T, configure func(*clusterConfig), steps func(*script)) {
	t.Helper()
	s := newScript(t, 0, configure)
	s.adversary.strategy = strategy{isCompliant: true, voteRate: 1, reachRate: 1, certificateRate: 1, proposalRate: 1, timing: dueTiming}
	s.startAll()
	s.enterHeight(lastFencedHeight + 1)
	s.requireCondition(s.view.Demoted == nil, "validators %x are demoted before the script begins", s.view.Demoted)
	steps(s)
	s.requireNoViolation()
}

// proposeOnEntry makes each byzantine proposer of round 0 send the block of newBlock as soon as an honest node
// has confirmed the parent. The adversary also joins every vote.
func (s *script) proposeOnEntry(newBlock func(view *schedule.View) *types.Block) {
	s.adversary.strategy = strategy{voteRate: 1, reachRate: 1, certificateRate: 1}
	proposedHeight := s.height
	s.filterMessage = func(message *simnet.Message) bool {
		statement, _ := findStatement(message)
		view := s.commits.views[statement.Height+1]
		if statement.Type != types.Confirm || view == nil || view.GetHeight() <= proposedHeight || !s.findProposer(view, 0).isByzantine {
			return true
		}
		if block := newBlock(view); block != nil {
			proposedHeight = view.GetHeight()
			for _, recipient := range s.honest {
				s.adversary.send(s.findProposer(view, 0), recipient, s.adversary.signProposal(view, 0, block.GetManifest(), nil), 0)
			}
		}
		return true
	}
}

func newBackdatedBlock(view *schedule.View) *types.Block {
	return types.NewBlock(view.Context, view.Context.ParentTime+1, uint16(view.GetProposer(0)), nil, nil, nil)
}

// withByzantineRun makes the proposers of the 10 heights from 10 on byzantine. They hold 10 of 31 units of power.
func withByzantineRun(config *clusterConfig) {
	config.powers, config.diskAuditRate = slices.Repeat([]types.Power{1}, 31), 0
	unstarted := newCluster(simnet.NewScheduler(0), *config, nil)
	for height := range types.Height(10) {
		view := &schedule.View{Validators: unstarted.chain.Genesis.Validators, Context: types.Context{Height: 10 + height}}
		config.byzantine = append(config.byzantine, unstarted.findProposer(view, 0).identity)
	}
}

// requirePace runs up to lastHeight, and fails if n heights ever pass in less time than n-3 tokens need.
func (s *script) requirePace(lastHeight types.Height) {
	s.t.Helper()
	tokenPeriod := s.view.Parameters.GetBlockInterval() * 100 / 105
	var commitTimes []time.Duration
	for s.height < lastHeight {
		s.enterHeight(s.height + 1)
		commitTimes = append(commitTimes, s.GetTime())
		for index, commitTime := range commitTimes {
			heightCount, elapsed := len(commitTimes)-1-index, s.GetTime()-commitTime
			s.requireCondition(elapsed >= time.Duration(heightCount-3)*tokenPeriod, "%d heights passed in %v", heightCount, elapsed)
		}
		s.requireCondition(s.commits.proofs[s.height-1].Commit.Round == 0, "height %d lost a round", s.height-1)
	}
}

// Faulty proposers propose at once and omit evidence, so that heights pass before it is gossiped.
func TestEarlyProposersDoNotOutrunEvidenceGossip(t *testing.T) {
	runAttackScript(t, withByzantineRun, func(s *script) {
		s.proposeOnEntry(newBackdatedBlock)
		s.enterHeight(9)
		s.requirePace(14)
		witness, offender := s.honest[0], s.nodes[s.config.byzantine[0]]
		for height := range types.Height(4) {
			for value := range uint16(2) {
				header := types.Header{Context: s.commits.views[5+height].Context, Payload: types.Payload{Proposer: value}}
				vote := s.chain.SignStatement(header.GetStatement(types.Prevote, 3), s.view.Validators, modelscheme.Key(offender.identity))
				s.adversary.send(offender, witness, &consensus.VoteMessage{Vote: vote}, 0)
			}
		}
		seenHeight := witness.getTip()
		s.waitUntil(time.Minute, "the offenses commit", func() bool { return len(s.offenses.commitHeights) == 4 })
		for offense, height := range s.offenses.commitHeights {
			s.requireCondition(height <= seenHeight+20, "offense of height %d was committed %d heights after it was seen", offense.Height, height-seenHeight)
		}
	})
}

func TestRunOfEarlyProposersKeepsThePace(t *testing.T) {
	runAttackScript(t, withByzantineRun, func(s *script) {
		s.proposeOnEntry(newBackdatedBlock)
		s.enterHeight(9)
		s.requirePace(23)
	})
}

// After a backdated parent, the next honest block is due at once by the wall clock.
func TestBackdatedParentsDoNotAccelerateHonestProposers(t *testing.T) {
	runAttackScript(t, withByzantine, func(s *script) {
		s.proposeOnEntry(newBackdatedBlock)
		s.enterHeight(s.height + 2)
		s.requirePace(s.height + 40)
	})
}

// The proposer of the parent backdates its block, and the next proposer gets it 700 ms late.
func TestBackdatedParentDoesNotShortenTheNextProposersTime(t *testing.T) {
	runAttackScript(t, withByzantine, func(s *script) {
		for !s.findNextProposer(s.view).isByzantine {
			s.enterHeight(s.height + 1)
		}
		s.adversary.strategy.proposalRate = 0
		s.enterHeight(s.height + 1)
		victim := s.nodes[s.view.PredictNextProposer(0)]
		s.filterMessage = func(message *simnet.Message) bool { return message.To != victim.endpoint }
		s.runFor(s.view.Parameters.GetBlockInterval())
		proposal := s.adversary.signProposal(s.view, 0, newBackdatedBlock(s.view).GetManifest(), nil)
		for _, recipient := range s.listOtherNodes(victim) {
			s.deliver(proposal, recipient)
		}
		precommit := proposal.Manifest.Header.GetStatement(types.Precommit, 0)
		s.runFor(700 * time.Millisecond)
		s.requireCondition(s.commits.tip == s.height && victim.getTip() < s.height, "the script needs height %d committed without %v", s.height, victim)
		s.filterMessage = nil
		s.deliver(proposal, victim)
		s.showCertificate(precommit, victim)
		s.enterHeight(s.height + 2)
		s.requireCondition(s.commits.proofs[s.height-1].Commit.Round == 0, "%v lost its round", victim)
	})
}
