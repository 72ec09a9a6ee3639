package tablefile

import (
	"encoding/csv"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
)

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
