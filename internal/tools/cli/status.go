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

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/types"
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
It exits with 0 only if the node is settling, passes /readyz and raises no alarm.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			nodes, err := target.listNodes()
			if err != nil {
				return newUsageError(err)
			}
			report := fetchFirstReport(command.Context(), nodes)
			if isJSON {
				err = printJSON(command, report)
			} else {
				err = writeReport(command.OutOrStdout(), report)
			}
			if err == nil && !report.IsHealthy() {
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

// expectedNode is a metrics listener, and the node that must answer there. A zero field matches any node.
type expectedNode struct {
	address, name string
	nodeKey       transport.PeerID
	chainID       types.Hash
}

// listNodes returns the nodes to try, in order.
func (t statusTarget) listNodes() (nodes []expectedNode, err error) {
	switch {
	case t.homeDirectory != "":
		node, err := readExpectedNode(t.homeDirectory)
		return []expectedNode{node}, err
	case t.devnetDirectory != "":
		cluster, err := openDevnet(t.devnetDirectory, nil)
		if err == nil && t.nodeName != "" {
			_, err = cluster.FindNode(t.nodeName)
		}
		if err != nil {
			return nil, err
		}
		for _, node := range cluster.Nodes {
			if t.nodeName == "" || t.nodeName == node.Name {
				nodes = append(nodes, expectedNode{address: node.MetricsAddress, name: node.Name, chainID: cluster.Genesis.GetChainID()})
			}
		}
		return nodes, nil
	default:
		return []expectedNode{{address: t.address}}, nil
	}
}

func readExpectedNode(homeDirectory string) (expectedNode, error) {
	settings, err := config.LoadConfig(homeDirectory)
	if err != nil {
		return expectedNode{}, err
	}
	genesis, err := config.ReadGenesis(settings.GenesisFile)
	if err != nil {
		return expectedNode{}, err
	}
	node := expectedNode{address: settings.Metrics.ListenAddress, name: settings.Name, chainID: genesis.GetChainID()}
	// A monitoring user may not read the key, and --set can name another file. The name then identifies the node.
	if key, err := keyfile.ReadEd25519(settings.NodeKeyFile); err == nil {
		node.nodeKey = key.GetPublicKey()
	}
	return node, checkMetricsListener(&settings)
}

// fetchReport refuses the report of another node. That of release 0.5.0 or earlier has only a name, and lacks conditions of /readyz.
func (n expectedNode) fetchReport(ctx context.Context) (*health.Report, error) {
	report, err := health.FetchReport(ctx, n.address)
	if err != nil {
		return nil, err
	}
	isOtherNode := n.name != "" && n.name != report.Node
	if n.nodeKey != (transport.PeerID{}) && report.NodeKey != (transport.PeerID{}) {
		isOtherNode = n.nodeKey != report.NodeKey
	}
	if isOtherNode || (!n.chainID.IsZero() && !report.ChainID.IsZero() && n.chainID != report.ChainID) {
		return nil, fmt.Errorf("%s is the metrics listener of another node: %q with key %s on chain %s", n.address, report.Node, report.NodeKey, report.ChainID)
	}
	if report.ChainID.IsZero() && report.IsHealthy() {
		if err := health.CheckReadiness(ctx, n.address); err != nil {
			report.Readiness = append(report.Readiness, health.Readiness{Name: "readyz", Cause: err.Error()})
		}
	}
	return report, nil
}

func checkMetricsListener(settings *config.Config) error {
	if settings.Metrics.ListenAddress == "" {
		return &config.KeyError{Key: "metrics.listen_address", Problem: "the listener is disabled", Fix: "set it and restart the node"}
	}
	return nil
}

// fetchFirstReport returns the report of the first node that answers, or one that says that none does.
func fetchFirstReport(ctx context.Context, nodes []expectedNode) *health.Report {
	var firstErr error
	for _, node := range nodes {
		report, err := node.fetchReport(ctx)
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
			fmt.Fprintf(table, "Not ready\t%s: %s\n", stage.Name, strings.ReplaceAll(stage.Cause, "\n", "; "))
		}
	}
}

func writeReport(output io.Writer, report *health.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	heading := verdictHeadings[report.Verdict]
	if report.Verdict == health.Settling && !report.IsReady() {
		heading += ", BUT THIS NODE IS NOT READY"
	}
	fmt.Fprintf(table, "%s\n%s\n", heading, report.Explanation)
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
	if !report.ChainID.IsZero() {
		fmt.Fprintf(table, "Chain\t%s\n", report.ChainID)
	}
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
