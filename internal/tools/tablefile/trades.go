package tablefile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxTradeRowCount bounds a trade file, of which every trade is an action with its own signature.
const maxTradeRowCount = 1_000_000

func listTradeColumns() []column {
	columns := slices.Clone(transferColumns)
	for _, index := range []int{groupColumn, offsetColumn, creditFirmColumn, waitColumn, netColumn} {
		columns[index].isUnused = true
	}
	for _, index := range []int{tradeIDColumn, counterpartyColumn} {
		columns[index].isUnused, columns[index].isOptional = false, false
	}
	return columns
}

// tradeCollector joins the rows of a trade file to trades.
type tradeCollector struct {
	rows []TransferRow
	// legCount is that of the last trade.
	legCount int
	// referenceLines and tradeLines have the first line of each folded reference and trade reference.
	referenceLines, tradeLines map[string]int
}

// ReadTrades reads one firm's sides of trades. Adjacent rows with one reference are the legs of a trade: each has
// that reference as its Group, and the same Options, in which CreditFirm is the counterparty.
func ReadTrades(input io.Reader, options Options) ([]TransferRow, Layout, error) {
	reader := &transferReader{options: options, isTradeFile: true}
	trades := &tradeCollector{referenceLines: map[string]int{}, tradeLines: map[string]int{}}
	var tradeIDDamageErrs []error
	layout, err := reader.scanRows(input, func(row TransferRow) error {
		if err := trades.addLeg(row); err != nil {
			return err
		}
		tradeIDDamageErrs = append(tradeIDDamageErrs, reader.tradeIDDamageErr)
		return reader.end.addRow(trades.legCount > 1)
	})
	if err != nil {
		return nil, layout, err
	}
	rows := trades.rows
	for index := range rows {
		rows[index].DamageErr = cmp.Or(reader.table.confirmDamage(referenceColumn, rows[index].DamageErr), reader.table.confirmDamage(tradeIDColumn, tradeIDDamageErrs[index]))
	}
	return rows, layout, cmp.Or(options.Expected.checkRows(rows), reader.end.checkLastCell(rows[len(rows)-1].Asset),
		reader.end.checkLastUnit(trades.legCount < types.MaxGroupTransfers))
}

func (c *tradeCollector) addLeg(row TransferRow) error {
	if len(c.rows) == maxTradeRowCount {
		return fmt.Errorf("the file has more than %d rows; split it", maxTradeRowCount)
	}
	row.Group, row.ContinuesGroup = row.Reference, len(c.rows) > 0 && c.rows[len(c.rows)-1].Reference == row.Reference
	if !row.ContinuesGroup {
		fields := row.Options.GetFields()
		reference, tradeReference := lookalike.Fold(row.Reference), lookalike.ListFoldedForms(types.GetTradeReference(*fields.CreditFirm, fields.TradeID))[1]
		if line, isUsed := c.referenceLines[reference]; isUsed {
			return fmt.Errorf("reference %q, or a lookalike, starts a trade on line %d; make the legs of a trade adjacent, and give each trade its own reference", row.Reference, line)
		}
		if line, isUsed := c.tradeLines[tradeReference]; isUsed {
			return fmt.Errorf("trade_id %q with this counterparty, or a lookalike, is on line %d under another reference; the legs of a trade share one reference", fields.TradeID, line)
		}
		c.referenceLines[reference], c.tradeLines[tradeReference], c.legCount = row.Line, row.Line, 0
	} else if row.Options != c.rows[len(c.rows)-1].Options {
		return errors.New("the legs of a trade share its reference, so they need the same trade_id, counterparty, deadline, reserve, end_to_end_id and message_hash")
	}
	if c.legCount++; c.legCount > types.MaxGroupTransfers {
		return fmt.Errorf("trade %q has more than %d legs", row.Reference, types.MaxGroupTransfers)
	}
	c.rows = append(c.rows, row)
	return nil
}
