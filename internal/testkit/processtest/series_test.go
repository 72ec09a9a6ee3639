package processtest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func TestNextReferenceOfASeriesIsNotRefused(t *testing.T) {
	c := startConsortium(t)
	series := [][]string{
		{"RENT", "RENT 2", "RENT-3", "RENT Feb", "RENT second", "RENT 2027-03"},
		{"INV-7", "INV-7/2", "INV-7 (2)", "INV-7 part 2", "INV-7 part 3", "INV-7-B", "INV-7-C", "INV-7C", "INV-7 II", "INV-7 March", "APR INV-7", "2027-05 INV-7"},
		{"1", "1-2", "RENT-2027-01"},
		{"LOAN-8", "LOAN-8-Б", "LOAN-8 febrero", "LOAN-8 februari", "LOAN-8 pago 2", "LOAN-8 set", "LOAN-8 二月", "LOAN-8 IV", "LOAN-8 V", "LOAN-8 IX", "LOAN-8 X"},
		{"LOAN-9", "LOAN-9 set", "LOAN-9 out", "LOAN-9 XIX", "LOAN-9 XX", "LOAN-9 paye 2", "LOAN-9 paye 3"},
		{"27.001", "27.001.1", "27.001,2"},
		{"15 May", "15 June", "15-JUL", "August 15"},
		{"FEE", "FEE 10/01", "FEE 10/02"},
	}
	const maxLength, firmCount = 12, 4
	for _, format := range []string{"INV-%d", "%d", "%06d", "rent %d", "2027-%02d", "2027-%02d-01", "2027-01-%02d", "7.%d1", "%d:30", "row-%d", "20270110.%03d", "123456.%04d"} {
		var references []string
		for number := 1; number <= maxLength; number++ {
			references = append(references, fmt.Sprintf(format, number))
		}
		series = append(series, references)
	}
	// Each series has its own amount, and two with a common reference have different payers. A file has one payment of each.
	for step := range maxLength {
		var rows []string
		for index, references := range series {
			if step < len(references) {
				reference, firm := references[step], index%firmCount+1
				if lookalike.CheckDamage(reference) != nil {
					reference = "'" + reference
				}
				rows = append(rows, fmt.Sprintf("%d01,%[1]d02,%d,USD,%q", firm, index+1, reference))
			}
		}
		if output := c.submitRows(0, "", rows...); strings.Contains(output, "earlier submission") {
			t.Errorf("payment %d of a series is a repeat: %s", step+1, output)
		}
	}
}

// These are the files that TestNextReferenceOfASeriesIsNotRefused must pay, from a desk that means a note.
func TestNoteThatOnlyCountsIsRefused(t *testing.T) {
	c := startConsortium(t)
	c.submitRows(0, "", "101,201,1,USD,INV-7", "101,201,2,USD,FEE")
	var violation error
	for _, row := range []string{"101,201,1,USD,INV-7 (2)", "101,201,2,USD,FEE 10/01"} {
		if devnettest.NewCommand(t, "transfer", "submit", writeTemporaryFile(t, "noted.csv", paymentHeader+row+",\n"), "--devnet", c.Directory).Run() == nil {
			violation = fmt.Errorf("the row %q pays again", row)
		}
	}
	knownissue.ExpectFailure(t, "counting-note-pays-twice", violation)
}

func TestRoundedDecimalReferenceIsRefused(t *testing.T) {
	c := startConsortium(t)
	c.submitRows(0, "", "101,201,1,USD,1234567.1234567", "101,201,1,USD,7654321.0001")
	expectText(t, c.submitRows(2, "", "101,201,1,USD,1234567.123"), `has made of "1234567.1234567"`)
	expectText(t, c.submitRows(2, "", "101,201,1,USD,7654321"), `has made of "7654321.0001"`)
	c.submitRows(0, "", "101,201,1,USD,1234567.124", "101,201,2,USD,1234567.123")
	c.runOnline(3, "instruction post 201:101:1.00:USD --deadline 1h --firm firm00 --reference 2345678.7654321")
	expectText(t, c.runOnline(2, "instruction post 201:101:1.00:USD --deadline 1h --firm firm00 --reference 2345678.765"), `has made of "2345678.7654321"`)
}

func TestReferenceThatWasPaidWithPaddingIsRefusedWithoutIt(t *testing.T) {
	c := startConsortium(t)
	path := writeTemporaryFile(t, "padded.csv", "debit_account,credit_account,amount,asset,reference\n101,201,1,USD,INV5;;\n101,201,2,USD,INV6;;\n")
	c.runOnline(0, "transfer submit %s", path)
	c.submitRows(0, "", "101,201,4,USD,0.25")
	c.submitRows(0, "", "101,201,4,USD,25")
	c.submitRows(0, "", `101,201,4,USD,",1001"`)
	expectText(t, c.submitRows(2, "", "101,201,4,USD,1001"), `has made of ",1001"`)
	var rows []string
	for index := range 100 {
		rows = append(rows, fmt.Sprint("101,201,3,USD,N", index))
	}
	expectText(t, c.submitRows(2, "", rows[0], "101,201,1,USD,INV5", "101,201,2,USD,INV6", rows[1]), `has made of "INV5;;"`)
	content := paymentHeader + strings.Join(slices.Insert(rows, 50, "101,201,1,USD,INV5"), ",\n") + ",\n"
	var violation error
	if devnettest.NewCommand(t, "transfer", "submit", writeTemporaryFile(t, "large.csv", content), "--devnet", c.Directory).Run() == nil {
		violation = errors.New("INV5 pays again between 50 new rows on each side")
	}
	knownissue.ExpectFailure(t, "padded-rows-between-new-rows-pay-twice", violation)
}
