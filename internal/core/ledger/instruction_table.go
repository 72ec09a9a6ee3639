package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// sequenceBits is the width of a sequence number, which lasts for 29 years at 300,000 instructions a second.
	sequenceBits = 48
	sequenceMask = 1<<sequenceBits - 1
	// A tableNode selects by digitBits of the sequence number.
	digitBits   = 4
	tableFanout = 1 << digitBits
)

// tableNode has instructions if it selects by the lowest digit, and otherwise children.
type tableNode struct {
	editor       *editor
	children     [tableFanout]*tableNode
	instructions [tableFanout]*Instruction
	// hash is zero until getHash computes it.
	hash types.Hash
}

// instructionTable is a persistent Merkle trie of instructions by sequence number. Its shape, and so its root, depends only on
// its content. The instructions of a block are adjacent, so they share their hashes.
type instructionTable struct{ root *tableNode }

func getDigit(sequence uint64, shift int) uint64 { return sequence >> shift % tableFanout }

// findInstruction returns the instruction with sequence, or nil.
func (t instructionTable) findInstruction(sequence uint64) *Instruction {
	node := t.root
	for shift := sequenceBits - digitBits; node != nil && shift > 0; shift -= digitBits {
		node = node.children[getDigit(sequence, shift)]
	}
	if node == nil {
		return nil
	}
	return node.instructions[getDigit(sequence, 0)]
}

// setInstruction stores instruction under sequence, or removes that entry if instruction is nil.
func (t *instructionTable) setInstruction(owner *editor, sequence uint64, instruction *Instruction) {
	t.root = t.root.withInstruction(owner, sequence, sequenceBits-digitBits, instruction)
}

// withInstruction accepts and returns nil for an empty node.
func (n *tableNode) withInstruction(owner *editor, sequence uint64, shift int, instruction *Instruction) *tableNode {
	if n == nil {
		n = new(tableNode)
	} else if n.editor != owner {
		n = new(*n)
	}
	n.editor, n.hash = owner, types.Hash{}
	if digit := getDigit(sequence, shift); shift == 0 {
		n.instructions[digit] = instruction
	} else if n.children[digit] = n.children[digit].withInstruction(owner, sequence, shift-digitBits, instruction); n.children[digit] != nil {
		return n
	}
	if n.instructions == [tableFanout]*Instruction{} && n.children == [tableFanout]*tableNode{} {
		return nil
	}
	return n
}

// getInstructionsFrom iterates in order over the instructions whose sequence number is at least first.
func (t instructionTable) getInstructionsFrom(first uint64) iter.Seq[*Instruction] {
	return func(yield func(*Instruction) bool) {
		if first <= sequenceMask {
			t.root.visitInstructions(first, sequenceBits-digitBits, yield)
		}
	}
}

func (n *tableNode) visitInstructions(first uint64, shift int, yield func(*Instruction) bool) bool {
	for digit := getDigit(first, max(shift, 0)); n != nil && digit < tableFanout; digit, first = digit+1, 0 {
		if instruction := n.instructions[digit]; instruction != nil && !yield(instruction) {
			return false
		}
		if !n.children[digit].visitInstructions(first, shift-digitBits, yield) {
			return false
		}
	}
	return true
}

// getRoot returns the Merkle root, or zero for an empty table. It writes the missing hashes, so the editor calls it before it shares the table.
func (t instructionTable) getRoot() types.Hash {
	if t.root == nil {
		return types.Hash{}
	}
	return *t.root.getHash(new([]byte))
}

// getHash hashes the bitmap of the present entries, and their hashes. The fixed depth tells instructions from nodes.
func (n *tableNode) getHash(buffer *[]byte) *types.Hash {
	if !n.hash.IsZero() {
		return &n.hash
	}
	var bitmap uint16
	data := make([]byte, 2, 2+tableFanout*sha256.Size)
	for digit := range tableFanout {
		if child := n.children[digit]; child != nil {
			bitmap, data = bitmap|1<<digit, append(data, child.getHash(buffer)[:]...)
		} else if instruction := n.instructions[digit]; instruction != nil {
			bitmap, data = bitmap|1<<digit, append(data, instruction.getHash(buffer)[:]...)
		}
	}
	binary.BigEndian.PutUint16(data, bitmap)
	n.hash = sha256.Sum256(data)
	return &n.hash
}
