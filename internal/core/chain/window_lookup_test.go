package chain_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFindReferencesAnswersEachOfManyMixedQueries(t *testing.T) {
	const usedCount = 300
	c := newConsortium(t)
	var references []string
	for number := range usedCount {
		references = append(references, fmt.Sprint("lo-", number))
	}
	batch := c.signPayments(types.TransferBatch, 1, references...)
	c.expectStatuses(strings.TrimSpace(strings.Repeat("settled ", usedCount)), batch)
	var queries []types.ReferenceQuery
	var expected []types.Position
	for number, reference := range references {
		terms, used := batch.Transfers[number].GetTerms(), types.Position{Height: c.state.GetView().GetHeight() - 1, Index: uint32(number)}
		queries = append(queries,
			types.ReferenceQuery{Reference: reference}, types.ReferenceQuery{Reference: fmt.Sprint("LØ-", number), Terms: terms},
			types.ReferenceQuery{Reference: strings.ToUpper(reference)}, types.ReferenceQuery{Reference: reference + "\n", Terms: terms},
			types.ReferenceQuery{Reference: reference + strings.Repeat(" ", types.MaxReferenceLength), Terms: terms})
		expected = append(expected, used, used, types.Position{}, types.Position{}, types.Position{})
	}
	for index, position := range c.state.FindReferences(0, queries) {
		if position != expected[index] {
			t.Fatalf("query %+v gives %v, expected %v", queries[index], position, expected[index])
		}
	}
}
