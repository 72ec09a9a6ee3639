package types

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// ValidatorChanges turns one validator set into another. The other validators keep their order.
type ValidatorChanges struct {
	// Removed holds ascending indexes into the old set.
	Removed []uint16 `json:"removed"`
	// Inserted ascends by index into the new set.
	Inserted []InsertedValidator `json:"inserted"`
}

// InsertedValidator is a validator with its index in the new set.
type InsertedValidator struct {
	Index     uint16    `json:"index"`
	Validator Validator `json:"validator"`
}

// UnmarshalJSON implements json.Unmarshaler. It checks the names, because a verifier applies no changes from before its anchor.
func (v *InsertedValidator) UnmarshalJSON(data []byte) error {
	type members InsertedValidator
	if err := DecodeJSON(data, (*members)(v)); err != nil {
		return err
	}
	return cmp.Or(ValidateName(v.Validator.Name), ValidateName(v.Validator.Firm))
}

// FindChanges returns the changes that turn s into next. A validator that differs in any field is removed and inserted.
func (s *ValidatorSet) FindChanges(next *ValidatorSet) *ValidatorChanges {
	changes := &ValidatorChanges{Removed: []uint16{}, Inserted: []InsertedValidator{}}
	oldIndex := 0
	removeUpTo := func(end int) {
		for ; oldIndex < end; oldIndex++ {
			changes.Removed = append(changes.Removed, uint16(oldIndex))
		}
	}
	for index, validator := range next.validators {
		if keptIndex, isFound := s.FindPublicKey(validator.PublicKey); isFound && keptIndex >= oldIndex && s.validators[keptIndex] == validator {
			removeUpTo(keptIndex)
			oldIndex++
		} else {
			changes.Inserted = append(changes.Inserted, InsertedValidator{Index: uint16(index), Validator: validator})
		}
	}
	removeUpTo(len(s.validators))
	return changes
}

// ApplyChanges returns the structurally valid set that the changes of sequence, in their order, make of s. The two
// share their decompressed keys.
func (s *ValidatorSet) ApplyChanges(sequence ...*ValidatorChanges) (*ValidatorSet, error) {
	members, err := s.ListMembersAfter(sequence...)
	if err != nil {
		return nil, err
	}
	validators := make([]Validator, len(members))
	for index, member := range members {
		validators[index] = *member
	}
	return newValidatorSet(validators, s)
}

// ListMembersAfter returns the validators of ApplyChanges, without validating, indexing or hashing them. The caller must not modify them.
func (s *ValidatorSet) ListMembersAfter(sequence ...*ValidatorChanges) ([]*Validator, error) {
	members := make([]*Validator, len(s.validators))
	for index := range members {
		members[index] = &s.validators[index]
	}
	var spare []*Validator
	for _, changes := range sequence {
		next, err := changes.applyTo(members, spare)
		if err != nil {
			return nil, err
		}
		members, spare = next, members
	}
	return members, nil
}

// applyTo overwrites buffer, which may be nil.
func (c *ValidatorChanges) applyTo(members, buffer []*Validator) ([]*Validator, error) {
	validators := slices.Grow(buffer[:0], len(members)+len(c.Inserted))
	removed, inserted := c.Removed, c.Inserted
	for oldIndex := 0; oldIndex <= len(members); oldIndex++ {
		for ; len(inserted) > 0 && int(inserted[0].Index) == len(validators); inserted = inserted[1:] {
			validators = append(validators, &inserted[0].Validator)
		}
		switch {
		case oldIndex == len(members):
		case len(removed) > 0 && int(removed[0]) == oldIndex:
			removed = removed[1:]
		default:
			keptCount := len(members) - oldIndex
			if len(removed) > 0 {
				keptCount = min(keptCount, max(int(removed[0])-oldIndex, 1))
			}
			if len(inserted) > 0 {
				keptCount = min(keptCount, max(int(inserted[0].Index)-len(validators), 1))
			}
			validators, oldIndex = append(validators, members[oldIndex:oldIndex+keptCount]...), oldIndex+keptCount-1
		}
	}
	if len(removed)+len(inserted) > 0 {
		return nil, fmt.Errorf("%d removed and %d inserted indexes are out of order or beyond the validator set", len(removed), len(inserted))
	}
	return validators, nil
}

// AppendTo appends the canonical encoding.
func (c *ValidatorChanges) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendList(buffer, c.Removed, func(index *uint16, buffer []byte) []byte { return binary.BigEndian.AppendUint16(buffer, *index) })
	return codec.AppendList(buffer, c.Inserted, func(inserted *InsertedValidator, buffer []byte) []byte {
		return inserted.Validator.AppendTo(binary.BigEndian.AppendUint16(buffer, inserted.Index))
	})
}

func readValidatorChanges(reader *codec.Reader) *ValidatorChanges {
	removed := codec.ReadList(reader, MaxValidators, (*codec.Reader).ReadUint16)
	inserted := codec.ReadList(reader, MaxValidators, func(reader *codec.Reader) InsertedValidator {
		return InsertedValidator{Index: reader.ReadUint16(), Validator: ReadValidator(reader)}
	})
	return &ValidatorChanges{Removed: append([]uint16{}, removed...), Inserted: append([]InsertedValidator{}, inserted...)}
}
