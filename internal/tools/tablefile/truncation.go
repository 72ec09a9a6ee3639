package tablefile

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// allAssets is the key of the total that adds up the amounts of all assets, as the control sum of ISO 20022 does.
const allAssets = ""

var totalPattern = regexp.MustCompile(`^(?:([A-Za-z0-9]+)=)?(\d+(?:\.\d+)?)$`)

// ControlTotals are what the source of a payment file says about it.
type ControlTotals struct {
	// RowCount is the expected number of data rows, or 0.
	RowCount int
	// amounts has the expected sums by asset code, or under allAssets.
	amounts map[string]*big.Rat
}

// AddTotal adds an expected sum of the form ASSET=AMOUNT, or AMOUNT for all assets together.
func (c *ControlTotals) AddTotal(text string) error {
	parts := totalPattern.FindStringSubmatch(text)
	if parts == nil {
		return fmt.Errorf("--%s is %q, expected ASSET=AMOUNT or AMOUNT with a decimal point and no digit grouping, such as USD=1250.00", ExpectTotalFlag, text)
	}
	code := strings.ToUpper(parts[1])
	if c.amounts[code] != nil {
		return fmt.Errorf("--%s %s repeats an earlier total", ExpectTotalFlag, text)
	}
	if c.amounts == nil {
		c.amounts = map[string]*big.Rat{}
	}
	c.amounts[code], _ = new(big.Rat).SetString(parts[2]) // totalPattern admits only decimals.
	return nil
}

const incompleteFileAdvice = "the file is incomplete or another one, so export or copy it again"

func (c *ControlTotals) checkRowCount(rowCount int) error {
	if c.RowCount != 0 && c.RowCount != rowCount {
		return fmt.Errorf("the file has %d data rows, but --%s is %d; %s", rowCount, ExpectRowsFlag, c.RowCount, incompleteFileAdvice)
	}
	return nil
}

// checkRows refuses rows that differ from the control totals. If one asset has a total, every asset needs one.
func (c *ControlTotals) checkRows(rows []TransferRow) error {
	if err := c.checkRowCount(len(rows)); err != nil || len(c.amounts) == 0 {
		return err
	}
	totals := map[string]*Total{}
	if c.amounts[allAssets] == nil || len(c.amounts) > 1 {
		totals = SumRows(rows, func(index int) string { return rows[index].Asset.GetCode() })
	}
	if c.amounts[allAssets] != nil {
		maps.Copy(totals, SumRows(rows, func(int) string { return allAssets }))
	}
	for code := range c.amounts {
		if totals[code] == nil {
			totals[code] = new(Total)
		}
	}
	var errs []error
	for _, code := range slices.Sorted(maps.Keys(totals)) {
		sum, _ := totals[code].getSum()
		actual := strings.TrimSpace(totals[code].FormatSum() + " " + code)
		if expected := c.amounts[code]; expected == nil {
			errs = append(errs, fmt.Errorf("the file also pays %s; if its source agrees, pass --%s %s=%s", actual, ExpectTotalFlag, code, totals[code].FormatSum()))
		} else if decimalPlaces, _ := expected.FloatPrec(); expected.Cmp(sum) != 0 {
			errs = append(errs, fmt.Errorf("the amounts add up to %s, but --%s is %s; %s", actual, ExpectTotalFlag, expected.FloatString(decimalPlaces), incompleteFileAdvice))
		}
	}
	return errors.Join(errs...)
}

// checkLastCell refuses a file without a final line end if its last cell could be the start of one that pays differently.
func (r *transferReader) checkLastCell(last *TransferRow) error {
	table := r.table
	cellIndex := len(r.lastRecord.cells) - 1
	if !r.lastRecord.lacksLineEnd || table.declared.HasNoFinalLineEnd || r.isCellComplete(cellIndex, last) {
		return nil
	}
	return &LineError{last.Line, fmt.Errorf("the file may be truncated: it ends without a line end, after %.80q in column %.80q. "+
		"Export or copy it again or, if this export never has a final line end, pass %s",
		r.lastRecord.cells[cellIndex], getColumnName(table.header, cellIndex), formatSwitchDeclaration(NoFinalLineEndFlag))}
}

func (r *transferReader) isCellComplete(cellIndex int, last *TransferRow) bool {
	table := r.table
	column := slices.Index(table.cellIndexes, cellIndex)
	switch {
	case column < 0:
		return !slices.ContainsFunc(r.undeclaredColumns, func(c undeclaredColumn) bool { return c.cellIndex == cellIndex && table.header[cellIndex] != "" })
	case table.columns[column].kind == textKind: // Even a closing quote may be the first of a doubled one.
		return false
	case table.source.lastByte == '"', table.columns[column].kind == switchKind && r.lastRecord.cells[cellIndex] != "": // A word's first letter decides it.
		return true
	case column == assetColumn:
		return slices.Contains(r.options.Assets, last.Asset) && !slices.ContainsFunc(r.options.Assets, func(other types.Asset) bool {
			return other != last.Asset && strings.HasPrefix(other.GetCode(), last.Asset.GetCode())
		})
	case column == amountColumn:
		// Unless another row or the layout gives the decimal separator, 1.25 may be the start of 1.250,00.
		whole, fraction, hasSeparator := strings.Cut(r.lastRecord.cells[cellIndex], string(rune(table.layout.DecimalSeparator)))
		return len(r.options.Expected.amounts) > 0 ||
			(hasSeparator && len(fraction) >= int(last.Asset.GetDecimals()) && (table.decimalLine != last.Line || len(strings.TrimPrefix(whole, "+")) > 3))
	default:
		return false
	}
}

// checkLastGroup refuses a file that ends in a group whose further rows may have been cut off.
func (r *transferReader) checkLastGroup(last *TransferRow, rowCount int) error {
	isFollowedByEmptyLine := r.groupSize > 1 && r.table.emptyLineCount > r.maxEmptyLinesInGroup
	if last.Group == "" || r.groupSize == types.MaxGroupTransfers || isFollowedByEmptyLine || r.options.Expected.RowCount != 0 || len(r.options.Expected.amounts) > 0 {
		return nil
	}
	return &LineError{last.Line, fmt.Errorf("the file ends in group %.80q, and nothing shows that no further row of it was truncated. "+
		"If the source of the file has %d data rows, pass --%s %[2]d, or end the file with an empty line", last.Group, rowCount, ExpectRowsFlag)}
}
