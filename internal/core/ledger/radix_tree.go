package ledger

import (
	"crypto/sha256"
	"iter"
	"math/bits"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// treeKey is a 128-bit key of a radixTree.
type treeKey struct{ high, low uint64 }

// treeKeyBits is also the bit of a leaf, and the first difference of equal keys.
const treeKeyBits = 128

// getBit returns the bit at index, counted from the most significant.
func (k treeKey) getBit(index uint8) int {
	if index < 64 {
		return int(k.high >> (63 - index) & 1)
	}
	return int(k.low >> (127 - index) & 1)
}

func (k treeKey) findFirstDifference(other treeKey) uint8 {
	if k.high != other.high {
		return uint8(bits.LeadingZeros64(k.high ^ other.high))
	}
	return uint8(64 + bits.LeadingZeros64(k.low^other.low))
}

func (k treeKey) isLess(other treeKey) bool {
	return k.high < other.high || (k.high == other.high && k.low < other.low)
}

// treeEditor identifies the execution that may modify a node in place. It has a size, so that each has its own address.
type treeEditor struct{ _ byte }

// treeNode is a leaf with key and value, or has two children whose keys first differ at bit.
type treeNode[V any] struct {
	children [2]*treeNode[V]
	key      treeKey
	value    *V
	// hash is nil until getHash computes it.
	hash   *types.Hash
	editor *treeEditor
	bit    uint8
}

// radixTree is a persistent ordered map: a copy of it is a snapshot, because an editor copies each node of another
// editor before it changes it. Its shape, and so its Merkle root, depends only on its keys. Values are immutable.
type radixTree[V any] struct{ root *treeNode[V] }

func (t radixTree[V]) isEmpty() bool { return t.root == nil }

// findClosestLeaf returns the leaf whose key shares the longest prefix with key. The tree must not be empty.
func (t radixTree[V]) findClosestLeaf(key treeKey) *treeNode[V] {
	node := t.root
	for node.bit < treeKeyBits {
		node = node.children[key.getBit(node.bit)]
	}
	return node
}

// prefetchKeys brings the paths to keys into the cache. It descends many at once, so that their cache misses overlap.
func (t radixTree[V]) prefetchKeys(keys []treeKey) {
	var nodes [32]*treeNode[V]
	for ; len(keys) > 1 && t.root != nil; keys = keys[min(len(keys), len(nodes)):] {
		active := nodes[:min(len(keys), len(nodes))]
		for index := range active {
			active[index] = t.root
		}
		for isDescending := true; isDescending; {
			isDescending = false
			for index, node := range active {
				if node.bit < treeKeyBits {
					active[index], isDescending = node.children[keys[index].getBit(node.bit)], true
				}
			}
		}
	}
}

// findValue returns the value of key, or nil.
func (t radixTree[V]) findValue(key treeKey) *V {
	if t.root != nil {
		if leaf := t.findClosestLeaf(key); leaf.key == key {
			return leaf.value
		}
	}
	return nil
}

// findCeiling returns the lowest key that is at least key, with its value, which is nil if there is none.
func (t radixTree[V]) findCeiling(key treeKey) (treeKey, *V) {
	if t.root == nil {
		return treeKey{}, nil
	}
	node, difference := t.root, key.findFirstDifference(t.findClosestLeaf(key).key)
	var successor *treeNode[V]
	for node.bit < difference {
		side := key.getBit(node.bit)
		if side == 0 {
			successor = node.children[1]
		}
		node = node.children[side]
	}
	if difference < treeKeyBits && key.getBit(difference) == 1 {
		if node = successor; node == nil {
			return treeKey{}, nil
		}
	}
	for node.bit < treeKeyBits {
		node = node.children[0]
	}
	return node.key, node.value
}

// getValuesFrom iterates in ascending order over the keys that are at least first.
func (t radixTree[V]) getValuesFrom(first treeKey) iter.Seq2[treeKey, *V] {
	return func(yield func(treeKey, *V) bool) {
		if start, value := t.findCeiling(first); value != nil {
			t.root.visitLeaves(&start, yield)
		}
	}
}

// visitLeaves skips the leaves before start, which is nil or a key of the subtree.
func (n *treeNode[V]) visitLeaves(start *treeKey, yield func(treeKey, *V) bool) bool {
	switch {
	case n.bit == treeKeyBits:
		return yield(n.key, n.value)
	case start != nil && start.getBit(n.bit) == 1:
		return n.children[1].visitLeaves(start, yield)
	}
	return n.children[0].visitLeaves(start, yield) && n.children[1].visitLeaves(nil, yield)
}

// editChild makes the node at link modifiable by editor, and returns the link to its child on the side of key.
func editChild[V any](link **treeNode[V], editor *treeEditor, key treeKey) **treeNode[V] {
	node := *link
	if node.editor != editor {
		node = &treeNode[V]{children: node.children, editor: editor, bit: node.bit}
		*link = node
	}
	node.hash = nil
	return &node.children[key.getBit(node.bit)]
}

// setValue adds key or replaces its value.
func (t *radixTree[V]) setValue(editor *treeEditor, key treeKey, value *V) {
	leaf := &treeNode[V]{key: key, value: value, bit: treeKeyBits}
	if t.root == nil {
		t.root = leaf
		return
	}
	link, difference := &t.root, key.findFirstDifference(t.findClosestLeaf(key).key)
	for (*link).bit < difference {
		link = editChild(link, editor, key)
	}
	if difference == treeKeyBits {
		*link = leaf
		return
	}
	parent, side := &treeNode[V]{editor: editor, bit: difference}, key.getBit(difference)
	parent.children[side], parent.children[1-side] = leaf, *link
	*link = parent
}

// deleteKey removes key, which the tree must have.
func (t *radixTree[V]) deleteKey(editor *treeEditor, key treeKey) {
	if t.root.bit == treeKeyBits {
		t.root = nil
		return
	}
	for link := &t.root; ; link = editChild(link, editor, key) {
		if node, side := *link, key.getBit((*link).bit); node.children[side].bit == treeKeyBits {
			*link = node.children[1-side]
			return
		}
	}
}

// deleteKeys is deleteKey for each of keys.
func (t *radixTree[V]) deleteKeys(editor *treeEditor, keys []treeKey) {
	t.prefetchKeys(keys)
	for _, key := range keys {
		t.deleteKey(editor, key)
	}
}

// getRoot returns the Merkle root, or zero for an empty tree. appendValue's encoding must determine the key. The call
// writes to the nodes that have no hash, so the editor makes it before it shares the tree.
func (t radixTree[V]) getRoot(appendValue func(*V, []byte) []byte) types.Hash {
	if t.root == nil {
		return types.Hash{}
	}
	return *t.root.getHash(appendValue, new([]byte))
}

func (n *treeNode[V]) getHash(appendValue func(*V, []byte) []byte, buffer *[]byte) *types.Hash {
	const leafPrefix, parentPrefix = 0, 1
	if n.hash != nil {
		return n.hash
	}
	if n.bit == treeKeyBits {
		*buffer = appendValue(n.value, append((*buffer)[:0], leafPrefix))
	} else {
		left, right := n.children[0].getHash(appendValue, buffer), n.children[1].getHash(appendValue, buffer)
		*buffer = append(append(append((*buffer)[:0], parentPrefix), left[:]...), right[:]...)
	}
	n.hash = new(types.Hash(sha256.Sum256(*buffer)))
	return n.hash
}
