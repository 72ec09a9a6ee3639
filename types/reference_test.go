package types

import (
	"slices"
	"testing"
)

func TestLookalikeIsADuplicateOnlyWithTheSameTerms(t *testing.T) {
	first := Transfer{Debit: 1, Credit: 2, Amount: 3, Reference: "000123"}
	for transfer, expected := range map[Transfer]bool{
		{Debit: 9, Credit: 9, Amount: 9, Reference: "000123"}: true,
		{Debit: 1, Credit: 2, Amount: 3, Reference: "123"}:    true,
		{Debit: 9, Credit: 2, Amount: 3, Reference: "123"}:    false,
		{Debit: 1, Credit: 9, Amount: 3, Reference: "123"}:    false,
		{Debit: 1, Credit: 2, Amount: 9, Reference: "123"}:    false,
		{Debit: 1, Credit: 2, Amount: 3, Reference: "1230"}:   false,
		{Reference: "123"}: false,
	} {
		if actual := transfer.GetReferenceQuery().IsUsedBy(&Outcome{Status: StatusSettled, Transfer: first}); actual != expected {
			t.Errorf("%v is a duplicate of %v: %t, expected %t", transfer, first, actual, expected)
		}
	}
	action := &Outcome{Status: StatusSettled, Action: &ActionSummary{Reference: "DVP-1"}}
	if !(ReferenceQuery{Reference: "dvp-1", Terms: ActionTerms}).IsUsedBy(action) || (ReferenceQuery{Reference: "dvp-1"}).IsUsedBy(action) {
		t.Error("expected that a lookalike action answers a query with ActionTerms, and none without terms")
	}
	if field := (Outcome{Transfer: Transfer{Debit: 1, Credit: 2, Amount: 3, Reference: "123"}}).FindDifferingField(&Outcome{Transfer: first}); field != "reference" {
		t.Errorf("differing field = %q, expected reference", field)
	}
}

func TestJoinQueriesNeedsTermsForEachReference(t *testing.T) {
	queries := []ReferenceQuery{{Reference: "a", Terms: 7}, {Reference: "b", Terms: 0}}
	if joined, err := JoinQueries([]string{"a", "b"}, []uint64{7, 0}); err != nil || !slices.Equal(joined, queries) {
		t.Errorf("queries = %v, error = %v, expected %v", joined, err, queries)
	}
	if _, err := JoinQueries([]string{"a", "b"}, []uint64{7}); err == nil {
		t.Error("two references with one element of terms are accepted")
	}
}

func TestSettledActionAnswersATransferOnlyInProtocol1(t *testing.T) {
	post, query := &Outcome{Status: StatusSettled, Action: &ActionSummary{Reference: "DVP-1"}}, ReferenceQuery{Reference: "dvp-1", Terms: 77}
	if !query.IsUsedInBlock(post, &Context{Version: ContextVersion1}) || query.IsUsedInBlock(post, &Context{Version: ContextVersion2}) {
		t.Error("expected that a settled action with a lookalike reference answers the query under context version 1 only")
	}
	if (ReferenceQuery{Reference: "dvp-2", Terms: 77}).IsUsedInBlock(post, &Context{Version: ContextVersion1}) {
		t.Error("an action with another reference answers the query")
	}
}
