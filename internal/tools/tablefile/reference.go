package tablefile

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// parseReference returns the current row's reference or trade id, and refuses a damaged one.
func (t *tableReader) parseReference(column int) string {
	cell := norm.NFC.String(t.getCell(column))
	if err := lookalike.CheckDamage(cell); !errors.Is(err, lookalike.ErrRounded) {
		t.recordCellError(column, err)
	}
	t.recordPrecision(column)
	return ParseReference(cell)
}

// parseDeferredReference is parseReference, which returns the refusal. A lookalike.ErrRounded is void if the column has an exact long number.
func (t *tableReader) parseDeferredReference(column int) (reference string, damageErr error) {
	cell := norm.NFC.String(t.getCell(column))
	isLong, mayBeRounded := lookalike.CheckPrecision(t.getCell(column))
	if err := lookalike.CheckDamage(cell); err != nil && !errors.Is(err, lookalike.ErrRounded) {
		damageErr = fmt.Errorf("%s %.80q: %w", t.columns[column].name, cell, err)
	} else if mayBeRounded {
		damageErr = t.describeRounding(column)
	}
	t.precisions[column].hasExactLongNumber = t.precisions[column].hasExactLongNumber || (isLong && !mayBeRounded)
	return ParseReference(cell), damageErr
}

// parseName returns the current row's reference or trade id, and its refusal if that is deferred.
func (r *transferReader) parseName(column int) (text string, damageErr error) {
	if r.options.DefersDamageErrors {
		return r.table.parseDeferredReference(column)
	}
	return r.table.parseReference(column), nil
}

// confirmDamage follows the last row. It returns damageErr, which parseDeferredReference returned for column, unless that is void.
func (t *tableReader) confirmDamage(column int, damageErr error) error {
	if t.precisions[column].hasExactLongNumber && errors.Is(damageErr, lookalike.ErrRounded) {
		return nil
	}
	return damageErr
}

// CheckRepeatedReferences refuses a row that the ledger would take for a duplicate of another row of its firm.
// isExecuted reports whether a row's exact reference is used. Two lookalikes that an earlier rule executed are both repeats.
func CheckRepeatedReferences(rows []TransferRow, getFirm func(types.AccountID) string, isExecuted func(*TransferRow) (bool, error)) error {
	type identity struct{ firm, reference string }
	err := findRepeatedKeys(rows, func(row *TransferRow) identity { return identity{getFirm(row.Debit), row.Reference} }, func(row, first *TransferRow) error {
		return fmt.Errorf("reference %q is repeated from line %d; each transfer of %s needs its own reference", row.Reference, first.Line, getFirm(row.Debit))
	})
	if err != nil {
		return err
	}
	describeLookalike := func(row, first *TransferRow) error {
		cause := fmt.Sprintf("reference %+q is a lookalike of %+q on line %d, which has the same accounts and amount", row.Reference, first.Reference, first.Line)
		for _, candidate := range []*TransferRow{row, first} {
			if isUsed, err := isExecuted(candidate); err != nil {
				return fmt.Errorf("%s; change neither reference yet, because it is unknown whether both were executed: %w", cause, err)
			} else if !isUsed {
				return fmt.Errorf("%s; delete one row, or give it a clearly different reference", cause)
			}
		}
		return nil
	}
	// The terms include the debit account, which decides the firm.
	hasExtendedSpelling := false
	err = findRepeatedKeys(rows, func(row *TransferRow) types.ReferenceQuery {
		_, isDifferent := lookalike.FindExtendedSpelling(row.Reference)
		hasExtendedSpelling = hasExtendedSpelling || isDifferent
		return types.ReferenceQuery{Reference: lookalike.Fold(row.Reference), Terms: row.GetTerms()}
	}, describeLookalike)
	if err != nil || !hasExtendedSpelling {
		return err
	}
	// Execution does not detect these, so both rows would pay.
	return findRepeatedKeys(rows, func(row *TransferRow) types.ReferenceQuery {
		spelling, _ := lookalike.FindExtendedSpelling(row.Reference)
		return types.ReferenceQuery{Reference: lookalike.Fold(spelling), Terms: row.GetTerms()}
	}, describeLookalike)
}

