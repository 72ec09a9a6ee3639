package referencefile

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSpilledBuildersWriteTheSameFile(t *testing.T) {
	spillFile, err := os.Create(filepath.Join(t.TempDir(), "spill"))
	requireNoError(t, err)
	defer spillFile.Close()
	var builders [3]Builder // The first one never spills.
	for number := range 500 {
		for index := range builders {
			builder := &builders[index]
			if builder.Add(types.ReferenceQuery{Reference: strconv.Itoa(number % 300), Terms: 2}, newUse(number)); number >= 490 {
				builder.AddResolution(strconv.Itoa(number-490), newUse(number))
			}
			if index > 0 && number%(7*index) == 0 {
				requireNoError(t, builder.Spill(spillFile))
			}
		}
	}
	for index := 1; index < len(builders); index++ {
		var output bytes.Buffer
		if requireNoError(t, builders[index].Write(&output)); !bytes.Equal(output.Bytes(), builders[0].Encode()) {
			t.Errorf("builder %d wrote another file", index)
		}
	}
	file := decodeBuilder(t, &builders[0])
	for reference, expected := range map[string]Use{"5": newUse(495), "100": newUse(100)} {
		if use, _ := file.Find(reference); use != expected {
			t.Errorf("reference %s has the use %+v, expected %+v", reference, use, expected)
		}
	}
}

func TestLargeFileIsSearched(t *testing.T) {
	data := make([]byte, 1+(64<<20)/entrySize*entrySize, 65<<20)
	last := newEntry(getKey("last"), newUse(1))
	data[0] = formatVersion
	data = append(data, last[:]...)
	firm, directory := &types.GenesisFirm{Name: "firm", UsedReferencesHash: crypto.HashBytes(data)}, t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, GetName(firm.Name)), data, 0o600))
	loaded, err := Read(directory, firm)
	requireNoError(t, err)
	file, err := Decode(loaded, firm)
	requireNoError(t, err)
	if use, _ := file.Find("last"); use != newUse(1) {
		t.Errorf("the use is %+v, expected %+v", use, newUse(1))
	}
}

func decodeVersion1File(t *testing.T, reference string) File {
	t.Helper()
	stored := newEntry(getKey(reference), newUse(1))
	file, err := decodeTrusted(append([]byte{spellingsVersion}, stored[:]...))
	requireNoError(t, err)
	return file
}

func TestFileOfVersion1CallsNoUseSettled(t *testing.T) {
	if err := decodeVersion1File(t, "TRADE-1").CheckUnused(types.ReferenceQuery{Reference: "TRADE-1"}); err == nil || strings.Contains(err.Error(), "settled") {
		t.Errorf("error = %v, expected a use without a status", err)
	}
}

func TestExtendedLookalikeIsUsed(t *testing.T) {
	for _, pair := range [][2]string{{"\u0141\u00f3d\u017a-1", "Lodz-1"}, {"Lodz-1", "\u0141\u00f3d\u017a-1"}} {
		var builder Builder
		builder.Add(types.ReferenceQuery{Reference: pair[0], Terms: 2}, newUse(1))
		file := decodeBuilder(t, &builder)
		if file.CheckUnused(types.ReferenceQuery{Reference: pair[1], Terms: 2}) == nil || file.CheckUnused(types.ReferenceQuery{Reference: pair[1], Terms: 3}) != nil {
			t.Errorf("%+q: expected a use with the same terms only", pair)
		}
	}
}
