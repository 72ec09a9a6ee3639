package tablefile

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	tradeHeader    = "reference,trade_id,counterparty,debit_account,credit_account,amount,asset\n"
	positionHeader = "account,direction,amount,asset\n"
)

var sampleDeadline = types.NewTime(time.Date(2030, time.January, 31, 16, 0, 0, 0, time.UTC))

func newSettlementOptions(deadline types.Time) Options {
	return Options{Deadline: deadline, FindFirm: func(text string) (*client.Firm, error) {
		if id := strings.Index("ab", text); id >= 0 {
			return &client.Firm{ID: types.FirmID(id), Name: text, DefaultAccounts: map[string]types.AccountID{"USD": 77}}, nil
		}
		return nil, errors.New("is no firm")
	}}
}

// formatOptionFile returns a payment file with further columns, whose cells in each row are one of rowCells.
func formatOptionFile(columns string, rowCells ...string) string {
	text := strings.TrimSpace(paymentHeader) + "," + columns + "\n"
	for index, cells := range rowCells {
		text += fmt.Sprintf("1,2,3.00,USD,r%d,%s\n", index, cells)
	}
	return text + "\n"
}

func TestTimeNeedsAZone(t *testing.T) {
	for _, text := range []string{"2030-01-31T16:00:00Z", "2030-01-31t16:00:00.000z", "2030-01-31 17:00+01:00", "2030-01-31 16:00:00 UTC", "2030-01-31 11:00:00 -0500", "2030-01-31 18:00:00+02", "'2030-01-31T16:00Z"} {
		if value, err := ParseTime(text); value != sampleDeadline || err != nil {
			t.Errorf("%q is %d with the error %v, expected %d", text, value, err, sampleDeadline)
		}
	}
	for _, text := range []string{"2030-01-31", "2030-01-31 16:00:00", "01/02/2030 16:00Z", "16:00", "47514.67", "2h", "2030-01-31 16:00 EST", "2030-01-31 16:00 UTC+1", "2030-02-30T16:00Z", "1970-01-01T00:00:00Z"} {
		if value, err := ParseTime(text); err == nil {
			t.Errorf("%q is %d, expected an error", text, value)
		}
	}
}

func TestOptionColumnsSetTheirFields(t *testing.T) {
	hash := types.Hash{0xab}
	text := formatOptionFile("Credit Firm,Deadline,WAIT,reserve,group,net_group,End-to-end ID,message_hash",
		"b,2030-01-31T16:00:00Z,Yes,TRUE,g,1,E-1,"+strings.ToUpper(hash.String()), ",,,,g,,,", "a,,no,n,,0,,")
	transfers, err := readTransfers(text, newSettlementOptions(0))
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []types.OptionalFields{
		{CreditFirm: new(types.FirmID(1)), Deadline: sampleDeadline, CanWait: true, Reserves: true, IsNet: true, EndToEndID: "E-1", MessageHash: hash}, {}, {CreditFirm: new(types.FirmID(0))},
	} {
		if fields := transfers[index].Options.GetFields(); !reflect.DeepEqual(fields, expected) {
			t.Errorf("row %d has the fields %+v, expected %+v", index+1, fields, expected)
		}
	}
}

func TestFlagsFillOnlyEmptyCells(t *testing.T) {
	options := newSettlementOptions(9)
	options.CanWait = true
	transfers, err := readTransfers(formatOptionFile("deadline,wait", ",", "2030-01-31T16:00:00Z,no"), options)
	if err != nil || transfers[0].Options.GetFields() != (types.OptionalFields{Deadline: 9, CanWait: true}) || transfers[1].Options.GetFields() != (types.OptionalFields{Deadline: sampleDeadline}) {
		t.Errorf("the rows are %v with the error %v", transfers, err)
	}
}

func TestIgnoredOptionColumnHasNoEffect(t *testing.T) {
	options := Options{Declared: client.FileLayout{IgnoredColumns: []string{"deadline", "wait"}, Columns: map[string]string{"reference": "EndToEndId"}}}
	transfers, err := readTransfers("debit_account,credit_account,amount,asset,EndToEndId,Deadline,wait\n1,2,3,USD,r,Friday,5 min\n", options)
	if err != nil || transfers[0].Reference != "r" || !transfers[0].Options.IsZero() {
		t.Errorf("the rows are %v with the error %v, expected reference r without options", transfers, err)
	}
}

func TestDefaultAccountNeedsItsWordAndAPayee(t *testing.T) {
	const header = "debit_account,credit_account,amount,asset,reference,credit_firm\n"
	if transfers, err := readTransfers(header+"1,Default,3,USD,r,b\n", newSettlementOptions(0)); err != nil || transfers[0].Credit != 77 {
		t.Errorf("the rows are %v with the error %v, expected the credit account 77", transfers, err)
	}
	for row, expectedCause := range map[string]string{"1,,3,USD,r,b": "credit_account is empty", "1,default,3,USD,r,": "needs the payee", "1,default,3,EUR,r,b": "no default account of b in EUR"} {
		_, err := readTransfers(header+row+"\n", newSettlementOptions(0))
		expectRefusal(t, err, 2, expectedCause)
	}
}

