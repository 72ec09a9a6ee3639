package referencefile

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
