package index

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var (
	errOtherBranch = errors.New("the index was built from other blocks than the log has")
	errLogBehind   = errors.New("the index waits until the log has its last block")
)

// indexedBlock identifies the highest block of an index, and by its hash all others. Height 0 means that there is none.
type indexedBlock struct {
	height types.Height
	time   types.Time
	hash   types.Hash
}

func (b indexedBlock) appendTo(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(b.height)), uint64(b.time)), b.hash[:]...)
}

func readIndexedBlock(reader *codec.Reader) indexedBlock {
	block := indexedBlock{height: types.Height(reader.ReadUint64()), time: types.Time(reader.ReadUint64())}
	reader.ReadInto(block.hash[:])
	return block
}

// checkLastBlock returns nil if the store has x.lastBlock. An index can outlive its log, and the chain can then
// decide the lost heights again. That index would skip the new blocks, and call their references unused.
func (x *Index) checkLastBlock() error {
	last, history := x.lastBlock, x.config.Store.GetFullHistory()
	if last.height == 0 {
		return nil
	}
	height := min(last.height, history.GetTip())
	commit, err := history.ReadCommit(height)
	switch {
	case err != nil:
		return fmt.Errorf("%w, of height %d: %w", errLogBehind, last.height, err)
	case commit.Header.GetHash() == last.hash:
		return nil
	case height < last.height && commit.Header.Payload.Time < last.time: // Block times rise strictly.
		return fmt.Errorf("%w, of height %d", errLogBehind, last.height)
	default:
		return fmt.Errorf("%w: the log's block at height %d does not lead to the index's at height %d", errOtherBranch, height, last.height)
	}
}
