package verify

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The identity and the size limit of proof files.
const (
	FileFormat = "zuvaro-proof"
	// FileVersion is the highest version.
	FileVersion = 4
	// pinnedBlockFileVersion is the lowest version of a checkpoint with a PinnedBlock.
	pinnedBlockFileVersion = 4
	// successorFileVersion is the lowest version of a file that holds a Successor.
	successorFileVersion = 3
	firstFileVersion     = 1
	MaxFileBytes         = 64 << 20
)

// Kind says what a file holds.
type Kind string

// The kinds of file.
const (
	CommitKind     Kind = "commit"
	ReceiptKind    Kind = "receipt"
	EvidenceKind   Kind = "evidence"
	CheckpointKind Kind = "checkpoint"
)

// Envelope holds the members that every file has.
type Envelope struct {
	Format  string     `json:"format"`
	Version int        `json:"version"`
	Kind    Kind       `json:"kind"`
	ChainID types.Hash `json:"chain_id"`
}

// NewEnvelope returns the envelope of a file whose contexts have version 1.
func NewEnvelope(kind Kind, chainID types.Hash) Envelope {
	return Envelope{Format: FileFormat, Version: firstFileVersion, Kind: kind, ChainID: chainID}
}

// DecodeEnvelope checks a file's size, format and version, and ignores its other members.
func DecodeEnvelope(data []byte) (Envelope, error) {
	var envelope Envelope
	if len(data) > MaxFileBytes {
		return envelope, newInvalidError("file has %d bytes, the limit is %d", len(data), MaxFileBytes)
	}
	if err := json.Unmarshal(trimByteOrderMark(data), &envelope); err != nil {
		return envelope, newInvalidError("file is not a JSON proof: %w", err)
	}
	if envelope.Format != FileFormat || envelope.Version < firstFileVersion || envelope.Version > FileVersion {
		return envelope, newInvalidError("file has format %.40q and version %d, expected %q and 1 to %d",
			envelope.Format, envelope.Version, FileFormat, FileVersion)
	}
	return envelope, nil
}

// EncodeFile returns the indented JSON of file, a structure of this package without nil slices.
func EncodeFile(file any) []byte {
	data, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", file, err))
	}
	return append(data, '\n')
}

// encodeProof is EncodeFile without the indentation, which adds a fifth, for a file that is too long to read anyway.
func encodeProof(file any) []byte {
	const maxIndentedBytes = 32 << 10
	data, err := json.Marshal(file)
	if err != nil || len(data) <= maxIndentedBytes {
		return EncodeFile(file)
	}
	return append(data, '\n')
}

// DecodeFile decodes a file of one of kinds into the structure that file points to. Apart from
// white space, member order and string escapes, it accepts only what EncodeFile writes: no null and no
// unknown, missing, repeated or differently cased member. So every JSON parser reads the verified values.
func DecodeFile(data []byte, file any, kinds ...Kind) error {
	envelope, err := DecodeEnvelope(data)
	if err != nil {
		return err
	}
	if !slices.Contains(kinds, envelope.Kind) {
		return newInvalidError("file has kind %.40q, expected one of %q", envelope.Kind, kinds)
	}
	if err := decodeCanonicalJSON(trimByteOrderMark(data), file); err != nil {
		return newInvalidError("%s file: %w", envelope.Kind, err)
	}
	return checkVersion(envelope, file)
}

func trimByteOrderMark(data []byte) []byte { return bytes.TrimPrefix(data, []byte("\uFEFF")) }

func decodeCanonicalJSON(data []byte, value any) error {
	if !utf8.Valid(data) {
		return errors.New("text is not UTF-8")
	}
	if err := types.DecodeJSON(data, value); err != nil {
		return err
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if isSameTextWithoutNull(data, encoded) {
		return nil
	}
	return checkSameJSONValue(data, encoded)
}

// isSameTextWithoutNull accepts a file as EncodeFile wrote it, in a fraction of the time that checkSameJSONValue takes.
func isSameTextWithoutNull(data, encoded []byte) bool {
	var compacted bytes.Buffer
	return json.Compact(&compacted, data) == nil && bytes.Equal(compacted.Bytes(), encoded) && !bytes.Contains(encoded, []byte("null"))
}

// ReadFile reads a file of at most MaxFileBytes, and one byte more of a longer one, which decoding refuses.
func ReadFile(reader io.Reader) ([]byte, error) {
	return io.ReadAll(io.LimitReader(reader, MaxFileBytes+1))
}
