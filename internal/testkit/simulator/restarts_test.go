package simulator

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (s *script) wipeAndStart(target *node) {
	target.wipeDisk()
	target.start()
	s.runFor(3 * time.Second)
}

func (s *script) restoreAndStart(target *node, backup *crashfs.FS) {
	target.restoreDisk(backup.Clone())
	target.start()
}

func TestTwoWipedValidatorsCannotCertifyAnotherBlock(t *testing.T) {
	runScript(t, nil, func(s *script) {
		first, second, third := s.honest[0], s.honest[1], s.honest[2]
		polka := s.holdPolka()
		s.lockNodes(polka, first)
		s.wipeAndStart(first)
		s.lockNodes(polka, second)
		s.wipeAndStart(second)
		precommit := s.lockNodes(polka, third)
		s.showCertificate(precommit, third)
		s.isolateNodes(third)
		s.awaitCommit(time.Second, s.height, third)
		s.filterMessage = nil
		s.runFor(30 * time.Second)
		s.healLinks()
		s.awaitCommit(5*time.Second, s.height, s.honest...)

		// Half of the power has lost its disks, so only the operator's command resumes the chain.
		s.runFor(30 * time.Second)
		s.requireCondition(s.commits.tip == s.height, "committed height %d without a quorum of signer records", s.commits.tip)
		second.kill()
		s.requireCondition(replica.CreateSignerRecord(second.disk, dataDirectory, second.getStoreOptions()) == nil, "cannot create the signer record")
		second.start()
		s.healAndRecover()
	})
}

func TestWipedAndFaultyValidatorCannotCertifyAnotherBlock(t *testing.T) {
	runScript(t, withByzantine, func(s *script) {
		wiped, committer := s.honest[0], s.honest[1]
		precommit := s.lockNodes(s.holdPolka(), wiped, committer)
		s.adversary.strategy.answerRate = 1
		s.wipeAndStart(wiped)
		s.isolateNodes(committer)
		s.showCertificate(precommit, committer)
		s.adversary.strategy = strategy{voteRate: 1, certificateRate: 1, reachRate: 1, proposalRate: 1, answerRate: 1}
		s.dropSteps()
		s.adversary.castVotes(s.getTimeout(0), s.view.Validators)
		s.runFor(time.Minute)
		s.requireCondition(s.commits.tip == s.height && !wiped.status.IsVoting, "the wiped validator votes, or the tip %d has moved", s.commits.tip)
	})
}

func TestWipedValidatorsCannotLowerALaterFence(t *testing.T) {
	runScript(t, nil, func(s *script) {
		restored, wiped, witness, lagging := s.honest[0], s.honest[1], s.honest[2], s.honest[3]
		backup := restored.disk.Clone()
		s.isolateNodes(lagging)
		s.dropSteps(types.Prevote)
		s.awaitRound(4, restored, wiped, witness)
		s.isolateNodes(witness)
		restored.kill()
		s.wipeAndStart(wiped)
		s.setLink(lagging, restored, linkUp)
		s.setLink(restored, lagging, linkUp)
		s.restoreAndStart(restored, backup)
		s.runFor(30 * time.Second)
		s.requireCondition(!restored.status.IsRecovered, "the fence counted the answer of a validator without a signer record")
		s.healAndRecover()
	})
}

func TestWipedValidatorDoesNotCountItselfInItsFence(t *testing.T) {
	runScript(t, withByzantine, func(s *script) {
		wiped, witness, lagging := s.honest[0], s.honest[1], s.honest[2]
		s.isolateNodes(lagging)
		s.adversary.strategy = strategy{voteRate: 1, reachRate: 1, answerRate: 1}
		s.height += 4
		s.awaitCommit(time.Minute, s.height-1, wiped, witness)
		s.dropSteps(types.Precommit)
		s.awaitRound(4, wiped, witness)
		wiped.kill()
		s.healLinks()
		s.isolateNodes(witness)
		s.wipeAndStart(wiped)
		s.healLinks()
		s.runFor(30 * time.Second)
		s.requireCondition(!wiped.status.HasSignerRecord, "the signer record was recreated at a height that the validator had voted in")
		s.healAndRecover()
	})
}

