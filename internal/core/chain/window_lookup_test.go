package chain_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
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

func TestBundleIsCommittedOnlyIfEachOfItsManyBatchesIs(t *testing.T) {
	const batchCount = 150
	c := newConsortium(t)
	var batches []*types.Batch
	for number := range batchCount {
		batches = append(batches, c.signPayments(types.TransferBatch, 1, fmt.Sprint("b", number)))
	}
	bundle := chaintest.NewBundle(c.state.GetView(), batches...)
	chaintest.CommitBatches(c.state, slices.Concat(batches[:100], batches[101:])...)
	requireNoError(t, c.state.CheckBundle(bundle))
	chaintest.CommitBatches(c.state, batches[100])
	requireError(t, c.state.CheckBundle(bundle), chain.ErrBatchCommitted)
}
