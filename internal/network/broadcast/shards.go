package broadcast

import (
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// shardCoder cuts parts into shards and joins them. It caches the last Reed-Solomon matrix.
type shardCoder struct {
	dataShardCount, parityShardCount int
	encoder                          reedsolomon.Encoder
}

func (c *shardCoder) getEncoder(p plan) reedsolomon.Encoder {
	if c.dataShardCount != p.dataShardCount || c.parityShardCount != p.parityShardCount {
		encoder, err := reedsolomon.New(p.dataShardCount, p.parityShardCount,
			reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false), reedsolomon.WithCauchyMatrix())
		if err != nil {
			panic(fmt.Sprintf("Reed-Solomon code with %d data and %d parity shards: %v", p.dataShardCount, p.parityShardCount, err))
		}
		*c = shardCoder{dataShardCount: p.dataShardCount, parityShardCount: p.parityShardCount, encoder: encoder}
	}
	return c.encoder
}

// splitPart returns the shards of data, of equal size.
func (c *shardCoder) splitPart(h *header, data []byte) [][]byte {
	if h.getShardCount() == 1 {
		return [][]byte{data}
	}
	padded := make([]byte, h.getShardCount()*h.getShardSize())
	copy(padded, data)
	shards := slices.Collect(slices.Chunk(padded, h.getShardSize()))
	if h.parityShardCount > 0 {
		if err := c.getEncoder(h.plan).Encode(shards); err != nil {
			panic(fmt.Sprintf("encode %d shards of %d bytes: %v", len(shards), h.getShardSize(), err))
		}
	}
	return shards
}

// joinShards restores a part from shards, of which at least dataShardCount are not nil. It returns
// false if the proposer's shards do not encode the part that it signed.
func (c *shardCoder) joinShards(h *header, shards [][]byte) ([]byte, bool) {
	if h.getShardCount() == 1 {
		return shards[0], true
	}
	if h.parityShardCount > 0 && c.getEncoder(h.plan).ReconstructData(shards) != nil {
		return nil, false
	}
	data := slices.Concat(shards[:h.dataShardCount]...)[:h.size]
	return data, crypto.HashBytes(data) == h.hash
}

// newShardMessages sets the shard root of h and returns a message for each shard.
func newShardMessages(h *header, shards [][]byte) []*shardMessage {
	if len(shards) == 1 {
		return []*shardMessage{{header: h, data: shards[0]}}
	}
	leaves := make([]types.Hash, len(shards))
	for index, shard := range shards {
		leaves[index] = crypto.HashBytes(shard)
	}
	tree := crypto.NewMerkleTree(leaves)
	h.shardRoot = tree.GetRoot()
	messages := make([]*shardMessage, len(shards))
	for index, shard := range shards {
		messages[index] = &shardMessage{header: h, shardIndex: index, proof: tree.ProveRange(index, 1), data: shard}
	}
	return messages
}

// matchesHeader reports whether the header commits to this data at this shard index.
func (m *shardMessage) matchesHeader() bool {
	leaf := crypto.HashBytes(m.data)
	if m.header.getShardCount() == 1 {
		return len(m.proof) == 0 && leaf == m.header.hash
	}
	proven, err := crypto.NewMerkleRange([]types.Hash{leaf}, m.shardIndex, m.header.getShardCount(), m.proof)
	return err == nil && proven.GetRoot() == m.header.shardRoot
}
