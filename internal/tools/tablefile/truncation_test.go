package tablefile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFileThatEndsInsideARowIsRefused(t *testing.T) {
	const start = memoHeader + "1,2,10.00,USD,INV-1004,rent\n"
	expectRefusals(t, []refusalCase{
		{start + "1,2,5.00,USD,INV-10", 3, "truncated"},
		{amountLastHeader + "memo\n1,2,USD,a,12", 2, "truncated"},
		{start + "1,2,5.00,USD,INV-1005,fu\x00\x00", 3, "NUL"},
	})
	_, _, err := ReadPayments(iotest.OneByteReader(strings.NewReader(start+strings.Repeat("\n", maxHeaderOffset)+"1,2,5.00,USD,INV-10")), Options{})
	expectRefusal(t, err, 3+maxHeaderOffset, "truncated")
	_, err = ReadAccounts(strings.NewReader("account,firm,asset,balance,note\n1,a,USD,47"), Options{})
	expectRefusal(t, err, 2, "truncated")
	expectTotals(t, map[string]types.Amount{
		start + "1,2,5.00,USD,INV-1005,fuel":              1500,
		start + "1,2,5.00,USD,INV-1005,":                  1500,
		start + "1,2,5.00,USD,INV-1005\n":                 1500,
		start + "1,2,5.00,USD,INV-1005\r":                 1500,
		start + "1,2,5.00,USD,INV-1005\n1,2,1,USD,b,fuel": 1600,
		start + " ": 1000,
	})
}

func TestNoTruncationChangesAPayment(t *testing.T) {
	slowtest.SkipIfShort(t)
	cells := [][]string{
		{"debit_account", "credit_account", "amount", "asset", "reference", "group", "offset_ms", "memo"},
		{"101", "201", "1250.55", "USDC", "INV-1005", "", "100", "rent"},
		{"102", "202", "50.25", "USD", "LEG-0", "G1", "200", ""},
		{"103", "203", "600", "USD", "LEG-1", "G1", "200", "fee"},
		{"104", "204", "70.125", "KWD", "LEG-2", "G1", "200", ""},
		{"105", "205", "8.75", "USD", "INV-1006", "", "300", "fuel"},
	}
	options := Options{Assets: []types.Asset{mustAsset("USD", 2), mustAsset("USDC", 2), mustAsset("KWD", 3)}}
	for rotation := range cells[0] {
		for _, format := range [][3]string{{"", ",", "\n"}, {"", ";", "\r\n"}, {`"`, `","`, "\"\r\n"}, {"", "\t", "\r\r\n"}} {
			text := ""
			for _, row := range cells {
				text += format[0] + strings.Join(slices.Concat(row[rotation:], row[:rotation]), format[1]) + format[2]
			}
			complete, _, err := ReadPayments(strings.NewReader(text), options)
			if err != nil {
				t.Fatalf("%q: %v", text, err)
			}
			for size := range len(text) {
				rows, _, err := ReadPayments(strings.NewReader(text[:size]), options)
				if err == nil && (!slices.Equal(rows, complete[:len(rows)]) || (len(rows) < len(complete) && complete[len(rows)].ContinuesGroup)) {
					t.Errorf("%q is read as %v", text[:size], rows)
				}
			}
		}
	}
}

func TestFileIsAcceptedIfNoTruncationCanHaveChangedIt(t *testing.T) {
	const amountLast, assetLast = "debit_account,credit_account,asset,reference,amount\n", "debit_account,credit_account,amount,reference,asset\n"
	expectTotals(t, map[string]types.Amount{
		amountLast + "1,2,USD,a,1250.00":                                         125000,
		amountLast + "1,2,USD,a,1.5\n1,2,USD,b,1.25":                             275,
		amountLast + `1,2,USD,a,"12"`:                                            1200,
		assetLast + "1,2,5,a,JPY":                                                5,
		groupHeader + "1,2,1,USD,a,g\n1,2,1,USD,b,g\n\n":                         200,
		groupHeader + "1,2,1,USD,a,g\n1,2,1,USD,b,g\n,,,,,\n":                    200,
		groupHeader + strings.Repeat("1,2,1,USD,a,g\n", types.MaxGroupTransfers): 1600,
	})
}

func TestControlTotalsMustMatch(t *testing.T) {
	const text = groupHeader + "1,2,10.50,USD,a,g\n1,2,0.125,KWD,b,g\n"
	for _, test := range []struct {
		rowCount             int
		totals, expectedText string
	}{
		{0, "", "ends in a group"}, {2, "", "<nil>"}, {3, "", "has 2 data rows"}, {0, "usd=10.5 KWD=0.125", "<nil>"}, {0, "10.625", "<nil>"},
		{2, "10.62", "add up to 10.625"}, {0, "USD=10.50", "also pays 0.125 KWD"}, {0, "USD=10.50 KWD=0.125 EUR=1", "add up to 0 EUR"},
		{0, "USD=1,050", "no digit grouping"}, {0, "USD=1 USD=10.50", "repeats"},
	} {
		options := Options{Assets: testOptions.Assets, Expected: ControlTotals{RowCount: test.rowCount}}
		var err error
		for total := range strings.FieldsSeq(test.totals) {
			err = options.Expected.AddTotal(total)
		}
		if err == nil {
			_, err = readTransfers(text, options)
		}
		if !strings.Contains(fmt.Sprint(err), test.expectedText) {
			t.Errorf("%d rows and the totals %q: error = %v, expected %q", test.rowCount, test.totals, err, test.expectedText)
		}
	}
}

func TestRowCountDoesNotReplaceTheFinalLineEnd(t *testing.T) {
	_, err := readTransfers(paymentHeader+"1,2,5.00,USD,INV-10", Options{Expected: ControlTotals{RowCount: 1}})
	expectRefusal(t, err, 2, "truncated")
	_, err = readTransfers(groupHeader+"1,2,5,USD,a,g\n1,2,5,USD,b,g", Options{Declared: client.FileLayout{HasNoFinalLineEnd: true}})
	expectRefusal(t, err, 3, "ends without a line end")
	// The declaration waives the line end after an informational cell, but not the end of a group.
	const text = "debit_account,credit_account,amount,asset,reference,group,end_to_end_id\n1,2,5,USD,a,g,e\n1,2,5,USD,b,g,f"
	options := Options{Declared: client.FileLayout{HasNoFinalLineEnd: true}}
	_, err = readTransfers(text, options)
	expectRefusal(t, err, 3, "ends in a group")
	expectRefusal(t, err, 3, "--expect-rows")
	options.Expected.RowCount = 2
	if _, err = readTransfers(text, options); err != nil {
		t.Errorf("the file with its row count is refused: %v", err)
	}
}
