package tablefile

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	groupHeader      = "debit_account,credit_account,amount,asset,reference,group\n"
	memoHeader       = "debit_account,credit_account,amount,asset,reference,memo\n"
	amountLastHeader = "debit_account,credit_account,asset,reference,amount,"
	semicolonHeader  = "debit_account;credit_account;amount;asset;reference\n"
)

type refusalCase struct {
	text  string
	line  int
	cause string
}

func expectRefusals(t *testing.T, cases []refusalCase) {
	t.Helper()
	for _, test := range cases {
		t.Run(test.cause, func(t *testing.T) {
			t.Logf("file:\n%s", test.text)
			_, err := readTransfers(test.text, testOptions)
			expectRefusal(t, err, test.line, test.cause)
		})
	}
}

// expectTotals checks that each file is accepted, and that its amounts have the given sum in minor units.
func expectTotals(t *testing.T, totalsByText map[string]types.Amount) {
	t.Helper()
	for text, expected := range totalsByText {
		transfers, err := readTransfers(text, testOptions)
		var total types.Amount
		for _, transfer := range transfers {
			total += transfer.Amount
		}
		if err != nil || total != expected {
			t.Errorf("%q: total = %d, error = %v, expected %d", text, total, err, expected)
		}
	}
}

func addColumn(name, cell string) string {
	return strings.TrimSuffix(paymentHeader, "\n") + "," + name + "\n1,2,5,USD,a," + cell + "\n2,1,5,USD,b," + cell + "\n"
}

func TestDataRowAboveTheHeaderIsRefused(t *testing.T) {
	const cause = "above the header"
	expectRefusals(t, []refusalCase{
		{"1,2,5,USD,a\n3,4,5,USD,b\n" + paymentHeader + "5,6,5,USD,c\n", 1, cause},
		{"\ufeffPayments\n\n1;2;\"1.234,50\";USD;a\n" + semicolonHeader + "5;6;5;USD;c\n", 3, cause},
		{"1,2,$5,USD,\n" + paymentHeader + "5,6,5,USD,c\n", 1, cause},
		{"1,2,5,USD,a,5\" pipe\n" + memoHeader + "5,6,5,USD,c\n", 1, cause},
		{"1,2,5,USD,a\n" + paymentHeader, 1, cause},
	})
	_, err := ReadAccounts(strings.NewReader("1,a,USD,10\naccount,firm,asset,balance\n2,a,USD,10\n"), Options{})
	expectRefusal(t, err, 1, cause)
	_, err = ReadValidators(strings.NewReader("a0,a,1\nvalidator,firm,power\nw0,b,1\n"), Options{})
	expectRefusal(t, err, 1, cause)
	expectRefusal(t, ScanRows(strings.NewReader("100,heal,\noffset_ms,action,validators\n"), []string{"offset_ms", "action", "validators"}, nil), 1, cause)
	expectTotals(t, map[string]types.Amount{
		"Payments,May,2027\nExported by,Finance,2027-01-08,10:00\nControl total,,5.00,USD,\n" + paymentHeader + "1,2,5,USD,a\n": 500,
	})
}

