package tablefile

import (
	"fmt"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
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

func TestFileThatEndsInsideItsLastCellIsRefused(t *testing.T) {
	var violation error
	if rows, err := readTransfers(paymentHeader+"1,2,10.00,USD,INV-1004\n1,2,5.00,USD,INV-10", Options{}); err == nil {
		violation = fmt.Errorf("the reference INV-1005 was read as %q", rows[1].Reference)
	}
	knownissue.ExpectFailure(t, "truncated-last-cell-is-paid", violation)
}
