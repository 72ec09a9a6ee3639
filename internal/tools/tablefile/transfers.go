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
	creditFirmColumn
	deadlineColumn
	waitColumn
	reserveColumn
	netColumn
	endToEndIDColumn
	messageHashColumn
	tradeIDColumn
	counterpartyColumn
)

var transferColumns = []column{
	debitColumn:     {name: "debit_account", kind: numberKind},
	creditColumn:    {name: "credit_account", kind: numberKind},
	amountColumn:    {name: "amount", kind: quantityKind},
	assetColumn:     {name: "asset", kind: assetKind},
	referenceColumn: {name: "reference"},
	groupColumn:     {name: "group", isOptional: true},
	offsetColumn:    {name: "offset_ms", kind: numberKind, isOptional: true},

	creditFirmColumn:   {name: "credit_firm", isOptional: true},
	deadlineColumn:     {name: "deadline", isOptional: true},
	waitColumn:         {name: "wait", kind: switchKind, isOptional: true},
	reserveColumn:      {name: "reserve", kind: switchKind, isOptional: true},
	netColumn:          {name: "net_group", kind: switchKind, isOptional: true},
	endToEndIDColumn:   {name: "end_to_end_id", isOptional: true},
	messageHashColumn:  {name: "message_hash", isOptional: true},
	tradeIDColumn:      {name: "trade_id", isOptional: true, isUnused: true},
	counterpartyColumn: {name: "counterparty", isOptional: true, isUnused: true},
}

// TransferRow is one data row of a payment file or a workload.
type TransferRow struct {
	types.Transfer
	Line int
	// Group is the label of the row's atomic group, or "".
	Group string
	// ContinuesGroup marks a row that is in one atomic group with the row before it.
	ContinuesGroup bool
	// HasDefaultCredit marks a row whose credit account is the present default account of its payee.
	HasDefaultCredit bool
	// NameErr says that credit_firm is not known, or has no default account. The row is valid only if it was executed earlier.
	NameErr error
	// DamageErr says that a spreadsheet has probably changed the reference or the trade id. The row is valid only if it was executed earlier.
	DamageErr error
	// Offset is the row's scheduled time, from the start of the run.
	Offset time.Duration
}

// transferReader reads the rows of one payment file or workload.
type transferReader struct {
	// tradeIDDamageErr is TransferRow.DamageErr for the trade id of the current row.
	tradeIDDamageErr error
	// isTradeFile selects listTradeColumns.
	isTradeFile       bool
	table             *tableReader
	options           Options
	undeclaredColumns []undeclaredColumn
	// group and groupSize are the label of the previous row, and the number of adjacent rows that have it.
	group     string
	groupSize int
	// groupSwitches has the values of wait and net_group in the current group.
	groupSwitches [2]switchValue
	// lastFields and lastOptions let equal rows share one encoding.
	lastFields  types.OptionalFields
	lastOptions types.RowOptions
	end         endChecker
}

// ScanTransfers calls handleRow for each valid row. If it returns an error, the file is refused as a whole.
func ScanTransfers(input io.Reader, options Options, handleRow func(TransferRow) error) (Layout, error) {
	return (&transferReader{options: options}).scanRows(input, handleRow)
}

func (r *transferReader) scanRows(input io.Reader, handleRow func(TransferRow) error) (Layout, error) {
	columns, unitName := transferColumns, "group"
	if r.isTradeFile {
		columns, unitName = listTradeColumns(), "trade"
	}
	columns, err := declareColumns(columns, r.options.Declared)
	if err != nil {
		return Layout{}, err
	}
	r.options.isDeclarable = true
	if r.table, err = newTableReader(input, columns, r.options); err != nil {
		return Layout{}, err
	}
	r.undeclaredColumns = r.table.listUndeclaredColumns()
	r.end = endChecker{table: r.table, options: &r.options, undeclaredColumns: r.undeclaredColumns, unitName: unitName}
	err = r.table.readRows(func(*tableReader) error {
		row, err := r.parseRow()
		if err != nil {
			return err
		}
		return handleRow(row)
	})
	return r.table.layout, errors.Join(err, r.table.checkUndeclaredColumns(r.undeclaredColumns))
}

