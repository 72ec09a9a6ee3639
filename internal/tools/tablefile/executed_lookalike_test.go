package tablefile

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
