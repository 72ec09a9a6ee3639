package tablefile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// MaxPaymentRowCount bounds a payment file, which is held in memory.
	MaxPaymentRowCount = 10_000_000
	// DefaultDecimals is the number of decimal places of an asset that is not declared.
	DefaultDecimals = 2
	// maxOffset bounds the offset_ms of a workload.
	maxOffset = 30 * 24 * time.Hour
)

const (
	debitColumn = iota
	creditColumn
	amountColumn
	assetColumn
	referenceColumn
	groupColumn
	offsetColumn
)

var transferColumns = []column{
	debitColumn:     {name: "debit_account"},
	creditColumn:    {name: "credit_account"},
	amountColumn:    {name: "amount", isQuantity: true},
	assetColumn:     {name: "asset"},
	referenceColumn: {name: "reference"},
	groupColumn:     {name: "group", isOptional: true},
	offsetColumn:    {name: "offset_ms", isOptional: true},
}

// TransferRow is one data row of a payment file or a workload.
type TransferRow struct {
	types.Transfer
	Line int
	// Group is the label of the row's atomic group, or "".
	Group string
	// ContinuesGroup marks a row that is in one atomic group with the row before it.
	ContinuesGroup bool
	// Offset is the row's scheduled time, from the start of the run.
	Offset time.Duration
}

// ScanTransfers calls handleRow for each valid row. If it returns an error, the file is refused as a whole.
func ScanTransfers(input io.Reader, options Options, handleRow func(TransferRow) error) (Layout, error) {
	assets := newAssetTable(options.Assets)
	previousGroup, groupSize := "", 0
	var extraColumns extraColumnChecker
	var references referenceReader
	layout, err := readTable(input, transferColumns, options, func(table *tableReader) error {
		row := TransferRow{Line: table.current.line, Group: table.getCell(groupColumn)}
		if row.ContinuesGroup = row.Group != "" && row.Group == previousGroup; !row.ContinuesGroup {
			previousGroup, groupSize = row.Group, 0
		}
		if groupSize++; groupSize == types.MaxGroupTransfers+1 {
			return fmt.Errorf("group %.80q has more than %d rows", row.Group, types.MaxGroupTransfers)
		}
		if err := extraColumns.checkRow(table); err != nil {
			return err
		}
		if lookalike.IsErrorValue(row.Group) {
			table.recordCellError(groupColumn, lookalike.ErrErrorValue)
		}
		row.Debit = types.AccountID(table.parseIdentifier(debitColumn))
		row.Credit = types.AccountID(table.parseIdentifier(creditColumn))
		row.Asset = table.parseAsset(assetColumn, assets)
		if options.IsAssetListPartial && !slices.Contains(options.Assets, row.Asset) {
			row.Asset = table.inferDecimals(row.Asset)
		}
		if row.Amount = types.Amount(table.parseQuantity(int(row.Asset.GetDecimals()))); row.Amount == 0 {
			table.recordCellError(amountColumn, errors.New("is zero; delete the row"))
		}
		row.Reference = references.parseReference(table)
		if text := table.getCell(offsetColumn); text != "" {
			var err error
			if row.Offset, err = ParseOffset(text); table.mayGroupWithPoint(text) {
				err = errors.New("is ambiguous, because the file may use a point for digit grouping; write whole milliseconds with digits only")
			}
			table.recordCellError(offsetColumn, err)
		}
		if table.rowError != nil {
			return table.rowError
		}
		if err := row.Validate(); err != nil {
			return err
		}
		return handleRow(row)
	})
	return layout, cmp.Or(err, references.checkRounding())
}

// ReadPayments reads a whole payment file. Beyond ScanTransfers, it refuses a group that has probably lost a row to
// sorting, a merged cell or another spelling of its label, which would remove atomicity silently.
func ReadPayments(input io.Reader, options Options) ([]TransferRow, Layout, error) {
	// One growing slice would allocate five times its final size.
	const chunkRowCount = 1024
	var chunks [][]TransferRow
	rowCount := 0
	groups := groupStarts{}
	layout, err := ScanTransfers(input, options, func(row TransferRow) error {
		if rowCount == MaxPaymentRowCount {
			return fmt.Errorf("the file has more than %d rows; split it", MaxPaymentRowCount)
		}
		if row.Group != "" && !row.ContinuesGroup {
			if err := groups.addGroup(&row); err != nil {
				return err
			}
		}
		if rowCount%chunkRowCount == 0 {
			chunks = append(chunks, make([]TransferRow, 0, chunkRowCount))
		}
		chunks[len(chunks)-1] = append(chunks[len(chunks)-1], row)
		rowCount++
		return nil
	})
	rows := slices.Concat(chunks...)
	if err == nil {
		err = checkGroupSizes(rows)
	}
	return rows, layout, err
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
func checkGroupSizes(rows []TransferRow) error {
	var errs []error
	for index := 0; index < len(rows) && len(rows) > 1 && len(errs) < maxReportedErrors; index++ {
		if row := &rows[index]; row.Group != "" && !row.ContinuesGroup && (index+1 == len(rows) || !rows[index+1].ContinuesGroup) {
			errs = append(errs, &LineError{row.Line, fmt.Errorf(
				"group %.80q has only one row; repeat the label on every row of the group, or remove it from a payment that stands alone", row.Group)})
		}
	}
	return errors.Join(errs...)
}

// ParseOffset parses the offset_ms cell of a workload or a fault schedule.
func ParseOffset(text string) (time.Duration, error) {
	milliseconds, err := strconv.ParseFloat(text, 64)
	if isInRange := milliseconds >= 0 && milliseconds <= float64(maxOffset.Milliseconds()); err != nil || !isInRange {
		return 0, fmt.Errorf("is not a number of milliseconds from 0 to %d", maxOffset.Milliseconds())
	}
	return time.Duration(milliseconds * float64(time.Millisecond)), nil
}

func (t *tableReader) mayGroupWithPoint(text string) bool {
	return strings.Contains(text, ".") && t.mayUseDecimalComma() && (t.layout.DecimalSeparator == ',' || t.layout.Separator == ';')
}

// inferDecimals returns asset with the decimal places that the current row's amount needs, if there are any.
func (t *tableReader) inferDecimals(asset types.Asset) types.Asset {
	for step := range types.MaxAssetDecimals + 1 {
		decimalPlaces := (DefaultDecimals + step) % (types.MaxAssetDecimals + 1)
		if _, err := t.readQuantity(decimalPlaces); err == nil {
			inferred, _ := types.NewAsset(asset.GetCode(), uint8(decimalPlaces)) // An invalid code has been reported.
			return inferred
		}
	}
	return asset
}

// assetTable maps upper-case codes to declared assets.
type assetTable map[string]types.Asset

func newAssetTable(declared []types.Asset) assetTable {
	assets := assetTable{}
	for _, asset := range declared {
		assets[asset.GetCode()] = asset
	}
	return assets
}

func (t *tableReader) parseAsset(column int, assets assetTable) types.Asset {
	code := strings.ToUpper(t.getCell(column))
	if asset, isDeclared := assets[code]; isDeclared {
		return asset
	}
	asset, err := types.NewAsset(code, DefaultDecimals)
	if err != nil {
		t.recordCellError(column, fmt.Errorf("is not an asset code of 1 to %d letters or digits", types.MaxAssetCodeLength))
	}
	return asset
}
