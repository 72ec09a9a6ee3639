package verify_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestIncompleteListElementsAreRefusedBeforeTheyAreAllocated(t *testing.T) {
	const elementCount, maxBytesPerInputByte = 50_000, 100
	for name, test := range map[string]struct {
		kind        verify.Kind
		list        string
		newDocument func() any
	}{
		"epoch proofs":   {verify.CommitKind, `"epoch_proofs":[@]`, func() any { return new(verify.ProofFile) }},
		"letter case":    {verify.AccountKind, `"EPOCH_proofs":[@]`, func() any { return new(verify.AccountFile) }},
		"evidence side":  {verify.EvidenceKind, `"second":{"epoch_proofs":[@]}`, func() any { return new(verify.EvidenceFile) }},
		"next set":       {verify.CommitKind, `"epoch_proofs":[{"next_validators":[@]}]`, func() any { return new(verify.ProofFile) }},
		"changes of set": {verify.CommitKind, `"epoch_proofs":[{"validator_changes":{"inserted":[@]}}]`, func() any { return new(verify.ProofFile) }},
		"ancestors":      {verify.CheckpointKind, `"block":{"ancestors":[@]}`, func() any { return new(verify.Checkpoint) }},
		"genesis":        {verify.CheckpointKind, `"genesis":{"firms":[@]}`, func() any { return new(verify.Checkpoint) }},
	} {
		for _, element := range []string{"{}", "0", "null", "[]"} {
			elements := strings.Repeat(element+",", elementCount) + element
			data := []byte(`{"format":"zuvaro-proof","version":4,"kind":"` + string(test.kind) + `",` + strings.Replace(test.list, "@", elements, 1) + "}")
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err := verify.DecodeFile(data, test.newDocument(), test.kind)
			runtime.ReadMemStats(&after)
			if byteCount := after.TotalAlloc - before.TotalAlloc; err == nil || byteCount > uint64(maxBytesPerInputByte*len(data)) {
				t.Fatalf("%s with elements %s: got error %v after allocating %d bytes for a file of %d", name, element, err, byteCount, len(data))
			}
		}
	}
}

// An empty epoch proof is encoded again as over 1,100 bytes.
func TestPaddingDoesNotLetEmptyElementsMultiplyTheMemory(t *testing.T) {
	const fileBytes = 2 << 20
	for _, elementBytes := range []int{300, 600, 900} {
		elements := strings.Repeat("{}"+strings.Repeat(" ", elementBytes-3)+",", fileBytes/elementBytes)
		_, err := verify.DecodeProofFile([]byte(`{"format":"zuvaro-proof","version":4,"kind":"commit","epoch_proofs":[` + elements + "{}]}"))
		if err == nil || !strings.Contains(err.Error(), "more elements than a file of this size can hold") {
			t.Errorf("elements of %d bytes: got error %v, expected a refusal before they are decoded", elementBytes, err)
		}
	}
}
