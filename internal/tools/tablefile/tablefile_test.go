package tablefile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const paymentHeader = "debit_account,credit_account,amount,asset,reference\n"

func mustAsset(code string, decimals uint8) types.Asset {
	asset, err := types.NewAsset(code, decimals)
	if err != nil {
		panic(err)
	}
	return asset
}

var testOptions = Options{Assets: []types.Asset{mustAsset("KWD", 3), mustAsset("JPY", 0)}}

func readTransfers(text string, options Options) ([]types.Transfer, error) {
	rows, _, err := ReadPayments(strings.NewReader(text), options)
	var transfers []types.Transfer
	for _, row := range rows {
		transfers = append(transfers, row.Transfer)
	}
	return transfers, err
}

func expectRefusal(t *testing.T, err error, expectedLine int, expectedCause string) {
	t.Helper()
	lineError, isLineError := errors.AsType[*LineError](err)
	if !isLineError || lineError.Line != expectedLine || !strings.Contains(lineError.Error(), expectedCause) {
		t.Errorf("error = %v, expected line %d and %q", err, expectedLine, expectedCause)
	}
}

var savedPaymentFiles = map[string]string{
	"clean":                 paymentHeader + "1,2,1234.00,USD,a\n3,4,0.5,EUR,b\n",
	"no final newline":      memoHeader + "1,2,1234,USD,a,\n3,4,.5,EUR,b,",
	"BOM and CRLF":          "\ufeff" + strings.ReplaceAll(paymentHeader+"1,2,1234,USD,a\n3,4,0.50,EUR,b\n", "\n", "\r\n"),
	"CR":                    strings.ReplaceAll("Title\n"+paymentHeader+"1,2,1234,USD,a\n3,4,0.50,EUR,b\n", "\n", "\r"),
	"semicolons":            "Debit Account;Credit Account;Amount;Asset;Reference\n1;2;1.234;usd;a\n3;4;0,50;eur;b\n",
	"sep line":              "sep=|\nDEBIT_ACCOUNT|CREDIT-ACCOUNT|AMOUNT|ASSET|REFERENCE\n1|2|1 234,00|USD|a\n3|4|0,5|EUR|b\n",
	"tabs, empty column":    "\treference\tmemo\tasset\tamount\tcreditAccount\tdebitAccount\n\ta\t\tUSD\t1'234.00\t2\t1\n\tb\tx\tEUR\t0.5\t4\t3\n",
	"title and empty rows":  "Payments \"May\n,,,,\n\n" + paymentHeader + "\n1,2,\"1,234\",USD,a\n,,,,\n3,4,0.500,EUR,b\n \n",
	"spaces and quotes":     "\"Debit\nAccount\", credit account , amount, asset, reference\n 1, \"2\", +1234\u00a0, USD , a \n'3,004,0.5,EUR,b\n",
	"trailing separators":   paymentHeader + "1,2,1234,USD,a,\n3.0,4,0.5,EUR,b,,\n",
	"omitted optional cell": "debit_account,credit_account,amount,asset,reference,group\n1,2,1234,USD,a\n3,4,0.5,EUR,b,\n",
}

func TestSavedVariantsGiveTheCleanResult(t *testing.T) {
	expected := []types.Transfer{
		{Debit: 1, Credit: 2, Amount: 123400, Asset: mustAsset("USD", 2), Reference: "a"},
		{Debit: 3, Credit: 4, Amount: 50, Asset: mustAsset("EUR", 2), Reference: "b"},
	}
	for name, text := range savedPaymentFiles {
		if actual, err := readTransfers(text, testOptions); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s: transfers = %v, error = %v", name, actual, err)
		}
	}
}

func TestAmountsAreExact(t *testing.T) {
	tests := []struct {
		amount, asset    string
		decimalSeparator byte
		expected         types.Amount
	}{
		{"92233720368547758.07", "USD", 0, types.MaxAmount},
		{"1.234", "KWD", 0, 1234},
		{"1,234,567", "JPY", 0, 1234567},
		{"12,34,567.89", "INR", 0, 123456789},
		{"1.234.567,8", "EUR", 0, 123456780},
		{"0,125", "KWD", 0, 125},
		{"1,234", "USD", '.', 123400},
		{"1,234", "KWD", ',', 1234},
	}
	for _, test := range tests {
		options := Options{DecimalSeparator: test.decimalSeparator, Assets: testOptions.Assets}
		actual, err := readTransfers(fmt.Sprintf("%s1,2,%q,%s,a\n", paymentHeader, test.amount, test.asset), options)
		if err != nil || actual[0].Amount != test.expected {
			t.Errorf("%s %s: transfers = %v, error = %v, expected %d", test.amount, test.asset, actual, err, test.expected)
		}
	}
}

