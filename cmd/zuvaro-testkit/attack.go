package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/scenario"
)

func newAttackCommand() *cobra.Command {
	var workloadDirectory, devnetDirectory, host string
	options := scenario.NewDefaultOptions()
	command := &cobra.Command{Use: "attack", Short: "Run this machine's part of an attack on the wait, on a devnet of several machines"}
	command.PersistentFlags().StringVar(&workloadDirectory, "workload", "", "`DIR` that \"zuvaro bench generate\" wrote")
	cobra.CheckErr(command.MarkPersistentFlagRequired("workload"))
	printNames := func(names []string, err error) error {
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), strings.Join(names, " "))
		}
		return err
	}

	prepare := &cobra.Command{
		Use: "prepare --workload DIR", Args: cobra.NoArgs,
		Short: "Choose the faulty firms and give their accounts to honest ones, before \"devnet init\"",
		RunE: func(*cobra.Command, []string) error {
			return printNames(scenario.PrepareAttack(workloadDirectory, options.Seed))
		},
	}
	prepare.Flags().Uint64Var(&options.Seed, "seed", options.Seed, "seed of the choice; the same on every machine")

	start := &cobra.Command{
		Use: "start SCENARIO --workload DIR --devnet DIR", Args: cobra.ExactArgs(1),
		Short: "Start this machine's faulty validators, before \"devnet up\"; they attack from the load's first batch on",
		RunE: func(command *cobra.Command, arguments []string) error {
			attack, err := scenario.OpenDevnetAttack(command.Context(), devnetDirectory, workloadDirectory)
			if err != nil {
				return err
			}
			return printNames(attack.Start(arguments[0], host, options.Rate))
		},
	}
	start.Flags().StringVar(&host, "host", "", "start only the faulty validators of this `HOST`, which must be this machine")
	start.Flags().Float64Var(&options.Rate, "rate", options.Rate, "honest transfers a second, by which floods are scaled")

	restrict := &cobra.Command{
		Use: "restrict-load --workload DIR --devnet DIR", Args: cobra.NoArgs,
		Short: "Make this machine's clients use only honest nodes, before \"bench run\"",
		RunE: func(command *cobra.Command, _ []string) error {
			attack, err := scenario.OpenDevnetAttack(command.Context(), devnetDirectory, workloadDirectory)
			if err != nil {
				return err
			}
			return attack.RestrictLoad()
		},
	}
	for _, subcommand := range []*cobra.Command{start, restrict} {
		subcommand.Flags().StringVar(&devnetDirectory, "devnet", "", "devnet `DIR`")
		cobra.CheckErr(subcommand.MarkFlagRequired("devnet"))
	}
	command.AddCommand(prepare, start, restrict)
	return command
}
