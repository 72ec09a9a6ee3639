package verify

import (
	"encoding/binary"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// HistoryProof is the Merkle path from the hash of the block of Height to the HistoryRoot of a later context.
type HistoryProof struct {
	Height    types.Height `json:"height"`
	BlockHash types.Hash   `json:"block_hash"`
	Path      []types.Hash `json:"path"`
}

// Verify returns ErrInvalid unless BlockHash is the ancestor of context at Height. The caller must have verified
// context. A block of that height with another hash is then provably on another branch.
func (p *HistoryProof) Verify(context *types.Context) error {
	if p.Height < 1 || p.Height >= context.Height || context.Height > types.MaxExactInteger {
		return newInvalidError("the history root of height %d does not cover height %d", context.Height, p.Height)
	}
	nodes, err := crypto.NewMerkleRange([]types.Hash{p.BlockHash}, int(p.Height-1), int(context.Height-1), p.Path)
	if err != nil {
		return newInvalidError("history proof of height %d: %w", p.Height, err)
	}
	if nodes.GetRoot() != context.HistoryRoot {
		return newInvalidError("block %s of height %d is not under the history root of height %d", p.BlockHash, p.Height, context.Height)
	}
	return nil
}

// Encode returns the canonical encoding.
func (p *HistoryProof) Encode() []byte {
	return appendHashList(append(binary.BigEndian.AppendUint64(nil, uint64(p.Height)), p.BlockHash[:]...), p.Path)
}

func appendHashList(buffer []byte, hashes []types.Hash) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(hashes)))
	for _, hash := range hashes {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

// DecodeHistoryProof decodes the canonical encoding. It verifies nothing.
func DecodeHistoryProof(data []byte) (*HistoryProof, error) {
	return codec.Decode(data, func(reader *codec.Reader) *HistoryProof {
		return &HistoryProof{Height: types.ReadHeight(reader), BlockHash: types.ReadHash(reader), Path: readElements(reader, types.ReadHash)}
	})
}
