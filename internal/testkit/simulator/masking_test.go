package simulator

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// sendInvalidVotes delivers 128 prevotes of the faulty validator, each with another invalid signature, to every honest node.
func (s *script) sendInvalidVotes(round types.Round) {
	for index := range byte(128) {
		vote := s.chain.SignStatement((&types.Header{Context: s.view.Context}).GetStatement(types.Prevote, round), s.view.Validators, modelscheme.Key(3))
		vote.Signature[50] = index + 1
		for _, recipient := range s.honest {
			s.deliver(&consensus.VoteMessage{Vote: vote}, recipient)
		}
	}
}

func (s *script) requireOneOffenseWithinTwentyHeights() {
	s.t.Helper()
	s.enterHeight(s.height + 21)
	s.requireCondition(len(s.offenses.commitHeights) == 1, "committed %d offenses, expected 1", len(s.offenses.commitHeights))
}

func TestDoubleVoteAfterInvalidVotesCommits(t *testing.T) {
	for _, round := range []types.Round{0, 5} {
		runScript(t, withByzantine, func(s *script) {
			s.sendInvalidVotes(round)
			s.runFor(50 * time.Millisecond)
			s.showEquivocation(s.view)
			s.requireOneOffenseWithinTwentyHeights()
		})
	}
}

func TestDoubleProposalAfterInvalidVotesCommits(t *testing.T) {
	runScript(t, withByzantine, func(s *script) {
		s.adversary.strategy = strategy{voteRate: 1, reachRate: 1}
		for s.enterHeight(s.height + 3); !s.findProposer(s.view, 0).isByzantine; {
			s.enterHeight(s.height + 1)
		}
		s.sendInvalidVotes(5)
		s.runFor(50 * time.Millisecond)
		for offset := range types.Time(2) {
			manifest := types.NewBlock(s.view.Context, s.adversary.getBlockTime(s.view)+offset, 3, nil, nil, nil).GetManifest()
			for _, recipient := range s.honest {
				s.deliver(s.adversary.signProposal(s.view, 0, manifest, nil), recipient)
			}
		}
		s.requireOneOffenseWithinTwentyHeights()
	})
}

// Consensus ignores a peer that has sent it an invalid certificate. The evidence layer must not.
func TestDoubleVoteOfADistrustedPeerCommits(t *testing.T) {
	runScript(t, withByzantine, func(s *script) {
		certificate := s.chain.SignStatement((&types.Header{Context: s.view.Context}).GetStatement(types.Prevote, 7), s.view.Validators, 0, 1, 2, 3)
		certificate.Signature[50] ^= 1
		for _, recipient := range s.honest {
			s.deliver(&consensus.CertificateMessage{Certificate: certificate}, recipient)
		}
		s.runFor(50 * time.Millisecond)
		s.showEquivocation(s.view)
		s.requireOneOffenseWithinTwentyHeights()
	})
}

// A proposal has no bitmap, so its signer must be looked up in the set of its own height.
func TestDoubleProposalOfAnEarlierSetCommits(t *testing.T) {
	slowtest.SkipIfShort(t)
	configure := func(config *clusterConfig) {
		withByzantine(config)
		config.parameters.EpochLength = 8
	}
	runScript(t, configure, func(s *script) {
		s.adversary.strategy = strategy{voteRate: 1, reachRate: 1}
		for s.enterHeight(s.height + 1); !s.findProposer(s.view, 0).isByzantine; {
			s.enterHeight(s.height + 1)
		}
		oldView := s.view
		s.enterHeight(s.height + 1)
		s.showEquivocation(s.view)
		s.requireOneOffenseWithinTwentyHeights()
		s.requireCondition(s.view.Validators.GetHash() != oldView.Validators.GetHash(), "the conviction did not change the set")
		for offset := range types.Time(2) {
			manifest := types.NewBlock(oldView.Context, oldView.Context.ParentTime+1+offset, 3, nil, nil, nil).GetManifest()
			s.deliver(s.adversary.signProposal(oldView, 0, manifest, nil), s.honest[0])
		}
		s.enterHeight(s.height + 21)
		s.requireCondition(len(s.offenses.commitHeights) == 2, "committed %d offenses, expected 2", len(s.offenses.commitHeights))
	})
}
