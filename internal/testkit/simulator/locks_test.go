package simulator

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// awaitByzantineAbsence advances until the silent validator is absent, so that rounds 0 to 2 have honest proposers.
// Its step keeps the heights of the four seeds distinct.
func (s *script) awaitByzantineAbsence() {
	s.t.Helper()
	for s.view.Absent == nil {
		s.requireCondition(s.height < 20, "the silent validator is not absent at height %d", s.height)
		s.enterHeight(s.height + 4)
	}
}

// hideLock locks one validator in round 0 and keeps that from the proposer of round 1, which therefore
// proposes another block. Only the adversary can complete that block's polka. It returns the locked
// validator and the prevote of round 1.
func (s *script) hideLock() (*node, types.Statement) {
	s.t.Helper()
	s.awaitByzantineAbsence()
	locked := s.listOtherNodes(s.findProposer(s.view, 1))[0]
	s.lockNodes(s.holdPolka(), locked)
	s.filterMessage = func(message *simnet.Message) bool {
		statement, _ := findStatement(message)
		_, isLock := decodeConsensusMessage(message).(*consensus.LockMessage)
		return !isLock && (statement.Round > 0 || (statement.Type != types.Prevote && statement.Type != types.Precommit))
	}
	prevote := s.awaitVotes(types.Prevote, 1, s.listOtherNodes(locked)...)
	s.filterMessage = nil
	return locked, prevote
}

// findHiddenPolka returns the prevote of round for which the adversary's vote completes a quorum.
func (s *script) findHiddenPolka(round types.Round) (types.Statement, bool) {
	for _, voter := range s.honest {
		if prevote, isFound := s.findVote(voter, types.Prevote, round); isFound && s.adversary.canAssemble(prevote) {
			return prevote, true
		}
	}
	return types.Statement{}, false
}

// revealPolkasLate shows each round's hidden polka to one validator once isDue holds for it, and
// requires a decision in the first round after round 1 that has an honest proposer.
func (s *script) revealPolkasLate(isDue func(victim *node, round types.Round) bool) {
	s.t.Helper()
	s.hideLock()
	for round := types.Round(1); s.commits.tip < s.height; round++ {
		victim := s.listOtherNodes(s.findProposer(s.view, round+1))[0]
		s.waitUntil(time.Minute, "the moment to reveal a polka", func() bool { return s.commits.tip >= s.height || isDue(victim, round) })
		if polka, isFound := s.findHiddenPolka(round); isFound {
			s.showCertificate(polka, victim)
		}
		s.requireCondition(round <= 4, "height is undecided in round %d", round)
	}
	s.healAndRecover()
	s.requireCondition(s.getDecision().Round <= 2, "decided in round %d, expected at most 2", s.getDecision().Round)
}

func TestPolkaRevealedInTheNextRoundDoesNotStall(t *testing.T) {
	runScript(t, withByzantine, func(s *script) {
		s.revealPolkasLate(func(_ *node, round types.Round) bool {
			_, hasProposed := s.findVote(s.findProposer(s.view, round+1), types.Proposal, round+1)
			return hasProposed
		})
	})
}

func TestLockTakenJustAfterATimeoutDoesNotStall(t *testing.T) {
	runScript(t, withByzantine, func(s *script) {
		s.revealPolkasLate(func(victim *node, round types.Round) bool {
			_, hasTimedOut := s.findVote(victim, types.Timeout, round)
			return hasTimedOut
		})
	})
}

func TestWithheldTimeoutCertificateCannotLockValidatorsLate(t *testing.T) {
	runScript(t, withByzantine, func(s *script) {
		s.awaitByzantineAbsence()
		polka, proposer := s.holdPolka(), s.findProposer(s.view, 1)
		timeout := s.awaitVotes(types.Timeout, 0, s.honest...)
		// The adversary is the only collector, and the proposer's own broadcast the only other source.
		s.filterMessage = func(message *simnet.Message) bool {
			statement, isVote := findStatement(message)
			_, isStatus := decodeConsensusMessage(message).(*consensus.StatusMessage)
			return !isStatus && (!isVote || statement.Round > 0)
		}
		s.showCertificate(timeout, proposer)
		s.awaitVotes(types.Proposal, 1, proposer)
		s.showCertificate(polka, s.listOtherNodes(proposer)...)
		s.showCertificate(timeout, s.listOtherNodes(proposer)...)
		s.runFor(10 * time.Millisecond)
		s.healAndRecover()
		s.requireCondition(s.getDecision().Round == 1, "decided in round %d, expected 1", s.getDecision().Round)
	})
}

func TestCertificateCountsAgainstAVoteAlreadyHeld(t *testing.T) {
	runScript(t, withByzantine, func(s *script) {
		locked, polka := s.hideLock()
		otherVote := polka
		otherVote.ValueHash[0]++
		for _, recipient := range s.honest {
			s.deliver(&consensus.VoteMessage{Vote: s.chain.SignStatement(otherVote, s.view.Validators, modelscheme.Key(3))}, recipient)
		}
		s.runFor(10 * time.Millisecond)
		s.lockNodes(polka, s.honest...)
		s.awaitCommit(time.Second, s.height, locked)
	})
}

func TestLockedValidatorsRefuseAnotherBlock(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runScript(t, withByzantine, func(s *script) {
			// With the adversary's vote, these two precommits are a commit certificate.
			locked := s.honest[:2]
			precommit := s.lockNodes(s.holdPolka(), locked...)
			if isRestarted {
				for _, restarted := range locked {
					restarted.cutPower()
					restarted.start()
				}
			}
			s.adversary.strategy = strategy{voteRate: 1, certificateRate: 1, reachRate: 1, proposalRate: 1}
			s.filterMessage = func(message *simnet.Message) bool {
				statement, _ := findStatement(message)
				_, isLock := decodeConsensusMessage(message).(*consensus.LockMessage)
				return !isLock && statement.ValueHash != precommit.ValueHash
			}
			s.awaitRound(8, s.honest...)
			s.healAndRecover()
			s.requireCondition(s.getDecision().ValueHash == precommit.ValueHash, "decided another block than the one that a quorum precommitted")
		})
	}
}

func TestPolkaOlderThanTheLockDoesNotReleaseIt(t *testing.T) {
	runScript(t, withByzantine, func(s *script) {
		s.awaitByzantineAbsence()
		oldPolka := s.holdPolka()
		s.dropSteps(types.Prevote, types.Precommit)
		s.lockNodes(s.awaitVotes(types.Prevote, 1, s.honest...), s.honest...)
		s.dropSteps(types.Proposal, types.Precommit)
		round := types.Round(2)
		for !s.findProposer(s.view, round).isByzantine {
			round++
		}
		s.awaitRound(round, s.honest...)
		manifest := s.adversary.findManifest(s.height, oldPolka.ValueHash)
		for _, recipient := range s.honest {
			s.deliver(s.adversary.signProposal(s.view, round, manifest, new(s.adversary.aggregateVotes(oldPolka).GetCertificate())), recipient)
		}
		s.runFor(time.Second)
		s.healAndRecover()
	})
}

func TestExactlyTwoThirdsIsNoQuorum(t *testing.T) {
	runScript(t, func(config *clusterConfig) { config.powers = []types.Power{2, 2, 1, 1} }, func(s *script) {
		s.isolateNodes(s.honest[2:]...)
		s.runFor(30 * time.Second)
		s.requireCondition(s.commits.tip < s.height, "committed with two thirds of the power")
		s.healNetwork()
		s.awaitCommit(5*time.Second, s.height, s.honest...)
	})
}