func TestRefusalsNameLineAndCause(t *testing.T) {
	const amountLast = "debit_account,credit_account,asset,reference,amount,group\n"
	const grouped = "debit_account,credit_account,amount,asset,reference,group\n"
	tests := []struct {
		text  string
		line  int
		cause string
	}{
		{paymentHeader + "1,2,5,USD,a\n1,2,\"1,234\",USD,b", 3, "ambiguous"},
		{paymentHeader + "1,2,12.500,USD,a", 2, "ambiguous"},
		{strings.ReplaceAll(paymentHeader, ",", ";") + "1;2;1.234;KWD;a", 2, "ambiguous"},
		{paymentHeader + "1,2,1.5,USD,a\n1,2,\"1,5\",USD,b", 3, "that line 2 uses"},
		{paymentHeader + "1,2,1.5E+3,USD,a", 2, "exponent"},
		{paymentHeader + "1.23457E+15,2,1,USD,a", 2, "exponent"},
		{paymentHeader + "1,2,1,USD,1.23457E+15", 2, "exponent"},
		{paymentHeader + "9007199254740992.0,2,1,USD,a", 2, "not an integer"},
		{paymentHeader + "1,2,-5,USD,a", 2, "negative"},
		{paymentHeader + "1,2,(5.00),USD,a", 2, "negative"},
		{paymentHeader + "1,2,0.00,USD,a", 2, "zero"},
		{paymentHeader + "1,2,$5,USD,a", 2, "not a number"},
		{paymentHeader + "1,2,\"12,34.5\",USD,a", 2, "not a number"},
		{paymentHeader + "1,2,0.001,USD,a", 2, "nothing is rounded"},
		{paymentHeader + "1,2,92233720368547758.08,USD,a", 2, "exceeds"},
		{"Title\n\n" + paymentHeader + "1,2,5,USD,a\n\nTotal,,5,,", 6, "totals row"},
		{paymentHeader + "1,2,5,USD,a\n,,5,USD,", 3, "totals row"},
		{paymentHeader + "1,2,5,USD,", 2, "reference is empty"},
		{paymentHeader + "1,2,5,USD," + strings.Repeat("r", 65), 2, "1 to 64 bytes"},
		{paymentHeader + "1,2,5,US$,a", 2, "asset code"},
		{paymentHeader + "1,2,5,USD,caf\xe9", 2, "not UTF-8"},
		{"\xff\xfed\x00e\x00", 1, "not UTF-8"},
		{paymentHeader + "1,2,5,USD,a\n" + paymentHeader, 3, "header is repeated"},
		{paymentHeader + "1,2,5,USD,\"a\n3,4,5,USD,b", 2, "quote"},
		{paymentHeader + "1,2,5,USD,\"" + strings.Repeat("a\n", maxRowSize), 2, "unclosed quote"},
		{amountLast + "1,2,USD,a,12,50,", 2, "7 cells"},
		{"debit_account,credit_account,asset,reference\n1,2,USD,a", 1, "no column amount"},
		{"amount," + paymentHeader + "1,1,2,5,USD,a", 1, "amount twice"},
		{"1,2,5,USD,a", 1, "no header"},
		{paymentHeader, 1, "no data row"},
		{grouped + "1,2,5,USD,a,g\n1,2,5,USD,b,\n1,2,5,USD,c,g", 4, "adjacent"},
		{grouped + strings.Repeat("1,2,5,USD,a,g\n", 17), 18, "more than 16 rows"},
	}
	for _, test := range tests {
		_, err := readTransfers(test.text, testOptions)
		expectRefusal(t, err, test.line, test.cause)
	}
}

