package tablefile

import (
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
)

// columnPrecision tracks the long numbers of a column of accounts, references or trade ids.
type columnPrecision struct {
	// roundedError is the refusal of the first number that may be rounded. One long number that is not shows that none is.
	roundedError       error
	hasExactLongNumber bool
}

// recordPrecision takes the current row's cell of column. One with a text marker is no number.
func (t *tableReader) recordPrecision(column int) {
	precision, cell := &t.precisions[column], t.getCell(column)
	if precision.hasExactLongNumber {
		return
	}
	isLong, mayBeRounded := lookalike.CheckPrecision(cell)
	precision.hasExactLongNumber = isLong && !mayBeRounded
	if mayBeRounded && precision.roundedError == nil {
		precision.roundedError = &LineError{t.current.line, t.describeRounding(column)}
	}
}

func (t *tableReader) describeRounding(column int) error {
	return fmt.Errorf("%s %q, like every long number in its column, %w", t.columns[column].name, t.getCell(column), lookalike.ErrRounded)
}

// checkRounding must follow the last row.
func (t *tableReader) checkRounding() error {
	var errs []error
	for _, precision := range t.precisions {
		if !precision.hasExactLongNumber {
			errs = append(errs, precision.roundedError)
		}
	}
	return errors.Join(errs...)
}
