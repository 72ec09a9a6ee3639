package referencefile

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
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
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if file, err := decodeTrusted(data); err == nil {
			_ = file.CheckUnused(types.ReferenceQuery{Reference: "first", Terms: 2})
		}
	})
}

func TestRefusalNamesTheLookalikeThatSettled(t *testing.T) {
	failedUse, settledUse := Use{Position: types.Position{Height: 3}, Status: types.StatusExpired}, newUse(1)
	newQuery := func(reference string) types.ReferenceQuery {
		return types.ReferenceQuery{Reference: reference, Terms: 2}
	}
	for _, spellings := range [][3]string{
		{"exp-1", "EXP-1", "Exp-1"}, {"Lodz-1", "\u0141\u00f3d\u017a-1", "lodz-1"},
		{"\u0141\u00f3d\u017a-1", "Lodz-1", "lodz-1"}, {"\u0141\u00f3d\u017a-1", "Lodz-1", "\u0142\u00f3d\u017a-1"},
	} {
		failed, settled := newQuery(spellings[0]), newQuery(spellings[1])
		var current, old Builder
		current.Add(failed, failedUse)
		current.Add(settled, settledUse)
		old.entries.unsorted = []entry{newEntry(getKey(failed.Reference), failedUse), newEntry(getKey(settled.Reference), settledUse), newEntry(getLookalikeKey(failed), failedUse)}
		oldFile, err := decodeTrusted(append([]byte{unextendedVersion}, old.Encode()[1:]...))
		requireNoError(t, err)
		lookalikes, data := NewLookalikesBuilder(oldFile), new(bytes.Buffer)
		lookalikes.Add(failed)
		lookalikes.Add(settled)
		requireNoError(t, lookalikes.Write(data, genesisFirm))
		oldFile, err = oldFile.WithLookalikes(data.Bytes(), genesisFirm)
		requireNoError(t, err)
		for _, file := range []File{decodeBuilder(t, &current), oldFile} {
			if text := fmt.Sprint(file.CheckUnused(newQuery(spellings[2]))); !strings.Contains(text, "status settled") || strings.Contains(text, "expired") {
				t.Errorf("refusal of a third spelling = %s, expected only the settled use", text)
			}
			if text := fmt.Sprint(file.CheckUnused(failed)); !strings.Contains(text, "status settled") || !strings.Contains(text, "status expired") {
				t.Errorf("refusal of the expired spelling = %s, expected both uses", text)
			}
		}
	}
}

func TestWithdrawnGroupDoesNotHideASettledUseOfItsReference(t *testing.T) {
	var builder Builder
	builder.Add(types.ReferenceQuery{Reference: "paid", Terms: 2}, newUse(1))
	builder.AddResolution("paid", Use{Position: types.Position{Height: 3}, Status: types.StatusWithdrawn})
	if use, _ := decodeBuilder(t, &builder).Find("paid"); use != newUse(1) {
		t.Errorf("Find = %+v, expected the settled use", use)
	}
}

func TestGroupOfAnEarlierChainIsNeverCalledPending(t *testing.T) {
	var builder Builder
	builder.Add(types.ReferenceQuery{Reference: "trade-1", Terms: 2}, Use{Position: types.Position{Height: 3}, Status: types.StatusPending})
	for _, reference := range []string{"trade-1", "TRADE-1"} {
		text := fmt.Sprint(decodeBuilder(t, &builder).CheckUnused(types.ReferenceQuery{Reference: reference, Terms: 2}))
		if strings.Contains(text, "pending") || !strings.Contains(text, "moved no money") {
			t.Errorf("refusal of %q = %s, expected a group that has ended unpaid", reference, text)
		}
	}
}
