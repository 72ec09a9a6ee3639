package verify

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxStoredChangeCount bounds the changes and inserted validators between two whole sets, and so the time of getSet.
const maxStoredChangeCount = 64

// storedSet is an immutable validator set, held whole or as changes to an earlier one. A file holds only the changes,
// so a whole set for each of them would take hundreds of times the file's size.
type storedSet struct {
	hash  types.Hash
	whole *types.ValidatorSet
	// previous and changes are set if whole is nil.
	previous    *storedSet
	changes     *types.ValidatorChanges
	changeCount int
}

func newStoredSet(whole *types.ValidatorSet) *storedSet {
	return &storedSet{hash: whole.GetHash(), whole: whole}
}

// storeSuccessor returns next, which changes have made of s. changes is nil if a proof holds next whole.
func (s *storedSet) storeSuccessor(next *types.ValidatorSet, changes *types.ValidatorChanges) *storedSet {
	if next.GetHash() == s.hash {
		return s
	}
	if changes != nil {
		if changeCount := s.changeCount + 1 + len(changes.Inserted); changeCount <= maxStoredChangeCount {
			return &storedSet{hash: next.GetHash(), previous: s, changes: changes, changeCount: changeCount}
		}
	}
	return newStoredSet(next)
}

// listChanges returns the last whole set up to s, and the changes that lead from it to s.
func (s *storedSet) listChanges() (whole *types.ValidatorSet, sequence []*types.ValidatorChanges) {
	for ; s.whole == nil; s = s.previous {
		sequence = append(sequence, s.changes)
	}
	slices.Reverse(sequence)
	return s.whole, sequence
}

func (s *storedSet) describeModification() string {
	return fmt.Sprintf("the validator_changes that lead to set %s were modified after their verification", s.hash)
}

func (s *storedSet) getSet() *types.ValidatorSet {
	if s.whole != nil {
		return s.whole
	}
	whole, sequence := s.listChanges()
	set, err := whole.ApplyChanges(sequence...)
	if err != nil || set.GetHash() != s.hash {
		panic(s.describeModification())
	}
	return set
}

// listMembers returns the validators of getSet in a fraction of its time.
func (s *storedSet) listMembers() []*types.Validator {
	whole, sequence := s.listChanges()
	members, err := whole.ListMembersAfter(sequence...)
	if err != nil {
		panic(s.describeModification())
	}
	return members
}
