package types

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// IndexNode identifies a validator by what decides the reference indexes that it keeps. Every firm that runs a
// validator keeps the index of every firm, so no change of power leaves an index with too little of it.
type IndexNode struct {
	Firm FirmID
	Name string
	// SiblingNames are the other validators of Firm.
	SiblingNames []string
}

// GetIndexNode returns the IndexNode that validator, whose firm has the ID firm, has in s or would have on joining it.
func (s *ValidatorSet) GetIndexNode(validator *Validator, firm FirmID) IndexNode {
	node := IndexNode{Firm: firm, Name: validator.Name}
	for _, name := range s.namesByFirm[validator.Firm] {
		if name != validator.Name {
			node.SiblingNames = append(node.SiblingNames, name)
		}
	}
	return node
}

// IsAssigned reports whether the node keeps the index of firm. Every node keeps that of its own firm. Each other index
// goes to one node of the firm by rendezvous hashing, so a validator that joins or leaves moves only its own share.
func (n IndexNode) IsAssigned(firm FirmID) bool {
	ownScore := computeIndexScore(n.Name, firm)
	return firm == n.Firm || !slices.ContainsFunc(n.SiblingNames, func(name string) bool { return computeIndexScore(name, firm) > ownScore })
}

func computeIndexScore(validatorName string, firm FirmID) uint64 {
	var buffer [64]byte
	return xxhash.Sum64(append(binary.BigEndian.AppendUint16(buffer[:0], uint16(firm)), validatorName...))
}