// withReplaceableSet prepares an epoch at whose end validators 1 to 3 leave and 4 to 6 join.
func withReplaceableSet(config *clusterConfig) {
	config.candidateCount, config.parameters.EpochLength = 3, 16
}

func (s *script) enterLastHeightOfOldSet() {
	s.t.Helper()
	s.workload.submitReconfiguration(s.newReconfiguration([]types.Power{1, 0, 0, 0, 1, 1, 1}))
	s.enterHeight(s.config.parameters.EpochLength.GetLastHeight(0))
}

// commitWithoutLeavingValidators isolates them before they learn of the commit.
func (s *script) commitWithoutLeavingValidators() {
	s.t.Helper()
	s.dropSteps(types.Precommit, types.Timeout)
	precommit := s.awaitVotes(types.Precommit, 0, s.nodes[:4]...)
	s.isolateNodes(s.nodes[1:4]...)
	s.showCertificate(precommit, s.nodes[0])
}

func TestRestoredValidatorAsksTheNextEpochsSet(t *testing.T) {
	runScript(t, withReplaceableSet, func(s *script) {
		restored, joining := s.nodes[0], s.nodes[4:]
		s.enterLastHeightOfOldSet()
		backup := restored.disk.Clone()
		s.commitWithoutLeavingValidators()
		s.dropSteps(types.Prevote, types.Precommit)
		s.height++
		s.awaitRound(4, restored)

		restored.kill()
		s.healLinks()
		s.isolateNodes(joining...)
		s.dropSteps(types.Precommit)
		s.restoreAndStart(restored, backup)
		s.runFor(30 * time.Second)
		s.requireCondition(!restored.status.IsRecovered, "the fence was set without the next epoch's validators")
		s.healAndRecover()
	})
}

func TestPolkaWhoseBlockNoDiskHoldsDoesNotStall(t *testing.T) {
	runScript(t, withByzantine, func(s *script) {
		s.workload.submitTransfers(s.honest[0])
		polka := s.holdPolka()
		for _, target := range s.honest {
			target.stopProcess()
			target.disk = target.disk.CrashLosingUnsynced()
		}
		s.startAll()
		s.showCertificate(polka, s.honest...)
		s.filterMessage = nil
		s.awaitCommit(5*time.Second, s.height, s.honest...)
		s.requireCondition(s.getDecision().ValueHash != polka.ValueHash, "the script expected the block to be lost")
	})
}

func TestProposerGetsABlockFromTheLockedValidatorThatDidNotSignItsPolka(t *testing.T) {
	runScript(t, nil, func(s *script) {
		locked, signers := s.honest[0], s.honest[1:]
		s.workload.submitTransfers(locked)
		polka := &consensus.CertificateMessage{Certificate: s.chain.SignStatement(s.holdPolka(), s.view.Validators, newKeySet(1, 2, 3).getKeys()...)}
		s.deliver(polka, locked)
		s.awaitVotes(types.Precommit, 0, locked)
		for _, signer := range signers {
			signer.stopProcess()
			signer.disk = signer.disk.CrashLosingUnsynced()
		}
		// With one signer down, no other block gets a polka without the locked validator.
		for _, signer := range signers[:2] {
			signer.start()
			s.deliver(polka, signer)
		}
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			return statement.Type != types.Proposal || message.From.Label != locked.label
		}
		s.awaitCommit(20*time.Second, s.height, s.honest[:3]...)
		s.requireCondition(s.getDecision().ValueHash == polka.Certificate.ValueHash, "decided %s, expected the locked block", describeStatement(s.getDecision()))
	})
}

