package tablefile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// isDebitDirection has the words of a position's direction, which is the account's. A sign is none, because houses differ on its meaning.
var isDebitDirection = map[string]bool{"debit": true, "dbit": true, "pay": true, "credit": false, "crdt": false, "receive": false}

// PositionRow is one row of a cycle file.
type PositionRow struct {
	action.Position
	Line int
	// Firm is the expected owner of the account, or nil.
	Firm *client.Firm
}

// ReadPositions reads the net positions of a clearing cycle, and leaves out those of zero.
func ReadPositions(input io.Reader, options Options) (rows []PositionRow, _ error) {
	const accountColumn, directionColumn, firmColumn = 0, 1, 4
	columns, err := declareColumns([]column{
		accountColumn: {name: "account", kind: numberKind}, directionColumn: {name: "direction", mayBeEmpty: true},
		amountColumn: transferColumns[amountColumn], assetColumn: transferColumns[assetColumn], firmColumn: {name: "firm", isOptional: true},
	}, options.Declared)
	if err != nil {
		return nil, err
	}
	options.isDeclarable = true
	table, err := newTableReader(input, columns, options)
	if err != nil {
		return nil, err
	}
	undeclaredColumns, lines := table.listUndeclaredColumns(), map[types.AccountID]int{}
	end := endChecker{table: table, options: &options, undeclaredColumns: undeclaredColumns, unitName: "cycle"}
	var lastAsset types.Asset
	err = table.readRows(func(*tableReader) error {
		recordUndeclaredCells(undeclaredColumns, &table.current)
		row := PositionRow{Line: table.current.line, Firm: table.parseFirmCell(firmColumn, options.FindFirm)}
		row.Account, row.Asset = types.AccountID(table.parseIdentifier(accountColumn)), table.parseAsset(assetColumn)
		row.Amount = types.Amount(table.parseQuantity(int(row.Asset.GetDecimals())))
		isDebit, isDirection := isDebitDirection[strings.ToLower(table.getCell(directionColumn))]
		if row.IsDebit = isDebit; !isDirection && row.Amount != 0 {
			table.recordCellError(directionColumn, errors.New("is not debit or pay, for an account that pays, nor credit or receive"))
		}
		lastAsset = row.Asset
		if err := cmp.Or(table.rowError, table.checkCommentMarker(), end.addRow(end.last.line > 0)); err != nil {
			return err
		}
		if line, isListed := lines[row.Account]; isListed {
			return fmt.Errorf("account %d is repeated from line %d; a cycle has one net position for each account", row.Account, line)
		}
		if lines[row.Account] = row.Line; row.Amount == 0 {
			return nil
		}
		if rows = append(rows, row); len(rows) > types.MaxLegs {
			return fmt.Errorf("the cycle has more than %d positions", types.MaxLegs)
		}
		return nil
	})
	if err = errors.Join(err, table.checkUndeclaredColumns(undeclaredColumns)); err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, errors.New("every position is zero, so there is nothing to settle")
	}
	return rows, cmp.Or(options.Expected.checkRowCount(len(lines)), end.checkLastCell(lastAsset), checkPositionSums(rows), end.checkLastUnit(true))
}

// SumPositions returns the totals of the debits and of the credits, by asset code. Both maps have every asset.
func SumPositions(positions []PositionRow) (debits, credits map[string]*Total) {
	debits, credits = map[string]*Total{}, map[string]*Total{}
	for _, position := range positions {
		code := position.Asset.GetCode()
		if debits[code] == nil {
			debits[code], credits[code] = new(Total), new(Total)
		}
		total := credits[code]
		if position.IsDebit {
			total = debits[code]
		}
		total.addAmount(position.Amount, position.Asset)
	}
	return debits, credits
}

func checkPositionSums(positions []PositionRow) error {
	var errs []error
	debits, credits := SumPositions(positions)
	for _, code := range slices.Sorted(maps.Keys(debits)) {
		if debit, credit := debits[code].FormatSum(), credits[code].FormatSum(); debit != credit {
			errs = append(errs, fmt.Errorf("the debits of %s add up to %s, but its credits to %s; a cycle sums to zero in each asset", code, debit, credit))
		}
	}
	return errors.Join(errs...)
}
