package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func withSnapshots(config *clusterConfig) {
	config.snapshotInterval, config.stateSyncLag, config.parameters.EpochLength, config.diskAuditRate = 10, 20, 8, 0
}

// wipeAtHeight100 wipes a validator of a long chain, and waits until it votes again through state sync.
func (s *script) wipeAtHeight100(wiped *node) {
	s.t.Helper()
	s.awaitCommit(5*time.Minute, 100, s.honest...)
	s.network.MinDelay, s.network.MaxDelay = 20*time.Millisecond, 30*time.Millisecond
	wiped.wipeDisk()
	wiped.start()
	s.waitUntil(6*time.Second, "the wiped validator votes again", func() bool { return wiped.status.IsVoting })
	s.requireCondition(s.counts["state sync"] == 1, "installed %d snapshots, expected 1", s.counts["state sync"])
}

func TestWipedValidatorVotesAgainAfterStateSync(t *testing.T) {
	runScript(t, withSnapshots, func(s *script) {
		s.workload.makeRequests(time.Second)
		s.wipeAtHeight100(s.honest[0])
		s.workload.isStopped = true
		s.healAndRecover()
	})
}

func isBlockRequest(message *simnet.Message, height uint64) bool {
	reader := codec.NewReader(message.Payload)
	version, messageType, _ := reader.ReadUint8(), reader.ReadUint8(), reader.ReadUint32()
	return message.Channel == transport.Sync && version == syncVersion && messageType == syncChunkRequest &&
		reader.ReadUint8() == syncBlockObject && reader.ReadUint64() == height
}

func TestBackfilledBlockIsConfirmedOnlyOnceItIsLinkedToTheOlderHistory(t *testing.T) {
	runScriptWithSeed(t, 1, withSnapshots, func(s *script) {
		wiped := s.honest[0]
		s.dropSteps(types.Confirm)
		// The first block is withheld, so a gap remains however fast the backfill is.
		isDelivered := s.filterMessage
		s.filterMessage = func(message *simnet.Message) bool { return isDelivered(message) && !isBlockRequest(message, 1) }
		s.wipeAtHeight100(wiped)
		s.height = 50 // Confirm repair collects the certificates of the newest heights meanwhile.
		s.waitUntil(time.Minute, "backfill of one block", func() bool { return wiped.replica.Store.GetRanges().Contains(s.height) })
		requestConfirm := func() bool {
			s.deliver(&consensus.ConfirmRequest{Height: s.height}, wiped)
			s.runFor(time.Second)
			_, hasConfirmed := s.findVote(wiped, types.Confirm, 0)
			return hasConfirmed
		}
		// What the validator signed before its wipe is not what this test asks about.
		for _, statement := range wiped.signatures.statements {
			s.votes.signers[statement] &^= newKeySet(wiped.identity)
		}
		wiped.signatures.statements, wiped.signatures.countBeforeStart = nil, 0
		s.filterMessage = func(message *simnet.Message) bool { return message.Channel != transport.Sync }
		s.requireCondition(!requestConfirm(), "confirmed height %d above a gap", s.height)
		s.dropSteps(types.Confirm)
		s.requireCondition(s.checkHistoryIsComplete(s.honest) && requestConfirm(), "did not confirm height %d after the backfill", s.height)
	})
}

func TestOldSetCannotVouchForAReadOnceTheNextSetMayHaveCommitted(t *testing.T) {
	runScript(t, withReplaceableSet, func(s *script) {
		s.enterLastHeightOfOldSet()
		s.commitWithoutLeavingValidators()
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			return statement.Height != s.height
		}
		s.waitUntil(time.Minute, "an acknowledgement by the new set", func() bool { return s.commits.acknowledgedHeight > s.height })
		hasRead := false
		s.workload.readCurrentHeight(s.nodes[1], func() { hasRead = true })
		s.runFor(10 * time.Second)
		s.healNetwork()
		s.waitUntil(10*time.Second, "the read completes", func() bool { return hasRead })
	})
}

func TestDamagedEpochProofIsRepairedByANodeAtTheTip(t *testing.T) {
	runScriptWithSeed(t, 1, withSnapshots, func(s *script) {
		damaged := s.honest[0]
		s.enterHeight(40)
		damaged.kill()
		paths := slices.DeleteFunc(damaged.disk.ListFiles(), func(path string) bool { return !strings.HasSuffix(path, ".proof") })
		s.requireCondition(len(paths) > 1 && damaged.disk.CorruptByte(paths[0], 20) == nil, "cannot corrupt the first of the epoch proofs %v", paths)
		// The status requests of its start are lost, and from then on it commits at the normal pace.
		s.filterMessage = func(message *simnet.Message) bool { return message.Channel != transport.Sync }
		damaged.start()
		s.awaitCommit(time.Minute, s.height+3, damaged)
		s.filterMessage = nil
		s.waitUntil(2*time.Second, "the light client reaches the node's epoch", func() bool {
			_, err := damaged.replica.LightClient.GetValidators(damaged.getTip())
			return err == nil
		})
	})
}
