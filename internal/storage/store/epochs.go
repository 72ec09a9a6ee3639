package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Epoch proofs are files of their own because they outlive the log segments that pruning removes.
const (
	epochDirectoryName = "epochs"
	epochProofSuffix   = ".proof"
	epochProofVersion  = 1
	// foreignProofSuffix marks a proof of another branch. It is kept for an auditor, and never read.
	foreignProofSuffix = ".foreign"
)

// AppendEpochProof durably stores proof. Proofs may arrive in any order, and repeatedly.
func (s *Store) AppendEpochProof(proof *types.EpochProof) error {
	s.epochMutex.Lock()
	defer s.epochMutex.Unlock()
	return s.writeEpochProof(proof)
}

// ReplaceEpochProof is AppendEpochProof for a block that this node has executed. A stored proof of another
// header of that height, and all later proofs, are renamed with foreignProofSuffix.
func (s *Store) ReplaceEpochProof(proof *types.EpochProof) error {
	s.epochMutex.Lock()
	defer s.epochMutex.Unlock()
	firstHeight := proof.Header.Context.Height
	if stored, err := s.readEpochProof(firstHeight); err == nil && stored.Header != proof.Header {
		heights, err := s.listHeights(epochDirectoryName, epochProofSuffix)
		for _, height := range slices.Backward(heights) {
			if path := s.getHeightPath(epochDirectoryName, height, epochProofSuffix); height >= firstHeight && err == nil {
				err = s.fileSystem.Rename(path, path+foreignProofSuffix)
			}
		}
		if err != nil {
			return err
		}
	}
	return s.writeEpochProof(proof)
}

// RepairEpochProof reads the file of proof. If that is damaged, it reports the damage and stores proof again.
func (s *Store) RepairEpochProof(proof *types.EpochProof) error {
	s.epochMutex.Lock()
	defer s.epochMutex.Unlock()
	_, err := s.readEpochProof(proof.Header.Context.Height)
	switch {
	case errors.Is(err, ErrDamaged):
		s.ReportDamage(err)
		return s.writeEpochProof(proof)
	case errors.Is(err, fs.ErrNotExist): // It is not stored yet, or ReplaceEpochProof has renamed it.
		return nil
	}
	return err
}

func (s *Store) writeEpochProof(proof *types.EpochProof) error {
	height := proof.Header.Context.Height
	if _, err := s.readEpochProof(height); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrDamaged) {
		return err
	}
	data := proof.AppendTo([]byte{epochProofVersion})
	data = binary.BigEndian.AppendUint32(data, records.ComputeChecksum(data))
	err := vfs.WriteFileAtomically(s.fileSystem, s.getHeightPath(epochDirectoryName, height, epochProofSuffix), data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.recordError(err)
}

// GetEpochProofs reads the epoch proofs in ascending order. It reports and omits damaged ones, so the
// result can have gaps; AppendEpochProof repairs them.
func (s *Store) GetEpochProofs() ([]*types.EpochProof, error) {
	s.epochMutex.Lock()
	defer s.epochMutex.Unlock()
	heights, err := s.listHeights(epochDirectoryName, epochProofSuffix)
	if err != nil {
		return nil, err
	}
	var proofs []*types.EpochProof
	for _, height := range heights {
		switch proof, err := s.readEpochProof(height); {
		case err == nil:
			proofs = append(proofs, proof)
		case errors.Is(err, ErrDamaged):
			s.mutex.Lock()
			s.reportDamage(err)
			s.mutex.Unlock()
		default:
			return nil, fmt.Errorf("read epoch proof of height %d: %w", height, err)
		}
	}
	return proofs, nil
}

func (s *Store) readEpochProof(height types.Height) (*types.EpochProof, error) {
	path := s.getHeightPath(epochDirectoryName, height, epochProofSuffix)
	data, err := vfs.ReadFile(s.fileSystem, path)
	if err != nil {
		return nil, convertMediaError(err)
	}
	size := len(data) - 4
	if size < 0 || binary.BigEndian.Uint32(data[size:]) != records.ComputeChecksum(data[:size]) {
		return nil, newDamageError(path, 0)
	}
	return codec.Decode(data[:size], func(reader *codec.Reader) *types.EpochProof {
		reader.ExpectVersion("epoch proof", epochProofVersion)
		return types.ReadEpochProof(reader)
	})
}