// crashAtEveryStep calls arm with each step from 1 on all validators, in a height that needs a second
// round, until a run passes that height without a crash.
func crashAtEveryStep(t *testing.T, arm func(target *node, step int)) {
	for step, crashCount := 1, 1; crashCount > 0; step++ {
		crashCount = 0
		runScriptWithSeed(t, uint64(step), nil, func(s *script) {
			s.workload.submitTransfers(s.honest[0])
			s.filterMessage = func(message *simnet.Message) bool {
				statement, _ := findStatement(message)
				return statement.Type != types.Precommit || statement.Round > 0 || statement.Height > s.height
			}
			for _, target := range s.honest {
				arm(target, step)
				target.onUnplannedStop = func() {
					crashCount++
					s.checkRecord(target, target.openDurableStore(), consensus.Position{Height: s.height})
					s.Schedule(s.DrawDuration(0, time.Second), target.start)
				}
			}
			s.awaitCommit(time.Minute, s.height, s.honest...)
			for _, target := range s.honest {
				arm(target, 0)
			}
			s.healAndRecover()
		})
		if crashCount == 0 && step < 8 {
			t.Fatalf("no crash at step %d: the fault does not fire", step)
		}
	}
}

func TestPowerLossAtEveryWriteKeepsPositionAndCertificateTogether(t *testing.T) {
	slowtest.SkipIfShort(t)
	crashAtEveryStep(t, func(target *node, step int) { target.disk.CrashAtWrite(step) })
}

func TestPowerLossAfterEverySendCausesNoConflictingSignature(t *testing.T) {
	slowtest.SkipIfShort(t)
	crashAtEveryStep(t, func(target *node, step int) { target.sendsUntilPowerLoss = step })
}

func TestRestartDuringAnEmptyDiskStartIsAnotherEmptyDiskStart(t *testing.T) {
	runScript(t, nil, func(s *script) {
		wiped := s.honest[0]
		s.lockNodes(s.holdPolka(), wiped)
		s.wipeAndStart(wiped)
		wiped.kill()
		wiped.start()
		s.dropSteps(types.Precommit)
		s.awaitRound(4, s.honest...)
		s.requireCondition(!wiped.status.HasSignerRecord, "the signer record was recreated at the fence's height")
		s.filterMessage = nil
		s.awaitCommit(time.Minute, s.height, wiped)
		s.requireCondition(!wiped.status.HasSignerRecord, "the signer record was recreated before the height after the fence was committed")
		s.waitUntil(5*time.Second, "the wiped validator votes again", func() bool { return wiped.status.IsVoting })
	})
}

func TestCommitCertificateKnownOnlyToARestartingValidatorSpreads(t *testing.T) {
	for _, hasBlock := range []bool{true, false} {
		runScript(t, withByzantine, func(s *script) {
			restarted := s.honest[0]
			backup := restarted.disk.Clone()
			commit := s.adversary.aggregateVotes(s.lockNodes(s.holdPolka(), s.honest...))
			s.nodes[3].endpoint.Handlers[transport.Consensus] = func(peer transport.PeerID, payload []byte) {
				decoded, _ := consensus.DecodeMessage(payload)
				if request, isRequest := decoded.(*consensus.PositionRequest); isRequest && peer == restarted.peerID {
					s.deliver(&consensus.PositionResponse{Nonce: request.Nonce, Position: consensus.Position{Height: s.height + 1}, Admission: &commit}, restarted)
				}
			}
			var informed keySet
			s.filterMessage = func(message *simnet.Message) bool {
				statement, isVote := findStatement(message)
				if statement == commit.Statement && !isVote && message.From.Label == restarted.label && restarted.getTip() < s.height {
					informed |= newKeySet(message.To.Label)
				}
				return !isVote || statement.Height > s.height
			}
			if restarted.cutPower(); hasBlock {
				restarted.start()
			} else {
				s.restoreAndStart(restarted, backup)
			}
			s.awaitCommit(5*time.Second, s.height, s.honest...)
			s.requireCondition(informed == newKeySet(1, 2, 3), "the certificate was forwarded to nodes %04b before the commit, expected all", informed)
			s.healAndRecover()
		})
	}
}

