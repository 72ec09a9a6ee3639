package index

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The references repeat, share long prefixes, are prefixes of each other and have few characters, so that the sort needs many digits.
func TestBufferAgreesWithAMap(t *testing.T) {
	var buffer referenceBuffer
	random := rand.New(rand.NewPCG(1, 1))
	drawReference := func() string {
		reference := []byte(strings.Repeat("p", []int{1, 6, types.MaxReferenceLength - 8}[random.IntN(3)]))
		for range random.IntN(9) {
			reference = append(reference, "!ap"[random.IntN(3)])
		}
		return string(reference)
	}
	for _, outcomeCount := range []int{0, 1, 2000, 10} {
		expected := map[string]types.Position{}
		for _, heightIndex := range random.Perm(10) {
			height := types.Height(1) << (4 * heightIndex)
			buffer.addReferences(height, func(yield func(int, *types.Outcome) bool) {
				for index := range outcomeCount {
					outcome := types.Outcome{Kind: types.TransferOutcome, Status: types.StatusSettled, Firm: types.FirmID(random.IntN(3))}
					outcome.Transfer.Reference = drawReference()
					key := string(appendReferenceKey(nil, outcome.Firm, outcome.Transfer.Reference))
					if first, isUsed := expected[key]; outcome.Firm != 1 && (!isUsed || height < first.Height) {
						expected[key] = types.Position{Height: height, Index: uint32(index)}
					}
					yield(index, &outcome)
				}
			}, func(firm types.FirmID) bool { return firm != 1 }, func(types.FirmID) bool { return false })
			for range 1000 {
				firm, reference := types.FirmID(random.IntN(3)), drawReference()
				lookups := newLookups(firm, getExactQueries([]string{reference}))
				buffer.findUses(lookups)
				if actual, first := lookups[0].getPosition(), expected[string(appendReferenceKey(nil, firm, reference))]; actual != first {
					t.Fatalf("reference %q of firm %d is at %v, expected %v", reference, firm, actual, first)
				}
			}
		}
		var keys []string
		requireNoError(t, buffer.visitSorted(func(key, value []byte) error {
			if keys = append(keys, string(key)); decodePosition(value) != expected[string(key)] {
				t.Fatalf("key %q has position %v, expected %v", key, decodePosition(value), expected[string(key)])
			}
			return nil
		}))
		if !slices.Equal(keys, slices.Sorted(maps.Keys(expected))) {
			t.Fatalf("visitSorted visited %d keys, expected %d in ascending order", len(keys), len(expected))
		}
		buffer.clearRecords()
	}
}
