package tablefile

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// spreadsheetDigitCount is the number of significant digits that a spreadsheet keeps.
	spreadsheetDigitCount = 15
	// maxPatternLength is the length of the longest text that the patterns below are meant to match.
	maxPatternLength = 24
	monthPattern     = `(Jan|Feb|Mar|Mrz|Mär|Apr|May|Mai|Jun|Jul|Aug|Sep|Oct|Okt|Nov|Dec|Dez)`
	restoreAdvice    = "restore the original, or start the cell with an apostrophe if this is the original"
)

var (
	errorValuePattern = regexp.MustCompile(`^(#(#+|[^\d]+0?[!?]|N/?[AVDB]|Н/Д)|Err:\d{3}|NaN|nan|NULL|null|None|undefined|N/A)$`)
	datePattern       = regexp.MustCompile(`^(\d\d?/\d\d?/(\d\d|\d{4})|\d\d\.\d\d\.(\d\d|\d{4})|\d\d?(-|\. )` + monthPattern + `(-\d\d)?|` + monthPattern + `[- ]\d\d)( \d\d?:\d\d)?$`)

	errErrorValue = errors.New("is the error value of a formula or an export; " + restoreAdvice)
)

func isErrorValue(text string) bool {
	return text != "" && strings.IndexByte("#ENnu", text[0]) >= 0 && errorValuePattern.MatchString(text)
}

// checkReferenceDamage refuses what a spreadsheet leaves of a reference that cannot be derived from it any more.
// The ledger would take it for a new payment.
func checkReferenceDamage(reference string) error {
	mayBeConverted := len(reference) <= maxPatternLength && strings.ContainsAny(reference, "+-./, ") &&
		(isDigits(reference[:1]) || reference[0] == '+' || reference[0] == '-' || len(reference) <= len("Mär-27"))
	switch {
	case isErrorValue(reference):
		return errErrorValue
	case lookalike.HasExponent(reference):
		return lookalike.ErrExponent
	case mayBeConverted && datePattern.MatchString(reference):
		return errors.New("is a date as a spreadsheet writes it, probably in place of other text; " + restoreAdvice)
	case isMisdecoded(reference):
		return errors.New("was probably opened with the wrong encoding; " + restoreAdvice)
	}
	return nil
}

// isMisdecoded reports whether text has a replacement character, or is UTF-8 that was read as Windows-1252.
func isMisdecoded(text string) bool {
	if utf8.RuneCountInString(text) == len(text) {
		return false
	}
	original, err := charmap.Windows1252.NewEncoder().String(text)
	return strings.ContainsRune(text, utf8.RuneError) || (err == nil && utf8.ValidString(original))
}

func isLongNumber(reference string) bool {
	return len(reference) > spreadsheetDigitCount && reference[0] != '0' && isDigits(reference)
}

func mayBeRounded(reference string) bool {
	return isLongNumber(reference) && strings.Trim(reference[spreadsheetDigitCount:], "0") == ""
}

// referenceReader reads the references of one file.
type referenceReader struct {
	// roundedError is the refusal of the first reference that may be rounded. One long number that is not shows that none is.
	roundedError       error
	hasExactLongNumber bool
}

// parseReference returns the current row's reference in NFC. It keeps a leading apostrophe, unless only this reader
// needs it to take the reference as undamaged.
func (r *referenceReader) parseReference(table *tableReader) string {
	reference := norm.NFC.String(table.getCell(referenceColumn))
	if marked, isMarked := strings.CutPrefix(reference, "'"); isMarked && !lookalike.HasExponent(marked) &&
		(checkReferenceDamage(marked) != nil || mayBeRounded(marked)) {
		return marked
	}
	table.recordCellError(referenceColumn, checkReferenceDamage(reference))
	if !mayBeRounded(reference) {
		r.hasExactLongNumber = r.hasExactLongNumber || isLongNumber(reference)
	} else if r.roundedError == nil {
		r.roundedError = &LineError{table.current.line, fmt.Errorf("reference %q, like every long number in its column, has only zeros after "+
			"%d digits, so a spreadsheet has probably rounded it; %s", reference, spreadsheetDigitCount, restoreAdvice)}
	}
	return reference
}

// checkRounding must follow the last row.
func (r *referenceReader) checkRounding() error {
	if r.hasExactLongNumber {
		return nil
	}
	return r.roundedError
}

// CheckRepeatedReferences refuses a row that the ledger would take for a duplicate of another row of its firm.
func CheckRepeatedReferences(rows []TransferRow, getFirm func(types.AccountID) string) error {
	type identity struct{ firm, reference string }
	err := findRepeatedKeys(rows, func(row *TransferRow) identity { return identity{getFirm(row.Debit), row.Reference} }, func(row, first *TransferRow) error {
		return fmt.Errorf("reference %q is repeated from line %d; each transfer of %s needs its own reference", row.Reference, first.Line, getFirm(row.Debit))
	})
	if err != nil {
		return err
	}
	// The terms include the debit account, which decides the firm.
	return findRepeatedKeys(rows, func(row *TransferRow) types.ReferenceQuery {
		return types.ReferenceQuery{Reference: lookalike.Fold(row.Reference), Terms: row.GetTerms()}
	}, func(row, first *TransferRow) error {
		return fmt.Errorf("reference %+q is a lookalike of %+q on line %d, which has the same accounts and amount; "+
			"delete one row, or give it a clearly different reference", row.Reference, first.Reference, first.Line)
	})
}

func findRepeatedKeys[K comparable](rows []TransferRow, getKey func(*TransferRow) K, describeRepeat func(row, first *TransferRow) error) error {
	firstIndexes := make(map[K]int, len(rows))
	var errs []error
	for index := 0; index < len(rows) && len(errs) < maxReportedErrors; index++ {
		key := getKey(&rows[index])
		if first, isUsed := firstIndexes[key]; isUsed {
			errs = append(errs, &LineError{rows[index].Line, describeRepeat(&rows[index], &rows[first])})
		} else {
			firstIndexes[key] = index
		}
	}
	return errors.Join(errs...)
}
