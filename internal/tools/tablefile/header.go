package tablefile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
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
	missingColumns []string
	ignoredColumns []string
	repeatedColumn string
}

// findHeader returns the first row of text that names every required column, under any separator.
func findHeader(text []byte, columns []column) (header, error) {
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
			candidate := matchHeader(cells, columns)
			candidate.offset, candidate.line, candidate.separator = offset, lineNumber, separator
			switch {
			case len(bytes.TrimSpace(line)) == 0: // The CSV reader skipped to a later line.
			case len(candidate.missingColumns) == 0 && candidate.repeatedColumn != "":
				return header{}, &LineError{lineNumber, fmt.Errorf("the header has column %s twice; remove one", candidate.repeatedColumn)}
			case len(candidate.missingColumns) == 0:
				return candidate, nil
			case candidate.matchCount > closest.matchCount:
				closest = candidate
			}
		}
		offset += len(line)
	}
	if closest.matchCount > 0 {
		return header{}, &LineError{closest.line, fmt.Errorf("the header has no column %s", strings.Join(closest.missingColumns, ", "))}
	}
	return header{}, &LineError{1, fmt.Errorf("no header in the first %d lines; expected the columns %s, separated by commas, semicolons or tabs",
		maxTitleLineCount, strings.Join(matchHeader(nil, columns).missingColumns, ", "))}
}

// parseSeparatorLine parses Excel's "sep=;" declaration.
func parseSeparatorLine(line []byte) (rune, bool) {
	declared, found := strings.CutPrefix(strings.ToLower(strings.Trim(string(line), "\"\r\n")), "sep=")
	separator, size := utf8.DecodeRuneInString(declared)
	return separator, found && size > 0
}

func matchHeader(cells []string, columns []column) header {
	matched := header{cellIndexes: slices.Repeat([]int{-1}, len(columns))}
	for cellIndex, cell := range cells {
		name := normalizeColumnName(cell)
		index := slices.IndexFunc(columns, func(c column) bool { return normalizeColumnName(c.name) == name })
		switch {
		case index < 0 && name != "":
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
		if !column.isOptional && matched.cellIndexes[index] < 0 {
			matched.missingColumns = append(matched.missingColumns, column.name)
		}
	}
	return matched
}

// normalizeColumnName maps "Debit Account", "debit_account" and "DebitAccount" to one name.
func normalizeColumnName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}
