package tablefile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// maxTitleLineCount bounds the lines that may precede the header.
const maxTitleLineCount = 100

var (
	byteOrderMark = []byte("\ufeff")
	errNotUTF8    = errors.New(`the text is not UTF-8; save the file as "CSV UTF-8"`)
)

// header is a row that was matched against a file format's columns.
type header struct {
	offset, line   int
	separator      rune
	cellIndexes    []int
	matchCount     int
	missingColumns []column
	ignoredColumns []string
	repeatedColumn string
}

// findHeader returns the first row of text that names every required column, under any separator.
func findHeader(text []byte, columns []column, options Options) (header, error) {
	offset := len(text) - len(bytes.TrimPrefix(text, byteOrderMark))
	separators := []rune(cellSeparators)
	var closest header
	lineNumber := 0
	for line := range bytes.Lines(text[offset:]) {
		if lineNumber++; lineNumber > maxTitleLineCount {
			break
		}
		if !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return header{}, &LineError{lineNumber, errNotUTF8}
		}
		if declared, ok := parseSeparatorLine(line); ok {
			separators = append([]rune{declared}, separators...)
		}
		for _, separator := range separators {
			cells, _ := newCSVReader(bytes.NewReader(text[offset:]), separator).Read()
			candidate := matchHeader(cells, columns, options.Declared.IgnoredColumns)
			candidate.offset, candidate.line, candidate.separator = offset, lineNumber, separator
			switch {
			case len(bytes.TrimSpace(line)) == 0: // The CSV reader skipped to a later line.
			case len(candidate.missingColumns) == 0 && candidate.repeatedColumn != "":
				return header{}, &LineError{lineNumber, newRepeatedColumnError(candidate.repeatedColumn, options)}
			case len(candidate.missingColumns) == 0:
				return candidate, nil
			case candidate.matchCount > closest.matchCount:
				closest = candidate
			}
		}
		offset += len(line)
	}
	if closest.matchCount > 0 {
		return header{}, &LineError{closest.line, newMissingColumnsError("the header has no column %s", closest.missingColumns, options)}
	}
	format := fmt.Sprintf("no header in the first %d lines; expected the columns %%s, separated by commas, semicolons or tabs", maxTitleLineCount)
	return header{}, &LineError{1, newMissingColumnsError(format, matchHeader(nil, columns, nil).missingColumns, options)}
}

func newRepeatedColumnError(name string, options Options) error {
	err := fmt.Errorf("the header has column %s twice; remove one", name)
	if !options.isDeclarable {
		return err
	}
	return fmt.Errorf("%w or, if they are spelled differently, give the exact name of the one to ignore in %s", err,
		formatListDeclaration(IgnoreColumnFlag, "ignored_columns", options.Declared.IgnoredColumns, "NAME"))
}

// newMissingColumnsError puts the names of columns into format.
func newMissingColumnsError(format string, columns []column, options Options) error {
	var names, headerNames []string
	for _, column := range columns {
		names, headerNames = append(names, column.name), append(headerNames, column.getHeaderName())
	}
	err := fmt.Errorf(format, strings.Join(headerNames, ", "))
	if !options.isDeclarable {
		return err
	}
	return fmt.Errorf("%w. If the export uses other names, pass %s", err, formatColumnDeclaration(names))
}

// parseSeparatorLine parses Excel's "sep=;" declaration.
func parseSeparatorLine(line []byte) (rune, bool) {
	declared, found := strings.CutPrefix(strings.ToLower(strings.Trim(string(line), "\"\r\n")), "sep=")
	separator, size := utf8.DecodeRuneInString(declared)
	return separator, found && size > 0
}

func matchHeader(cells []string, columns []column, ignoredColumns []string) header {
	matched := header{cellIndexes: slices.Repeat([]int{-1}, len(columns))}
	for cellIndex, cell := range cells {
		index := findColumn(columns, cell)
		// Only the exact name tells "Amount ($)" from the required "Amount".
		if index >= 0 && (slices.Contains(ignoredColumns, strings.TrimSpace(cell)) || (!columns[index].isRequiredInHeader() && containsColumnName(ignoredColumns, cell))) {
			index = -1
		}
		switch {
		case index < 0 && strings.TrimSpace(cell) != "" && !containsColumnName(ignoredColumns, cell):
			matched.ignoredColumns = append(matched.ignoredColumns, strings.TrimSpace(cell))
		case index < 0:
		case matched.cellIndexes[index] >= 0:
			matched.repeatedColumn = columns[index].name
		default:
			matched.cellIndexes[index] = cellIndex
			matched.matchCount++
		}
	}
	for index, column := range columns {
		if column.isRequiredInHeader() && matched.cellIndexes[index] < 0 {
			matched.missingColumns = append(matched.missingColumns, column)
		}
	}
	return matched
}

// findColumn returns the index of the column that a header calls name, or -1. A declared name has precedence.
func findColumn(columns []column, name string) int {
	if index := slices.IndexFunc(columns, func(c column) bool { return c.declaredName != "" && isSameColumnName(c.declaredName, name) }); index >= 0 {
		return index
	}
	return slices.IndexFunc(columns, func(c column) bool { return !c.isUnused && isSameColumnName(c.getHeaderName(), name) })
}

// getColumnName returns the name under which a layout declares a column of the header.
func getColumnName(header []string, cellIndex int) string {
	if header[cellIndex] == "" {
		return fmt.Sprintf("column %d", cellIndex+1)
	}
	return header[cellIndex]
}

func containsColumnName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return isSameColumnName(other, name) })
}

// isSameColumnName compares the letters and digits of two names, or their symbols if they have none.
func isSameColumnName(first, second string) bool {
	normalized := normalizeColumnName(first)
	return normalized == normalizeColumnName(second) && (normalized != "" || strings.TrimSpace(first) == strings.TrimSpace(second))
}

// normalizeColumnName maps "Debit Account", "debit_account" and "DebitAccount" to one name.
func normalizeColumnName(name string) string {
	return strings.Map(func(character rune) rune {
		if isAlphanumeric(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, norm.NFC.String(name))
}
