package tablefile

import (
	"fmt"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestNumberHasOneGroupingCharacter(t *testing.T) {
	expectRefusals(t, []refusalCase{
		{semicolonHeader + "1;2;2,000.500;KWD;a\n1;2;1 234,567;KWD;b\n", 3, "one number format"},
		{semicolonHeader + "1;2;12,50;USD;a\n1;2;4'750.500;USD;b\n", 3, "one number format"},
		{semicolonHeader + "1;2;1 234'567.00;USD;a\n", 2, "not a number"},
	})
	_, err := readTransfers(semicolonHeader+"1;2;1 234,567;KWD;a\n", Options{DecimalSeparator: '.', Assets: testOptions.Assets})
	expectRefusal(t, err, 2, "not a number")
	expectTotals(t, map[string]types.Amount{
		semicolonHeader + "1;2;1 234,567;KWD;a\n":         1234567,
		semicolonHeader + "1;2;1\u00a0234 567,00;USD;a\n": 123456700,
	})
}

func TestOffsetWithAPointIsRefusedBesideDecimalCommas(t *testing.T) {
	const header = "debit_account;credit_account;amount;asset;reference;offset_ms\n"
	expectRefusals(t, []refusalCase{{header + "1;2;5;USD;a;60.000\n1;2;5,50;USD;b;\n", 2, "ambiguous"}})
	expectTotals(t, map[string]types.Amount{header + "1;2;5;USD;a;0.500\n1;2;5.50;USD;b;60000\n": 1050})
}

func TestSplitAmountWithASuffixIsRefused(t *testing.T) {
	var cases []refusalCase
	for _, amount := range []string{"4,750.00 USD", "4,750.00CR", "4,750.00$", "4,750.00-", "4,750.-", "4,750 (2 items)", "1,234,567.00 USD", "12,50 EUR"} {
		cases = append(cases, refusalCase{amountLastHeader + "memo,note\n1,2,USD,a," + amount + "\n", 2, "one number"})
	}
	expectRefusals(t, append(cases, refusalCase{amountLastHeader + "memo\n1,2,USD,a,4,750.00 USD,\n", 2, "7 cells"}))
	_, err := ReadAccounts(strings.NewReader("account,firm,asset,balance,note\n1,a,USD,4,750.00 USD\n"), Options{})
	expectRefusal(t, err, 2, "one number")
	expectTotals(t, map[string]types.Amount{amountLastHeader + "memo\n1,2,USD,a,4.00,750 chairs\n1,2,USD,b,4,1201 High Street\n": 800})
	expectTotals(t, map[string]types.Amount{amountLastHeader + "memo\n1,2,USD,a,4,2026-12-01\n1,2,USD,b,4,3f2a9c1e\n": 800})
}

func TestLineEndsMayBeMixed(t *testing.T) {
	text := strings.TrimSuffix(memoHeader, "\n") + "\r1,2,1,USD,a,x\r1,2,2,USD,b,\"x\ny\"\r1,2,4,USD,c,x\n1,2,8,USD,d,x\r\n"
	expectTotals(t, map[string]types.Amount{text: 1500})
	// Beyond the header's buffer, each CR is the last byte of a read.
	const rowCount = maxHeaderOffset / 8
	rows, _, err := ReadPayments(iotest.OneByteReader(strings.NewReader(text+strings.Repeat("1,2,1,USD,e,x\r\n1,2,1,USD,f,x\r", rowCount/2))), Options{})
	if err != nil || len(rows) != 4+rowCount || rows[len(rows)-1].Line != 6+rowCount {
		t.Errorf("got %d rows and the error %v, expected %d rows up to line %d", len(rows), err, 4+rowCount, 6+rowCount)
	}
}

func TestAmountsWithThreeDecimalPlacesAreReadInLinearTime(t *testing.T) {
	const rowCount = 50_000 // A search from each row takes over ten minutes.
	deadline := time.Now().Add(time.Minute)
	layout, err := ScanTransfers(strings.NewReader(paymentHeader+strings.Repeat("1,2,1.250,KWD,a\n", rowCount)), testOptions, func(row TransferRow) error {
		if row.Amount != 1250 || time.Now().After(deadline) {
			return fmt.Errorf("amount %d at %v, expected 1250 before %v", row.Amount, time.Now(), deadline)
		}
		return nil
	})
	if err != nil || layout.DecimalSeparator != '.' {
		t.Errorf("decimal separator %q, error %v; expected a point", layout.DecimalSeparator, err)
	}
}

func TestNoCellIsAFormulaUnderAnotherSeparator(t *testing.T) {
	for cell, expected := range map[string]string{
		"INV-1;=1+1;": "INV-1;´=1+1;", "a; @b;+c": "a;´ @b;´+c", "a;\"=1\"": `"a;´""=1"""`, "a\t-1": "a\t´-1", "a;b=1": "a;b=1", " =1": "' =1",
	} {
		var output strings.Builder
		if err := NewWriter(&output, cell).Flush(); err != nil || output.String() != expected+"\n" {
			t.Errorf("%q was written as %q with the error %v, expected %q", cell, output.String(), err, expected)
		}
	}
}

func TestMisdecodedLastLetterOfAReferenceIsNotTrimmed(t *testing.T) {
	expectRefusals(t, []refusalCase{{paymentHeader + "1,2,5,USD,voilÃ\u00a0\n", 2, "encoding"}})
}

func TestSplitDecimalCommaIsRefusedBesideDecimalPoints(t *testing.T) {
	var cases []refusalCase
	for _, name := range []string{"memo", "Description"} {
		for _, amount := range []string{"4.750,00", "4,75", "4,5", "4,75 EUR", "4,75€", "4.750,00 (2 items)"} {
			cases = append(cases, refusalCase{amountLastHeader + name + "\n1,2,USD,a,12.50,rent\n1,2,USD,b," + amount + "\n", 3, "one number"})
		}
	}
	expectRefusals(t, cases)
	expectTotals(t, map[string]types.Amount{
		amountLastHeader + "memo\n1,2,USD,a,12.50,11\n1,2,USD,b,4,4711\n":   1650,
		amountLastHeader + "memo\n1,2,USD,a,12.50,11\n1,2,USD,b,\"4\",75\n": 1650,
	})
}

func TestDataRowWithAnotherSeparatorAboveTheHeaderIsRefused(t *testing.T) {
	expectRefusals(t, []refusalCase{
		{"1;2;5,00;USD;a\n" + paymentHeader + "1,2,5.00,USD,b\n", 1, "above the header"},
		{"1\t2\t5.00\tUSD\ta\n" + semicolonHeader + "1;2;5.00;USD;b\n", 1, "above the header"},
	})
}

func TestTitleWithCommasIsNoDataRow(t *testing.T) {
	expectTotals(t, map[string]types.Amount{
		"Payment run, Friday, January 8, 2027\n" + semicolonHeader + "1;2;5.00;USD;a\n":                    500,
		"15, rue de la Paix, 75002 Paris, France\n" + semicolonHeader + "1;2;5.00;USD;a\n":                 500,
		"Acme GmbH, Hauptstrasse 5, 60311 Frankfurt, Germany;;;;\n" + semicolonHeader + "1;2;5.00;USD;a\n": 500,
	})
}

func TestGroupedAmountWithASplitFractionIsRefusedBeforeAnyColumn(t *testing.T) {
	const rows = "\n1,2,USD,a,12.50,Acme\n1,2,"
	expectRefusals(t, []refusalCase{
		{amountLastHeader + "Payee" + rows + "USD,b,4.750,00\n", 3, "one number"},
		{amountLastHeader + "memo" + rows + "USD,b,4.750,-\n", 3, "one number"},
		{amountLastHeader + "memo" + rows + "USD,b,4,75\u00a0usd\n", 3, "one number"},
		{amountLastHeader + "memo" + rows + "KWD,b,4.750,12\n", 3, "one number"},
	})
	expectTotals(t, map[string]types.Amount{amountLastHeader + "memo" + rows + "USD,b,4.750,4711\n": 1725})
}

func TestSplitFractionIsRefusedBeforeAnIdentifierColumn(t *testing.T) {
	for _, decimalSeparator := range []byte{0, '.'} {
		options := Options{DecimalSeparator: decimalSeparator, Declared: client.FileLayout{IgnoredColumns: []string{"Customer ID"}}}
		_, err := readTransfers(amountLastHeader+"Customer ID\n1,2,USD,a,12.50,11\n1,2,USD,b,4,75\n", options)
		expectRefusal(t, err, 3, "one number")
	}
}

func TestWholeAmountIsPaidIfTheRowHasNoOtherReading(t *testing.T) {
	totals := map[string]types.Amount{
		"reference,asset,amount,debit_account,credit_account,memo\na,USD,500,101,201,rent\n": 50000,
		"debit_account,credit_account,asset,amount,reference,memo\n1,2,USD,500,10045,rent\n": 50000,
		"debit_account,credit_account,amount,reference,asset,memo\n1,2,500,12,KWD,rent\n":    500000,
		amountLastHeader + "memo\n1,2,JPY,a,500,12\n":                                        500,
	}
	for _, memo := range []string{"2027 annual fee", "1st instalment", "2nd", "1001", "-"} {
		totals[amountLastHeader+"description\n1,2,USD,a,500,"+memo+"\n"] = 50000
	}
	expectTotals(t, totals)
}

func TestDigitsThatFitTheAmountAreAmbiguousWhateverFollows(t *testing.T) {
	cases := []refusalCase{{"debit_account,credit_account,asset,amount,reference,memo\n1,2,JPY,1250,00,INV-1\n", 2, "one number"}}
	for _, memo := range []string{"7500", "７５", "75e0", "\u200b75", "75 US$", "75 Euro", "75dollars", "75 incl. VAT", "5 million", "3 chairs", "10% deposit"} {
		cases = append(cases, refusalCase{amountLastHeader + "memo\n1,2,USD,a,4," + memo + "\n", 2, "one number"})
	}
	expectRefusals(t, cases)
}

func TestLaterRowCannotOverrideTheDecimalPointOfACommaSeparatedFile(t *testing.T) {
	const firstRow = paymentHeader + "1,2,1.250,KWD,a\n"
	expectRefusals(t, []refusalCase{{firstRow + "1,2,1.000.000,JPY,b\n", 2, "ambiguous"}, {firstRow + "1,2,\"2.000,5\",KWD,b\n", 2, "ambiguous"}})
	expectTotals(t, map[string]types.Amount{firstRow: 1250, firstRow + "1,2,0.5,KWD,b\n": 1750})
}
