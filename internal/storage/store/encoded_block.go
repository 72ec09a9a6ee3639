package store

import (
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// EncodedBlock is a commit with the slices of its block, which are intact but neither decoded nor compared with the header.
type EncodedBlock struct {
	Commit
	Slices [][]byte
	// Bytes is the encoding of the whole block, which only an archive has.
	Bytes []byte
}

// ReadEncodedBlock is ReadCommitted without decoding.
func (s *Store) ReadEncodedBlock(height types.Height) (*EncodedBlock, error) {
	var block EncodedBlock
	err := s.readHeight(height, func(reader *logReader, _ heightEntry, commit *storedCommit) error {
		if !commit.block.isSet() {
			return fmt.Errorf("its block is %w", ErrNotFound)
		}
		stored, err := decodeRecord(reader, blockRecord, commit.block, readStoredBlock)
		if err != nil {
			return err
		}
		block = EncodedBlock{Commit: commit.Commit, Slices: make([][]byte, len(stored.sliceLocations))}
		for index := 0; index < len(block.Slices) && err == nil; index++ {
			block.Slices[index], err = reader.readRecord(sliceRecord, stored.sliceLocations[index])
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &block, nil
}

// ReadEncodedBlock is Store.ReadEncodedBlock. An archive authenticates only the header, the certificate and the next context, so the
// caller must compare what it decodes with their roots. It may omit the certificate of a block without outcomes.
// The error matches errors.ErrUnsupported if that is no PartialArchive.
func (h FullHistory) ReadEncodedBlock(height types.Height) (*EncodedBlock, error) {
	return readLocalOrArchived(h.store, height, h.store.ReadEncodedBlock, func(archive Archive, height types.Height) (*EncodedBlock, error) {
		if partial, isPartial := archive.(PartialArchive); isPartial {
			return partial.ReadEncodedBlock(height)
		}
		return nil, errors.ErrUnsupported
	})
}

// ReadBlockSize returns the bytes of the slices of a block in the log, without reading them.
func (h FullHistory) ReadBlockSize(height types.Height) (byteCount int64, err error) {
	err = h.store.readHeight(height, func(reader *logReader, _ heightEntry, commit *storedCommit) error {
		if !commit.block.isSet() {
			return fmt.Errorf("its block is %w", ErrNotFound)
		}
		stored, err := decodeRecord(reader, blockRecord, commit.block, readStoredBlock)
		if err != nil {
			return err
		}
		for _, slice := range stored.sliceLocations {
			byteCount += int64(slice.length)
		}
		return nil
	})
	return byteCount, err
}
