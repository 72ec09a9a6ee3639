package tablefile

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const referenceFirstHeader = "reference,debit_account,credit_account,amount,asset\n"

// applyAdvice requires a refusal of text, and returns the layout that the refusal's config line for key declares.
func applyAdvice(t *testing.T, text, key string) (layout client.FileLayout) {
	t.Helper()
	_, err := readTransfers(text, Options{})
	line := regexp.MustCompile(`\(in a layout: (` + key + ` = (true|\[.*?\]))\)`).FindStringSubmatch(fmt.Sprint(err))
	if line == nil {
		t.Fatalf("%q: error = %v, expected a config line for %s", text, err, key)
	}
	if err := toml.NewDecoder(strings.NewReader(line[1])).DisallowUnknownFields().Decode(&layout); err != nil {
		t.Fatalf("%s: %v", line[1], err)
	}
	return layout
}

// expectRows compares the rows of text, each as LINE:REFERENCE:AMOUNT:GROUP, with expected.
func expectRows(t *testing.T, text string, layout client.FileLayout, expected string) {
	t.Helper()
	rows, _, err := ReadPayments(strings.NewReader(text), Options{Declared: layout})
	var actual []string
	for _, row := range rows {
		actual = append(actual, fmt.Sprintf("%d:%s:%d:%s", row.Line, row.Reference, row.Amount, row.Group))
	}
	if err != nil || strings.Join(actual, " ") != expected {
		t.Errorf("%q: rows = %q, error = %v, expected %s", text, actual, err, expected)
	}
}

func TestFilledColumnIsRefusedUntilItIsDeclared(t *testing.T) {
	for name, cell := range map[string]string{
		"Payment block ID": "X", "Credit note": "Y", "Credit memo": "J", "value_date": "2030-01-01", "status": "cancelled", "Notes": "hold",
		"UETR": "eb6305c9", "LEI": "5299", "ISIN": "DE0001", "Verwendungszweck": "Miete", "備考": "家賃", "Payee's name": "Acme", "#": "1", "": "1",
	} {
		text := addColumn(name, cell)
		expectRows(t, text, applyAdvice(t, text, "ignored_columns"), "2:a:500: 3:b:500:")
		expectRows(t, addColumn(name, ""), client.FileLayout{}, "2:a:500: 3:b:500:")
	}
	text := addColumn("LEI,Memo,ISIN", "x,y,z")
	layout := applyAdvice(t, text, "ignored_columns")
	expectRows(t, text, layout, "2:a:500: 3:b:500:")
	_, err := readTransfers(addColumn("LEI,Hold", "x,X"), Options{Declared: layout})
	expectRefusal(t, err, 2, "--ignore-column Hold (in a layout: ignored_columns = ['LEI', 'ISIN', 'Hold'])")
}

func TestColumnsAreReadUnderTheirDeclaredNames(t *testing.T) {
	const text = "Soll;Haben;Betrag (€);Betrag ($);Währung;Beleg;amount;group\n1;2;4,75;5;EUR;a;9;retail\n"
	layout := client.FileLayout{
		Columns:        map[string]string{"debit_account": "soll", "credit_account": "Haben", "amount": "Betrag (€)", "asset": "Wa\u0308hrung", "reference": "Beleg"},
		IgnoredColumns: []string{"amount", "Group", "Betrag ($)"},
	}
	expectRows(t, text, layout, "2:a:475:")
	expectRefusals(t, []refusalCase{{text, 1, "--column debit_account=NAME"}})
	layout.Columns["group"] = "Paket"
	_, err := readTransfers(text, Options{Declared: layout})
	expectRefusal(t, err, 1, "no column Paket")
}

func TestContradictoryLayoutIsRefused(t *testing.T) {
	for _, layout := range []client.FileLayout{
		{Columns: map[string]string{"sum": "Betrag"}}, {Columns: map[string]string{"amount": ""}}, {Columns: map[string]string{"debit_account": "credit_account"}},
		{IgnoredColumns: []string{"amount"}}, {CommentPrefixes: []string{""}}, {CommentPrefixes: []string{"#"}, LiteralMarkers: []string{"#"}},
	} {
		if _, err := readTransfers(paymentHeader+"1,2,5,USD,a\n", Options{Declared: layout}); !strings.Contains(fmt.Sprint(err), "the layout") {
			t.Errorf("%+v: error = %v, expected a refusal of the layout", layout, err)
		}
	}
}

func TestCommentedRowIsNeverPaid(t *testing.T) {
	for _, marker := range []string{"#", "# ", " #", "##", "//", "-- ", "REM ", "rem\t", ";", "%", "!", "* ", "::", "＃", "'#",
		"REM:", "Rem-", "REM.", "REM: ", "REM#", "@REM ", "'REM ", "REM\u00a0"} {
		for _, format := range []string{
			referenceFirstHeader + "%sINV-1,1,2,5,USD\nb,1,2,3,USD\n",
			referenceFirstHeader + "%s\"INV-1\",1,2,5,USD\nb,1,2,3,USD\n",
			referenceFirstHeader + "\"%sINV-1\",1,2,5,USD\nb,1,2,3,USD\n",
			"," + referenceFirstHeader + ",%sINV-1,1,2,5,USD\n,b,1,2,3,USD\n",
			"memo," + paymentHeader + "%srent,1,2,5,USD,a\n,1,2,3,USD,b\n",
			"memo," + paymentHeader + "%s,1,2,5,USD,a\n,1,2,3,USD,b\n",
			paymentHeader + "%s1,2,5,USD,a\n1,2,3,USD,b\n",
		} {
			text := fmt.Sprintf(format, marker)
			expectRows(t, text, applyAdvice(t, text, "comment_prefixes"), "3:b:300:")
		}
	}
}

