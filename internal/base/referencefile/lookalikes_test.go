package referencefile

import (
	"bytes"
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var (
	usedQuery   = types.ReferenceQuery{Reference: "M\u00fcller-7", Terms: 2}
	genesisFirm = &types.GenesisFirm{Name: "firm00", UsedReferencesHash: types.Hash{1}}
)

func encodeLookalikes(t *testing.T, file File) []byte {
	t.Helper()
	builder := NewLookalikesBuilder(file)
	builder.Add(types.ReferenceQuery{Reference: "Above-the-Export", Terms: 2})
	missingCount := builder.CountMissingEntries()
	builder.Add(usedQuery)
	builder.Add(usedQuery)
	if missingCount != 1 || builder.CountMissingEntries() != 0 {
		t.Errorf("%d and then %d entries are missing, expected 1 and 0", missingCount, builder.CountMissingEntries())
	}
	var data bytes.Buffer
	requireNoError(t, builder.Write(&data, genesisFirm))
	return data.Bytes()
}

func TestFileOfVersion1FindsEveryLookalike(t *testing.T) {
	file := decodeVersion1File(t, usedQuery.Reference)
	if err := file.CheckCoverage(); !errors.Is(err, ErrLookalikesMissing) {
		t.Errorf("coverage without a lookalike file = %v, expected ErrLookalikesMissing", err)
	}
	file, err := file.WithLookalikes(encodeLookalikes(t, file), genesisFirm)
	requireNoError(t, errors.Join(err, file.CheckCoverage()))
	if file.CheckUnused(types.ReferenceQuery{Reference: "Muller-7", Terms: 2}) == nil {
		t.Error("the lookalike of a used reference is unused")
	}
	requireNoError(t, file.CheckUnused(types.ReferenceQuery{Reference: "Muller-7", Terms: 6}))
	requireNoError(t, file.CheckUnused(types.ReferenceQuery{Reference: "Above-the-Export", Terms: 2}))
}

func TestDamagedOrForeignLookalikeFileIsRefused(t *testing.T) {
	file := decodeVersion1File(t, usedQuery.Reference)
	data := encodeLookalikes(t, file)
	if _, err := file.WithLookalikes(data, &types.GenesisFirm{UsedReferencesHash: types.Hash{2}}); err == nil {
		t.Error("the lookalike file of another reference file is accepted")
	}
	for offset := range data {
		damaged := bytes.Clone(data)
		damaged[offset] ^= 1
		for _, variant := range [][]byte{damaged, data[:offset]} {
			if _, err := file.WithLookalikes(variant, genesisFirm); err == nil {
				t.Errorf("a file of %d bytes that is changed at offset %d is accepted", len(variant), offset)
			}
		}
	}
}

func TestFileOfVersion2FindsExtendedLookalikesAlsoInASecondSuccessor(t *testing.T) {
	used := types.ReferenceQuery{Reference: "\u0141\u00f3d\u017a-1", Terms: 2}
	var unextended Builder // It has the two entries that release 0.3.0 writes.
	unextended.entries.unsorted = []entry{newEntry(getKey(used.Reference), newUse(1)), newEntry(getLookalikeKey(used), newUse(1))}
	first, err := decodeTrusted(append([]byte{2}, unextended.Encode()[1:]...))
	requireNoError(t, err)
	var successor Builder
	successor.AddFile(first)
	for generation, file := range []File{first, decodeBuilder(t, &successor)} {
		if err := file.CheckCoverage(); !errors.Is(err, ErrLookalikesMissing) {
			t.Errorf("generation %d: coverage without a lookalike file = %v, expected ErrLookalikesMissing", generation, err)
		}
		builder, data := NewLookalikesBuilder(file), new(bytes.Buffer)
		builder.Add(used)
		requireNoError(t, builder.Write(data, genesisFirm))
		file, err := file.WithLookalikes(data.Bytes(), genesisFirm)
		requireNoError(t, errors.Join(err, file.CheckCoverage(), file.CheckUnused(types.ReferenceQuery{Reference: "Lodz-1", Terms: 6})))
		if err := file.CheckUnused(types.ReferenceQuery{Reference: "Lodz-1", Terms: 2}); err == nil || builder.CountMissingEntries() > 0 {
			t.Errorf("generation %d: the error is %v with %d missing entries, expected a use and 0", generation, err, builder.CountMissingEntries())
		}
	}
	var current Builder
	current.Add(used, newUse(1))
	requireNoError(t, decodeBuilder(t, &current).CheckCoverage())
}
