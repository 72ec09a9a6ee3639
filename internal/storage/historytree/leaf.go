package historytree

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// FindBlockHash returns the hash of the block of height, or the zero hash if the tree lacks it or is unreadable.
func (t *Tree) FindBlockHash(height types.Height) (hash types.Hash) {
	err := t.useFile(func(file *openFile) error {
		if height >= 1 && height <= file.height {
			hash = file.readNode(0, height)
		}
		return nil
	})
	if err != nil {
		return types.Hash{}
	}
	return hash
}

// ProveBlocks returns the proof of each of heights under the root over the blocks up to last.
func (t *Tree) ProveBlocks(heights []types.Height, last types.Height) (proofs []*verify.HistoryProof, err error) {
	err = t.useFile(func(file *openFile) error {
		readNode := func(level, index int) types.Hash { return file.readSubtree(level, types.Height(index), last) }
		for _, height := range heights {
			if height < 1 || height > last || last > file.height {
				return fmt.Errorf("no proof of height %d among %d blocks in a tree of height %d", height, last, file.height)
			}
			proofs = append(proofs, &verify.HistoryProof{
				Height: height, BlockHash: file.readNode(0, height), Path: crypto.ProveMerkleRange(int(height-1), 1, int(last), readNode),
			})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return proofs, nil
}

// readSubtree returns node index of level in the tree of the blocks up to last. The file has only the complete subtrees.
func (f *openFile) readSubtree(level int, index, last types.Height) types.Hash {
	if lastHeight := (index + 1) << level; lastHeight <= last {
		return f.readNode(level, lastHeight)
	}
	left := f.readSubtree(level-1, 2*index, last)
	if (2*index+1)<<(level-1) >= last {
		return left
	}
	right := f.readSubtree(level-1, 2*index+1, last)
	return crypto.HashBytes(slices.Concat(left[:], right[:]))
}
