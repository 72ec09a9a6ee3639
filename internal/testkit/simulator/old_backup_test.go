package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
	for restoredCount, peerDelay := range map[int]time.Duration{1: 5 * time.Second, 4: 2 * time.Second} {
		runOldBackupScript(t, restoredCount, func(s *script, _ []*node) {
			s.runFor(peerDelay)
			s.healAndRecover()
		})
	}
}

func TestRestoredQuorumWithAClockBeforeItsTipWaitsForLatePeers(t *testing.T) {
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
	for _, restoredCount := range []int{1, 4} {
		runRestoreScript(t, restoredCount, (*node).restoreData, func(s *script, restored []*node) {
			s.runFor(time.Minute)
			s.requireCondition(!restored[0].status.IsRecovered, "the fence was set below the signer mark")
			s.healAndRecover()
		})
	}
}
