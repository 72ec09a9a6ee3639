package simulator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signer"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/signermark"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// replaceMark kills member and gives it mark as a signer mark of chainID.
func replaceMark(member *node, chainID types.Hash, mark *consensus.VotingState) {
	member.kill()
	member.loseMark()
	file, _, err := signermark.Open(member.markDisk, markPath, chainID)
	modelchain.Must(0, errors.Join(err, file.Write(*mark), file.Close()))
}

// recreateRecord does what the operator's command does, without its checks.
func recreateRecord(member *node) {
	member.kill()
	modelchain.Must(0, replica.CreateSignerRecord(member.disk, dataDirectory, member.getStoreOptions()))
	member.signatures.handleRollback()
	member.start()
}

func TestPowerLossOfAllNodesAtAnyWriteLeavesNoMarkAboveItsRecordAndResumes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for diskIndex := range 2 {
		for writeCount := 1; writeCount <= 16; writeCount++ {
			runScriptWithSeed(t, uint64(writeCount), nil, func(s *script) {
				for _, member := range s.nodes {
					[]*crashfs.FS{member.disk, member.markDisk}[diskIndex].CrashAtWrite(writeCount)
				}
				s.runFor(15 * time.Second)
				crashedCount := 0
				for _, member := range s.nodes {
					if !member.isRunning() {
						crashedCount++
					}
					member.cutPower()
					s.checkRecord(member, member.openDurableStore(), member.readDurableMark().Position)
				}
				s.requireCondition(crashedCount >= 2, "%d nodes crashed at write %d of disk %d, expected at least 2", crashedCount, writeCount, diskIndex)
				s.startAll()
				s.healAndRecover()
			})
		}
	}
}

func TestChainResumesWithMissingMarksOrThoseOfItsPredecessor(t *testing.T) {
	for _, hasPredecessorMark := range []bool{false, true} {
		runScript(t, nil, func(s *script) {
			for _, member := range s.nodes {
				replaceMark(member, types.Hash{1}, &consensus.VotingState{Position: consensus.Position{Height: 1e9}})
				if !hasPredecessorMark {
					member.loseMark()
				}
			}
			s.startAll()
			s.healAndRecover()
			for _, member := range s.nodes {
				s.requireCondition(member.readDurableMark() != nil, "%v has created no signer mark", member)
			}
		})
	}
}

func TestUncertifiedMarkOfOneValidatorDoesNotDelayTheOthers(t *testing.T) {
	runScript(t, func(config *clusterConfig) { config.diskAuditRate = 0 }, func(s *script) {
		mark := s.nodes[3].readDurableMark()
		mark.Position, mark.Admission.Type, mark.Admission.Height = consensus.Position{Height: 1e9}, types.Precommit, 1e9-1
		replaceMark(s.nodes[3], s.chain.ID, mark)
		for _, member := range s.nodes {
			member.kill()
		}
		s.startAll()
		s.awaitCommit(time.Minute, s.commits.tip+3, s.nodes[:3]...)
	})
}

func TestRecreatedRecordResumesAStalledHeightAboveTheMarkedRound(t *testing.T) {
	runScript(t, nil, func(s *script) {
		backup := s.nodes[3].disk.Clone()
		s.dropSteps(types.Prevote)
		s.awaitRound(4, s.nodes...)
		// Only the marks remember the rounds: the one remaining copy of the chain is from round 0.
		stalledHeight := s.view.GetHeight()
		for _, member := range s.nodes[:3] {
			member.wipeData()
		}
		s.nodes[3].restoreDisk(backup)
		s.healNetwork()
		s.startAll()
		s.runFor(time.Minute)
		s.requireCondition(s.commits.tip < stalledHeight, "height %d was committed without a quorum of signer records", stalledHeight)
		recreateRecord(s.nodes[0])
		recreateRecord(s.nodes[1])
		s.healAndRecover()
		s.requireCondition(s.getDecision().Round > 4, "height %d was decided in round %d, expected above 4", stalledHeight, s.getDecision().Round)
	})
}

func TestRecreatedRecordContradictsNoEarlierVote(t *testing.T) {
	runScript(t, nil, func(s *script) {
		stale := s.nodes[3]
		stale.kill()
		staleTip := stale.getTip()
		s.awaitCommit(time.Minute, staleTip+3, s.nodes[:3]...)
		for _, member := range s.nodes[:3] {
			member.wipeData()
			recreateRecord(member)
		}
		stale.start()
		s.runFor(time.Minute)
		s.requireCondition(stale.getTip() == staleTip, "the lost height %d was decided again", staleTip+1)
	})
}

