package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/upgrade"
)

func newNodeCheckCommand() *cobra.Command {
	var flags homeFlags
	command := &cobra.Command{
		Use:   "check --home DIR",
		Short: "Check that this release can take over a node of an earlier release",
		Long: `Reads the configuration, the keys and the data of a node, which may be running, and changes no file. Run it as the
node's user, with the node's --set flags. It needs memory for a second copy of the state, and exits with 0 only if it finds no problem.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			home, err := flags.loadHome()
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			state, problems := upgrade.CheckHome(command.Context(), home)
			if state != nil {
				directory, view := state.GetDirectory()
				fmt.Fprintf(output, "The node is at height %d, in protocol %d.\n", view.GetHeight()-1, view.Protocol)
				if directory.Stop.Height >= view.GetHeight() {
					fmt.Fprintf(output, "The chain stops before height %d for %q.\n", directory.Stop.Height, directory.Stop.Upgrade)
				}
			}
			for _, problem := range problems {
				fmt.Fprintf(output, "PROBLEM: %v\n", problem)
			}
			if len(problems) > 0 {
				return &exitError{code: exitFailure}
			}
			fmt.Fprintln(output, "The node is ready for this release.")
			return nil
		},
	}
	flags.registerFlags(command)
	return command
}