func TestUnclearOptionIsRefused(t *testing.T) {
	for _, test := range []struct {
		text          string
		line          int
		expectedCause string
	}{
		{formatOptionFile("deadline", "2030-01-31 16:00"), 2, "with a time zone"},
		{formatOptionFile("Deadline", "Friday"), 2, "--ignore-column Deadline"},
		{formatOptionFile("wait", "x"), 2, "neither yes nor no"},
		{formatOptionFile("wait", "yes"), 2, "needs a deadline"},
		{formatOptionFile("reserve", "yes"), 2, "needs wait"},
		{formatOptionFile("net_group", "yes"), 2, "has no group"},
		{formatOptionFile("group,net_group", "g,no", "g,", "g,yes"), 4, "differs from an earlier row"},
		{formatOptionFile("credit_firm", "c"), 2, "is no firm"},
		{formatOptionFile("end_to_end_id", "1.23E+15"), 2, "replaced by a spreadsheet"},
		{formatOptionFile("end_to_end_id", strings.Repeat("e", 141)), 2, "at most 140 bytes"},
		{formatOptionFile("message_hash", "ab"), 2, "64 hexadecimal digits"},
		{formatOptionFile("trade_id", "T-1"), 2, "not declared"},
		{strings.TrimSpace(formatOptionFile("credit_firm", "")), 2, "may be truncated"},
		{strings.TrimSpace(formatOptionFile("wait", "")), 2, "may be truncated"},
	} {
		_, err := readTransfers(test.text, newSettlementOptions(0))
		expectRefusal(t, err, test.line, test.expectedCause)
	}
}

func TestLegsWithOneReferenceAreOneTrade(t *testing.T) {
	rows, _, err := ReadTrades(strings.NewReader(tradeHeader+"x,T-1,a,1,2,3,USD\nx,T-1,a,4,5,6,EUR\ny,T-1,b,1,7,3,USD\ny,T-1,b,8,5,6,EUR\n\n"), newSettlementOptions(9))
	if err != nil || len(rows) != 4 || rows[0].ContinuesGroup || !rows[1].ContinuesGroup || rows[2].ContinuesGroup {
		t.Fatalf("the rows are %v with the error %v, expected two trades of two legs", rows, err)
	}
	if fields := rows[3].Options.GetFields(); fields.TradeID != "T-1" || *fields.CreditFirm != 1 || fields.Deadline != 9 {
		t.Errorf("the last leg has the fields %+v", fields)
	}
}

func TestUnclearTradeIsRefused(t *testing.T) {
	const trade = "x,T-1,a,1,2,3,USD\nx,T-1,a,4,5,6,EUR\n"
	for rows, expectedCause := range map[string]string{
		"x,T-2,a,1,2,3,USD\n":     "need the same trade_id",
		"X,T-2,a,1,2,3,USD\n":     "starts a trade on line 2",
		"y,t-1,a,1,2,3,USD\n":     "on line 2 under another reference",
		"y,1.2E+15,a,1,2,3,USD\n": "trade_id",
		"y,T-2,,1,2,3,USD\n":      "counterparty is empty",
		"y,T-2,a,1,2,3,USD\n":     "ends in a trade",
	} {
		_, _, err := ReadTrades(strings.NewReader(tradeHeader+trade+rows), newSettlementOptions(9))
		expectRefusal(t, err, 4, expectedCause)
	}
	_, _, err := ReadTrades(strings.NewReader(tradeHeader+trade), newSettlementOptions(0))
	expectRefusal(t, err, 2, "needs a deadline")
}

func TestPositionsHaveADirectionAndSumToZero(t *testing.T) {
	rows, err := ReadPositions(strings.NewReader("Cycle 7\nAccount;Direction;Amount;Asset\n0;Pay;1.000,50;usd\n5;;0;USD\n6;CRDT;1000,5;USD\n\n"), Options{})
	usd := mustAsset("USD", 2)
	if expected := []PositionRow{{Position: action.Position{Amount: 100050, Asset: usd, IsDebit: true}, Line: 3}, {Position: action.Position{Account: 6, Amount: 100050, Asset: usd}, Line: 5}}; !reflect.DeepEqual(rows, expected) {
		t.Errorf("the positions are %v with the error %v, expected %v", rows, err, expected)
	}
	for text, expectedCause := range map[string]string{
		positionHeader + "1,debit,5,USD\n2,credit,4.99,USD\n":                         "debits of USD add up to 5.00, but its credits to 4.99",
		positionHeader + "1,debit,5,USD\n2,credit,5,EUR\n":                            "a cycle sums to zero",
		positionHeader + "1,debit,5,USD\n1,credit,5,USD\n":                            "line 3: account 1 is repeated",
		positionHeader + "1,,5,USD\n2,credit,5,USD\n":                                 "line 2: direction",
		positionHeader + "1,debit,-5,USD\n2,credit,5,USD\n":                           "is negative",
		positionHeader + "1,debit,0,USD\n":                                            "nothing to settle",
		"account,amount,asset\n1,-5,USD\n2,5,USD\n":                                   "no column direction",
		"account,direction,amount,asset,state\n1,debit,5,USD,draft\n2,credit,5,USD\n": "not declared",
	} {
		if _, err := ReadPositions(strings.NewReader(text), Options{}); err == nil || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("%q: the error is %v, expected %q", text, err, expectedCause)
		}
	}
}

func TestNumberColumnKeepsItsSign(t *testing.T) {
	var output bytes.Buffer
	writer := NewWriter(&output, "reference", "balance")
	writer.SetNumberColumn(1)
	writer.WriteRow("-1.00", "-1.00")
	if err := writer.Flush(); err != nil || output.String() != "reference,balance\n'-1.00,-1.00\n" {
		t.Errorf("the output is %q with the error %v", &output, err)
	}
}
