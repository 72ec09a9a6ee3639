package tablefile

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// maxQuantityCellCount is the number of cells that the commas of the largest quantity make.
const maxQuantityCellCount = 10

// ordinalPattern matches the only suffix that shows that the digits before it are no part of an amount.
var ordinalPattern = regexp.MustCompile(`(?i)^(st|nd|rd|th)\b`)

// isQuantityBare reports whether the quantity of the record that was just read may lack quotes, and is followed by a
// comma and another cell.
func (t *tableReader) isQuantityBare(cells []string) bool {
	if t.layout.Separator != ',' || t.quantityColumn < 0 || t.cellIndexes[t.quantityColumn]+1 >= len(cells) {
		return false
	}
	index := t.cellIndexes[t.quantityColumn]
	firstLine, _ := t.csv.FieldPos(0)
	line, start := t.csv.FieldPos(index)
	return line != firstLine || start > len(t.lineStart) || t.lineStart[start-1] != '"'
}

// checkSplitQuantity refuses a row that has a second valid reading, in which the quantity includes the following cells
// and the row omits as many at its end.
func (t *tableReader) checkSplitQuantity(decimalPlaces int) error {
	if !t.current.isQuantityBare || t.declared.HasFixedCellCount {
		return nil
	}
	cells, first := t.current.cells, t.cellIndexes[t.quantityColumn]
	for last := first + 1; last < min(len(cells), first+maxQuantityCellCount); last++ {
		cell := normalizeDigits(cells[last])
		number := getLeadingNumber(cell)
		// A dash stands for no decimal places, as in 4.750,-.
		if isDash := cells[last] == "-" || cells[last] == "--"; number == "" && (!isDash || !strings.Contains(cells[first], ".")) {
			break
		}
		joined := strings.Join(cells[first:last], ",") + "," + number
		_, isGrouped := splitDecimal(joined, '.')
		withComma, isDecimal := splitDecimal(joined, ',')
		if !isGrouped && !isDecimal {
			continue
		}
		assetCode, isValid := t.readShiftedRow(last - first)
		if asset, isDeclared := t.assets[assetCode]; isDeclared {
			decimalPlaces = int(asset.GetDecimals())
		}
		isNumber := strings.Contains(joined, ".") || !ordinalPattern.MatchString(cell[len(number):])
		if isValid && isNumber && (isGrouped || len(strings.TrimRight(withComma.fraction, "0")) <= decimalPlaces) {
			return t.newSplitError(strings.Join(cells[first:last+1], ","))
		}
	}
	return nil
}

// readShiftedRow reports whether the current row is valid if cellCount cells after the quantity are removed, and its asset then.
func (t *tableReader) readShiftedRow(cellCount int) (assetCode string, isValid bool) {
	for index, column := range t.columns {
		cell, isShifted := t.getCell(index), t.cellIndexes[index] > t.cellIndexes[t.quantityColumn]
		if isShifted {
			cell = t.current.getCell(t.cellIndexes[index] + cellCount)
		}
		if isShifted && !t.fitsColumn(index, cell) {
			return "", false
		}
		if column.kind == assetKind {
			assetCode = strings.ToUpper(cell)
		}
	}
	return assetCode, true
}

// fitsColumn reports whether cell could replace the current row's cell in column.
func (t *tableReader) fitsColumn(column int, cell string) bool {
	switch kind := t.columns[column].kind; {
	case cell == "":
		return t.columns[column].isOptional
	case kind == numberKind:
		return strings.Trim(cell, `0123456789.='"`) == "" || (column == creditColumn && strings.EqualFold(cell, defaultAccountWord))
	case kind == switchKind:
		return switchWords[strings.ToLower(cell)] != switchUnset
	case kind == assetKind:
		_, isDeclared := t.assets[strings.ToUpper(cell)]
		_, isCurrentDeclared := t.assets[strings.ToUpper(t.getCell(column))]
		return isDeclared || !isCurrentDeclared
	default:
		return true
	}
}

func (t *tableReader) newSplitError(joined string) error {
	err := fmt.Errorf("with what follows it, this may be the one number %.80q, split at an unquoted comma; "+
		"enclose it in quotes, or write it with a decimal point and no comma", joined)
	if !t.isDeclarable {
		return err
	}
	return fmt.Errorf("%w. If no row of this export omits a cell, pass %s", err, formatSwitchDeclaration(FixedCellCountFlag))
}

// normalizeDigits returns cell as a person reads it: without invisible characters and full-width forms.
func normalizeDigits(cell string) string {
	return strings.TrimSpace(strings.Map(func(character rune) rune {
		if unicode.Is(unicode.Cf, character) {
			return -1
		}
		return character
	}, norm.NFKC.String(cell)))
}

// getLeadingNumber returns the digits and points that start cell, up to the last digit. Digits that only start a date
// or an identifier, such as 2027-001, are no number.
func getLeadingNumber(cell string) string {
	suffix := strings.TrimLeft(cell, "0123456789.")
	number := strings.TrimRight(strings.TrimSuffix(cell, suffix), ".")
	if end := strings.IndexFunc(suffix, unicode.IsSpace); end >= 0 {
		suffix = suffix[:end]
	}
	if isDigits(number) && strings.ContainsAny(suffix, "0123456789") && !exponentPattern.MatchString(number+suffix) {
		return ""
	}
	return number
}
