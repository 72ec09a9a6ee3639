package tablefile

import (
	"encoding/csv"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The expected spellings are those that release 0.3.0 paid under.
func TestMarkedReferenceKeepsItsIdentity(t *testing.T) {
	for _, reference := range []string{"15-Mar", "Feb-27", "08/01/2027", "14/15/2027", "09.01.2027 14:30", "#NAME?", "None", "123456789012345000", "MÃ¼ller"} {
		if actual := ParseReference("'" + reference); actual != reference {
			t.Errorf("the cell '%s pays under %q, expected no apostrophe", reference, actual)
		}
	}
	for _, reference := range []string{"'INV-1", "'2027/01/05", "'10.2.27", "'feb-27", "'Feb-27 14:30", "'1.5E+17", "'123456789012345678", "'M√ºller", "'Müller"} {
		if actual := ParseReference(reference); actual != reference {
			t.Errorf("the cell %s pays under %q, expected the apostrophe", reference, actual)
		}
	}
}

func findNoExecution(*TransferRow) (bool, error) { return false, nil }

func TestLookalikesOfOneFileAreAcceptedOnlyIfBothWereExecuted(t *testing.T) {
	for _, references := range [][2]string{{"aB3x", "Ab3X"}, {"Łódź-1", "Lodz-1"}} {
		rows := []TransferRow{{Transfer: types.Transfer{Reference: references[0]}, Line: 2}, {Transfer: types.Transfer{Reference: references[1]}, Line: 3}}
		for name, test := range map[string]struct {
			isExecuted   func(*TransferRow) (bool, error)
			expectedText string
		}{
			"both":    {func(*TransferRow) (bool, error) { return true, nil }, "<nil>"},
			"first":   {func(row *TransferRow) (bool, error) { return row.Line == 2, nil }, "delete one row"},
			"second":  {func(row *TransferRow) (bool, error) { return row.Line == 3, nil }, "delete one row"},
			"unknown": {func(*TransferRow) (bool, error) { return false, errors.New("timeout") }, "change neither reference"},
		} {
			err := CheckRepeatedReferences(rows, func(types.AccountID) string { return "firm" }, test.isExecuted)
			if !strings.Contains(fmt.Sprint(err), test.expectedText) {
				t.Errorf("%q, %s executed: error is %v, expected %q", references, name, err, test.expectedText)
			}
		}
	}
}

func TestExportedReferenceIsALookalikeOfTheOriginal(t *testing.T) {
	for _, reference := range []string{"A;-1", "INV-1;=1+1;", "a; @b;+c", `a;"=1"`, "=1;=2", "-1", "+49", "@x", `"=1"`} {
		var output strings.Builder
		if err := NewWriter(&output, reference).Flush(); err != nil {
			t.Fatal(err)
		}
		rows, _, err := ReadPayments(strings.NewReader(paymentHeader+"1,2,5,USD,"+output.String()), testOptions)
		if err != nil {
			t.Fatal(err)
		}
		if copied := rows[0].Reference; lookalike.Fold(copied) != lookalike.Fold(reference) {
			t.Errorf("%q is exported as %q, which would pay again", reference, copied)
		}
		reader := csv.NewReader(strings.NewReader(output.String()))
		reader.Comma, reader.LazyQuotes = ';', true
		cells, err := reader.Read()
		for _, cell := range cells {
			if strings.IndexAny(strings.TrimLeft(cell, ` "`), "=+-@") == 0 {
				t.Errorf("the export of %q has the formula %q", reference, cell)
			}
		}
		if err != nil {
			t.Error(err)
		}
	}
}

func TestFileWithASpellingAndItsTransliterationIsRefused(t *testing.T) {
	var rows []TransferRow
	for index, reference := range []string{"Łódź", "other", "Lodz"} {
		rows = append(rows, TransferRow{Line: index + 2, Transfer: types.Transfer{Debit: 1, Credit: 2, Amount: 3, Reference: reference}})
	}
	if err := CheckRepeatedReferences(rows, func(types.AccountID) string { return "firm" }, findNoExecution); err == nil || !strings.Contains(err.Error(), "on line 2") {
		t.Errorf("error is %v, expected a lookalike of line 2", err)
	}
}
