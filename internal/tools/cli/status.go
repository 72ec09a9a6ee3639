package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
)

// The report lists at most this many firms and validators of a firm, so that it fits one screen.
const maxListedFirms, maxListedValidators = 14, 3

var verdictHeadings = map[health.Verdict]string{
	health.Settling: "SETTLING", health.NodeProblem: "STALLED: THIS NODE", health.NetworkStalled: "STALLED: THE NETWORK",
}

// statusTarget selects the node that zuvaro status asks.
type statusTarget struct {
	homeDirectory, devnetDirectory, nodeName, address string
}

func newStatusCommand() *cobra.Command {
	var target statusTarget
	var isJSON bool
	command := &cobra.Command{
		Use:   "status (--home DIR | --address HOST:PORT | --devnet DIR)",
		Short: "Say whether a stall is this node's or the network's, and which firms are missing",
		Long: `Asks one node, on its metrics listener, to probe every validator, and prints its diagnosis.
It exits with 0 only if the node is settling and raises no alarm.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			addresses, err := target.listAddresses()
			if err != nil {
				return newUsageError(err)
			}
			report := fetchFirstReport(command.Context(), addresses)
			if isJSON {
				err = printJSON(command, report)
			} else {
				err = writeReport(command.OutOrStdout(), report)
			}
			if err == nil && (report.Verdict != health.Settling || len(report.Alarms) > 0) {
				return &exitError{code: exitFailure}
			}
			return err
		},
	}
	addDirectoryFlag(command, &target.homeDirectory, "home", "ask the node of this home `DIR`")
	command.Flags().StringVar(&target.address, "address", "", "ask the node with this metrics listener, as `HOST:PORT`")
	addDirectoryFlag(command, &target.devnetDirectory, "devnet", "ask the first node that answers of the devnet in `DIR`")
	command.Flags().StringVar(&target.nodeName, "node", "", "with --devnet, ask the validator with this `NAME`")
	command.Flags().BoolVar(&isJSON, "json", false, "print the whole report as JSON")
	command.MarkFlagsOneRequired("home", "address", "devnet")
	command.MarkFlagsMutuallyExclusive("home", "address", "devnet")
	return command
}

// listAddresses returns the metrics listeners to try, in order.
func (t statusTarget) listAddresses() (addresses []string, err error) {
	switch {
	case t.homeDirectory != "":
		settings, err := config.LoadConfig(t.homeDirectory)
		if err != nil {
			return nil, err
		}
		return []string{settings.Metrics.ListenAddress}, checkMetricsListener(&settings)
	case t.devnetDirectory != "":
		cluster, err := openDevnet(t.devnetDirectory, nil)
		if err != nil {
			return nil, err
		}
		if t.nodeName != "" {
			node, err := cluster.FindNode(t.nodeName)
			return []string{node.MetricsAddress}, err
		}
		for _, node := range cluster.Nodes {
			addresses = append(addresses, node.MetricsAddress)
		}
		return addresses, nil
	default:
		return []string{t.address}, nil
	}
}

func checkMetricsListener(settings *config.Config) error {
	if settings.Metrics.ListenAddress == "" {
		return &config.KeyError{Key: "metrics.listen_address", Problem: "the listener is disabled", Fix: "set it and restart the node"}
	}
	return nil
}

// fetchFirstReport returns the report of the first node that answers, or one that says that none does.
func fetchFirstReport(ctx context.Context, addresses []string) *health.Report {
	var firstErr error
	for _, address := range addresses {
		report, err := health.FetchReport(ctx, address)
		if err == nil {
			return report
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return &health.Report{Verdict: health.NodeProblem, Explanation: fmt.Sprintf(
		"The node does not answer: it is stopped, frozen or still starting. Read its log. (%v)", firstErr)}
}

func writeOmissions(table io.Writer, counts map[string]int) {
	firms := slices.SortedFunc(maps.Keys(counts), func(left, right string) int {
		return cmp.Or(cmp.Compare(counts[right], counts[left]), cmp.Compare(left, right))
	})
	for index, firm := range firms {
		firms[index] = fmt.Sprintf("%s (%d)", firm, counts[firm])
	}
	if len(firms) > 0 {
		fmt.Fprintf(table, "Omitted\tblocks that omitted owed transfers, since the node's start: %s\n", strings.Join(firms, ", "))
	}
}

func writePassedOverFirms(table io.Writer, report *health.Report) {
	for index, firm := range report.PassedOverFirms {
		if index == 0 {
			fmt.Fprintln(table, "\nPASSED OVER\tPOWER\tCAUSE")
		}
		if index == maxListedFirms {
			fmt.Fprintf(table, "And %d more; --json lists all.\n", len(report.PassedOverFirms)-index)
			return
		}
		cause := firm.Cause
		if firm.EndHeight > 0 {
			cause += fmt.Sprintf(" until height %d for a wasted turn", firm.EndHeight)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", firm.Firm, formatShare(firm.Power, report.TotalPower), cause)
	}
}

func writeReadiness(table io.Writer, stages []health.Readiness) {
	for _, stage := range stages {
		if stage.IsReady {
			fmt.Fprintf(table, "Ready\t%s\n", stage.Name)
		} else {
			fmt.Fprintf(table, "Not ready\t%s: %s\n", stage.Name, stage.Cause)
		}
	}
}

func writeReport(output io.Writer, report *health.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\n%s\n", verdictHeadings[report.Verdict], report.Explanation)
	for _, alarm := range report.Alarms {
		fmt.Fprintf(table, "ALARM: %s\n", alarm)
	}
	for _, notice := range report.Notices {
		fmt.Fprintf(table, "NOTICE: %s\n", notice)
	}
	if report.TotalPower == 0 {
		return table.Flush()
	}
	fmt.Fprintf(table, "\nNode\t%s at height %d, round %d; its last block is %.1f s old\n", report.Node, report.Height, report.Round, float64(report.BlockAgeMs)/1000)
	fmt.Fprintf(table, "Power\t%s answers and %s can vote; a quorum needs more than 66.7%%\n",
		formatShare(report.AnsweringPower, report.TotalPower), formatShare(report.VotingPower, report.TotalPower))
	fmt.Fprintf(table, "Clock\t%+d ms from the other validators\nDisk\t%.1f GB free", report.ClockOffsetMs, float64(report.DiskAvailableBytes)/1e9)
	if report.DiskDaysLeft != nil {
		fmt.Fprintf(table, "; full in %.1f days at the recent rate", *report.DiskDaysLeft)
	}
	fmt.Fprintln(table)
	writeReadiness(table, report.Readiness)
	writeOmissions(table, report.OmissionCounts)
	writePassedOverFirms(table, report)
	if len(report.MissingFirms) == 0 {
		fmt.Fprintln(table, "\nNo firm is missing.")
		return table.Flush()
	}
	fmt.Fprintln(table, "\nMISSING FIRM\tPOWER\tVALIDATORS")
	var otherFirms []string
	for index, firm := range report.MissingFirms {
		if index >= maxListedFirms {
			otherFirms = append(otherFirms, firm.Firm)
			continue
		}
		validators := strings.Join(firm.Validators[:min(len(firm.Validators), maxListedValidators)], ", ")
		if len(firm.Validators) > maxListedValidators {
			validators += fmt.Sprintf(" and %d more", len(firm.Validators)-maxListedValidators)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", firm.Firm, formatShare(firm.MissingPower, report.TotalPower), validators)
	}
	if len(otherFirms) > 0 {
		fmt.Fprintf(table, "Also: %s\n", strings.Join(otherFirms, " "))
	}
	return table.Flush()
}