func TestWipedValidatorSetsNoFenceBelowItsMarkAmongStalePeers(t *testing.T) {
	runScript(t, nil, func(s *script) {
		wiped, peers := s.nodes[0], s.nodes[1:]
		disks := map[*node]*crashfs.FS{}
		swapDisks := func() {
			for _, peer := range peers {
				current := peer.disk.Clone()
				peer.restoreDisk(disks[peer])
				disks[peer] = current
			}
			s.startAll()
		}
		for _, peer := range peers {
			disks[peer] = peer.disk.Clone()
		}
		s.awaitCommit(time.Minute, s.commits.tip+8, s.nodes...)
		wiped.wipeData()
		// Without their keys the stale peers answer the fence, and sign nothing themselves.
		for _, hasKey := range []bool{false, true} {
			for _, peer := range peers {
				peer.hasKey = hasKey
			}
			swapDisks()
			s.runFor(20 * time.Second)
		}
		s.healAndRecover()
	})
}

func TestDataDirectoryOfAnotherBranchThanTheMarkIsRefused(t *testing.T) {
	runScript(t, nil, func(s *script) {
		member := s.nodes[0]
		mark, config := member.readDurableMark(), member.newReplicaConfig()
		mark.ContextHash[0] ^= 1
		replaceMark(member, s.chain.ID, mark)
		config.FS, config.MarkFS = member.disk, member.markDisk
		_, err := replica.Open(config)
		s.requireCondition(errors.Is(err, signer.ErrRefused), "Open returns %v, expected ErrRefused", err)
	})
}

func TestRecordAboveTheMarkKeepsTheMarkedContextOfAnotherBranchAsAJump(t *testing.T) {
	runScript(t, func(config *clusterConfig) { config.diskAuditRate = 0 }, func(s *script) {
		member := s.nodes[0]
		mark := member.readDurableMark()
		mark.ContextHash[0] ^= 1
		s.awaitCommit(time.Minute, mark.Position.Height+2, s.nodes...)
		replaceMark(member, s.chain.ID, mark)
		member.start()
		s.healAndRecover()
		expected := consensus.Jump{Height: mark.Position.Height, ContextHash: mark.ContextHash, ParentTime: mark.ParentTime}
		jumps := member.readDurableMark().Jumps
		s.requireCondition(slices.Contains(jumps, expected), "the jumps are %v, expected %v among them", jumps, expected)
	})
}

// runOldBackupScript runs steps once restoredCount validators have started, cut off from the others, on backups of an epoch in
// which they were a quorum. They now have under a third of the power, and have lost their signer marks.
func runOldBackupScript(t *testing.T, restoredCount int, steps func(s *script, restored []*node)) {
	t.Helper()
	runRestoreScript(t, restoredCount, (*node).restoreDisk, steps)
}

func runRestoreScript(t *testing.T, restoredCount int, restore func(*node, *crashfs.FS), steps func(s *script, restored []*node)) {
	t.Helper()
	newPowers := func(restoredPower types.Power) []types.Power {
		return append(slices.Repeat([]types.Power{restoredPower}, restoredCount), 5, 5, 5)
	}
	runScriptWithSeed(t, 0, func(config *clusterConfig) { config.powers, config.parameters.EpochLength = newPowers(100), 16 }, func(s *script) {
		restored := s.nodes[:restoredCount]
		var backups []*crashfs.FS
		for _, member := range restored {
			backups = append(backups, member.disk.Clone())
		}
		s.workload.submitReconfiguration(s.newReconfiguration(newPowers(1)))
		s.enterHeight(20)
		for _, member := range s.nodes {
			member.kill()
		}
		s.runFor(time.Minute)
		for index, member := range restored {
			restore(member, backups[index])
		}
		s.isolateNodes(restored...)
		s.startAll()
		steps(s, restored)
	})
}

func TestRestoredQuorumOfAnOldSetWaitsForLatePeers(t *testing.T) {
	slowtest.SkipIfShort(t)
	for restoredCount, peerDelay := range map[int]time.Duration{1: 5 * time.Second, 4: 2 * time.Second} {
		runOldBackupScript(t, restoredCount, func(s *script, _ []*node) {
			s.runFor(peerDelay)
			s.healAndRecover()
		})
	}
}

