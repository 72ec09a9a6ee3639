// Package historytree keeps every node of the Merkle tree over a chain's block hashes, so that a node can prove that a
// snapshot extends a peer's tip, or that a block is an ancestor of another, although it has pruned or never fetched the blocks.
package historytree

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"path/filepath"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A node of the file is its hash and the checksum of that hash with its index. Each block's hash is followed by the roots of
// the subtrees that it completes.
const nodeBytes = int64(hashBytes + 4)

var errDamaged = errors.New("damaged node")

// Tree holds the hashes of the blocks from 1 to its height. They can be obtained again, so it syncs only on request, and cuts
// its file at a node that fails its checksum. It is safe for concurrent use.
type Tree struct {
	fileSystem vfs.FS
	path       string
	height     atomic.Uint64
	// mutex serializes the uses of the file.
	mutex sync.Mutex
}

// New returns the tree at path. Its height is 0 until the first call that opens the file.
func New(fileSystem vfs.FS, path string) *Tree { return &Tree{fileSystem: fileSystem, path: path} }

// GetHeight returns the height after the last call, without waiting for the disk.
func (t *Tree) GetHeight() types.Height { return types.Height(t.height.Load()) }

// countNodes returns the number of nodes of the blocks up to height.
func countNodes(height types.Height) int64 {
	return 2*int64(height) - int64(bits.OnesCount64(uint64(height)))
}

// findHeight returns the greatest height whose nodes are among the first nodeCount.
func findHeight(nodeCount int64) types.Height {
	return types.Height(sort.Search(int(nodeCount), func(height int) bool { return countNodes(types.Height(height+1)) > nodeCount }))
}

func appendNode(buffer []byte, index int64, hash types.Hash) []byte {
	checksum := records.ComputeChecksum(binary.BigEndian.AppendUint64(hash[:], uint64(index)))
	return binary.BigEndian.AppendUint32(append(buffer, hash[:]...), checksum)
}

// openFile is the file of a Tree during one call. After its first error it reads zeros.
type openFile struct {
	vfs.File
	height types.Height
	err    error
}

func (f *openFile) readNode(level int, lastHeight types.Height) types.Hash {
	index, node := countNodes(lastHeight-1)+int64(level), make([]byte, nodeBytes)
	if f.err != nil {
		return types.Hash{}
	}
	if _, f.err = f.ReadAt(node, index*nodeBytes); f.err == nil && string(appendNode(nil, index, types.Hash(node))) != string(node) {
		f.err = errDamaged
	}
	if f.err != nil {
		f.err = errors.Join(fmt.Errorf("node %d: %w", index, f.err), f.cutAt(lastHeight-1))
	}
	return types.Hash(node)
}

func (f *openFile) cutAt(height types.Height) error {
	f.height = height
	return f.Truncate(countNodes(height) * nodeBytes)
}

func (t *Tree) useFile(use func(*openFile) error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	file, err := t.fileSystem.OpenForWriting(t.path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = t.fileSystem.Create(t.path)
	}
	if err != nil {
		return err
	}
	size, err := file.GetSize()
	if err == nil {
		opened := &openFile{File: file, height: findHeight(size / nodeBytes)}
		err = errors.Join(use(opened), opened.err)
		t.height.Store(uint64(opened.height))
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("%s: %w", t.path, err)
	}
	return nil
}

// Sync makes the tree durable, and returns its height.
func (t *Tree) Sync() (height types.Height, err error) {
	err = t.useFile(func(file *openFile) error {
		height = file.height
		return errors.Join(file.Sync(), t.fileSystem.SyncDirectory(filepath.Dir(t.path)))
	})
	return height, err
}

// ReadRoot removes the blocks above maxHeight, and returns the root of the others.
func (t *Tree) ReadRoot(maxHeight types.Height) (root Root, err error) {
	err = t.useFile(func(file *openFile) (err error) {
		if file.height > maxHeight {
			err = file.cutAt(maxHeight)
		}
		root = Root{Height: file.height, Hash: chain.NewHistory(uint64(file.height), file.readNode).GetRoot()}
		// Each read cuts one damaged subtree, and a power loss can leave many.
		for err = cmp.Or(err, file.err); errors.Is(file.err, errDamaged); {
			file.err = nil
			chain.NewHistory(uint64(file.height), file.readNode)
		}
		return err
	})
	return root, err
}

// Append adds the hashes of the blocks after earlier, which the caller has authenticated. It does nothing unless the tree has the
// height of earlier. A tree with another root there is of another chain, and is emptied.
func (t *Tree) Append(earlier Root, blockHashes []types.Hash) error {
	return t.useFile(func(file *openFile) error {
		if file.height != earlier.Height {
			return nil
		}
		history := chain.NewHistory(uint64(file.height), file.readNode)
		if file.err != nil {
			return nil //nolint:nilerr // useFile returns it.
		}
		if history.GetRoot() != earlier.Hash {
			return errors.Join(fmt.Errorf("the hashes up to height %d are of another chain", earlier.Height), file.cutAt(0))
		}
		var buffer []byte
		firstIndex := countNodes(earlier.Height)
		addNode := func(hash types.Hash) { buffer = appendNode(buffer, firstIndex+int64(len(buffer))/nodeBytes, hash) }
		for _, hash := range blockHashes {
			addNode(hash)
			history = history.AddSubtree(0, hash, addNode)
		}
		_, err := file.WriteAt(buffer, firstIndex*nodeBytes)
		if err == nil {
			file.height = history.GetHeight()
		}
		return err
	})
}

// Prove returns the proof that the blocks up to last extend those up to first.
func (t *Tree) Prove(first, last types.Height) (proof []byte, err error) {
	err = t.useFile(func(file *openFile) error {
		if first >= last || last > file.height {
			return fmt.Errorf("no proof from height %d to %d in a tree of height %d", first, last, file.height)
		}
		followProof(first, last, func(level int, lastHeight types.Height) types.Hash {
			node := file.readNode(level, lastHeight)
			proof = append(proof, node[:]...)
			return node
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return proof, nil
}
