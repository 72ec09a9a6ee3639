package simulator

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signer"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/signermark"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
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
