package tablefile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// This file has the one rule for the end of a payment, trade or cycle file: no accepted prefix of an accepted file
// changes a row, or splits a unit. A unit is the rows that settle together: a group, a trade or a cycle.

// informationalColumns cannot change whether, when, how much or to whom a row pays.
var informationalColumns = []string{transferColumns[endToEndIDColumn].name, transferColumns[messageHashColumn].name}

// endChecker follows the data rows of a table.
type endChecker struct {
	table             *tableReader
	options           *Options
	undeclaredColumns []undeclaredColumn
	unitName          string
	// last has cells only if it lacks a line end.
	last record
	// minEmptyLineCount is the fewest empty rows before any data row. Some exports write one after every line,
	// so only a greater number marks the end of a unit.
	minEmptyLineCount int
}

// addRow takes the current row, which continuesUnit of the previous one or not.
func (c *endChecker) addRow(continuesUnit bool) error {
	row := &c.table.current
	followsEndMarker := row.emptyLineCount > c.minEmptyLineCount
	if c.last.line == 0 || !followsEndMarker {
		c.minEmptyLineCount = row.emptyLineCount
	}
	if c.last.line, c.last.lacksLineEnd = row.line, row.lacksLineEnd; row.lacksLineEnd {
		c.last.cells = slices.Clone(row.cells)
	}
	if continuesUnit && followsEndMarker && !c.options.Expected.isSet() {
		return fmt.Errorf("an empty row precedes this row of the same %s, so a copy that is truncated there would look complete; "+
			"delete the empty row, or pass the row count that the file's source reports as --%s", c.unitName, ExpectRowsFlag)
	}
	return nil
}

// checkLastCell refuses a file without a final line end if its last cell could be the start of one that pays differently.
func (c *endChecker) checkLastCell(asset types.Asset) error {
	table, cellIndex := c.table, len(c.last.cells)-1
	if !c.last.lacksLineEnd || c.isCellComplete(cellIndex, asset) {
		return nil
	}
	advice := "Export or copy it again, or compare that cell with the file's source and add a line end if they agree"
	if column := slices.Index(table.cellIndexes, cellIndex); column >= 0 && slices.Contains(informationalColumns, table.columns[column].name) {
		if table.declared.HasNoFinalLineEnd {
			return nil
		}
		advice += ". If this export never has a final line end, pass " + formatSwitchDeclaration(NoFinalLineEndFlag)
	}
	return &LineError{c.last.line, fmt.Errorf("the file may be truncated: it ends without a line end, after %.80q in column %.80q. %s",
		c.last.cells[cellIndex], getColumnName(table.header, cellIndex), advice)}
}

func (c *endChecker) isCellComplete(cellIndex int, asset types.Asset) bool {
	table, cell := c.table, c.last.cells[cellIndex]
	column := slices.Index(table.cellIndexes, cellIndex)
	if column < 0 {
		return !slices.ContainsFunc(c.undeclaredColumns, func(other undeclaredColumn) bool {
			return other.cellIndex == cellIndex && table.header[cellIndex] != ""
		})
	}
	switch kind := table.columns[column].kind; {
	case kind == textKind: // Even a closing quote may be the first of a doubled one.
		return false
	case table.source.lastByte == '"', kind == switchKind && cell != "": // A word's first letter decides it.
		return true
	case kind == assetKind:
		return slices.Contains(c.options.Assets, asset) && !slices.ContainsFunc(c.options.Assets, func(other types.Asset) bool {
			return other != asset && strings.HasPrefix(other.GetCode(), asset.GetCode())
		})
	case kind == quantityKind:
		// Unless another row or the layout gives the decimal separator, 1.25 may be the start of 1.250,00.
		whole, fraction, hasSeparator := strings.Cut(cell, string(rune(table.layout.DecimalSeparator)))
		return len(c.options.Expected.amounts) > 0 ||
			(hasSeparator && len(fraction) >= int(asset.GetDecimals()) && (table.decimalLine != c.last.line || len(strings.TrimPrefix(whole, "+")) > 3))
	default:
		return false
	}
}

// checkLastUnit refuses a file that ends in a unit whose further rows may have been cut off. The refusal has no row
// count, because the file's own would accept any truncated copy.
func (c *endChecker) checkLastUnit(canContinue bool) error {
	if !canContinue || c.table.emptyLineCount > c.minEmptyLineCount || c.options.Expected.isSet() {
		return nil
	}
	return &LineError{c.last.line, fmt.Errorf("the file ends in a %s, and nothing shows that no further row of it was truncated. "+
		"Pass the row count that the file's source reports as --%s, or have the source end the file with an empty line", c.unitName, ExpectRowsFlag)}
}
