package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/scenario"
)

func newScenarioCommand() *cobra.Command {
	options := scenario.NewDefaultOptions()
	var help strings.Builder
	help.WriteString(`Runs validator processes under load, stages a fault, and checks the promises. The output directory
gets genesis.json, report.json, evidence/*.json, the proofs that were shown to the nodes, and the logs.

`)
	for _, name := range scenario.ListNames() {
		fmt.Fprintf(&help, "  %-20s %s\n", name, scenario.GetSummary(name))
	}
	command := &cobra.Command{
		Use: "scenario NAME --out DIR", Short: "Stage a fault on real processes and check every promise", Long: help.String(),
		Args: cobra.ExactArgs(1), ValidArgs: scenario.ListNames(),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Log = command.ErrOrStderr()
			report, err := scenario.Run(command.Context(), arguments[0], options)
			if report != nil {
				report.WriteText(command.OutOrStdout())
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.OutputDirectory, "out", "", "`DIR` for the results; it must be new or empty")
	flags.IntVar(&options.ValidatorCount, "validators", options.ValidatorCount, "number of validator processes, at least 4")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the powers, the load and the choice of faulty validators")
	flags.Float64Var(&options.Rate, "rate", options.Rate, "transfers a second")
	flags.IntVar(&options.AccountCount, "accounts", options.AccountCount, "number of accounts")
	flags.DurationVar(&options.BlockInterval, "block-interval", 0, "time between blocks (default 250ms, and 1s above 20 validators)")
	flags.StringVar(&options.Network, "network", "local", "local, or regional or global to delay messages between four sites")
	flags.IntVar(&options.PermutationCount, "permutations", options.PermutationCount, "evidence-flood: proofs that the faulty validators send")
	flags.DurationVar(&options.PartitionDuration, "partition", options.PartitionDuration, "partition-return: how long the validator is cut off")
	flags.BoolVar(&options.EnforcesTargets, "enforce-targets", false, "also fail on a missed performance target; needs idle machines")
	if err := command.MarkFlagRequired("out"); err != nil {
		panic(err)
	}
	return command
}
