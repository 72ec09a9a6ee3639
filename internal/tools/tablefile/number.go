package tablefile

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	exponentPattern = regexp.MustCompile(`^[+-]?\d+([.,]\d*)?[eE][+-]?\d+$`)
	negativePattern = regexp.MustCompile(`^[-−–]\s*[\d.,]|\d\s*-$|^\(.*\d.*\)$`)
	// groupedPattern matches thousands grouping and Indian grouping, with "_" as the separator.
	groupedPattern = regexp.MustCompile(`^[1-9]\d{0,2}(_\d{3})+$|^[1-9]\d?(_\d{2})+_\d{3}$`)
	// groupReplacer unifies the kinds of space and of apostrophe.
	groupReplacer = strings.NewReplacer("\u00a0", " ", "\u202f", " ", "\u2009", " ", "’", "'", "_", "?")

	errExponent = errors.New("an exponent may have lost digits; format the column as text and enter the value again")
)

// decimal is a non-negative number as its digits before and after the decimal separator.
type decimal struct {
	whole, fraction string
}

// splitDecimal reads text with the given decimal separator, allowing digit grouping with one character before it.
func splitDecimal(text string, separator byte) (decimal, bool) {
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(text, "+"), string(rune(separator)))
	if !isDigits(whole) {
		whole = groupReplacer.Replace(whole)
		if index := strings.IndexAny(whole, ",. '"); index >= 0 {
			whole = strings.ReplaceAll(whole, whole[index:index+1], "_")
		}
		if !groupedPattern.MatchString(whole) {
			return decimal{}, false
		}
		whole = strings.ReplaceAll(whole, "_", "")
	}
	return decimal{whole, fraction}, isDigits(fraction) && len(whole)+len(fraction) > 0
}

func isDigits(text string) bool {
	for index := range len(text) {
		if text[index] < '0' || text[index] > '9' {
			return false
		}
	}
	return true
}

// convertToMinorUnits scales the number by 10^decimalPlaces, exactly.
func (d decimal) convertToMinorUnits(decimalPlaces int) (uint64, error) {
	fraction := strings.TrimRight(d.fraction, "0")
	if len(fraction) > decimalPlaces {
		return 0, fmt.Errorf("has %d decimal places but at most %d are allowed; nothing is rounded", len(fraction), decimalPlaces)
	}
	var units uint64
	for index := range len(d.whole) + decimalPlaces {
		var digit uint64
		if index < len(d.whole) {
			digit = uint64(d.whole[index] - '0')
		} else if index-len(d.whole) < len(fraction) {
			digit = uint64(fraction[index-len(d.whole)] - '0')
		}
		if units > (math.MaxInt64-digit)/10 {
			return 0, fmt.Errorf("exceeds the maximum of %d minor units", int64(math.MaxInt64))
		}
		units = units*10 + digit
	}
	return units, nil
}

// classifyDecimal returns the only decimal separator under which text is a number, or 0.
func classifyDecimal(text string) byte {
	_, isPointValid := splitDecimal(text, '.')
	_, isCommaValid := splitDecimal(text, ',')
	switch {
	case isPointValid == isCommaValid:
		return 0
	case isPointValid:
		return '.'
	default:
		return ','
	}
}

// parseQuantity returns the current row's quantity in minor units.
func (t *tableReader) parseQuantity(decimalPlaces int) uint64 {
	t.recordCellError(t.quantityColumn, t.checkSplitQuantity(decimalPlaces))
	units, err := t.readQuantity(decimalPlaces)
	t.recordCellError(t.quantityColumn, err)
	return units
}

func (t *tableReader) readQuantity(decimalPlaces int) (uint64, error) {
	number, err := t.readDecimal(t.getCell(t.quantityColumn), decimalPlaces)
	if err != nil {
		return 0, err
	}
	return number.convertToMinorUnits(decimalPlaces)
}

func (t *tableReader) readDecimal(text string, decimalPlaces int) (decimal, error) {
	if t.layout.DecimalSeparator != 0 {
		if number, ok := splitDecimal(text, t.layout.DecimalSeparator); ok {
			return number, t.checkGrouping(text, number, decimalPlaces)
		}
	}
	withPoint, isPointValid := splitDecimal(text, '.')
	withComma, isCommaValid := splitDecimal(text, ',')
	// The documented format: "1.234" in a comma-separated file, for an asset with three decimal places.
	hasDefaultReading := t.layout.Separator == ',' && withPoint.fraction != "" && decimalPlaces >= len(withPoint.fraction)
	switch {
	case !isPointValid && !isCommaValid:
		return decimal{}, describeInvalidNumber(text)
	case t.layout.DecimalSeparator != 0 && t.decimalLine == 0:
		return decimal{}, fmt.Errorf("is not a number with --decimal-separator %c", t.layout.DecimalSeparator)
	case t.layout.DecimalSeparator != 0:
		return decimal{}, fmt.Errorf("is not a number with the decimal separator %q that line %d uses; use one number format in the file",
			t.layout.DecimalSeparator, t.decimalLine)
	case isPointValid && isCommaValid && withPoint == withComma:
		return withPoint, nil
	case t.findDecimalSeparator():
		if hasDefaultReading && t.layout.DecimalSeparator != '.' {
			// Without the later line, as in a truncated copy, this row would pay a thousandth.
			return decimal{}, fmt.Errorf("is ambiguous: line %d has a decimal comma, but a comma-separated file has decimal points by default; "+
				"remove the digit grouping, or pass %s", t.decimalLine, t.formatDecimalDeclaration())
		}
		return t.readDecimal(text, decimalPlaces)
	case hasDefaultReading:
		t.usesDefaultSeparator = true
		return withPoint, nil
	default:
		return decimal{}, errors.New("is ambiguous: no other number in the file shows whether the separator marks decimals or thousands; " +
			"remove the digit grouping, or pass " + t.formatDecimalDeclaration())
	}
}

