// Package tablefile reads payment, account and validator files as spreadsheets save them, and writes
// CSV that is safe to open in a spreadsheet. A file is read exactly or refused with its line and cause.
package tablefile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxHeaderOffset bounds the bytes of title rows and header.
	maxHeaderOffset = 64 << 10
	// maxRowSize bounds one row, so that an unclosed quote cannot load the rest of the file.
	maxRowSize = 1 << 20
	// maxReportedErrors is the number of invalid rows after which reading stops.
	maxReportedErrors = 20
)

var (
	errRowTooLong = fmt.Errorf("the row is longer than %d bytes; check for an unclosed quote", maxRowSize)
	errTotalsRow  = errors.New("this looks like a totals row; delete it")
	errNULByte    = errors.New("the row has a NUL byte; the file is probably an incomplete copy, so export or copy it again")
	errNoDataRow  = errors.New("the header is followed by no data row")
)

// LineError is a refusal of one line of a file.
type LineError struct {
	// Line is the 1-based line number in the file.
	Line  int
	Cause error
}

// Error implements error.
func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }

// Unwrap returns the cause.
func (e *LineError) Unwrap() error { return e.Cause }

// Options controls how a file is read.
type Options struct {
	// DecimalSeparator is '.' or ','. Zero derives it from the numbers in the file.
	DecimalSeparator byte
	// Assets are the declared assets. Any other has DefaultDecimals decimal places.
	Assets []types.Asset
	// IsAssetListPartial lets a payment in another asset have the decimal places that its amount needs. Such
	// rows are only for display.
	IsAssetListPartial bool
	// Declared is the layout of a payment file. The caller converts its decimal separator to DecimalSeparator.
	Declared client.FileLayout
	// Expected is checked by ReadPayments.
	Expected ControlTotals
	// FindFirm resolves a firm's name or BIC. Without it, a cell that names a firm is refused.
	FindFirm func(text string) (*client.Firm, error)
	// DefersNameErrors sets TransferRow.NameErr of a payment, instead of refusing the file.
	DefersNameErrors bool
	// DefersDamageErrors makes ReadPayments and ReadTrades set TransferRow.DamageErr, instead of refusing the file.
	DefersDamageErrors bool
	// Deadline and CanWait apply to the rows whose deadline or wait is empty.
	Deadline types.Time
	CanWait  bool
	// isDeclarable is set for a payment file, whose refusals name the declaration that would end them.
	isDeclarable bool
}

// Layout reports how a file was read.
type Layout struct {
	Separator  rune
	HeaderLine int
	// DecimalSeparator is zero if no number in the file has one.
	DecimalSeparator byte
	// IgnoredColumns are those that are not read, although Options.Declared does not list them.
	IgnoredColumns []string
	CommentCount   int
}

// columnKind is the type of a column's cells.
type columnKind int

const (
	textKind columnKind = iota
	numberKind
	assetKind
	// switchKind is yes or no.
	switchKind
	// quantityKind marks the column whose values determine the file's decimal separator.
	quantityKind
)

// column describes one column of a file format.
type column struct {
	name string
	// declaredName replaces name in the header, unless it is empty.
	declaredName string
	kind         columnKind
	isOptional   bool
	// mayBeEmpty marks a required column whose cells may be empty.
	mayBeEmpty bool
	// isUnused marks an optional column of a related format. No header matches it.
	isUnused bool
}

func (c column) getHeaderName() string { return cmp.Or(c.declaredName, c.name) }

// isRequiredInHeader holds for a declared optional column too: without its group column, a file would lose its atomicity.
func (c column) isRequiredInHeader() bool { return !c.isOptional || c.declaredName != "" }

// record is one non-empty row with trimmed cells.
type record struct {
	line  int
	cells []string
	err   error
	// isQuantityBare marks a quantity that an unquoted comma may have split.
	isQuantityBare bool
	lacksLineEnd   bool
	// emptyLineCount is the number of empty rows between the previous record and this one.
	emptyLineCount int
	// unparsedMarker is the result of findMarker for a line that is not valid CSV.
	unparsedMarker string
}

