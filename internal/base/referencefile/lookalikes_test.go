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
