package historytree

import "github.com/zuvaro-exchange-union/zuvaro/types"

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