// tableReader iterates over the data rows of a file.
type tableReader struct {
	layout       Layout
	columns      []column
	declared     client.FileLayout
	isDeclarable bool
	assets       assetTable
	// cellIndexes maps each column to its position in a row, or -1.
	cellIndexes    []int
	header         []string
	quantityColumn int
	// firstCellIndex is the position of the first column that has a name or is declared.
	firstCellIndex int
	source         *rowLimiter
	// lines is the buffer of csv, which adopts a bufio.Reader and reads whole lines. So lines can be skipped between records.
	lines *bufio.Reader
	csv   *csv.Reader
	// lineStart is a copy of up to linePreviewSize bytes of the first line of the last record.
	lineStart []byte
	// skippedLineCount is the number of lines that csv has not seen.
	skippedLineCount int
	// emptyLineCount is the number of empty rows, each with a line end, since the last record.
	emptyLineCount int
	// decimalLine is the line that determined layout.DecimalSeparator, or 0 if Options did.
	decimalLine int
	// isSeparatorUndecidable is set once a search for the decimal separator has reached the end of the file.
	isSeparatorUndecidable bool
	// usesDefaultSeparator is set once a quantity was read with a decimal point that no quantity had determined.
	usesDefaultSeparator bool
	// showsGrouping is set once a quantity has used a point or a comma for digit grouping beyond doubt.
	showsGrouping bool
	// lookahead holds rows that were read to determine the number format.
	lookahead []record
	isAtEnd   bool
	current   record
	// rowError is the first cell error of the current row.
	rowError error
	// precisions has one element for each column.
	precisions []columnPrecision
}

// readTable finds the header, and calls readRows.
func readTable(input io.Reader, columns []column, options Options, handleRow func(*tableReader) error) (Layout, error) {
	table, err := newTableReader(input, columns, options)
	if err != nil {
		return Layout{}, err
	}
	err = table.readRows(handleRow)
	return table.layout, err
}

// readRows calls handleRow for each data row and joins the errors of up to maxReportedErrors rows.
func (t *tableReader) readRows(handleRow func(*tableReader) error) error {
	var errs []error
	rowCount := 0
	for t.readNextRow() {
		rowCount++
		err := t.checkRow()
		if err == nil {
			err = handleRow(t)
		}
		if err == nil {
			continue
		}
		errs = append(errs, &LineError{t.current.line, t.addCommentAdvice(err)})
		if len(errs) == maxReportedErrors {
			errs = append(errs, fmt.Errorf("stopped after %d invalid rows", maxReportedErrors))
			break
		}
	}
	if rowCount == 0 {
		return &LineError{t.layout.HeaderLine, errNoDataRow}
	}
	if t.usesDefaultSeparator {
		t.layout.DecimalSeparator = '.'
	}
	return cmp.Or(errors.Join(errs...), t.checkRounding())
}

