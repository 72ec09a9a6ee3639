package tablefile

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// flagValues has the words that desks and localized spreadsheets write for a flag.
var flagValues = map[string]bool{
	"yes": true, "y": true, "true": true, "1": true, "x": true, "ja": true, "wahr": true, "oui": true, "vrai": true,
	"": false, "no": false, "n": false, "false": false, "0": false, "-": false, "nein": false, "falsch": false, "non": false, "faux": false,
}

func (t *tableReader) parseFlag(column int) bool {
	value, isKnown := flagValues[strings.ToLower(t.getCell(column))]
	if !isKnown {
		t.recordCellError(column, errors.New("is neither yes nor no"))
	}
	return value
}

// conditionReader reads when and how each row may settle.
type conditionReader struct {
	timeZone        *time.Location
	defaultDeadline types.Time
	// deadline is that of deadlineText, which most rows repeat.
	deadlineText string
	deadline     types.Time
}

func (r *conditionReader) parseConditions(table *tableReader) types.Conditions {
	conditions := types.Conditions{Deadline: r.defaultDeadline, WaitsForFunds: table.parseFlag(waitColumn), IsNet: table.parseFlag(netColumn)}
	text := table.getCell(deadlineColumn)
	if text == "" {
		return conditions
	}
	if text != r.deadlineText {
		deadline, err := ParseTime(text, r.timeZone)
		if err != nil {
			table.recordCellError(deadlineColumn, err)
			return conditions
		}
		r.deadlineText, r.deadline = text, types.NewTime(deadline)
	}
	conditions.Deadline = r.deadline
	return conditions
}

// checkConditions refuses conditions that row cannot have. first is the first row of its group, or row.
func checkConditions(row, first *TransferRow) error {
	var column int
	switch {
	case row.Deadline != first.Deadline:
		column = deadlineColumn
	case row.WaitsForFunds != first.WaitsForFunds:
		column = waitColumn
	case row.IsNet != first.IsNet:
		column = netColumn
	case row.IsMatched != first.IsMatched:
		column = matchColumn
	case row.IsMatched && row.Reference != first.Reference:
		return fmt.Errorf("reference %q differs from that on line %d; the legs of a matched trade all have the trade's reference", row.Reference, first.Line)
	case row.Deadline == 0 && (row.WaitsForFunds || row.IsMatched):
		return errors.New("a row that waits for funds or for matching needs a deadline; fill in the column deadline, or pass --deadline")
	case row.IsNet && row.Group == "":
		return errors.New("net_group is set, but the row is in no group; give the rows that offset each other one label in the column group")
	default:
		return nil
	}
	return fmt.Errorf("%s differs from that on line %d; repeat it on every row of group %.80q", transferColumns[column].name, first.Line, row.Group)
}
