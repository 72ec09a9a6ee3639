package tablefile

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// defaultAccountWord in credit_account stands for the default account of credit_firm.
const defaultAccountWord = "default"

// switchValue is a cell of switchKind.
type switchValue uint8

const (
	switchUnset switchValue = iota
	switchNo
	switchYes
)

var switchWords = map[string]switchValue{
	"yes": switchYes, "y": switchYes, "true": switchYes, "1": switchYes, "1.0": switchYes,
	"no": switchNo, "n": switchNo, "false": switchNo, "0": switchNo, "0.0": switchNo,
}

var errNoTimeZone = errors.New("is not a date and time with a time zone, such as 2030-01-31T16:00:00Z or 2030-01-31 17:00+01:00")

// ParseTime reads an ISO 8601 date and time. It needs an offset, Z or UTC, because a desk and its machine need not share a time zone.
func ParseTime(text string) (types.Time, error) {
	text = strings.Replace(strings.ToUpper(strings.TrimPrefix(text, "'")), "UTC", "Z", 1)
	if dateLength := len(time.DateOnly); len(text) > dateLength && text[dateLength] == ' ' {
		text = text[:dateLength] + "T" + text[dateLength+1:]
	}
	for _, clock := range []string{"15:04:05", "15:04"} {
		for _, zone := range []string{"Z07:00", "Z0700", "Z07", " Z07:00", " Z0700"} {
			if value, err := time.Parse("2006-01-02T"+clock+zone, text); err == nil && value.UnixMilli() > 0 {
				return types.NewTime(value), nil
			}
		}
	}
	return 0, errNoTimeZone
}

// recordOptionError adds the declaration for an export whose column of that name means something else.
func (t *tableReader) recordOptionError(column int, err error) {
	if err != nil && !t.columns[column].isRequiredInHeader() {
		err = fmt.Errorf("%w. If the column is to have no effect, pass %s", err,
			formatListDeclaration(IgnoreColumnFlag, "ignored_columns", t.declared.IgnoredColumns, t.header[t.cellIndexes[column]]))
	}
	t.recordCellError(column, err)
}

func (t *tableReader) parseSwitch(column int) switchValue {
	cell := t.getCell(column)
	if cell == "" {
		return switchUnset
	}
	value := switchWords[strings.ToLower(cell)]
	if value == switchUnset {
		t.recordOptionError(column, errors.New("is neither yes nor no"))
	}
	return value
}

// parseGroupSwitch refuses a group whose rows disagree, because the ledger would apply one yes to all of them.
func (r *transferReader) parseGroupSwitch(row *TransferRow, column int, groupValue *switchValue, isDefault bool) bool {
	value := r.table.parseSwitch(column)
	if value == switchUnset && isDefault {
		value = switchYes
	}
	if !row.ContinuesGroup || *groupValue == switchUnset {
		*groupValue = value
	} else if value != switchUnset && value != *groupValue {
		r.table.recordCellError(column, fmt.Errorf("differs from an earlier row of group %.80q, whose rows settle together", row.Group))
	}
	return value == switchYes
}

// parseFirmCell returns nil for an empty or invalid cell.
func (t *tableReader) parseFirmCell(column int, findFirm func(string) (*client.Firm, error)) *client.Firm {
	cell := t.getCell(column)
	if cell == "" {
		return nil
	}
	if findFirm == nil {
		t.recordOptionError(column, errors.New("is not supported by this command"))
		return nil
	}
	firm, err := findFirm(cell)
	t.recordCellError(column, err) // Advice to ignore the column would turn off the check of every payee.
	return firm
}

// parseOptions sets the options of row, and its credit account if that is the default one.
func (r *transferReader) parseOptions(row *TransferRow) (err error) {
	table := r.table
	fields := types.OptionalFields{
		Deadline:   r.options.Deadline,
		CanWait:    r.parseGroupSwitch(row, waitColumn, &r.groupSwitches[0], r.options.CanWait || r.isTradeFile),
		IsNet:      r.parseGroupSwitch(row, netColumn, &r.groupSwitches[1], false),
		Reserves:   table.parseSwitch(reserveColumn) == switchYes,
		EndToEndID: table.getCell(endToEndIDColumn),
	}
	if cell := table.getCell(deadlineColumn); cell != "" {
		fields.Deadline, err = ParseTime(cell)
		table.recordOptionError(deadlineColumn, err)
	}
	if cell := table.getCell(messageHashColumn); cell != "" {
		if fields.MessageHash, err = parseHash(cell); err != nil {
			table.recordOptionError(messageHashColumn, errors.New("is not a hash of 64 hexadecimal digits"))
		}
	}
	if fields.EndToEndID != "" && (exponentPattern.MatchString(fields.EndToEndID) && strings.Contains(fields.EndToEndID, "+") || lookalike.IsErrorValue(fields.EndToEndID)) {
		table.recordOptionError(endToEndIDColumn, errors.New("was probably replaced by a spreadsheet; format the column as text and enter the value again"))
	}
	firmColumn := creditFirmColumn
	if r.isTradeFile {
		firmColumn = counterpartyColumn
		fields.TradeID, r.tradeIDDamageErr = r.parseName(tradeIDColumn)
	}
	if table.rowError != nil {
		return table.rowError
	}
	firm := table.parseFirmCell(firmColumn, r.options.FindFirm)
	if firm != nil {
		fields.CreditFirm = &firm.ID
	}
	if row.HasDefaultCredit {
		row.Credit = table.findDefaultAccount(firm, row.Asset)
	}
	if r.options.DefersNameErrors && table.getCell(creditFirmColumn) != "" {
		row.NameErr, table.rowError = table.rowError, nil
	}
	switch {
	case table.rowError != nil:
		return table.rowError
	case fields.CanWait && fields.Deadline == 0:
		return errors.New("the row can wait, so it needs a deadline; fill in that column, or pass --deadline")
	case fields.Reserves && !fields.CanWait:
		return errors.New("reserve holds the amount of a row that waits, so the row needs wait")
	case fields.IsNet && row.Group == "":
		return errors.New("net_group checks a group on its net effect, but the row has no group")
	}
	if fields != r.lastFields {
		options, err := types.NewRowOptions(fields)
		if err != nil {
			return err
		}
		r.lastFields, r.lastOptions = fields, options
	}
	row.Options = r.lastOptions
	return nil
}

func parseHash(text string) (hash types.Hash, err error) {
	err = hash.UnmarshalText([]byte(strings.ToLower(text)))
	return hash, err
}

func (t *tableReader) findDefaultAccount(firm *client.Firm, asset types.Asset) types.AccountID {
	if firm == nil {
		t.recordCellError(creditColumn, errors.New("needs the payee in credit_firm"))
		return 0
	}
	account, hasDefault := firm.DefaultAccounts[asset.GetCode()]
	if !hasDefault {
		t.recordCellError(creditColumn, fmt.Errorf("no default account of %s in %s is known; write the account's number", firm.Name, asset.GetCode()))
	}
	return account
}
