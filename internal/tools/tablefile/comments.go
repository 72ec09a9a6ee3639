package tablefile

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
)

// linePreviewSize bounds the start of a line that is examined before the line is parsed as CSV.
const linePreviewSize = 512

// blockOpeners start a comment whose further lines have no prefix, and so would be paid.
var blockOpeners = []string{"/*", "<!--", "<#", "(*", "{-", "#|", "'''"}

func opensBlockComment(text string) bool {
	return slices.ContainsFunc(blockOpeners, func(opener string) bool { return strings.HasPrefix(strings.TrimLeft(text, " "), opener) })
}

func isAlphanumeric(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsDigit(character)
}

func isUnprintable(character rune) bool { return !unicode.IsPrint(character) }

// findMarker returns the start of text that could be a comment prefix: all that precedes the first letter or digit,
// and then the word REM with the character that ends it.
func findMarker(text string) string {
	end := strings.IndexFunc(text, isAlphanumeric)
	if end < 0 {
		return text
	}
	if wordEnd := end + len("REM"); wordEnd <= len(text) && strings.EqualFold(text[end:wordEnd], "REM") {
		if next, size := utf8.DecodeRuneInString(text[wordEnd:]); !isAlphanumeric(next) {
			return text[:wordEnd+size]
		}
	}
	return text[:end]
}

// hasCommentPrefix reports whether text starts with a declared prefix. One that ends in a letter or digit must be a
// whole word, so that REM does not match REMIT-1 or REM-1.
func (t *tableReader) hasCommentPrefix(text string) bool {
	return slices.ContainsFunc(t.declared.CommentPrefixes, func(prefix string) bool {
		rest, hasPrefix := strings.CutPrefix(strings.TrimLeft(text, " "), prefix)
		last, _ := utf8.DecodeLastRuneInString(prefix)
		next, size := utf8.DecodeRuneInString(rest)
		return hasPrefix && !opensBlockComment(text) && (!isAlphanumeric(last) || size == 0 || unicode.IsSpace(next))
	})
}

// isErrorValue reports whether the first cell of a row is an error value. In a column that is not read, ## is none.
func (t *tableReader) isErrorValue(firstCell string) bool {
	return lookalike.IsErrorValue(firstCell) && (strings.Trim(firstCell, "#") != "" || slices.Contains(t.cellIndexes, t.firstCellIndex))
}

// isCommentLine reports whether line is a declared comment. A data row that starts with an error value, such as #REF!, is none.
func (t *tableReader) isCommentLine(line []byte) bool {
	if len(t.declared.CommentPrefixes) == 0 || !t.hasCommentPrefix(string(line)) {
		return false
	}
	firstCell, _, _ := strings.Cut(string(line), string(t.layout.Separator))
	return !t.isErrorValue(firstCell) || !t.resemblesDataRow(line, t.layout.Separator)
}

// isCommentRow reports whether a spreadsheet has saved a declared comment as a row, in quotes or after empty columns.
func (t *tableReader) isCommentRow(row *record) bool {
	cell := row.getCell(t.firstCellIndex)
	return t.header != nil && t.hasCommentPrefix(cell) && !t.isErrorValue(cell)
}

// skipLines consumes the empty lines and the comments before the next record, and returns the start of its first line.
// A comment need not be valid CSV.
func (t *tableReader) skipLines() ([]byte, error) {
	for {
		t.source.rowSize = 0
		preview, _ := t.lines.Peek(linePreviewSize) // rowLimiter repeats an error at the next read.
		line, _, hasLineEnd := bytes.Cut(preview, []byte("\n"))
		switch line = bytes.TrimSuffix(line, []byte("\r")); {
		case len(line) == 0 && hasLineEnd:
			t.emptyLineCount++
		case t.header != nil && t.isCommentLine(line):
			t.layout.CommentCount++
		default:
			return line, nil
		}
		if _, err := t.lines.ReadBytes('\n'); err != nil {
			return nil, err
		}
		t.skippedLineCount++
	}
}

// checkCommentMarker refuses a valid row that may have been commented out: a marker before free text still parses.
func (t *tableReader) checkCommentMarker() error {
	cell := t.current.getCell(t.firstCellIndex)
	marker := findMarker(cell)
	if marker == "" || slices.Contains(t.declared.LiteralMarkers, marker) {
		return nil
	}
	column := slices.Index(t.cellIndexes, t.firstCellIndex)
	isTextMarker := marker == "'" || marker == `="` || (marker[0] == '\'' && lookalike.CheckDamage(cell[1:]) != nil)
	if isTextMarker || (column >= 0 && t.columns[column].kind != textKind) || (column == groupColumn && slices.Contains(t.declared.EmptyGroups, cell)) {
		return nil
	}
	return fmt.Errorf("the row starts with %.80q, so it may be commented out. If %.80q is data to pay, pass %s", marker, cell, t.formatLiteralDeclaration(marker))
}

func (t *tableReader) formatLiteralDeclaration(marker string) string {
	return formatListDeclaration(LiteralMarkerFlag, "literal_markers", t.declared.LiteralMarkers, marker)
}

// addCommentAdvice extends the refusal of the current row if that may be a comment.
func (t *tableReader) addCommentAdvice(err error) error {
	cell := t.current.getCell(t.firstCellIndex)
	marker := t.current.unparsedMarker + findMarker(cell)
	if opensBlockComment(marker) {
		return fmt.Errorf("%w. A block comment cannot be skipped; delete its lines, or start each with a comment prefix", err)
	}
	// A sign or a currency symbol is part of a quantity; skipping such rows would drop payments.
	isSignedQuantity := t.isDeclarable && t.firstCellIndex == t.cellIndexes[t.quantityColumn] && marker != "#" && utf8.RuneCountInString(marker) == 1
	if !t.isDeclarable || len(marker) > linePreviewSize || isSignedQuantity || strings.Trim(marker, `'"=`) == "" ||
		t.isErrorValue(cell) || slices.Contains(t.declared.LiteralMarkers, marker) || slices.Contains(t.declared.EmptyGroups, cell) {
		return err
	}
	return fmt.Errorf("%w. To skip every line that starts with %.80q, pass %s", err, marker,
		formatListDeclaration(CommentPrefixFlag, "comment_prefixes", t.declared.CommentPrefixes, marker))
}
