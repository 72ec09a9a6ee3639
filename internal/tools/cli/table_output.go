package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

// tableOutput prints rows of strings as aligned text, CSV or JSON lines.
type tableOutput struct {
	command       *cobra.Command
	columns       []string
	isJSON, isCSV bool
}

func addTableFlags(command *cobra.Command, columns []string) *tableOutput {
	o := &tableOutput{command: command, columns: columns}
	command.Flags().BoolVar(&o.isJSON, "json", false, "print one JSON object a line")
	command.Flags().BoolVar(&o.isCSV, "csv", false, "print CSV")
	command.MarkFlagsMutuallyExclusive("json", "csv")
	return o
}

// printRows prints the rows that listRows adds, also if it then fails.
func (o *tableOutput) printRows(listRows func(addRow func(cells ...string)) error) error {
	output := o.command.OutOrStdout()
	if o.isCSV {
		writer := tablefile.NewWriter(output, o.columns...)
		return errors.Join(listRows(writer.WriteRow), writer.Flush())
	}
	writer := bufio.NewWriter(output)
	if o.isJSON {
		encoder, object := json.NewEncoder(writer), map[string]string{}
		return errors.Join(listRows(func(cells ...string) {
			for index, cell := range cells {
				object[o.columns[index]] = cell
			}
			_ = encoder.Encode(object) // Flush repeats a write error.
		}), writer.Flush())
	}
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.ToUpper(strings.ReplaceAll(strings.Join(o.columns, "\t"), "_", " ")))
	return errors.Join(listRows(func(cells ...string) { fmt.Fprintln(table, strings.Join(cells, "\t")) }), table.Flush(), writer.Flush())
}

// newFirmTableCommand returns a command that prints a table about the firm of --firm.
func newFirmTableCommand(use, summary string, columns []string, listRows func(_ *cobra.Command, _ *client.Client, firm string, addRow func(...string)) error) *cobra.Command {
	var firm string
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.NoArgs}
	flags, table := addClientFlags(command, defaultReadTimeout), addTableFlags(command, columns)
	addFirmFlag(command, &firm)
	command.RunE = func(*cobra.Command, []string) error {
		c, firm, err := flags.openReader(firm)
		if err != nil {
			return err
		}
		defer c.Close()
		return table.printRows(func(addRow func(...string)) error { return listRows(command, c, firm, addRow) })
	}
	return command
}
