package store

import (
	"encoding/binary"
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Commit is the decision of one height and the result of executing it, without the block's body.
type Commit struct {
	Header      types.Header
	Certificate types.Certificate
	NextContext types.Context
	// Results is the encoding of the block's ledger.Results.
	Results []byte
}

// Committed is everything that the store holds for one height.
type Committed struct {
	Commit
	Block *types.Block
	// Confirm is the confirm certificate, or nil if the store has none.
	Confirm *types.Aggregate
}

// GetHeight returns the committed height.
func (c *Commit) GetHeight() types.Height { return c.Header.Context.Height }

// storedCommit is the payload of a commit record. The block is unset for a commit without a body.
type storedCommit struct {
	Commit
	block location
}

func (c *storedCommit) encode() []byte {
	buffer := c.Header.AppendTo(c.block.appendTo(make([]byte, 0, 1024+len(c.Results))))
	return codec.AppendBytes(c.NextContext.AppendTo(c.Certificate.AppendTo(buffer)), c.Results)
}

func readStoredCommit(reader *codec.Reader) *storedCommit {
	stored := &storedCommit{block: readLocation(reader), Commit: Commit{
		Header: types.ReadHeader(reader), Certificate: types.ReadCertificate(reader),
		NextContext: types.ReadContext(reader), Results: reader.ReadBytes(math.MaxInt32),
	}}
	if stored.GetHeight() == 0 {
		reader.Fail("commit has height 0")
	}
	return stored
}

// storedBlock is the payload of a block record. Each slice is a record of its own.
type storedBlock struct {
	manifest       *types.Manifest
	evidence       []types.Evidence
	sliceLocations []location
}

func (b *storedBlock) encode() []byte {
	buffer := append(b.manifest.AppendTo(make([]byte, 0, 1024)), types.EncodeEvidenceList(b.evidence)...)
	for _, slice := range b.sliceLocations {
		buffer = slice.appendTo(buffer)
	}
	return buffer
}

func readStoredBlock(reader *codec.Reader) *storedBlock {
	stored := &storedBlock{manifest: types.ReadManifest(reader), evidence: types.ReadEvidenceList(reader)}
	for range stored.manifest.SliceHashes {
		stored.sliceLocations = append(stored.sliceLocations, readLocation(reader))
	}
	return stored
}

// storedConfirm is the payload of a confirm record.
type storedConfirm struct {
	height    types.Height
	aggregate types.Aggregate
}

func (c storedConfirm) encode() []byte {
	return c.aggregate.AppendTo(binary.BigEndian.AppendUint64(make([]byte, 0, 160), uint64(c.height)))
}

func readStoredConfirm(reader *codec.Reader) storedConfirm {
	return storedConfirm{height: types.ReadHeight(reader), aggregate: types.ReadAggregate(reader)}
}
