package tablefile

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFileWithASpellingAndItsTransliterationIsRefused(t *testing.T) {
	var rows []TransferRow
	for index, reference := range []string{"Łódź", "other", "Lodz"} {
		rows = append(rows, TransferRow{Line: index + 2, Transfer: types.Transfer{Debit: 1, Credit: 2, Amount: 3, Reference: reference}})
	}
	if err := CheckRepeatedReferences(rows, func(types.AccountID) string { return "firm" }, findNoExecution); err == nil || !strings.Contains(err.Error(), "on line 2") {
		t.Errorf("error is %v, expected a lookalike of line 2", err)
	}
}