func TestAmountThatAnUnquotedCommaMayHaveSplitIsRefused(t *testing.T) {
	const cause = "one number"
	expectRefusals(t, []refusalCase{
		{amountLastHeader + "group\n1,2,USD,a,4,750.00\n", 2, cause},
		{amountLastHeader + "memo\n1,2,USD,a,1.50,rent\n1,2,USD,b,4,750\n", 3, cause},
		{amountLastHeader + "group\n1,2,USD,a,4,1\n1,2,USD,b,4.50,1\n\n", 2, cause},
		{amountLastHeader + "memo\n1,2,USD,a,4,50\n", 2, cause},
		{amountLastHeader + "memo\n1,2,USD,a,4, 75\n", 2, cause},
		{amountLastHeader + "memo\n1,2,USD,a,4 ,  75\n", 2, cause},
		{amountLastHeader + "memo\n1, 2, USD, a, 4, 750.00\n", 2, cause},
		{amountLastHeader + "memo\n1,2,USD,\"a\",4,\u00a075\n", 2, cause},
		{"memo," + amountLastHeader + "group\n\"two\nlines\",1,2,USD,a,4,  75\n", 2, cause},
		{"memo," + amountLastHeader + "group\n" + strings.Repeat("m", 600) + ",1,2,USD,a,4,  75\n", 2, cause},
		{amountLastHeader + "memo\n1,2,USD,a,1.234,50\n", 2, cause},
		{amountLastHeader + "memo,note\n1,2,INR,a,0.50\n1,2,INR,b,1,00,000\n", 3, cause},
		{amountLastHeader + "\n1,2,USD,a,4,750.00\n", 2, cause},
		{"debit_account,credit_account,asset,amount,reference,memo\n1,2,USD,4,750.00,a\n", 2, cause},
	})
	_, err := ReadAccounts(strings.NewReader("account,firm,asset,balance,note\n1,a,USD,4,750.00\n"), Options{})
	expectRefusal(t, err, 2, cause)
	_, err = ReadValidators(strings.NewReader("validator,firm,power,note\nv0,a,1,000\n"), Options{})
	expectRefusal(t, err, 2, cause)
	expectTotals(t, map[string]types.Amount{
		amountLastHeader + "group\n1,2,USD,a,4.00,750\n1,2,USD,b,\"4\",750\n1,2,USD,c, \"4\", 750\n\n": 1200,
		"debit_account,credit_account,asset,amount,reference,memo\n1,2,USD,4,750,\n":                   400,
		"debit_account,amount,credit_account,asset,reference\n1,4,750,USD,a\n":                         400,
	})
}

func TestGroupThatMayHaveLostALegIsRefused(t *testing.T) {
	expectRefusals(t, []refusalCase{
		{addColumn("Group ID", "DVP-1"), 2, "--column group=NAME"},
		{addColumn("atomicBatch", "1"), 2, "--column group=NAME"},
		{addColumn("Gruppe", "1"), 2, "--column group=NAME"},
		{addColumn("Group name", "DVP-1"), 2, "--column group=NAME"},
		{groupHeader + "1,2,5,USD,a,DVP-1\n2,1,5,EUR,b,\n", 2, "only one row"},
		{groupHeader + "1,2,5,USD,a,\n2,1,5,EUR,b,DVP-1\n", 3, "only one row"},
		{groupHeader + "1,2,5,USD,a,DVP-1\n2,1,5,EUR,b,DVP-2\n", 2, "only one row"},
		{groupHeader + "1,2,5,USD,a,DVP-2\n2,1,5,EUR,b,dvp-2\n", 3, `"dvp-2" is another spelling of "DVP-2"`},
		{groupHeader + "1,2,5,USD,a,07\n1,2,5,USD,b,07\n1,2,5,USD,c,7\n1,2,5,USD,d,7\n", 4, "another spelling"},
		{groupHeader + "1,2,5,USD,a,#N/A\n1,2,5,USD,b,#N/A\n", 2, "error value"},
	})
	expectTotals(t, map[string]types.Amount{groupHeader + "1,2,5,USD,a,g\n1,2,5,USD,b,g\n1,2,5,USD,c\n": 1500})
}

func TestSeparatorThatMayMarkDecimalsNeedsEvidenceOfGrouping(t *testing.T) {
	expectRefusals(t, []refusalCase{
		{semicolonHeader + "1;2;1,250;KWD;a\n1;2;3.5;KWD;b\n", 2, "ambiguous"},
		{semicolonHeader + "1;2;3.5;KWD;a\n1;2;1,250;KWD;b\n", 3, "ambiguous"},
		{semicolonHeader + "1;2;3,5;KWD;a\n1;2;1.250;KWD;b\n", 3, "ambiguous"},
		{semicolonHeader + "1;2;3.5;USD;a\n1;2;1,250;USD;b\n", 3, "ambiguous"},
		{paymentHeader + "1,2,3.5,KWD,a\n1,2,\"1,250\",KWD,b\n", 3, "ambiguous"},
	})
	_, err := ReadAccounts(strings.NewReader("account;firm;asset;balance\n1;a;KWD;1,250\n2;a;KWD;3.5\n"), testOptions)
	expectRefusal(t, err, 2, "ambiguous")
	expectTotals(t, map[string]types.Amount{
		semicolonHeader + "1;2;1,250;KWD;a\n1;2;3,5;KWD;b\n":                      4750,
		semicolonHeader + "1;2;1,250;KWD;a\n1;2;3.5;KWD;b\n1;2;1,000.5;KWD;c\n":   2254000,
		semicolonHeader + "1;2;1.000,5;KWD;a\n1;2;1.250;KWD;b\n1;2;1.000;KWD;c\n": 3250500,
		paymentHeader + "1,2,3.5,USD,a\n1,2,\"1,250\",USD,b\n":                    125350,
	})
}

