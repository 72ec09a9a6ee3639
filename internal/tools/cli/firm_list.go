package cli

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

// newFirmListCommand returns a command that prints what list returns for each selected firm, as CSV with columnNames or as JSON.
func newFirmListCommand[T any](name, summary string, list func(*cobra.Command, *client.Client, string) ([]T, error),
	columnNames []string, writeRow func(*tablefile.Writer, *T),
) *cobra.Command {
	var firm string
	var isJSON bool
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	flags := addClientFlags(command, defaultReadTimeout)
	command.Flags().StringVar(&firm, "firm", "", "`NAME` of the firm (default: each firm whose key the config holds)")
	command.Flags().BoolVar(&isJSON, "json", false, "print the list as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, config, err := flags.openClient()
		if err != nil {
			return err
		}
		defer c.Close()
		reports, err := collectByFirm(config, firm, func(firm string) ([]T, error) { return list(command, c, firm) })
		if err != nil {
			return err
		}
		if isJSON {
			return printJSON(command, reports)
		}
		writer := tablefile.NewWriter(command.OutOrStdout(), columnNames...)
		for index := range reports {
			writeRow(writer, &reports[index])
		}
		return writer.Flush()
	}
	return command
}

// collectByFirm joins what list returns for the firm with firmName or, without one, for each firm whose key config holds.
func collectByFirm[T any](config client.Config, firmName string, list func(firmName string) ([]T, error)) ([]T, error) {
	names := []string{firmName}
	if firmName == "" {
		for _, key := range config.Keys {
			names = append(names, key.Firm)
		}
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "" }); len(names) == 0 {
		return nil, newUsageError(errors.New("the config has no firm key; select a firm with --firm"))
	}
	var group errgroup.Group
	lists := make([][]T, len(names))
	for index, name := range names {
		group.Go(func() (err error) {
			lists[index], err = list(name)
			return err
		})
	}
	err := group.Wait()
	return append([]T{}, slices.Concat(lists...)...), err
}