// CountExcessLookalikes returns the number of rows that follow types.MaxLookalikes lookalikes of their reference in
// their firm, and the first of them. Each has to wait until an earlier one has left the reference window.
func CountExcessLookalikes(rows []TransferRow, getFirm func(types.AccountID) string) (excessCount int, first *TransferRow) {
	// Counters by hash exclude nearly every row first, which is faster than a map of all rows.
	seed, buckets, bucketSizes := maphash.MakeSeed(), make([]uint32, len(rows)), make([]uint32, len(rows)/8+1)
	var buffer [lookalike.MaxFoldedLength]byte
	for index := range rows {
		buckets[index] = uint32(maphash.Bytes(seed, lookalike.AppendFolded(buffer[:0], rows[index].Reference)) % uint64(len(bucketSizes)))
		bucketSizes[buckets[index]]++
	}
	counts := map[[2]string]int{}
	for index := range rows {
		if bucketSizes[buckets[index]] <= types.MaxLookalikes {
			continue
		}
		key := [2]string{getFirm(rows[index].Debit), lookalike.Fold(rows[index].Reference)}
		if counts[key]++; counts[key] > types.MaxLookalikes {
			excessCount, first = excessCount+1, cmp.Or(first, &rows[index])
		}
	}
	return excessCount, first
}

// findRepeatedKeys accepts a repeat for which describeRepeat returns nil.
func findRepeatedKeys[K comparable](rows []TransferRow, getKey func(*TransferRow) K, describeRepeat func(row, first *TransferRow) error) error {
	firstIndexes := make(map[K]int, len(rows))
	var errs []error
	for index := 0; index < len(rows) && len(errs) < maxReportedErrors; index++ {
		key := getKey(&rows[index])
		if first, isUsed := firstIndexes[key]; !isUsed {
			firstIndexes[key] = index
		} else if err := describeRepeat(&rows[index], &rows[first]); err != nil {
			errs = append(errs, &LineError{rows[index].Line, err})
		}
	}
	return errors.Join(errs...)
}

// unmarkedPattern has the error values, rounded numbers and dates that lose their apostrophe.
var unmarkedPattern = func() *regexp.Regexp {
	const month = `(Jan|Feb|Mar|Mrz|Mär|Apr|May|Mai|Jun|Jul|Aug|Sep|Oct|Okt|Nov|Dec|Dez)`
	return regexp.MustCompile(`^(#(#+|[^\d]+0?[!?]|N/?[AVDB]|Н/Д)|Err:\d{3}|NaN|nan|NULL|null|None|undefined|N/A|[1-9]\d{14}0+|` +
		`(\d\d?/\d\d?/(\d\d|\d{4})|\d\d\.\d\d\.(\d\d|\d{4})|\d\d?(-|\. )` + month + `(-\d\d)?)( \d\d?:\d\d)?|` + month + `[- ]\d\d)$`)
}()

// ParseReference returns the reference that a payment file pays under if its cell holds text. It is in NFC, and keeps a
// leading apostrophe except before a fixed set of forms. That set decides the identity of rows that are already paid,
// so it must never change, and does not follow lookalike.CheckDamage.
func ParseReference(text string) string {
	reference := norm.NFC.String(strings.TrimSpace(text))
	if marked, isMarked := strings.CutPrefix(reference, "'"); isMarked && (unmarkedPattern.MatchString(marked) || isWindows1252Misreading(marked)) {
		return marked
	}
	return reference
}

func isWindows1252Misreading(text string) bool {
	original, err := charmap.Windows1252.NewEncoder().String(text)
	return utf8.RuneCountInString(text) < len(text) && (strings.ContainsRune(text, utf8.RuneError) || (err == nil && utf8.ValidString(original)))
}
