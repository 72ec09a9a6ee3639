package client

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// An abandoned attempt may still rebuild the entry's leaves while another goroutine compares it with its first use.
func TestRepeatOfAnUnmarkedSpellingLeavesTheSignedRowUnchanged(t *testing.T) {
	e := &entry{rows: []row{{firm: new(firm), transfer: types.Transfer{Credit: 1, Amount: 1, Reference: "'15-Mar"}}}}
	signed := e.getExpectedOutcome(0)
	paid := signed
	paid.Transfer.Reference = "15-Mar"
	first := Result{Status: StatusSettled, Height: 1, outcomes: &verify.OutcomeRange{Outcomes: []types.Outcome{paid}}}
	if result := e.compareWithFirstResults(map[*row]Result{&e.rows[0]: first}, nil)[0]; result.Status != StatusSettled || !result.IsRepeat {
		t.Errorf("the result is %+v, expected a settled repeat", result)
	}
	if actual := e.getExpectedOutcome(0); actual != signed {
		t.Errorf("the leaf has the reference %q, expected the signed %q", actual.GetReference(), signed.GetReference())
	}
}
