package cli

import (
	"cmp"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// devnetNodeReport is one row of devnet status.
type devnetNodeReport struct {
	devnet.Node
	// PID is 0 unless the node runs on this machine.
	PID    int    `json:"pid"`
	Height uint64 `json:"height"`
	State  string `json:"state"`
}

func newDevnetStatusCommand() *cobra.Command {
	var directory string
	var isJSON, shouldWait bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "status --dir DIR",
		Short: "List the validators with their heights; exit with 1 unless a quorum is ready",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := openDevnet(directory, nil)
			if err != nil {
				return err
			}
			if shouldWait {
				if err := cluster.WaitUntilCommitting(command.Context(), timeout, cluster.ListNames("")...); err != nil {
					return err
				}
			}
			return printDevnetStatus(command, cluster, isJSON)
		},
	}
	addDevnetDirectoryFlag(command, &directory)
	command.Flags().BoolVar(&isJSON, "json", false, "print the nodes as JSON, with their addresses")
	command.Flags().BoolVar(&shouldWait, "wait", false, "first wait until every node commits")
	command.Flags().DurationVar(&timeout, "timeout", defaultStartTimeout, "longest wait with --wait")
	return command
}

func printDevnetStatus(command *cobra.Command, cluster *devnet.Devnet, isJSON bool) error {
	c, err := cluster.NewClient(client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	var reports []devnetNodeReport
	var readyPower types.Power
	for _, status := range cluster.QueryStatuses(command.Context(), c, cluster.ListNames("")...) {
		state := cmp.Or(status.Response.GetNotReadyReason(), "unreachable")
		if status.Response.GetIsReady() {
			state, readyPower = "ready", readyPower+status.Power
		}
		reports = append(reports, devnetNodeReport{status.Node, cluster.GetPID(status.Name), status.Response.GetHeight(), state})
	}
	validators := cluster.Genesis.Validators
	if isJSON {
		err = printJSON(command, reports)
	} else {
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "VALIDATOR\tFIRM\tPOWER\tAPI\tPID\tHEIGHT\tSTATE")
		for _, report := range reports {
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%d\t%d\t%s\n", report.Name, report.Firm, report.Power, report.GetAPIURL(), report.PID, report.Height, report.State)
		}
		fmt.Fprintf(table, "%s of the genesis power is ready; a quorum needs more than two thirds.\n", formatShare(readyPower, validators.GetTotalPower()))
		err = table.Flush()
	}
	if err == nil && !validators.IsQuorum(readyPower) {
		return &exitError{code: exitFailure}
	}
	return err
}

func formatShare[T ~uint64](part, total T) string {
	return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(max(total, 1)))
}
