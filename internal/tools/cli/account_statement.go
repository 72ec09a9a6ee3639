package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var timeLayouts = []string{time.RFC3339, time.DateOnly}

func newAccountStatementCommand() *cobra.Command {
	var bounds client.StatementRange
	var isJSON, hasDetails bool
	command := &cobra.Command{
		Use:   "statement ID",
		Short: "Print an account's opening balance, entries and closing balance as CSV or JSON",
		Long: `Prints the statement of an account over a range of heights or of block times. Without bounds it
covers the whole chain. A time is RFC 3339, such as 2027-01-31T17:00:00+01:00, or a date, which
means 00:00 UTC. --end is excluded, so January is --start 2027-01-01 --end 2027-02-01.
The closing balance comes last, and only if the entries add up to it. If --end
has just passed, the command waits for the block that closes the period.`,
		Args: cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(command, defaultReadTimeout)
	command.Flags().Uint64Var((*uint64)(&bounds.FirstHeight), "first-height", 0, "first `HEIGHT` to include")
	command.Flags().Uint64Var((*uint64)(&bounds.LastHeight), "last-height", 0, "last `HEIGHT` to include")
	command.Flags().TimeVar(&bounds.StartTime, "start", time.Time{}, timeLayouts, "include the blocks from this `TIME`")
	command.Flags().TimeVar(&bounds.EndTime, "end", time.Time{}, timeLayouts, "include the blocks before this `TIME`")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON instead of CSV")
	addDetailsFlag(command, &hasDetails)
	command.MarkFlagsMutuallyExclusive("first-height", "start")
	command.MarkFlagsMutuallyExclusive("last-height", "end")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := parseAccountID(arguments[0])
		if err != nil {
			return err
		}
		if command.Flags().Changed("last-height") && bounds.LastHeight == 0 {
			return newUsageError(errors.New("--last-height is 0; heights start at 1"))
		}
		if err := checkStatementRange(bounds); err != nil {
			return newUsageError(err)
		}
		c, _, err := flags.openClient()
		if err != nil {
			return err
		}
		defer c.Close()
		statement, err := c.GetStatement(command.Context(), id, bounds, 0)
		if err != nil {
			return err
		}
		if statement.IsProvisional {
			command.PrintErrf("Provisional: a bound of the period is in the future, so blocks above height %d may change this statement.\n", statement.LastHeight)
		}
		if isJSON {
			return writeStatementJSON(command.Context(), command.OutOrStdout(), statement, bounds, hasDetails)
		}
		return writeStatementCSV(command.Context(), command.OutOrStdout(), statement, bounds, hasDetails)
	}
	return command
}

// checkStatementRange refuses bounds between which no block can lie.
func checkStatementRange(bounds client.StatementRange) error {
	if bounds.LastHeight != 0 && bounds.FirstHeight > bounds.LastHeight {
		return fmt.Errorf("--first-height %d is above --last-height %d", bounds.FirstHeight, bounds.LastHeight)
	}
	if !bounds.EndTime.IsZero() && bounds.StartTime.After(bounds.EndTime) {
		return fmt.Errorf("--start %s is after --end %s", bounds.StartTime.Format(time.RFC3339Nano), bounds.EndTime.Format(time.RFC3339Nano))
	}
	if !bounds.EndTime.IsZero() && bounds.StartTime.Equal(bounds.EndTime) {
		return fmt.Errorf("--start and --end are both %s, and --end is excluded, so the period is empty; for that day, pass --end %s",
			bounds.StartTime.Format(time.RFC3339Nano), strings.TrimSuffix(bounds.EndTime.AddDate(0, 0, 1).Format(time.RFC3339Nano), "T00:00:00Z"))
	}
	return nil
}

// formatTimeBound returns "" for a bound that is not set.
func formatTimeBound(bound time.Time) string {
	if bound.IsZero() {
		return ""
	}
	return bound.UTC().Format(entryTimeLayout)
}

// writeStatementCSV writes the balances as rows whose direction is opening and closing.
func writeStatementCSV(ctx context.Context, output io.Writer, statement *client.Statement, bounds client.StatementRange, hasDetails bool) error {
	formatter := entryFormatter{hasDetails: hasDetails}
	columns := formatter.listColumns()
	writer, asset := tablefile.NewWriter(output, append(columns, "balance")...), statement.Opening.Asset
	writer.SetNumberColumn(len(columns)) // A balance can be negative between entries that settled on their net effect.
	writeBalance := func(name string, account *client.Account, bound time.Time) {
		cells := make([]string, len(columns))
		copy(cells, []string{fmt.Sprint(account.Height), "", formatTimeBound(bound), fmt.Sprint(account.ID), name, "", asset.GetCode()})
		writer.WriteRow(append(cells, asset.FormatAmount(account.Balance))...)
	}
	writeBalance("opening", &statement.Opening, bounds.StartTime)
	for line, err := range statement.ReadLines(ctx) {
		if err != nil {
			return errors.Join(err, writer.Flush())
		}
		writer.WriteRow(append(formatter.formatCells(&line.Entry), line.FormatBalance())...)
	}
	writeBalance("closing", &statement.Closing, bounds.EndTime)
	return writer.Flush()
}

// writeStatementJSON streams one object, so that memory does not grow with the entries.
func writeStatementJSON(ctx context.Context, output io.Writer, statement *client.Statement, bounds client.StatementRange, hasDetails bool) error {
	opening, asset := &statement.Opening, statement.Opening.Asset
	head, err := json.Marshal(struct {
		Account        types.AccountID `json:"account,string"`
		Firm           string          `json:"firm"`
		Asset          string          `json:"asset"`
		FirstHeight    types.Height    `json:"first_height"`
		LastHeight     types.Height    `json:"last_height"`
		StartTime      string          `json:"start_time,omitempty"`
		EndTime        string          `json:"end_time,omitempty"`
		IsProvisional  bool            `json:"is_provisional,omitempty"`
		OpeningBalance string          `json:"opening_balance"`
	}{
		opening.ID, opening.Firm, asset.GetCode(), statement.FirstHeight, statement.LastHeight,
		formatTimeBound(bounds.StartTime), formatTimeBound(bounds.EndTime), statement.IsProvisional, asset.FormatAmount(opening.Balance),
	})
	if err != nil {
		return err
	}
	writer, separator, formatter := bufio.NewWriter(output), "", entryFormatter{hasDetails: hasDetails}
	fmt.Fprintf(writer, `%s,"entries":[`, head[:len(head)-1])
	for line, err := range statement.ReadLines(ctx) {
		if err != nil {
			return errors.Join(err, writer.Flush())
		}
		report := formatter.newReport(&line.Entry)
		report.Balance = line.FormatBalance()
		text, err := json.Marshal(report)
		if err != nil {
			return err
		}
		fmt.Fprintf(writer, "%s\n%s", separator, text)
		separator = ","
	}
	fmt.Fprintf(writer, "\n],\"closing_balance\":%q}\n", asset.FormatAmount(statement.Closing.Balance))
	return writer.Flush()
}
