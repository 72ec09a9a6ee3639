package tablefile

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
)

// ReadFile opens path and passes it to read. Each line of an error starts with the path.
func ReadFile[T any](path string, options Options, read func(io.Reader, Options) (T, error)) (value T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return value, err
	}
	defer file.Close()
	value, err = read(file, options)
	return value, AddPath(path, err)
}

// AddPath prefixes each of the joined errors in err with the file's path.
func AddPath(path string, err error) error {
	if err == nil {
		return nil
	}
	joined, isJoined := err.(interface{ Unwrap() []error })
	if !isJoined {
		return fmt.Errorf("%s: %w", path, err)
	}
	var errs []error
	for _, cause := range joined.Unwrap() {
		errs = append(errs, AddPath(path, cause))
	}
	return errors.Join(errs...)
}

// ScanRows reads a file that the tools write themselves. It passes the cells of the named columns to
// handleRow, in that order; any of them may be empty, and the file may have no data row.
func ScanRows(input io.Reader, columnNames []string, handleRow func(cells []string) error) error {
	columns := make([]column, len(columnNames))
	for index, name := range columnNames {
		columns[index] = column{name: name, mayBeEmpty: true}
	}
	cells := make([]string, len(columns))
	_, err := readTable(input, columns, Options{}, func(table *tableReader) error {
		for index := range cells {
			cells[index] = table.getCell(index)
		}
		return handleRow(cells)
	})
	if errors.Is(err, errNoDataRow) {
		return nil
	}
	return err
}

const formulaStart = `[ "]*[=+\-@]`

var (
	formulaPattern = regexp.MustCompile(`^` + formulaStart)
	// innerFormulaPattern matches a formula in the cells that another list separator makes of a cell.
	innerFormulaPattern = regexp.MustCompile(`([;\t\r\n])(` + formulaStart + `)`)
	// innerMarkPattern matches the mark that WriteRow adds to a match of innerFormulaPattern.
	innerMarkPattern = regexp.MustCompile(`([;\t\r\n])\x{b4}(` + formulaStart + `)`)
)

// ListUnmarkedTexts returns the texts other than cell that WriteRow can have written as cell: without its leading
// apostrophe, and then also without all its inner marks.
func ListUnmarkedTexts(cell string) []string {
	var texts []string
	if text, isMarked := strings.CutPrefix(cell, "'"); isMarked && needsLeadingMark(text) {
		cell, texts = text, append(texts, text)
	}
	if text := innerMarkPattern.ReplaceAllString(cell, "${1}${2}"); text != cell {
		texts = append(texts, text)
	}
	return texts
}

// hasSeparator is far cheaper than innerFormulaPattern, which matches only if it holds.
func hasSeparator(cell string) bool {
	for index := range len(cell) {
		if cell[index] == ';' || cell[index] <= '\r' {
			return true
		}
	}
	return false
}

func needsLeadingMark(cell string) bool {
	return cell != "" && (cell[0] == '\t' || cell[0] == '\r' || (strings.IndexByte(` "=+-@`, cell[0]) >= 0 && formulaPattern.MatchString(cell)))
}

// Writer writes CSV in which no cell can run as a spreadsheet formula.
type Writer struct {
	csv   *csv.Writer
	cells []string
	// numberIndex is the index of the column of SetNumberColumn, or -1.
	numberIndex int
}

// NewWriter writes the header row to output.
func NewWriter(output io.Writer, columnNames ...string) *Writer {
	writer := &Writer{csv: csv.NewWriter(bufio.NewWriterSize(output, 256<<10)), numberIndex: -1}
	writer.WriteRow(columnNames...)
	return writer
}

// SetNumberColumn declares that the caller computes the cells at index, so that a minus sign in them gets no mark.
func (w *Writer) SetNumberColumn(index int) { w.numberIndex = index }

// WriteRow writes one row. Flush reports errors. A formula gets a mark that lookalike.Fold ignores, so that a reference
// copied from the output cannot pay again: an apostrophe at the start of a cell, and an acute accent inside it.
func (w *Writer) WriteRow(cells ...string) {
	w.cells = append(w.cells[:0], cells...)
	for index, cell := range cells {
		if hasSeparator(cell) {
			w.cells[index] = innerFormulaPattern.ReplaceAllString(cell, "${1}\u00b4${2}")
		}
		if index != w.numberIndex && needsLeadingMark(cell) {
			w.cells[index] = "'" + w.cells[index]
		}
	}
	_ = w.csv.Write(w.cells)
}

// Flush writes buffered rows and returns the first write error.
func (w *Writer) Flush() error {
	w.csv.Flush()
	return w.csv.Error()
}

// WriteFile creates path with the header and the rows that writeRows writes.
func WriteFile(path string, columnNames []string, writeRows func(*Writer)) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := NewWriter(file, columnNames...)
	writeRows(writer)
	return errors.Join(writer.Flush(), file.Close())
}