func TestBlockCommentRefusesTheFile(t *testing.T) {
	for opener, closer := range map[string]string{"/*": "*/", "<!--": "-->", "<#": "#>", "(*": "*)", "{-": "-}", "#|": "|#", "'''": "'''"} {
		text := referenceFirstHeader + opener + "\nINV-1,1,2,5,USD\n" + closer + "\nb,1,2,3,USD\n"
		for _, prefixes := range [][]string{nil, {opener, closer}, {opener[:1], closer[:1]}} {
			_, err := readTransfers(text, Options{Declared: client.FileLayout{CommentPrefixes: prefixes}})
			expectRefusal(t, err, 2, "block comment")
		}
	}
}

func TestCommentPrefixSkipsNoData(t *testing.T) {
	layout := client.FileLayout{CommentPrefixes: []string{"REM", "#"}, LiteralMarkers: []string{"REM-"}}
	expectRows(t, "#a,1,2,5,USD\n"+referenceFirstHeader+"REM 5\" pipe\nREMIT-1,1,2,5,USD\nREM-2,1,2,5,USD\n# end", layout, "4:REMIT-1:500: 5:REM-2:500:")
	_, err := readTransfers(referenceFirstHeader+"#REF!,1,2,5,USD\nb,1,2,5,USD\n", Options{Declared: layout})
	expectRefusal(t, err, 2, "error value")
}

func TestReferenceMayStartWithAMarker(t *testing.T) {
	expectRows(t, paymentHeader+"1,2,5,USD,#1234\n", client.FileLayout{}, "2:#1234:500:")
	const text = referenceFirstHeader + "#1234,1,2,5,USD\n"
	layout := applyAdvice(t, text, "literal_markers")
	expectRows(t, text, layout, "2:#1234:500:")
	for _, marker := range []string{"#", "# ", "//"} {
		_, err := readTransfers(text+marker+"#1233,1,2,5,USD\n", Options{Declared: layout})
		expectRefusal(t, err, 3, "commented out")
	}
}

func TestPlaceholderLabelFormsNoGroup(t *testing.T) {
	for _, label := range []string{"-", "–", ".", "0", "0.0", "-1", "n/a", "N/A", "NULL", "none", `\N`, "(blank)", "FALSE"} {
		text := fmt.Sprintf("%s1,2,5,USD,a,%s\n1,2,5,USD,b,%[2]s\n\n", groupHeader, label)
		expectRows(t, text, applyAdvice(t, text, "empty_groups"), "2:a:500: 3:b:500:")
	}
	const text = groupHeader + "1,2,5,USD,a,0\n1,2,5,USD,b,0\n\n"
	expectRows(t, text, applyAdvice(t, text, "literal_markers"), "2:a:500:0 3:b:500:0")
}

func TestExportWithoutAFinalLineEndIsPaidOnceDeclared(t *testing.T) {
	const text = "debit_account,credit_account,amount,asset,reference,end_to_end_id\n1,2,5,USD,INV-10,E-1"
	expectRows(t, text, applyAdvice(t, text, "no_final_line_end"), "2:INV-10:500:")
	_, err := readTransfers(paymentHeader+"1,2,5,USD,INV-10", Options{Declared: client.FileLayout{HasNoFinalLineEnd: true}})
	if expectRefusal(t, err, 2, "truncated"); strings.Contains(fmt.Sprint(err), NoFinalLineEndFlag) {
		t.Errorf("the refusal of a reference that may be truncated advises --%s: %v", NoFinalLineEndFlag, err)
	}
}

func TestFixedCellCountDecidesASplitAmount(t *testing.T) {
	const text = amountLastHeader + "memo\n1,2,USD,a,4,75\n"
	layout := applyAdvice(t, text, "fixed_cell_count")
	expectRows(t, text, layout, "2:a:400:")
	for _, row := range []string{"1,2,USD,b,4\n", "1,2,USD,b,4,75,\n"} {
		_, err := readTransfers(text+row, Options{Declared: layout})
		expectRefusal(t, err, 3, "cells")
	}
}

func TestLookalikesBeyondTheLimitAreCountedForEachFirm(t *testing.T) {
	var rows []TransferRow
	for index := range 2*types.MaxLookalikes + 3 {
		reference := strings.Repeat("0", index%20) + "7" + strings.Repeat(" ", index/20)
		rows = append(rows, TransferRow{Transfer: types.Transfer{Debit: types.AccountID(index % 2), Reference: reference}})
	}
	excessCount, first := CountExcessLookalikes(rows, func(id types.AccountID) string { return fmt.Sprint(id) })
	if excessCount != 3 || first != &rows[2*types.MaxLookalikes] {
		t.Errorf("excessCount = %d and first = %v, expected the last 3 rows", excessCount, first)
	}
}