// checkGrouping refuses a quantity such as "1,250" whose separator was read as grouping only because another
// quantity has the other decimal separator, if it is also a plausible decimal.
func (t *tableReader) checkGrouping(text string, number decimal, decimalPlaces int) error {
	groupSeparator := '.' + ',' - t.layout.DecimalSeparator
	if t.decimalLine == 0 || t.showsGrouping || strings.IndexByte(text, groupSeparator) < 0 {
		return nil
	}
	alternative, isValid := splitDecimal(text, groupSeparator)
	if !isValid {
		t.showsGrouping = true
		return nil
	}
	// Semicolons suggest a decimal comma, so there a trailing zero does not rule out the decimal.
	if t.layout.Separator == ';' && groupSeparator == ',' {
		alternative.fraction = strings.TrimRight(alternative.fraction, "0")
	}
	if len(alternative.fraction) > decimalPlaces {
		return nil
	}
	t.showsGrouping = t.findQuantity(func(other string, _ int) bool {
		return strings.IndexByte(other, groupSeparator) >= 0 && classifyDecimal(other) == t.layout.DecimalSeparator
	})
	if t.showsGrouping {
		return nil
	}
	return fmt.Errorf("is ambiguous: it is %s with the decimal separator %q that line %d uses, but no other number in the file has digit grouping; "+
		"remove the digit grouping, or pass %s", number.whole, t.layout.DecimalSeparator, t.decimalLine, t.formatDecimalDeclaration())
}

// findDecimalSeparator searches from the current row on for a quantity that determines the decimal separator.
func (t *tableReader) findDecimalSeparator() bool {
	t.isSeparatorUndecidable = t.isSeparatorUndecidable || !t.findQuantity(func(text string, line int) bool {
		separator := classifyDecimal(text)
		if separator != 0 {
			t.layout.DecimalSeparator, t.decimalLine = separator, line
		}
		return separator != 0
	})
	return !t.isSeparatorUndecidable
}

// findQuantity reports whether isMatch accepts a quantity from the current row on.
func (t *tableReader) findQuantity(isMatch func(text string, line int) bool) bool {
	t.current.cells = slices.Clone(t.current.cells)
	for row, next := t.current, 0; !isMatch(row.getCell(t.cellIndexes[t.quantityColumn]), row.line); next++ {
		if next == len(t.lookahead) {
			unread, found := t.readRecord()
			if !found {
				return false
			}
			unread.cells = slices.Clone(unread.cells)
			t.lookahead = append(t.lookahead, unread)
		}
		row = t.lookahead[next]
	}
	return true
}

func describeInvalidNumber(text string) error {
	switch {
	case exponentPattern.MatchString(text):
		return errExponent
	case negativePattern.MatchString(text):
		return errors.New("is negative; only values from zero up are allowed")
	default:
		return errors.New("is not a number; write digits with an optional decimal separator and no symbol, such as 1234.50")
	}
}

// trimTextMarker removes exactly one text marker. Any further symbol may comment the row out.
func trimTextMarker(text string) string {
	if quoted, isFormula := strings.CutPrefix(text, `="`); isFormula && strings.HasSuffix(quoted, `"`) {
		return strings.TrimSuffix(quoted, `"`)
	}
	return strings.TrimPrefix(text, "'")
}

// parseIdentifier returns an unsigned 64-bit integer cell. Spreadsheets' text markers ('123, ="123") and
// the ".0" that floating-point export appends are accepted; the latter only where no digit can be lost.
func (t *tableReader) parseIdentifier(column int) uint64 {
	text := t.getCell(column)
	t.recordPrecision(column)
	if value, err := strconv.ParseUint(text, 10, 64); err == nil {
		return value
	}
	digits, bitSize := trimTextMarker(text), 64
	if whole, isFloat := strings.CutSuffix(digits, ".0"); isFloat {
		digits, bitSize = whole, 53
	}
	value, err := strconv.ParseUint(digits, 10, bitSize)
	switch {
	case err == nil:
	case exponentPattern.MatchString(text):
		t.recordCellError(column, errExponent)
	case t.isTotalsRow():
		t.recordCellError(column, errTotalsRow)
	default:
		t.recordCellError(column, fmt.Errorf("is not an integer from 0 to %d; write digits only, without grouping", uint64(math.MaxUint64)))
	}
	return value
}
