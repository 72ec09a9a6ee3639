package ledger

import (
	"iter"
	"math"
	"slices"
)

// maxNodeEntries bounds the entries of an indexNode.
const maxNodeEntries = 32

// indexKey is a 128-bit key of an orderedIndex.
type indexKey struct{ high, low uint64 }

func (k indexKey) isLess(other indexKey) bool {
	return k.high < other.high || (k.high == other.high && k.low < other.low)
}

type indexEntry struct {
	key   indexKey
	value uint64
}

// editor identifies the execution that may modify a node in place. It has a size, so that each has its own address.
type editor struct{ _ byte }

// indexNode is a leaf if it has no children. Otherwise entries has the lowest key and the lowest value below each child.
type indexNode struct {
	editor   *editor
	entries  []indexEntry
	children []*indexNode
	// needSum is a cache of queuedNeeds, and valid if hasNeedSum.
	needSum    wideAmount
	hasNeedSum bool
}

// orderedIndex is a persistent B+ tree: a copy of it is a snapshot, because an editor copies each node of another editor before it
// changes it. It finds the next entry whose value is at most a given one in logarithmic time. Its shape is no part of the state.
type orderedIndex struct{ root *indexNode }

func (t orderedIndex) isEmpty() bool { return t.root == nil }

// countUpTo returns the number of entries whose key is at most key.
func (n *indexNode) countUpTo(key indexKey) int {
	low, high := 0, len(n.entries)
	for low < high {
		if middle := (low + high) / 2; key.isLess(n.entries[middle].key) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// getValue returns the value of key, or 0.
func (t orderedIndex) getValue(key indexKey) uint64 {
	for node := t.root; node != nil; {
		index := node.countUpTo(key) - 1
		switch {
		case index >= 0 && node.children != nil:
			node = node.children[index]
		case index >= 0 && node.entries[index].key == key:
			return node.entries[index].value
		default:
			return 0
		}
	}
	return 0
}

// getEntriesFrom iterates in ascending order over the entries whose key is at least first. The index must not change meanwhile.
func (t orderedIndex) getEntriesFrom(first indexKey) iter.Seq[indexEntry] {
	return func(yield func(indexEntry) bool) {
		if t.root != nil {
			t.root.visitEntries(first, math.MaxUint64, yield)
		}
	}
}

// findEntry returns the first entry whose key is at least first, and whose value is at most maxValue.
func (t orderedIndex) findEntry(first indexKey, maxValue uint64) (found indexEntry, isFound bool) {
	if t.root != nil {
		t.root.visitEntries(first, maxValue, func(entry indexEntry) bool {
			found, isFound = entry, true
			return false
		})
	}
	return found, isFound
}

func (n *indexNode) visitEntries(first indexKey, maxValue uint64, yield func(indexEntry) bool) bool {
	for index := max(n.countUpTo(first)-1, 0); index < len(n.entries); index++ {
		switch entry := n.entries[index]; {
		case entry.value > maxValue:
		case n.children != nil:
			if !n.children[index].visitEntries(first, maxValue, yield) {
				return false
			}
		case !entry.key.isLess(first) && !yield(entry):
			return false
		}
	}
	return true
}

// getSummary returns the entry that stands for n in its parent.
func (n *indexNode) getSummary() indexEntry {
	summary := n.entries[0]
	for index := 1; index < len(n.entries) && summary.value > 0; index++ {
		summary.value = min(summary.value, n.entries[index].value)
	}
	return summary
}

// editNode makes the node at link modifiable by owner.
func editNode(link **indexNode, owner *editor) *indexNode {
	if node := *link; node.editor != owner {
		const spareCount = 2
		*link = &indexNode{editor: owner, entries: append(make([]indexEntry, 0, len(node.entries)+spareCount), node.entries...), children: slices.Clone(node.children)}
	}
	(*link).hasNeedSum = false
	return *link
}

// setValue adds key or replaces its value.
func (t *orderedIndex) setValue(owner *editor, key indexKey, value uint64) {
	if t.root == nil {
		t.root = &indexNode{editor: owner}
	}
	if sibling := editNode(&t.root, owner).setValue(indexEntry{key, value}); sibling != nil {
		t.root = &indexNode{editor: owner, entries: []indexEntry{t.root.getSummary(), sibling.getSummary()}, children: []*indexNode{t.root, sibling}}
	}
}

// setValue returns the node that follows n if n had to be split.
func (n *indexNode) setValue(entry indexEntry) (sibling *indexNode) {
	count := n.countUpTo(entry.key)
	switch index := max(count-1, 0); {
	case n.children != nil:
		split := editNode(&n.children[index], n.editor).setValue(entry)
		if n.entries[index] = n.children[index].getSummary(); split != nil {
			n.entries, n.children = slices.Insert(n.entries, index+1, split.getSummary()), slices.Insert(n.children, index+1, split)
		}
	case count > 0 && n.entries[index].key == entry.key:
		n.entries[index] = entry
	default:
		n.entries = slices.Insert(n.entries, count, entry)
	}
	if len(n.entries) <= maxNodeEntries {
		return nil
	}
	// Most keys ascend, so the node that receives the next ones keeps the large array.
	const half = maxNodeEntries / 2
	sibling = &indexNode{editor: n.editor, entries: n.entries}
	n.entries = slices.Clone(n.entries[:half])
	if sibling.entries = slices.Delete(sibling.entries, 0, half); n.children != nil {
		n.children, sibling.children = slices.Clone(n.children[:half]), slices.Clone(n.children[half:])
	}
	return sibling
}

// deleteKey removes key, which the index must have.
func (t *orderedIndex) deleteKey(owner *editor, key indexKey) {
	editNode(&t.root, owner).deleteKey(key)
	for len(t.root.children) == 1 {
		t.root = t.root.children[0]
	}
	if len(t.root.entries) == 0 {
		t.root = nil
	}
}

func (n *indexNode) deleteKey(key indexKey) {
	index := n.countUpTo(key) - 1
	if n.children == nil {
		if index < 0 || n.entries[index].key != key {
			panic("the deleted key is not in the index")
		}
		n.entries = slices.Delete(n.entries, index, index+1)
		return
	}
	child := editNode(&n.children[index], n.editor)
	child.deleteKey(key)
	if len(child.entries) > 0 {
		n.entries[index] = child.getSummary()
		if index = max(index, 1); index == len(n.children) || len(n.children[index-1].entries)+len(n.children[index].entries) > maxNodeEntries/2 {
			return
		}
		left, right := editNode(&n.children[index-1], n.editor), n.children[index]
		left.entries, left.children = append(left.entries, right.entries...), append(left.children, right.children...)
		n.entries[index-1] = left.getSummary()
	}
	n.entries, n.children = slices.Delete(n.entries, index, index+1), slices.Delete(n.children, index, index+1)
}
