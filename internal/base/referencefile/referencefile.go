// Package referencefile holds the references that one firm used on the predecessors of a chain. The
// successor's genesis has the SHA-256 of each firm's file, and the SDK signs no reference that it lists.
package referencefile

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A file is the version, then entries that ascend by key: key, u64(height), u32(index), u8(status). A use has one
// entry for its reference and, except for uses from a file of version 1, one for each of listLookalikeKeys.
// A use from a file of version 2 has only the first of those.
const (
	// spellingsVersion marks a file with uses that only their exact spelling finds.
	spellingsVersion = 1
	// unextendedVersion marks a file with uses that lack the key of their extended spelling.
	unextendedVersion = 2
	formatVersion     = 3
	keySize           = 16
	entrySize         = keySize + 8 + 4 + 1
)

// GetName returns the name of the file of firm.
func GetName(firm string) string { return firm + ".references" }

func getKey(reference string) []byte {
	hash := crypto.HashTagged("zuvaro/used-reference/v1", []byte(reference))
	return hash[:keySize]
}

func getLookalikeKey(query types.ReferenceQuery) []byte {
	hash := crypto.HashTagged("zuvaro/used-lookalike/v1", lookalike.AppendFolded(binary.BigEndian.AppendUint64(nil, query.Terms), query.Reference))
	return hash[:keySize]
}

// listLookalikeKeys returns the key of query's folded reference, and that of its extended spelling if it has one.
func listLookalikeKeys(query types.ReferenceQuery) [][]byte {
	keys := [][]byte{getLookalikeKey(query)}
	if spelling, isDifferent := lookalike.FindExtendedSpelling(query.Reference); isDifferent {
		keys = append(keys, getLookalikeKey(types.ReferenceQuery{Reference: spelling, Terms: query.Terms}))
	}
	return keys
}

// Use is the outcome of a reference: the first that settled, or else the first.
type Use struct {
	types.Position
	Status types.Status
}

// File is the entries of an authenticated file. The zero value lists nothing.
type File struct {
	entries *checkedEntries
	// lacksTerms marks a file of spellingsVersion.
	lacksTerms bool
	// lacksExtendedKeys marks a file of spellingsVersion or unextendedVersion.
	lacksExtendedKeys bool
	// lookalikes is nil, or the lookalike file of such a file.
	lookalikes *File
	// chainID is set only for a firm that has no reference file but can have a lookalike file, which this binds to its chain.
	chainID types.Hash
}

// Read returns the content of firm's file in directory, or nil if the genesis names none. A large file is
// mapped into memory until the process ends, so the content is read-only.
func Read(directory string, firm *types.GenesisFirm) ([]byte, error) {
	if firm.UsedReferencesHash.IsZero() {
		return nil, nil
	}
	data, err := loadFile(filepath.Join(directory, GetName(firm.Name)))
	if err != nil {
		return nil, fmt.Errorf("firm %q used references on an earlier chain, and needs their file from founding export: %w", firm.Name, err)
	}
	return data, nil
}

// Decode checks that data is the file that the genesis names for firm. It keeps data.
func Decode(data []byte, firm *types.GenesisFirm) (File, error) {
	if firm.UsedReferencesHash.IsZero() {
		return File{}, nil
	}
	hasher := sha256.New()
	version, entries, err := readEntries(GetName(firm.Name), data, hasher)
	if err != nil {
		return File{}, err
	}
	if hash := types.Hash(hasher.Sum(nil)); hash != firm.UsedReferencesHash {
		return File{}, fmt.Errorf("%s has %d bytes and SHA-256 %s, but the genesis names %s", GetName(firm.Name), len(data), hash, firm.UsedReferencesHash)
	}
	if len(data)%entrySize != 1 || version < spellingsVersion || version > formatVersion {
		return File{}, fmt.Errorf("%s is not a reference file of version %d to %d", GetName(firm.Name), spellingsVersion, formatVersion)
	}
	return File{entries: entries, lacksTerms: version == spellingsVersion, lacksExtendedKeys: version <= unextendedVersion}, nil
}

// Find returns the use of exactly reference, and prefers one that settled. The result holds only if CheckIntegrity succeeds afterwards.
func (f File) Find(reference string) (use Use, isFound bool) {
	if f.entries.getSize() == 0 && f.lookalikes == nil {
		return Use{}, false
	}
	key := getKey(reference)
	if use, isFound = f.findKey(key); f.lookalikes != nil && (!isFound || use.Status != types.StatusSettled) {
		if other, hasKey := f.lookalikes.findKey(key); hasKey && (!isFound || other.Status == types.StatusSettled) {
			return other, true
		}
	}
	return use, isFound
}