func TestReferencesAreUniqueWithinAFirm(t *testing.T) {
	rows, _, err := ReadPayments(strings.NewReader(paymentHeader+"1,9,5,USD,a\n2,9,5,USD,a\n3,9,5,USD,a\n"), Options{})
	if err != nil {
		t.Fatal(err)
	}
	err = CheckRepeatedReferences(rows, func(id types.AccountID) string { return fmt.Sprint("firm", id%2) }, findNoExecution)
	expectRefusal(t, err, 4, "repeated from line 2")
}

func TestAccentsInAReferenceHaveOneSpelling(t *testing.T) {
	transfers, err := readTransfers(paymentHeader+"1,2,5,USD,Mu\u0308ller\n", Options{})
	if err != nil || transfers[0].Reference != "M\u00fcller" {
		t.Errorf("transfers = %v, error = %v", transfers, err)
	}
}

func TestAccountAndValidatorFiles(t *testing.T) {
	accounts, err := ReadAccounts(strings.NewReader("Balance;Asset;Firm;Account\n1.000;jpy;Alpha;18446744073709551615\n0,00;usd;ALPHA;0\n"), testOptions)
	expectedAccounts := []Account{{1<<64 - 1, "Alpha", mustAsset("JPY", 0), 1000}, {0, "Alpha", mustAsset("USD", 2), 0}}
	if err != nil || !slices.Equal(accounts, expectedAccounts) {
		t.Errorf("accounts = %v, error = %v", accounts, err)
	}
	_, err = ReadAccounts(strings.NewReader("account,firm,asset,balance\n1,a,USD,1\n01,a,USD,1"), Options{})
	expectRefusal(t, err, 3, "repeated from line 2")
	_, err = ReadAccounts(strings.NewReader("account,firm,asset,balance\n1,a,USD,92233720368547758.07\n2,a,USD,0.01"), Options{})
	expectRefusal(t, err, 3, "maximum supply")

	validators, err := ReadValidators(strings.NewReader("Validator\tFirm\tPower\nv0\ta\t1 000\nv1\tA\t7.0\n"), Options{})
	if err != nil || !slices.Equal(validators, []Validator{{"v0", "a", 1000}, {"v1", "a", 7}}) {
		t.Errorf("validators = %v, error = %v", validators, err)
	}
	for row, cause := range map[string]string{"v1,a,0": "power from 1", "v1,a,1.5": "decimal places", "V0,a,1": "repeated", "../v,a,1": "name", "Total,,9": "totals", "TOTAL,all,9": "totals"} {
		_, err = ReadValidators(strings.NewReader("validator,firm,power\nv0,a,1\n"+row), Options{})
		expectRefusal(t, err, 3, cause)
	}
}

func TestExportedCellsAreNotFormulas(t *testing.T) {
	var output bytes.Buffer
	writer := NewWriter(&output, "a", "b", "c")
	writer.WriteRow("=1+1", "@x", "a=b")
	if err := writer.Flush(); err != nil || output.String() != "a,b,c\n'=1+1,'@x,a=b\n" {
		t.Errorf("output = %q, error = %v", output.String(), err)
	}
}

// FuzzReadPayments checks that whatever is accepted survives a clean rewrite unchanged.
func FuzzReadPayments(f *testing.F) {
	for _, text := range savedPaymentFiles {
		f.Add(text)
	}
	f.Add("account,firm,asset,balance,validator,power\n1,a,USD,1,v,1\n")
	f.Fuzz(func(t *testing.T, text string) {
		fuzzbounds.Enforce(t, len(text))
		_, _ = ReadAccounts(strings.NewReader(text), testOptions)
		_, _ = ReadValidators(strings.NewReader(text), testOptions)
		transfers, err := readTransfers(text, testOptions)
		if err != nil {
			return
		}
		clean := paymentHeader
		for _, row := range transfers {
			if lookalike.CheckDamage(row.Reference) != nil {
				row.Reference = "'" + row.Reference
			}
			clean += fmt.Sprintf("%d,%d,%s,%s,\"%s\"\n", row.Debit, row.Credit, row.Asset.FormatAmount(row.Amount),
				row.Asset.GetCode(), strings.ReplaceAll(row.Reference, `"`, `""`))
		}
		if again, err := readTransfers(clean, testOptions); err != nil || !slices.Equal(again, transfers) {
			t.Errorf("the clean rewrite %q gave %v, error %v; expected %v", clean, again, err, transfers)
		}
	})
}
