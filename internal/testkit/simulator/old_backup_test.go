package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// runOldBackupScript runs steps once restoredCount validators have started, cut off from the others, on backups of an epoch in
// which they were a quorum. They now have under a third of the power.
func runOldBackupScript(t *testing.T, restoredCount int, steps func(s *script, restored []*node)) {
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
			member.restoreDisk(backups[index])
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

func TestRestoredQuorumOfAnOldSetSignsNothingWhileItIsCutOff(t *testing.T) {
	var violation error
	runOldBackupScript(t, 1, func(s *script, _ []*node) {
		if s.runFor(time.Minute); s.violation != nil && strings.Contains(s.violation.Error(), "before its restart it had signed") {
			violation, s.violation = s.violation, nil
		}
	})
	knownissue.ExpectFailure(t, "isolated-old-backup-signs-again", violation)
}