func newTableReader(input io.Reader, columns []column, options Options) (*tableReader, error) {
	buffered := bufio.NewReaderSize(lineEndNormalizer{bufio.NewReader(input)}, maxHeaderOffset)
	start, err := buffered.Peek(maxHeaderOffset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	source := &rowLimiter{input: buffered}
	start = bytes.Clone(start)
	header, err := findHeader(start, columns, options)
	if err != nil {
		return nil, err
	}
	if _, err := buffered.Discard(header.offset); err != nil {
		return nil, err
	}
	table := &tableReader{
		layout: Layout{
			Separator: header.separator, HeaderLine: header.line,
			DecimalSeparator: options.DecimalSeparator, IgnoredColumns: header.ignoredColumns,
		},
		columns:          columns,
		cellIndexes:      header.cellIndexes,
		quantityColumn:   slices.IndexFunc(columns, func(c column) bool { return c.kind == quantityKind }),
		source:           source,
		lines:            bufio.NewReader(source),
		skippedLineCount: header.line - 1,
		precisions:       make([]columnPrecision, len(columns)),
		declared:         options.Declared,
		isDeclarable:     options.isDeclarable,
		assets:           newAssetTable(options.Assets),
	}
	table.csv = newCSVReader(table.lines, header.separator)
	if err := table.checkTitleRows(start[:header.offset]); err != nil {
		return nil, err
	}
	table.csv.ReuseRecord = true
	headerRecord, _ := table.readRecord()
	table.header = slices.Clone(headerRecord.cells)
	if headerRecord.err != nil {
		return nil, &LineError{headerRecord.line, headerRecord.err}
	}
	if err := table.checkHeaderPadding(); err != nil {
		return nil, err
	}
	for table.header[table.firstCellIndex] == "" && !containsColumnName(options.Declared.IgnoredColumns, getColumnName(table.header, table.firstCellIndex)) {
		table.firstCellIndex++
	}
	return table, nil
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = separator != '\t' // With tabs it would drop empty cells.
	return reader
}

// readNextRow moves to the next data row.
func (t *tableReader) readNextRow() (found bool) {
	t.rowError = nil
	if len(t.lookahead) > 0 {
		t.current, t.lookahead = t.lookahead[0], t.lookahead[1:]
		return true
	}
	t.current, found = t.readRecord()
	return found
}

// readRecord returns the next non-empty row. Its cells are valid until the next call.
func (t *tableReader) readRecord() (record, bool) {
	for !t.isAtEnd {
		lineStart, err := t.skipLines()
		t.lineStart = append(t.lineStart[:0], lineStart...)
		marker := ""
		if first, _ := utf8.DecodeRune(lineStart); first != '"' && (!isAlphanumeric(first) || first == 'R' || first == 'r') {
			marker, _, _ = strings.Cut(findMarker(strings.TrimSpace(string(lineStart))), `"`)
		}
		var cells []string
		if err == nil {
			cells, err = t.csv.Read()
		}
		if err != nil {
			t.isAtEnd = true
			return t.describeReadError(err, marker), !errors.Is(err, io.EOF)
		}
		switch row, isEmpty := t.newRecord(cells); {
		case isEmpty && row.lacksLineEnd: // It may be the start of a data row.
		case isEmpty:
			t.emptyLineCount++
		case t.isCommentRow(&row) && !errors.Is(row.err, errEnclosedRow):
			t.layout.CommentCount++
		default:
			row.emptyLineCount, t.emptyLineCount = t.emptyLineCount, 0
			return row, true
		}
	}
	return record{}, false
}

// newRecord checks and trims the cells that were just read.
func (t *tableReader) newRecord(cells []string) (row record, isEmpty bool) {
	line, _ := t.csv.FieldPos(0)
	row = record{line: line + t.skippedLineCount, cells: cells, isQuantityBare: t.isQuantityBare(cells)}
	row.lacksLineEnd = t.lines.Buffered() == 0 && t.source.lastByte != '\n'
	// The header has no data row of its own.
	if hasLineBreak(cells) && t.countEnclosedRows(cells) > min(len(t.header), 1) {
		row.err = errEnclosedRow
	} else if len(cells) < len(t.header) && row.lacksLineEnd {
		row.err = fmt.Errorf("the file may be truncated: it ends after %d of the header's %d cells, without a line end; "+
			"export or copy it again, or add a line end if this row is complete", len(cells), len(t.header))
	}
	isEmpty = true
	for index, cell := range cells {
		if !utf8.ValidString(cell) {
			row.err = errNotUTF8
		} else if strings.IndexByte(cell, 0) >= 0 {
			row.err = errNULByte
		}
		cells[index] = trimCell(cell)
		isEmpty = isEmpty && cells[index] == ""
	}
	return row, isEmpty
}

// trimCell removes the spaces around cell, except a no-break space that is the second half of a misdecoded letter.
func trimCell(cell string) string {
	const noBreakSpace = "\u00a0"
	trimmed := strings.TrimSpace(cell)
	if len(trimmed) < len(cell) && strings.Contains(cell, trimmed+noBreakSpace) && lookalike.IsMisdecoded(trimmed+noBreakSpace) {
		return trimmed + noBreakSpace
	}
	return trimmed
}

func (t *tableReader) describeReadError(err error, marker string) record {
	if syntaxError, ok := errors.AsType[*csv.ParseError](err); ok {
		return record{
			line:           syntaxError.StartLine + t.skippedLineCount,
			unparsedMarker: strings.Trim(marker, string(t.layout.Separator)),
			err:            fmt.Errorf("%w; enclose the whole cell in quotes and double each quote inside it", syntaxError.Err),
		}
	}
	return record{line: max(t.current.line, t.layout.HeaderLine) + 1, err: err}
}

// checkRow refuses a row that is not a data row of the header's shape.
func (t *tableReader) checkRow() error {
	row := t.current
	if row.err != nil {
		return row.err
	}
	if len(row.cells) > len(t.header) && (strings.Join(row.cells[len(t.header):], "") != "" || t.mayHaveSplitQuantity()) {
		return fmt.Errorf("the row has %d cells but the header has %d; enclose a cell that contains %q in quotes",
			len(row.cells), len(t.header), t.layout.Separator)
	}
	if t.declared.HasFixedCellCount && len(row.cells) != len(t.header) {
		return fmt.Errorf("the row has %d cells, but the layout declares that every row has the header's %d", len(row.cells), len(t.header))
	}
	if slices.Equal(row.cells, t.header) {
		return errors.New("the header is repeated; delete this row")
	}
	for index, column := range t.columns {
		if column.isOptional || column.mayBeEmpty || t.getCell(index) != "" {
			continue
		}
		if t.isTotalsRow() {
			return errTotalsRow
		}
		return fmt.Errorf("%s is empty; fill it in, or delete the row if it is a note", column.name)
	}
	return nil
}

// mayHaveSplitQuantity reports whether an unquoted comma inside the quantity could explain a surplus cell.
func (t *tableReader) mayHaveSplitQuantity() bool {
	if t.quantityColumn < 0 {
		return false
	}
	return t.layout.Separator == ',' && getLeadingNumber(t.current.cells[t.cellIndexes[t.quantityColumn]+1]) != ""
}

// isTotalsRow reports whether an incomplete row is labeled as a total or has a quantity but an empty first and second column.
func (t *tableReader) isTotalsRow() bool {
	text := strings.ToLower(strings.Join(t.current.cells, " "))
	return strings.Contains(text, "total") || (t.getCell(0) == "" && t.getCell(1) == "" && strings.ContainsAny(t.getCell(t.quantityColumn), "0123456789"))
}

func (t *tableReader) getCell(column int) string {
	return t.current.getCell(t.cellIndexes[column])
}

func (r record) getCell(index int) string {
	if index < 0 || index >= len(r.cells) {
		return ""
	}
	return r.cells[index]
}

// recordCellError keeps the first cell error of the current row.
func (t *tableReader) recordCellError(column int, err error) {
	if err != nil && t.rowError == nil {
		t.rowError = fmt.Errorf("%s %.80q: %w", t.columns[column].name, t.getCell(column), err)
	}
}

// rowLimiter fails once more than maxRowSize bytes were read since rowSize was reset.
type rowLimiter struct {
	input   io.Reader
	rowSize int
	// lastByte is the last byte that was read.
	lastByte byte
	// err is the first error, which every later read repeats.
	err error
}

func (l *rowLimiter) Read(buffer []byte) (count int, _ error) {
	if l.err == nil && l.rowSize > maxRowSize {
		l.err = errRowTooLong
	}
	if l.err == nil {
		count, l.err = l.input.Read(buffer)
	}
	if l.rowSize += count; count > 0 {
		l.lastByte = buffer[count-1]
	}
	return count, l.err
}

// lineEndNormalizer replaces each CR that no LF follows with LF.
type lineEndNormalizer struct{ input *bufio.Reader }

func (n lineEndNormalizer) Read(buffer []byte) (int, error) {
	count, err := n.input.Read(buffer)
	for index, character := range buffer[:count] {
		if character != '\r' {
			continue
		}
		following := buffer[index+1 : count]
		if len(following) == 0 && err == nil {
			following, err = n.input.Peek(1)
		}
		if len(following) == 0 || following[0] != '\n' {
			buffer[index] = '\n'
		}
	}
	return count, err
}
