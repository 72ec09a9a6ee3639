package tablefile

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// placeholderWords are what exports write for no value, in the form of normalizeColumnName. They only cause refusals.
var placeholderWords = strings.Fields(`n na nan nil no none null false blank empty undefined unknown default notapplicable notset
	nogroup ungrouped standalone single ka kein keine nein leer falsch aucun non vide faux ninguno nessuno nenhum falso geen brak нет なし 无`)

// mayBePlaceholder reports whether label may stand for no group: it has no letter or digit except zeros, or is such a word.
func mayBePlaceholder(label string) bool {
	word := normalizeColumnName(label)
	return strings.Trim(word, "0") == "" || label == "-1" || slices.Contains(placeholderWords, word)
}

// parseGroup sets the group of the current row.
func (r *transferReader) parseGroup(row *TransferRow) error {
	table := r.table
	if label := table.getCell(groupColumn); !slices.Contains(table.declared.EmptyGroups, label) {
		row.Group = label
	}
	if row.ContinuesGroup = row.Group != "" && row.Group == r.group; !row.ContinuesGroup {
		r.group, r.groupSize = row.Group, 0
	}
	switch r.groupSize++; {
	case r.groupSize == types.MaxGroupTransfers+1:
		return r.addEmptyGroupAdvice(fmt.Errorf("group %.80q has more than %d rows", row.Group, types.MaxGroupTransfers), row.Group)
	case row.Group == "" || row.ContinuesGroup:
	case lookalike.IsErrorValue(row.Group):
		return r.addEmptyGroupAdvice(fmt.Errorf("group %.80q %w", row.Group, lookalike.ErrErrorValue), row.Group)
	case mayBePlaceholder(row.Group) && !slices.Contains(table.declared.LiteralMarkers, row.Group):
		return r.addEmptyGroupAdvice(fmt.Errorf("group %.80q may be a placeholder. If its rows are to settle all or none, pass %s",
			row.Group, table.formatLiteralDeclaration(row.Group)), row.Group)
	}
	return nil
}

func (r *transferReader) addEmptyGroupAdvice(err error, label string) error {
	return fmt.Errorf("%w. If the label stands for no group, pass %s", err,
		formatListDeclaration(EmptyGroupFlag, "empty_groups", r.table.declared.EmptyGroups, label))
}

type groupStart struct {
	label string
	line  int
}

// groupStarts has the first row of each group, by its folded label.
type groupStarts map[string]groupStart

func (s groupStarts) addGroup(row *TransferRow) error {
	key := lookalike.Fold(row.Group)
	switch first, isUsed := s[key]; {
	case !isUsed:
		s[key] = groupStart{row.Group, row.Line}
		return nil
	case first.label == row.Group:
		return fmt.Errorf("group %.80q starts on line %d, but other rows lie between; make its rows adjacent", row.Group, first.line)
	default:
		return fmt.Errorf("group %+.80q is another spelling of %+.80q on line %d; spell the label of one group alike, and those of two clearly differently",
			row.Group, first.label, first.line)
	}
}

// checkGroupSizes refuses a group of one row in a file of several.
func (r *transferReader) checkGroupSizes(rows []TransferRow) error {
	var errs []error
	for index := 0; index < len(rows) && len(rows) > 1 && len(errs) < maxReportedErrors; index++ {
		if row := &rows[index]; row.Group != "" && !row.ContinuesGroup && (index+1 == len(rows) || !rows[index+1].ContinuesGroup) {
			errs = append(errs, &LineError{row.Line, r.addEmptyGroupAdvice(fmt.Errorf(
				"group %.80q has only one row; repeat the label on every row of the group, or remove it from a payment that stands alone", row.Group), row.Group)})
		}
	}
	return errors.Join(errs...)
}
