package tablefile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// This file refuses valid CSV whose rows or cells are probably not those that its author sees.

// cellSeparators are those that need no sep= line.
const cellSeparators = ",;\t"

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

// checkHeaderPadding refuses a file that a spreadsheet has split at another list separator and saved. That pads the first
// or the last cell of each line, which leaves the column's name recognizable but changes its cells.
func (t *tableReader) checkHeaderPadding() error {
	for index, column := range t.columns {
		if cellIndex := t.cellIndexes[index]; cellIndex >= 0 {
			if name := t.header[cellIndex]; name != column.declaredName && strings.Trim(name, cellSeparators+"|") != name {
				return &LineError{t.layout.HeaderLine, fmt.Errorf("column %.80q starts or ends with a list separator, so the file was probably saved "+
					"with another one than its own, %q, which changes the cells of that column; use the original file. "+
					"If release 0.5.0 has paid this file, remove the separator from the header only, because a restored reference can pay again", name, t.layout.Separator)}
			}
		}
	}
	return nil
}

// checkTitleRows refuses a data row in text, which precedes the header.
func (t *tableReader) checkTitleRows(text []byte) error {
	lineNumber := 0
	for line := range bytes.Lines(bytes.TrimPrefix(text, byteOrderMark)) {
		lineNumber++
		if t.isCommentLine(line) {
			continue
		}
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

func hasLineBreak(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool { return strings.IndexByte(cell, '\n') >= 0 })
}
