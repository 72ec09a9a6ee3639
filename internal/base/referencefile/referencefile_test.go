package referencefile

import (
	"strconv"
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
			builder.Add(strconv.Itoa(number), newUse(number+generation))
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
	builder.Add("first", newUse(1))
	builder.Add("second", newUse(2))
	data := builder.Encode()
	firm := &types.GenesisFirm{UsedReferencesHash: crypto.HashBytes(data)}
	for _, other := range [][]byte{nil, data[:1+entrySize]} {
		if _, err := Decode(other, firm); err == nil {
			t.Errorf("file of %d bytes is accepted", len(other))
		}
	}
}

func FuzzDecode(f *testing.F) {
	var builder Builder
	builder.Add("first", newUse(1))
	f.Add(builder.Encode())
	f.Add([]byte{})
	f.Fuzz(func(_ *testing.T, data []byte) {
		if file, err := decodeTrusted(data); err == nil {
			file.Find("first")
		}
	})
}