func TestBackupRestoredDuringAStalledHeightSignsNothingTwice(t *testing.T) {
	runScript(t, nil, func(s *script) {
		backups := []*crashfs.FS{s.honest[0].disk.Clone()}
		s.dropSteps(types.Precommit)
		for round := types.Round(1); round <= 3; round++ {
			s.awaitVotes(types.Prevote, round, s.honest...)
			backups = append(backups, s.honest[0].disk.Clone())
		}
		for _, backup := range backups {
			s.restoreAndStart(s.honest[0], backup)
			s.waitUntil(time.Minute, "the restored validator votes again", func() bool { return s.honest[0].status.IsVoting })
			s.runFor(time.Second)
		}
		s.healAndRecover()
	})
}

// One validator moves past the others, with a certificate that only it sees, proposes there, and is
// then restored from a backup.
func TestFenceCoversThePositionThatNoPeerHasReached(t *testing.T) {
	for _, step := range []types.StatementType{types.Timeout, types.Precommit} {
		runScript(t, nil, func(s *script) {
			proposer := s.findProposer(s.view, 1)
			if step == types.Precommit {
				proposer = s.nodes[s.view.PredictNextProposer(0)]
			}
			backup := proposer.disk.Clone()
			if s.dropSteps(types.Precommit, types.Timeout); step == types.Timeout {
				s.dropSteps(types.Prevote, types.Timeout)
			}
			statement := s.awaitVotes(step, 0, s.honest...)
			s.isolateNodes(proposer)
			s.showCertificate(statement, proposer)
			signedPosition := proposer.signatures.highest
			s.waitUntil(5*time.Second, "a proposal at the next position", func() bool { return proposer.signatures.highest != signedPosition })

			proposer.kill()
			s.healLinks()
			s.restoreAndStart(proposer, backup)
			s.waitUntil(5*time.Second, "the fence", func() bool { return proposer.status.IsRecovered })
			s.showCertificate(statement, s.honest...)
			s.runFor(2 * time.Second)
			s.healAndRecover()
		})
	}
}

// The only validator that saw the commit certificate proposes at the next height and is then restored
// from a backup. The others need its vote to decide the erased height again.
func TestRestoredValidatorVotesAgainAtAHeightWhoseCommitItLost(t *testing.T) {
	runScript(t, nil, func(s *script) {
		restored := s.nodes[s.view.PredictNextProposer(0)]
		backup, others := restored.disk.Clone(), s.listOtherNodes(restored)
		precommit := s.lockNodes(s.holdPolka(), s.honest...)
		s.isolateNodes(restored)
		s.showCertificate(precommit, restored)
		s.waitUntil(5*time.Second, "a proposal at the next height", func() bool { return restored.signatures.highest.Height > s.height })

		restored.kill()
		s.healLinks()
		s.restoreAndStart(restored, backup)
		s.waitUntil(5*time.Second, "the fence", func() bool { return restored.status.IsRecovered })
		others[0].kill()
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			return statement != precommit
		}
		s.awaitCommit(time.Minute, s.height+1, restored)
		decision := s.commits.proofs[s.height].Header.GetStatement(types.Precommit, 0)
		s.requireCondition(decision == precommit, "the height was decided again for %s, expected %s", describeStatement(decision), describeStatement(precommit))
		others[0].start()
		s.healAndRecover()
	})
}

func TestFenceIgnoresAnswersToAnEarlierStart(t *testing.T) {
	runScript(t, nil, func(s *script) {
		restored := s.honest[0]
		backup := restored.disk.Clone()
		var answers []simnet.Message
		s.filterMessage = func(message *simnet.Message) bool {
			if _, isAnswer := decodeConsensusMessage(message).(*consensus.PositionResponse); isAnswer {
				answers = append(answers, *message)
			}
			return true
		}
		s.restoreAndStart(restored, backup)
		s.awaitCommit(time.Minute, s.height+3, restored)
		s.isolateNodes(restored)
		s.restoreAndStart(restored, backup)
		for _, answer := range answers {
			answer.To = restored.endpoint
			s.network.Deliver(answer, 0)
		}
		s.runFor(10 * time.Second)
		s.requireCondition(len(answers) >= 3 && !restored.status.IsRecovered, "the fence was set from %d replayed answers", len(answers))
		s.healAndRecover()
	})
}
