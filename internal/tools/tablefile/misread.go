package tablefile

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// This file refuses valid CSV whose rows or cells are probably not those that its author sees.

// cellSeparators are those that need no sep= line.
const cellSeparators = ",;\t"

// maxQuantityCellCount is the number of cells that the commas of the largest quantity make.
const maxQuantityCellCount = 10

// fractionPattern matches up to three decimal places with at most a sign or an asset code, or two after grouped digits.
var fractionPattern = regexp.MustCompile(`^[^,]*(,\d{1,3}\pZ?([^\pL\d]|[A-Za-z]{2,3})?$|\.\d{3},\d\d\b)`)

var errEnclosedRow = errors.New("a quoted cell spans several lines and encloses another data row; " +
	"remove the stray quotes, or enclose each cell in quotes and double each quote inside it")

// resemblesDataRow reports whether one line has a number in the quantity column, or else in the first column, and
// lacks at most one required cell. A row with a mistake must be recognized too.
func (t *tableReader) resemblesDataRow(line []byte, separator rune) bool {
	reader := newCSVReader(bytes.NewReader(line), separator)
	reader.LazyQuotes = true
	cells, _ := reader.Read()
	row, filledCount, emptyCount := record{cells: cells}, 0, 0
	for index, column := range t.columns {
		switch {
		case column.isOptional:
		case strings.TrimSpace(row.getCell(t.cellIndexes[index])) == "":
			emptyCount++
		default:
			filledCount++
		}
	}
	// Any title may have commas, so another separator needs an integer in the first column, and a quantity without letters.
	first, quantity := strings.TrimSpace(row.getCell(t.cellIndexes[0])), row.getCell(t.cellIndexes[max(t.quantityColumn, 0)])
	if separator != t.layout.Separator && (!isDigits(first) || strings.ContainsFunc(quantity, unicode.IsLetter)) {
		return false
	}
	number := strings.TrimFunc(quantity, func(character rune) bool { return !unicode.IsDigit(character) })
	_, isPointValid := splitDecimal(number, '.')
	_, isCommaValid := splitDecimal(number, ',')
	return filledCount > 1 && emptyCount <= 1 && (isPointValid || isCommaValid || exponentPattern.MatchString(number))
}

// checkTitleRows refuses a data row in text, which precedes the header.
func (t *tableReader) checkTitleRows(text []byte) error {
	lineNumber := 0
	for line := range bytes.Lines(bytes.TrimPrefix(text, byteOrderMark)) {
		lineNumber++
		if strings.ContainsFunc(cellSeparators+string(t.layout.Separator), func(separator rune) bool { return t.resemblesDataRow(line, separator) }) {
			return &LineError{lineNumber, fmt.Errorf("this looks like a data row, but is above the header on line %d; "+
				"move the header to the top, or delete this row", t.layout.HeaderLine)}
		}
	}
	return nil
}

// countEnclosedRows returns the number of data rows that the lines of a record with line breaks would be without quotes.
func (t *tableReader) countEnclosedRows(cells []string) (rowCount int) {
	for line := range strings.Lines(strings.Join(cells, string(t.layout.Separator))) {
		if t.resemblesDataRow([]byte(line), t.layout.Separator) {
			rowCount++
		}
	}
	return rowCount
}

// isQuantityBare reports whether the quantity of the record that was just read is followed by a comma and
// another cell, with no quote or space between them.
func (t *tableReader) isQuantityBare(cells []string) bool {
	if t.layout.Separator != ',' || t.quantityColumn < 0 || t.cellIndexes[t.quantityColumn]+1 >= len(cells) {
		return false
	}
	index := t.cellIndexes[t.quantityColumn]
	_, start := t.csv.FieldPos(index)
	_, nextStart := t.csv.FieldPos(index + 1)
	return nextStart == start+len(cells[index])+1
}