func TestRestoredQuorumWithAClockBeforeItsTipWaitsForLatePeers(t *testing.T) {
	slowtest.SkipIfShort(t)
	for restoredCount, peerDelay := range map[int]time.Duration{1: 5 * time.Second, 4: 2 * time.Second} {
		runOldBackupScript(t, restoredCount, func(s *script, restored []*node) {
			for _, member := range restored {
				member.kill()
				member.setClockOffset(-time.Hour)
			}
			s.startAll()
			s.runFor(peerDelay)
			s.requireCondition(!restored[0].status.IsRecovered, "the fence was set before the discovery period ended")
			for _, member := range restored {
				member.setClockOffset(0)
			}
			s.healAndRecover()
		})
	}
}

func TestRestoredQuorumOfAnOldSetSignsNothingBelowAProvenHeight(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, restoredCount := range []int{1, 4} {
		runOldBackupScript(t, restoredCount, func(s *script, restored []*node) {
			for _, member := range restored {
				s.requireCondition(member.replica.Store.AppendEpochProof(s.nodes[restoredCount].replica.LightClient.GetEpochProofs()[0]) == nil, "cannot store the epoch proof")
				member.kill()
			}
			s.startAll()
			s.runFor(time.Minute)
			s.requireCondition(!restored[0].status.IsRecovered, "the fence was set below a proven height")
			s.healAndRecover()
		})
	}
}

// runRaisedPowerScript runs steps at height 20, where the first validator has 54% of the power. It had 25% in backup.
func runRaisedPowerScript(t *testing.T, steps func(s *script, backup *crashfs.FS)) {
	t.Helper()
	runScriptWithSeed(t, 0, func(config *clusterConfig) {
		config.powers, config.parameters.EpochLength = []types.Power{2, 2, 2, 2}, 16
	}, func(s *script) {
		backup := s.nodes[0].disk.Clone()
		s.workload.submitReconfiguration(s.newReconfiguration([]types.Power{7, 2, 2, 2}))
		s.enterHeight(20)
		s.requireCondition(s.view.Validators.GetTotalPower() == 13, "the power was not raised")
		steps(s, backup)
	})
}

func TestRestoredValidatorSignsNothingWithAStalePeerOfAnIntermediateSet(t *testing.T) {
	runRaisedPowerScript(t, func(s *script, backup *crashfs.FS) {
		restored, stale := s.nodes[0], s.nodes[3]
		stale.kill()
		reversal := s.newReconfiguration(s.config.powers)
		reversal.changes, reversal.predecessorCount = action.Changes{&action.SetPower{Validator: modelchain.NewValidator(0, 0, 2).Name, Power: 2}}, 1
		s.workload.submitReconfiguration(reversal)
		s.awaitCommit(2*time.Minute, 36, s.listOtherNodes(stale)...)
		s.requireCondition(s.commits.views[36].Validators.GetTotalPower() == 8, "the power was not lowered")
		restored.kill()
		s.isolateNodes(restored, stale)
		stale.start()
		s.restoreAndStart(restored, backup)
		s.runFor(time.Minute)
		s.requireNoViolation()
		s.requireCondition(restored.getTip() == stale.getTip(), "the restored validator has not reached the intermediate set")
		s.healAndRecover()
	})
}

func TestRestoredValidatorOfEveryCurrentQuorumResumesWithTwoThirdsOfTheOthers(t *testing.T) {
	runRaisedPowerScript(t, func(s *script, backup *crashfs.FS) {
		s.nodes[3].kill()
		s.nodes[0].kill()
		s.restoreAndStart(s.nodes[0], backup)
		s.awaitCommit(time.Minute, 24, s.nodes[:3]...)
	})
}

func TestValidatorWhosePowerRoseWhileItWasDownResumesWithAnyQuorum(t *testing.T) {
	runScriptWithSeed(t, 0, func(config *clusterConfig) {
		config.powers, config.parameters.EpochLength = []types.Power{2, 2, 2, 2}, 16
	}, func(s *script) {
		s.nodes[0].kill()
		s.workload.submitReconfiguration(s.newReconfiguration([]types.Power{7, 2, 2, 2}))
		s.awaitCommit(2*time.Minute, 16, s.nodes[1:]...)
		s.nodes[2].kill()
		s.nodes[3].kill()
		s.nodes[0].start()
		s.awaitCommit(2*time.Minute, 20, s.nodes[:2]...)
	})
}

func TestRestoredQuorumOfAnOldSetSignsNothingWhileItIsCutOff(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, restoredCount := range []int{1, 4} {
		runRestoreScript(t, restoredCount, (*node).restoreData, func(s *script, restored []*node) {
			s.runFor(time.Minute)
			s.requireCondition(!restored[0].status.IsRecovered, "the fence was set below the signer mark")
			s.healAndRecover()
		})
	}
}
