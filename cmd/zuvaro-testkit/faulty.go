package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/scenario"
)

func newFaultyCommand() *cobra.Command {
	var devnetDirectory string
	var group *scenario.FaultyGroup
	command := &cobra.Command{
		Use: "faulty", Short: "Run validators of this machine as faulty ones during a recorded run",
		PersistentPreRunE: func(command *cobra.Command, _ []string) (err error) {
			if err = command.ValidateRequiredFlags(); err == nil {
				group, err = scenario.OpenFaultyGroup(command.Context(), devnetDirectory)
			}
			return err
		},
	}
	command.PersistentFlags().StringVar(&devnetDirectory, "devnet", "", "devnet `DIR`")
	cobra.CheckErr(command.MarkPersistentFlagRequired("devnet"))

	start := &cobra.Command{
		Use: "start --devnet DIR VALIDATOR...", Args: cobra.MinimumNArgs(1),
		Short: "Start this machine's faulty validators, which omit all evidence from their blocks",
		RunE:  func(_ *cobra.Command, names []string) error { return group.Start(names) },
	}

	var recipientNames []string
	doubleVote := &cobra.Command{
		Use: "double-vote --devnet DIR VALIDATOR", Args: cobra.ExactArgs(1),
		Short: "Make a faulty validator send two prevotes of one step",
		RunE:  func(_ *cobra.Command, names []string) error { return group.SendDoubleVote(names[0], recipientNames) },
	}
	doubleVote.Flags().StringSliceVar(&recipientNames, "to", nil, "send them to these `VALIDATORS` (default: all but this machine's faulty ones)")

	var permutationCount int
	var duration time.Duration
	flood := &cobra.Command{
		Use: "flood --devnet DIR", Args: cobra.NoArgs,
		Short: "Make this machine's faulty validators send permutations of six offenses each, and invalid proofs",
		RunE: func(*cobra.Command, []string) error {
			// Fewer proofs could leave a declared offense unsent.
			if permutationCount < 1000 || duration <= 0 {
				return fmt.Errorf("--permutations is %d and --duration %v, expected at least 1000 and a positive duration", permutationCount, duration)
			}
			return group.StartFlood(permutationCount, duration)
		},
	}
	flood.Flags().IntVar(&permutationCount, "permutations", scenario.NewDefaultOptions().PermutationCount, "number of proofs")
	flood.Flags().DurationVar(&duration, "duration", 30*time.Second, "duration of the flood")

	command.AddCommand(start, doubleVote, flood)
	return command
}
