package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The windowKey of a row in Protocol2 is the SHA-256 of its firm and its folded reference, with three parts changed.
// So one entry and one lookup find both the identical reference and a lookalike with the same terms.
const (
	// The first two bytes are replaced by the firm, so that no search for collisions can block another firm's row.
	// From spellingOffset, four bytes are XORed with the XXH64 of the reference itself.
	spellingOffset = 8
	// From termsOffset, four bytes are XORed with the terms.
	termsOffset = 12
)

// putFoldedPreimage writes the 64 bytes that are hashed for a row's key: the firm and the folded reference, padded with zeros.
// reference has at most types.MaxReferenceLength bytes.
func putFoldedPreimage(first, second *types.Hash, firm types.FirmID, reference string) {
	var preimage [2 + types.MaxReferenceLength]byte
	binary.BigEndian.PutUint16(preimage[:], uint16(firm))
	if length := len(lookalike.AppendFolded(preimage[:2], reference)); length < 2+len(reference) {
		clear(preimage[length:]) // Folding has shortened the reference in place.
	}
	*first, *second = types.Hash(preimage[:]), types.Hash(preimage[crypto.HashSize:])
}

func getFormPreimage(firm types.FirmID, form []byte) (preimage [2 * crypto.HashSize]byte) {
	binary.BigEndian.PutUint16(preimage[:], uint16(firm))
	copy(preimage[2:], form)
	return preimage
}

// completeRowKey turns the hash of putFoldedPreimage into the key of a row.
func (k *windowKey) completeRowKey(firm types.FirmID, query types.ReferenceQuery) {
	binary.BigEndian.PutUint16(k[:], uint16(firm))
	changes := xxhash.Sum64String(query.Reference)<<32 | uint64(uint32(query.Terms))
	binary.BigEndian.PutUint64(k[spellingOffset:], binary.BigEndian.Uint64(k[spellingOffset:])^changes)
	k.markAsReference()
}

func getRowKey(protocol types.ProtocolVersion, firm types.FirmID, query types.ReferenceQuery) windowKey {
	if protocol == types.Protocol1 {
		return getReferenceKey(firm, query.Reference)
	}
	var buffer [types.MaxReferenceLength]byte
	return getFormKey(firm, lookalike.AppendFolded(buffer[:0], query.Reference), query)
}

// getFormKey returns the key of query under a folded form.
func getFormKey(firm types.FirmID, form []byte, query types.ReferenceQuery) windowKey {
	preimage := getFormPreimage(firm, form)
	key := getHashKey(new(crypto.HashBytes(preimage[:])))
	key.completeRowKey(firm, query)
	return *key
}

// rowRelation says how the keys of two rows are related.
type rowRelation uint8

const (
	unrelated rowRelation = iota
	lookalikeWithOtherTerms
	lookalikeWithSameTerms
	identicalReference
)

// getRelation compares the key of a row in Protocol2 with any other key.
func (k *windowKey) getRelation(other *windowKey) rowRelation {
	switch {
	case [spellingOffset]byte(k[:]) != [spellingOffset]byte(other[:]) || other.isBatchKey():
		return unrelated
	case [4]byte(k[spellingOffset:]) == [4]byte(other[spellingOffset:]):
		return identicalReference
	case [4]byte(k[termsOffset:]) == [4]byte(other[termsOffset:]):
		return lookalikeWithSameTerms
	default:
		return lookalikeWithOtherTerms
	}
}

// hasDuplicateRow reports whether this block or the window has a row of which that of key, in Protocol2, is a duplicate.
// The table must be locked.
func (o *windowOverlay) hasDuplicateRow(key *windowKey) bool {
	// Lookalikes are counted by spelling: a post has several keys, and the slots of abandoned executions, which differ
	// between validators, can repeat a sequence number.
	o.lookalikeSpellings = o.lookalikeSpellings[:0]
	for sequence := range o.base.table.findSequences(key, o.base.sequences[0]) {
		stored := o.getKey(sequence)
		if stored == nil {
			continue
		}
		if relation := key.getRelation(stored); relation >= lookalikeWithSameTerms {
			return true
		} else if spelling := [4]byte(stored[spellingOffset:]); relation == lookalikeWithOtherTerms && !slices.Contains(o.lookalikeSpellings, spelling) {
			o.lookalikeSpellings = append(o.lookalikeSpellings, spelling)
		}
	}
	return len(o.lookalikeSpellings) >= types.MaxLookalikes
}

// isDuplicate reports whether the row of batch with key must not execute. The table must be locked.
func (e *Execution) isDuplicate(key *windowKey, batch *types.Batch, row int) bool {
	if e.view.Protocol == types.Protocol1 {
		return e.references.isUsed(key)
	}
	return e.references.hasDuplicateRow(key) ||
		(e.hasProtocol1Keys && e.references.isUsed(new(getReferenceKey(batch.GetRowFirm(row), batch.GetRowReference(row)))))
}

// areDuplicates compares the keys of two rows of one group.
func (e *Execution) areDuplicates(left, right *windowKey) bool {
	return *left == *right || (e.view.Protocol != types.Protocol1 && left.getRelation(right) >= lookalikeWithSameTerms)
}

// useRow records key and extendedKey, unless that is nil, at outcomeIndex. It reports false instead if the row is a duplicate.
// The table must be locked.
func (e *Execution) useRow(key, extendedKey *windowKey, batch *types.Batch, row, outcomeIndex int) bool {
	if extendedKey == nil && !e.hasProtocol1Keys && e.references.addUnrelatedKey(key, outcomeIndex) {
		return true
	}
	if e.isDuplicate(key, batch, row) || (extendedKey != nil && e.references.hasDuplicateRow(extendedKey)) {
		return false
	}
	if e.references.addKey(key, outcomeIndex); extendedKey != nil {
		e.references.addKey(extendedKey, outcomeIndex)
	}
	return true
}
