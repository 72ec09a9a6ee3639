package cli

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// entryTimeLayout has a fixed width, so that times sort as text.
const entryTimeLayout = "2006-01-02T15:04:05.000Z"

// entryReport is an entry in the output of a statement or of the feed. Amounts have no sign, so that no
// cell starts like a formula.
type entryReport struct {
	Height    types.Height    `json:"height"`
	Index     uint32          `json:"index"`
	Time      string          `json:"time"`
	Account   types.AccountID `json:"account,string"`
	Direction string          `json:"direction"`
	Amount    string          `json:"amount"`
	Asset     string          `json:"asset"`
	// Counterparty is empty for a mint, a burn, a bond and a position of a cycle.
	Counterparty string `json:"counterparty_account"`
	Firm         string `json:"firm"`
	Reference    string `json:"reference"`
	// Status is set with the details. Unless it is settled, the entry has changed no balance.
	Status      string `json:"status,omitempty"`
	EndToEndID  string `json:"end_to_end_id,omitempty"`
	TradeID     string `json:"trade_id,omitempty"`
	MessageHash string `json:"message_hash,omitempty"`
	// Balance is set in a statement.
	Balance string `json:"balance,omitempty"`
}

// detailColumns follow entryColumns only on request, because a feed appends to files that have a header already.
var detailColumns = []string{"status", "end_to_end_id", "trade_id", "message_hash"}

var entryColumns = []string{"height", "index", "time", "account", "direction", "amount", "asset", "counterparty_account", "firm", "reference"}

// entryFormatter formats the time that the entries of a block share only once. Its zero value is ready.
type entryFormatter struct {
	hasDetails bool
	blockTime  time.Time
	timeText   string
	cells      []string
}

func addDetailsFlag(command *cobra.Command, hasDetails *bool) {
	command.Flags().BoolVar(hasDetails, "details", false, "add the CSV columns "+strings.Join(detailColumns, ", ")+", or the JSON member status")
}

// listColumns names the cells of formatCells.
func (f *entryFormatter) listColumns() []string {
	if f.hasDetails {
		return slices.Concat(entryColumns, detailColumns)
	}
	return slices.Clone(entryColumns)
}

func (f *entryFormatter) newReport(entry *client.Entry) entryReport {
	if !entry.Time.Equal(f.blockTime) {
		f.blockTime, f.timeText = entry.Time, entry.Time.UTC().Format(entryTimeLayout)
	}
	report := entryReport{
		Height: entry.Position.Height, Index: entry.Position.Index, Time: f.timeText, Account: entry.Account,
		Direction: "credit", Amount: entry.Asset.FormatAmount(entry.Amount), Asset: entry.Asset.GetCode(), Firm: entry.Firm, Reference: entry.Reference,
		EndToEndID: entry.EndToEndID, TradeID: entry.TradeID,
	}
	if f.hasDetails {
		report.Status = entry.Status
	}
	if !entry.MessageHash.IsZero() {
		report.MessageHash = entry.MessageHash.String()
	}
	if entry.IsDebit {
		report.Direction = "debit"
	}
	if entry.Counterparty != nil {
		report.Counterparty = formatUint(*entry.Counterparty)
	}
	return report
}

func formatUint[T ~uint32 | ~uint64](value T) string { return strconv.FormatUint(uint64(value), 10) }

// formatCells returns a slice that its next call overwrites.
func (f *entryFormatter) formatCells(entry *client.Entry) []string {
	r := f.newReport(entry)
	f.cells = append(f.cells[:0],
		formatUint(r.Height), formatUint(r.Index), r.Time, formatUint(r.Account), r.Direction, r.Amount, r.Asset, r.Counterparty, r.Firm, r.Reference)
	if f.hasDetails {
		f.cells = append(f.cells, entry.Status, r.EndToEndID, r.TradeID, r.MessageHash)
	}
	return f.cells
}