// checkSplitQuantity refuses a row that is also complete if its quantity includes the following cells, or the number
// that starts the last of them.
func (t *tableReader) checkSplitQuantity() error {
	if !t.current.isQuantityBare || getLeadingNumber(t.current.cells[t.cellIndexes[t.quantityColumn]+1]) == "" {
		return nil
	}
	// A search for the decimal separator reuses the memory of the current cells.
	cells, first := slices.Clone(t.current.cells), t.cellIndexes[t.quantityColumn]
	var err error
	for last := first + 1; last < min(len(cells), first+maxQuantityCellCount) && getLeadingNumber(cells[last]) != ""; last++ {
		if !t.isCompleteWithout(last - first) {
			continue
		}
		joined := strings.Join(cells[first:last], ",") + "," + getLeadingNumber(cells[last])
		_, isGrouped := splitDecimal(joined, '.')
		if _, isDecimal := splitDecimal(joined, ','); isGrouped || (isDecimal && (t.isFractionInMemo(cells, last) || t.mayUseDecimalComma())) {
			err = t.newSplitError(cells[first], joined)
		}
	}
	return err
}

// checkSplitFraction refuses a quantity such as 4.750 whose last digits are too many for decimalPlaces, if the next
// cell could hold its true decimal places.
func (t *tableReader) checkSplitFraction(decimalPlaces int) error {
	text := t.getCell(t.quantityColumn)
	if !t.current.isQuantityBare || decimalPlaces >= 3 || !t.isCompleteWithout(1) || !groupedPattern.MatchString(strings.ReplaceAll(text, ".", "_")) {
		return nil
	}
	if next := t.current.getCell(t.cellIndexes[t.quantityColumn] + 1); len(getLeadingNumber(next)) == 2 || next == "-" || next == "--" {
		return t.newSplitError(text, text+","+next)
	}
	return nil
}

func (t *tableReader) newSplitError(cell, joined string) error {
	return fmt.Errorf("%s %.80q and what follows it may be the one number %.80q, split at an unquoted comma; "+
		"enclose the %[1]s in quotes, or write it with a decimal point and no comma", t.columns[t.quantityColumn].name, cell, joined)
}

// getLeadingNumber returns the digits and points that start cell, up to the last digit. Digits that only start a date
// or an identifier, such as 2027-001, are no number.
func getLeadingNumber(cell string) string {
	suffix := strings.TrimLeft(cell, "0123456789.")
	number := strings.TrimRight(strings.TrimSuffix(cell, suffix), ".")
	if end := strings.IndexFunc(suffix, unicode.IsSpace); end >= 0 {
		suffix = suffix[:end]
	}
	if isDigits(number) && strings.ContainsAny(suffix, "0123456789") {
		return ""
	}
	return number
}

// isCompleteWithout reports whether the current row has its required cells if cellCount cells after the quantity are removed.
func (t *tableReader) isCompleteWithout(cellCount int) bool {
	for index, column := range t.columns {
		if cellIndex := t.cellIndexes[index]; !column.isOptional && cellIndex > t.cellIndexes[t.quantityColumn] && t.current.getCell(cellIndex+cellCount) == "" {
			return false
		}
	}
	return true
}

// isFractionInMemo reports whether cells[index] is in a column of free text, but resembles the decimal places of the
// cell before it more than a text.
func (t *tableReader) isFractionInMemo(cells []string, index int) bool {
	if index >= len(t.header) {
		return false
	}
	if words := splitWords(t.header[index]); !strings.Contains(words, "memo") && !memoNamePattern.MatchString(words) {
		return false
	}
	return fractionPattern.MatchString(cells[index-1] + "," + cells[index])
}

func (t *tableReader) mayUseDecimalComma() bool {
	if t.layout.DecimalSeparator == 0 {
		t.findDecimalSeparator()
	}
	return t.layout.DecimalSeparator != '.'
}

func hasLineBreak(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool { return strings.IndexByte(cell, '\n') >= 0 })
}
