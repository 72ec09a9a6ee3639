package types_test

import (
	"strings"
	"testing"
	"unicode"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func FuzzLookalikeTradeIDsGiveLookalikeReferences(f *testing.F) {
	for _, pair := range [][2]string{
		{"000123", "123"}, {"'123", "123.0"}, {`="T-1"`, "t–1"}, {"0", "'"}, {"Łódź", "lodz"}, {"O´Brien", "O'Brien"}, {"１２", "+12"},
		{"T-1", "T-01"}, {"1", "1/"}, {strings.Repeat("9", 52), "9"}, {"«12»", "012"}, {"'O´Brien", "o'brien"},
	} {
		f.Add(pair[0], pair[1])
	}
	f.Fuzz(func(t *testing.T, leftID, rightID string) {
		if types.ValidateTradeID(leftID) != nil || types.ValidateTradeID(rightID) != nil {
			return
		}
		left, right := types.GetTradeReference(65535, leftID), types.GetTradeReference(65535, rightID)
		if err := types.ValidateReference(left); err != nil {
			t.Fatal(err)
		}
		if lookalike.AreLookalikes(left, types.GetTradeReference(6553, rightID)) {
			t.Fatalf("%q is a lookalike of a trade with another counterparty", left)
		}
		// A folded number has no accent, which the extended form reads as an apostrophe.
		isAccentedNumber := strings.ContainsAny(leftID+rightID, "\u00b4\u0384\u1ffd") && strings.ContainsFunc(leftID+rightID, unicode.IsNumber)
		if !isAccentedNumber && lookalike.AreLookalikes(leftID, rightID) && !lookalike.AreLookalikes(left, right) {
			t.Fatalf("lookalikes %q and %q have the references %q and %q", leftID, rightID, left, right)
		}
	})
}

func TestRowOfABatchHasNoTradeID(t *testing.T) {
	_, bundle := newSampleBundle()
	body := bundle.Batches[1].BatchBody
	body.Transfers = []types.Transfer{chaintest.NewTransfer(0, 1, 2, "a")}
	body.Transfers[0].Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{TradeID: "T-1"}))
	if _, err := types.DecodeBatchBody(body.Encode()); err == nil || !strings.Contains(err.Error(), "post_instruction") {
		t.Errorf("error is %v, expected one that names post_instruction", err)
	}
}

func TestReferenceOutcomeMovesNoMoney(t *testing.T) {
	outcome := types.Outcome{Kind: types.ReferenceOutcome, Status: types.StatusSettled, GroupSize: 2, GroupIndex: 3, Action: &types.ActionSummary{Reference: "trade/1/T"}}
	decoded, err := types.DecodeOutcome(outcome.AppendTo(nil))
	if err != nil || decoded.GetHash() != outcome.GetHash() {
		t.Fatalf("outcome decodes to %v, with error %v", decoded, err)
	}
	for entry := range decoded.GetEntries() {
		t.Errorf("outcome has the entry %v", entry)
	}
}

func TestParseBICNormalizesCaseAndBranch(t *testing.T) {
	for text, expected := range map[string]string{"aaaagb2l": "AAAAGB2LXXX", "AAAAGB2L001": "AAAAGB2L001", "AAAA122L": "", "AAAAGB2L0": "", "AAAAGB2ſ": ""} {
		if bic, err := types.ParseBIC(text); bic != expected || (err == nil) != (expected != "") {
			t.Errorf("%q gives %q and %v, expected %q", text, bic, err, expected)
		}
	}
}