// RepeatError is the error of CheckUnused for a use with the identical reference, and with the terms of the query if that has any.
type RepeatError struct {
	Use
	error
}

// TermsError is the error of CheckUnused for a use with the identical reference and other terms.
type TermsError struct {
	Use
	error
}

// CheckUnused returns an error that describes the use of which the row of query would be a duplicate, if there is one.
// Without the terms of a use, any row with a lookalike reference counts as its duplicate. An error with ErrDamaged describes no use.
func (f File) CheckUnused(query types.ReferenceQuery) error {
	err := f.findDuplicate(query)
	return cmp.Or(f.CheckIntegrity(), err)
}

func (f File) findDuplicate(query types.ReferenceQuery) error {
	lookalikeUse, hasLookalike := f.findLookalike(query)
	if use, isUsed := f.Find(query.Reference); isUsed {
		if use.Status != types.StatusSettled && hasLookalike && lookalikeUse.Status == types.StatusSettled {
			return fmt.Errorf("%+q is a lookalike of a reference that has %s; itself it has %s", query.Reference, f.describeUse(lookalikeUse), f.describeUse(use))
		}
		err := fmt.Errorf("%q has %s", query.Reference, f.describeUse(use))
		if !f.lacksTerms && query.Terms != 0 && !hasLookalike {
			return &TermsError{use, fmt.Errorf("this row has not executed, unless a default account has changed since: with other accounts or another amount, %w", err)}
		}
		if !f.lacksTerms && (query.Terms == 0 || (hasLookalike && lookalikeUse == use)) {
			return &RepeatError{use, err}
		}
		return err
	}
	if query.Terms == 0 || (!hasLookalike && !f.lacksTerms) {
		return nil
	}
	var spellingErr error
	for _, spelling := range listSpellings(query.Reference) {
		if use, isUsed := f.Find(spelling); isUsed && (!hasLookalike || use == lookalikeUse) {
			err := fmt.Errorf("%+q is a lookalike of %+q, which has %s", query.Reference, spelling, f.describeUse(use))
			if hasLookalike || use.Status == types.StatusSettled {
				return err
			}
			spellingErr = cmp.Or(spellingErr, err)
		}
	}
	if hasLookalike {
		return fmt.Errorf("%+q is a lookalike of the reference with the same accounts and amount that has %s", query.Reference, f.describeUse(lookalikeUse))
	}
	return spellingErr
}

// findLookalike returns a use with the terms of query and a lookalike of its reference, and prefers one that settled.
func (f File) findLookalike(query types.ReferenceQuery) (use Use, isFound bool) {
	if query.Terms == 0 || (f.entries.getSize() == 0 && f.lookalikes == nil) {
		return Use{}, false
	}
	for _, key := range listLookalikeKeys(query) {
		for file := &f; file != nil; file = file.lookalikes {
			if other, hasKey := file.findKey(key); hasKey && (!isFound || (other.Status == types.StatusSettled && use.Status != types.StatusSettled)) {
				use, isFound = other, true
			}
		}
	}
	return use, isFound
}

func (f File) describeUse(u Use) string {
	if f.lacksTerms && u.Status == types.StatusSettled { // Such a file has this status for the post of a group too.
		return fmt.Sprintf("been used on an earlier chain, at height %d, index %d, by a payment or by an action such as a posted group", u.Height, u.Index)
	}
	if u.Status == types.StatusPending { // Release 0.3.0 exported this for a group without a resolution. No group continues on a successor.
		return fmt.Sprintf("been used on an earlier chain, at height %d, index %d, by a group that expired or ended with that chain, and moved no money", u.Height, u.Index)
	}
	return fmt.Sprintf("the status %s on an earlier chain, at height %d, index %d", u.Status, u.Height, u.Index)
}

func (f File) findKey(key []byte) (use Use, isFound bool) {
	found, _, isFound := f.entries.findEntry(key)
	if !isFound {
		return Use{}, false
	}
	value := found[keySize:]
	position := types.Position{Height: types.Height(binary.BigEndian.Uint64(value)), Index: binary.BigEndian.Uint32(value[8:])}
	return Use{Position: position, Status: types.Status(value[12])}, true
}
