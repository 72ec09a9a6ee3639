package blocksync

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxEpochDownloads lets an honest source proceed beside faulty ones that claim a distant epoch.
	maxEpochDownloads = 3
	// A server ends a run of epoch proofs once it has chunkBytes; the last proof may hold a set of
	// types.MaxValidators validators of under 1 KiB each.
	maxEpochProofsBytes = chunkBytes + (types.MaxValidators+1)<<10
)

// lacksOwnEpochProofs reports whether the light client is behind this node's own state, which a damaged
// proof on disk causes. Such a node can be at the tip, so nothing else makes it ask its peers.
func (s *Syncer) lacksOwnEpochProofs() bool {
	return s.config.LightClient.GetLastEpoch() < s.config.Genesis.Parameters.EpochLength.GetEpoch(s.config.GetView().GetHeight())
}

// getLastCutoffHeight returns the height of the light client's last epoch proof, or 0.
func (s *Syncer) getLastCutoffHeight() types.Height {
	if proofs := s.config.LightClient.GetEpochProofs(); len(proofs) > 0 {
		return proofs[len(proofs)-1].Header.Context.Height
	}
	return 0
}

// hasPeersEpochProof reports whether the light client rests on a cutoff header above this node's tip. A
// faulty quorum may have forged it, which the node learns only by committing its own.
func (s *Syncer) hasPeersEpochProof() bool { return s.getLastCutoffHeight() > s.getTip() }

// handleDispute keeps source for the blocks up to such a header, although its tip or its epoch proofs do
// not verify under the set that the header names.
func (s *Syncer) handleDispute(source *peer) {
	source.disputeEnd = s.config.Loop.GetMonotonicTime() + invalidDataBackoff
	s.raiseTarget(s.getLastCutoffHeight())
}

// HandleReplacedEpochProof reports that the light client had followed another branch than the node's.
// The target, and the failures of peers on the node's own branch, may rest on that branch's validators.
func (s *Syncer) HandleReplacedEpochProof() {
	s.config.Loop.Post(func() {
		s.target.Store(0)
		s.catchUp.hasRefusedBlock = true
		for _, entry := range s.peers.list {
			entry.backoffEnd, entry.disputeEnd, entry.failureCount = 0, 0, 0
		}
		s.probePeers(wideProbeFanout)
	})
}

// advanceEpochProofs fetches epoch proofs from peers whose tip the light client cannot verify yet, or whose
// snapshot needs one.
func (s *Syncer) advanceEpochProofs() {
	if s.catchUp.epochDownloadCount >= maxEpochDownloads {
		return
	}
	epoch := s.config.LightClient.GetLastEpoch()
	lastHeight := s.config.Genesis.Parameters.EpochLength.GetLastHeight(epoch)
	now := s.config.Loop.GetMonotonicTime()
	source := s.selectPeer(func(candidate *peer) bool {
		isNeededForSnapshot := candidate.snapshotHeight >= s.getMinSnapshotHeight() && s.lacksEpochProofOfSnapshot(candidate)
		return (candidate.claimedTip > lastHeight || isNeededForSnapshot) && candidate.downloadCount == 0 && candidate.disputeEnd <= now
	})
	if source == nil {
		return
	}
	s.catchUp.epochDownloadCount++
	var added []*types.EpochProof
	var isInvalid, isDisputed bool
	s.fetchVerified(source, objectKey{kind: epochProofsObject, index: uint64(epoch)}, maxEpochProofsBytes, func(chunks [][]byte) (err error) {
		added, err = s.addEpochProofs(epoch, slices.Concat(chunks...))
		isInvalid = err != nil
		if isDisputed = isInvalid && s.hasPeersEpochProof(); isDisputed {
			return fmt.Errorf("%w on this branch: %w", errUnavailable, err)
		}
		return err
	}, func(bool) {
		if s.catchUp.epochDownloadCount--; isDisputed {
			s.handleDispute(source)
		}
		if isInvalid {
			s.suspectFork(source, source.claimedTip)
		}
		s.handleAddedEpochProofs(added)
	})
}

func (s *Syncer) handleAddedEpochProofs(added []*types.EpochProof) {
	for _, proof := range added {
		if s.config.OnEpochProof != nil {
			s.config.OnEpochProof(proof)
		}
	}
	for _, entry := range s.peers.list {
		s.verifyTip(entry)
	}
	s.advanceSync()
}

// addEpochProofs verifies and stores a run of proofs that starts at epoch, and returns the valid ones.
func (s *Syncer) addEpochProofs(epoch types.Epoch, data []byte) ([]*types.EpochProof, error) {
	var added []*types.EpochProof
	for reader := codec.NewReader(data); reader.GetRemainingCount() > 0; epoch++ {
		proof := types.ReadEpochProof(reader)
		if err := reader.GetError(); err != nil {
			return added, err
		}
		if expected := s.config.Genesis.Parameters.EpochLength.GetCutoffHeight(epoch); proof.Header.Context.Height != expected {
			return added, fmt.Errorf("epoch proof has height %d, expected %d", proof.Header.Context.Height, expected)
		}
		if err := s.config.LightClient.AddEpochProof(proof); err != nil {
			return added, err
		}
		if err := s.config.Store.AppendEpochProof(proof); err != nil {
			s.config.Logger.Error("cannot store epoch proof", "epoch", epoch, "error", err)
		}
		added = append(added, proof)
	}
	return added, nil
}

func (s *Syncer) encodeEpochProofs(firstEpoch uint64) []byte {
	var buffer []byte
	proofs := s.config.LightClient.GetEpochProofs()
	for epoch := firstEpoch; epoch < uint64(len(proofs)) && len(buffer) < chunkBytes; epoch++ {
		buffer = proofs[epoch].AppendTo(buffer)
	}
	return buffer
}
