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

// epochSync extends the light client by the epoch proofs of peers.
type epochSync struct {
	*services
	discovery *tipDiscovery
	stateSync *stateSync
	forks     *forkDetector

	downloadCount int
}

// advanceEpochProofs fetches epoch proofs from peers whose tip the light client cannot verify yet, or whose
// snapshot needs one.
func (e *epochSync) advanceEpochProofs() {
	if e.downloadCount >= maxEpochDownloads {
		return
	}
	epoch := e.config.LightClient.GetLastEpoch()
	lastHeight := e.config.Genesis.Parameters.EpochLength.GetLastHeight(epoch)
	now := e.config.Loop.GetMonotonicTime()
	source := e.peers.selectPeer(func(candidate *peer) bool {
		isNeededForSnapshot := candidate.snapshotHeight >= e.stateSync.getMinSnapshotHeight(candidate) && e.stateSync.lacksEpochProofOfSnapshot(candidate)
		return (candidate.claimedTip > lastHeight || isNeededForSnapshot) && candidate.downloadCount == 0 && candidate.disputeEnd <= now
	})
	if source == nil {
		return
	}
	e.downloadCount++
	var added []*types.EpochProof
	var isInvalid, isDisputed bool
	e.downloads.fetchVerified(source, objectKey{kind: epochProofsObject, index: uint64(epoch)}, maxEpochProofsBytes, func(chunks [][]byte) (err error) {
		added, err = e.addEpochProofs(epoch, slices.Concat(chunks...))
		isInvalid = err != nil
		if isDisputed = isInvalid && e.local.hasPeersEpochProof(); isDisputed {
			return fmt.Errorf("%w on this branch: %w", errUnavailable, err)
		}
		return err
	}, func(bool) {
		if e.downloadCount--; isDisputed {
			e.discovery.handleDispute(source)
		}
		if isInvalid {
			e.forks.suspectFork(source, source.claimedTip)
		}
		e.handleAddedEpochProofs(added)
	})
}

func (e *epochSync) handleAddedEpochProofs(added []*types.EpochProof) {
	for _, proof := range added {
		if e.config.OnEpochProof != nil {
			e.config.OnEpochProof(proof)
		}
	}
	for _, entry := range e.peers.list {
		e.discovery.verifyTip(entry)
	}
	e.advanceSync()
}

// addEpochProofs verifies and stores a run of proofs that starts at epoch, and returns the valid ones.
func (e *epochSync) addEpochProofs(epoch types.Epoch, data []byte) ([]*types.EpochProof, error) {
	var added []*types.EpochProof
	for reader := codec.NewReader(data); reader.GetRemainingCount() > 0; epoch++ {
		proof := types.ReadEpochProof(reader)
		if err := reader.GetError(); err != nil {
			return added, err
		}
		if expected := e.config.Genesis.Parameters.EpochLength.GetCutoffHeight(epoch); proof.Header.Context.Height != expected {
			return added, fmt.Errorf("epoch proof has height %d, expected %d", proof.Header.Context.Height, expected)
		}
		if err := e.config.LightClient.AddEpochProof(proof); err != nil {
			return added, err
		}
		if err := e.config.Store.AppendEpochProof(proof); err != nil {
			e.config.Logger.Error("cannot store epoch proof", "epoch", epoch, "error", err)
		}
		added = append(added, proof)
	}
	return added, nil
}
