package types

import (
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

const blockVersion = 1

// Block is an immutable header with the body that its payload commits to.
type Block struct {
	Header   Header
	Slices   []*Slice
	Evidence []Evidence
	// Participation is nil or a quorum's confirm of the parent, with every signer that the proposer
	// heard. It is nil at the first height of an epoch.
	Participation *Aggregate
	// Report may be nil, and is nil in protocol version 1.
	Report *ScheduleReport
}

// NewBlock builds a block and computes the roots of its payload.
func NewBlock(context Context, time Time, proposer uint16, slices []*Slice, evidence []Evidence, participation *Aggregate) *Block {
	block := &Block{Slices: slices, Evidence: evidence, Participation: participation}
	block.Header = Header{Context: context, Payload: Payload{
		Time: time, Proposer: proposer, TransactionRoot: HashSliceList(block.getSliceHashes()),
		ParticipationHash: HashParticipation(participation),
	}}
	if len(evidence) > 0 {
		block.Header.Payload.EvidenceRoot = crypto.HashBytes(EncodeEvidenceList(evidence))
	}
	return block
}

// HashParticipation returns the hash of participation data, or zero for nil.
func HashParticipation(participation *Aggregate) Hash {
	if participation == nil {
		return Hash{}
	}
	return crypto.HashTagged("zuvaro/participation/v1", participation.AppendTo(nil))
}

// GetHeight returns the block's height.
func (b *Block) GetHeight() Height { return b.Header.Context.Height }

func (b *Block) getSliceHashes() []Hash {
	hashes := make([]Hash, len(b.Slices))
	for index, slice := range b.Slices {
		hashes[index] = slice.Hash
	}
	return hashes
}

// GetManifest returns the block without its slices and evidence.
func (b *Block) GetManifest() *Manifest {
	return &Manifest{Header: b.Header, SliceHashes: b.getSliceHashes(), Participation: b.Participation, Report: b.Report}
}

// AppendTo appends the canonical encoding.
func (b *Block) AppendTo(buffer []byte) []byte {
	buffer = appendScheduleData(b.Header.AppendTo(append(buffer, blockVersion)), b.Report, b.Participation)
	buffer = binary.AppendUvarint(append(buffer, EncodeEvidenceList(b.Evidence)...), uint64(len(b.Slices)))
	size := 0
	for _, slice := range b.Slices {
		size += binary.MaxVarintLen32 + len(slice.Bytes)
	}
	buffer = slices.Grow(buffer, size)
	for _, slice := range b.Slices {
		buffer = codec.AppendBytes(buffer, slice.Bytes)
	}
	return buffer
}

// ReadBlock reads a block whose body matches its header. The block aliases the reader's bytes.
func ReadBlock(reader *Reader) *Block {
	reader.ExpectVersion("block", blockVersion)
	header := ReadHeader(reader)
	report, participation := readScheduleData(reader)
	evidence := ReadEvidenceList(reader)
	slices := make([]*Slice, reader.ReadCount(MaxBlockSlices, 1))
	for index := range slices {
		var err error
		if slices[index], err = decodeSliceInPlace(reader.ReadBytes(MaxSliceBytes)); err != nil {
			reader.Fail("slice %d: %w", index, err)
			return nil
		}
	}
	block := NewBlock(header.Context, header.Payload.Time, header.Payload.Proposer, slices, evidence, participation).WithReport(report)
	if block.Header != header {
		reader.Fail("body of block %d does not match its payload", header.Context.Height)
	}
	return block
}

// DecodeBlock decodes a block whose body matches its header.
func DecodeBlock(data []byte) (*Block, error) { return codec.Decode(slices.Clone(data), ReadBlock) }

// Manifest names the parts of a block: its slices by SliceHashes, and its encoded evidence list, if
// any, by the payload's EvidenceRoot.
type Manifest struct {
	Header        Header
	SliceHashes   []Hash
	Participation *Aggregate
	Report        *ScheduleReport
}

// AppendTo appends the canonical encoding.
func (m *Manifest) AppendTo(buffer []byte) []byte {
	buffer = appendScheduleData(m.Header.AppendTo(buffer), m.Report, m.Participation)
	return appendHashes(binary.AppendUvarint(buffer, uint64(len(m.SliceHashes))), m.SliceHashes...)
}

// ReadManifest reads a manifest whose slice hashes, report and participation data match its header.
func ReadManifest(reader *Reader) *Manifest {
	manifest := &Manifest{Header: ReadHeader(reader)}
	manifest.Report, manifest.Participation = readScheduleData(reader)
	manifest.SliceHashes = make([]Hash, reader.ReadCount(MaxBlockSlices, crypto.HashSize))
	for index := range manifest.SliceHashes {
		manifest.SliceHashes[index] = ReadHash(reader)
	}
	payload := &manifest.Header.Payload
	if payload.TransactionRoot != HashSliceList(manifest.SliceHashes) || payload.ParticipationHash != hashScheduleData(manifest.Report, manifest.Participation) {
		reader.Fail("manifest of block %d does not match its payload", manifest.Header.Context.Height)
	}
	return manifest
}
