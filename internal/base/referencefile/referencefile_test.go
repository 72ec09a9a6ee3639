package referencefile

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func decodeTrusted(data []byte) (File, error) {
	return Decode(data, &types.GenesisFirm{UsedReferencesHash: crypto.HashBytes(data)})
}

func newUse(number int) Use {
	return Use{Position: types.Position{Height: types.Height(1000 - number), Index: uint32(number)}, Status: types.StatusSettled}
}

func TestFirstUseOfEachReferenceSurvivesASecondSuccessor(t *testing.T) {
	var file File
	for generation := range 2 {
		var builder Builder
		builder.AddFile(file)
		for number := range 100 * (generation + 1) {
			builder.Add(types.ReferenceQuery{Reference: strconv.Itoa(number)}, newUse(number+generation))
		}
		var err error
		if file, err = decodeTrusted(builder.Encode()); err != nil {
			t.Fatal(err)
		}
	}
	for number := range 300 {
		if use, isFound := file.Find(strconv.Itoa(number)); isFound != (number < 200) || (isFound && use != newUse(number+number/100)) {
			t.Errorf("reference %d has the use %+v, found: %v", number, use, isFound)
		}
	}
}

func TestFileThatTheGenesisDoesNotNameIsRefused(t *testing.T) {
	var builder Builder
	builder.Add(types.ReferenceQuery{Reference: "first"}, newUse(1))
	builder.Add(types.ReferenceQuery{Reference: "second"}, newUse(2))
	data := builder.Encode()
	firm := &types.GenesisFirm{UsedReferencesHash: crypto.HashBytes(data)}
	for _, other := range [][]byte{nil, data[:1+entrySize]} {
		if _, err := Decode(other, firm); err == nil {
			t.Errorf("file of %d bytes is accepted", len(other))
		}
	}
}

// lookalikePairs has a stored reference and one that is submitted later.
var lookalikePairs = [][2]string{
	{"PAD-1   ", "PAD-1"}, {"PAD-1", " PAD-1\u200b"}, {"PAD-1\u200b", "pad-1"}, {"Mu\u0308ller-1", "M\u00fcller-1"}, {"M\u00fcller-1", "Mu\u0308ller-1"},
	{"000123", "123"}, {"123", "000123"}, {"123", "123.0"}, {"inv-7", "INV-7"}, {"INV-7", "'Inv-7"},
}

func expectLookalike(t *testing.T, file File, query types.ReferenceQuery, stored string) {
	t.Helper()
	if err := file.CheckUnused(query); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("%+q is a lookalike of %+q", query.Reference, stored)) {
		t.Errorf("error = %v, expected one that names %+q and %+q", err, query.Reference, stored)
	}
}

func decodeBuilder(t *testing.T, builder *Builder) File {
	t.Helper()
	file, err := decodeTrusted(builder.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestLookalikeIsUsedOnlyWithTheSameTerms(t *testing.T) {
	for _, pair := range append(lookalikePairs, [2]string{"iN\u2060v-7", "INV-7"}) {
		var builder Builder
		builder.Add(types.ReferenceQuery{Reference: pair[0], Terms: 2}, newUse(1))
		file := decodeBuilder(t, &builder)
		if err := file.CheckUnused(types.ReferenceQuery{Reference: pair[1], Terms: 2}); err == nil || !strings.Contains(err.Error(), "height 999, index 1") {
			t.Errorf("%+q with the same terms: error = %v, expected the position of the use", pair, err)
		}
		if err := file.CheckUnused(types.ReferenceQuery{Reference: pair[1], Terms: 3}); err != nil {
			t.Errorf("%+q with other terms: %v", pair, err)
		}
	}
}

func TestCommonSpellingsAreFoundInAFileOfVersion1(t *testing.T) {
	for _, pair := range lookalikePairs {
		// One entry as release 0.2.0 writes it: settled at height 5, index 0.
		file, err := decodeTrusted(append(append([]byte{1}, getKey(pair[0])...), 0, 0, 0, 0, 0, 0, 0, 5, 0, 0, 0, 0, 1))
		if err != nil {
			t.Fatal(err)
		}
		var successor Builder
		successor.AddFile(file)
		for _, file := range []File{file, decodeBuilder(t, &successor)} {
			expectLookalike(t, file, types.ReferenceQuery{Reference: pair[1], Terms: 2}, pair[0])
			if err := file.CheckUnused(types.ReferenceQuery{Reference: pair[1] + "1", Terms: 2}); err != nil {
				t.Errorf("another reference is used: %v", err)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	var builder Builder
	builder.Add(types.ReferenceQuery{Reference: "first"}, newUse(1))
	f.Add(builder.Encode())
	f.Add([]byte{})
	f.Fuzz(func(_ *testing.T, data []byte) {
		if file, err := decodeTrusted(data); err == nil {
			_ = file.CheckUnused(types.ReferenceQuery{Reference: "first", Terms: 2})
		}
	})
}