func (r *transferReader) parseRow() (TransferRow, error) {
	table := r.table
	row := TransferRow{Line: table.current.line}
	recordUndeclaredCells(r.undeclaredColumns, &table.current)
	if err := r.parseGroup(&row); err != nil {
		return row, err
	}
	row.Debit = types.AccountID(table.parseIdentifier(debitColumn))
	row.HasDefaultCredit = table.cellIndexes[creditFirmColumn] >= 0 && strings.EqualFold(table.getCell(creditColumn), defaultAccountWord)
	if !row.HasDefaultCredit {
		row.Credit = types.AccountID(table.parseIdentifier(creditColumn))
	}
	row.Asset = table.parseAsset(assetColumn)
	if r.options.IsAssetListPartial && !slices.Contains(r.options.Assets, row.Asset) {
		row.Asset = table.inferDecimals(row.Asset)
	}
	if row.Amount = types.Amount(table.parseQuantity(int(row.Asset.GetDecimals()))); row.Amount == 0 {
		table.recordCellError(amountColumn, errors.New("is zero; delete the row"))
	}
	row.Reference, row.DamageErr = r.parseName(referenceColumn)
	if text := table.getCell(offsetColumn); text != "" {
		var err error
		if row.Offset, err = ParseOffset(text); table.mayGroupWithPoint(text) {
			err = errors.New("is ambiguous, because the file may use a point for digit grouping; write whole milliseconds with digits only")
		}
		table.recordCellError(offsetColumn, err)
	}
	if table.rowError != nil {
		return row, table.rowError
	}
	if err := cmp.Or(table.checkCommentMarker(), row.Validate()); err != nil {
		return row, err
	}
	return row, r.parseOptions(&row)
}

// ReadPayments reads a whole payment file. Beyond ScanTransfers, it refuses a file whose truncation could change a
// payment, and a group that has probably lost a row to sorting, a merged cell or another spelling of its label.
func ReadPayments(input io.Reader, options Options) ([]TransferRow, Layout, error) {
	// One growing slice would allocate five times its final size.
	const chunkRowCount = 1024
	var chunks [][]TransferRow
	rowCount := 0
	groups, reader := groupStarts{}, &transferReader{options: options}
	layout, err := reader.scanRows(input, func(row TransferRow) error {
		if rowCount == MaxPaymentRowCount {
			return fmt.Errorf("the file has more than %d rows; split it", MaxPaymentRowCount)
		}
		if row.Group != "" && !row.ContinuesGroup {
			if err := groups.addGroup(&row); err != nil {
				return reader.addEmptyGroupAdvice(err, row.Group)
			}
		}
		if err := reader.end.addRow(row.ContinuesGroup); err != nil {
			return err
		}
		if rowCount%chunkRowCount == 0 {
			chunks = append(chunks, make([]TransferRow, 0, chunkRowCount))
		}
		chunks[len(chunks)-1] = append(chunks[len(chunks)-1], row)
		rowCount++
		return nil
	})
	rows := slices.Concat(chunks...)
	if err != nil {
		return rows, layout, err
	}
	for index := range rows {
		rows[index].DamageErr = reader.table.confirmDamage(referenceColumn, rows[index].DamageErr)
	}
	if err := options.Expected.checkRows(rows); err != nil {
		return rows, layout, err
	}
	last := &rows[len(rows)-1]
	return rows, layout, errors.Join(reader.end.checkLastCell(last.Asset), cmp.Or(reader.checkGroupSizes(rows), reader.end.checkLastUnit(last.Group != "" && reader.groupSize < types.MaxGroupTransfers)))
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

func (t *tableReader) mayUseDecimalComma() bool {
	if t.layout.DecimalSeparator == 0 {
		t.findDecimalSeparator()
	}
	return t.layout.DecimalSeparator != '.'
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

func (t *tableReader) parseAsset(column int) types.Asset {
	code := strings.ToUpper(t.getCell(column))
	if asset, isDeclared := t.assets[code]; isDeclared {
		return asset
	}
	asset, err := types.NewAsset(code, DefaultDecimals)
	if err != nil {
		t.recordCellError(column, fmt.Errorf("is not an asset code of 1 to %d letters or digits", types.MaxAssetCodeLength))
	}
	return asset
}