func TestQuotesThatEncloseAnotherRowAreRefused(t *testing.T) {
	const cause = "stray quote"
	expectRefusals(t, []refusalCase{
		{memoHeader + "1,2,5,USD,a,\"urgent\n3,4,5,USD,b,pipe 5\"\n", 2, cause},
		{memoHeader + "1,2,5,USD,a,x\n1,2,5,USD,b,\"\r\n3,4,5,USD,c,\r\n3,4,5,USD,d,\"\r\n", 3, cause},
		{"memo," + paymentHeader + "\"urgent,1,2,5,USD,a\npipe 5\",3,4,5,USD,b\n", 2, cause},
		{"debit_account,credit_account,amount,asset,reference,\"memo\n1,2,5,USD,a,5\"\n3,4,5,USD,b\n", 1, cause},
	})
	_, err := ReadAccounts(strings.NewReader("account,firm,asset,balance,note\n1,a,USD,4,\"x\n2,a,USD,4,y\"\n"), Options{})
	expectRefusal(t, err, 2, cause)
	expectTotals(t, map[string]types.Amount{memoHeader + "1,2,5,USD,a,\"Acme, Inc.\n12, High Street, London\"\n3,4,5,USD,b,\"5\"\" pipe\"\n": 1000})
}

func TestReferenceThatASpreadsheetDamagedIsRefused(t *testing.T) {
	var cases []refusalCase
	for cause, references := range map[string][]string{
		"error value": {"#REF!", "#N/A", "#NAME?", "#DIV/0!", "#BEZUG!", "#NV", "#¿NOMBRE?", "########", "Err:502", "NaN", "NULL"},
		"exponent":    {"1.23457e+17", "1.23457e17", "1,23457E+17", "1e+17", "1.2E-05", "1E-05"},
		"date":        {"1/8/2027", "08.01.2027", "08/01/27", "2-Jan", "Mar-27", "02. Jan", "8-Jan-27"},
		"encoding":    {"MÃ¼ller-1", "M\ufffdller-1"},
		"15 digits":   {"1234567890123450000"},
	} {
		for _, reference := range references {
			cases = append(cases, refusalCase{semicolonHeader + "1;2;5;USD;" + reference + "\n", 2, cause})
			expected := map[string]string{"exponent": "'"}[cause] + reference
			if transfers, err := readTransfers(semicolonHeader+"1;2;5;USD;'"+reference+"\n", testOptions); err != nil || transfers[0].Reference != expected {
				t.Errorf("%q with a text marker: transfers = %v, error = %v", reference, transfers, err)
			}
		}
	}
	expectRefusals(t, cases)
	text, references := paymentHeader, []string{"000123", "#123", "12E3", "12e3", "2027-01-08", "12/2026", "MAR-27", "1.2.3", "São-1", "'a", "1234567890123450", "1234567890123451"}
	for _, reference := range references {
		text += "1,2,5,USD," + reference + "\n"
	}
	transfers, err := readTransfers(text, testOptions)
	for index, reference := range references {
		if err != nil || transfers[index].Reference != reference {
			t.Fatalf("transfers = %v, error = %v, expected the references %q", transfers, err, references)
		}
	}
}

func TestLookalikeReferencesInOneFileNeedDifferentPayments(t *testing.T) {
	rows, _, err := ReadPayments(strings.NewReader(paymentHeader+"1,2,5,USD,000123\n1,2,6,USD,123\n1,2,5,USD,0123\n"), Options{})
	if err != nil {
		t.Fatal(err)
	}
	err = CheckRepeatedReferences(rows, func(types.AccountID) string { return "firm" }, findNoExecution)
	expectRefusal(t, err, 4, `"0123" is a lookalike of "000123" on line 2`)
}
