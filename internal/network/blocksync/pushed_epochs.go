package blocksync

import (
	"io"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// EncodeEpochProofs returns a run of epoch proofs for ReceiveEpochProofs.
func (s *Syncer) EncodeEpochProofs(firstEpoch types.Epoch) []byte {
	return s.encodeEpochProofs(uint64(firstEpoch))
}

// ReceiveEpochProofs reads a run of epoch proofs from a sender that is no peer, and adds the valid ones. It blocks.
func (s *Syncer) ReceiveEpochProofs(firstEpoch types.Epoch, reader io.Reader) error {
	// A run that a slow link has cut short still has whole proofs.
	data, _ := io.ReadAll(io.LimitReader(reader, maxEpochProofsBytes))
	added, err := s.addEpochProofs(firstEpoch, data)
	if len(added) > 0 {
		s.config.Loop.Post(func() { s.handleAddedEpochProofs(added) })
	}
	return err
}
