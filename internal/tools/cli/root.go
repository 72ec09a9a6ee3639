// Package cli implements the commands of the zuvaro binary, one file for each. To add a command, write its
// constructor in a new file and list it in newRootCommand.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/buildinfo"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/logqueue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
)

// The exit codes of every command.
const (
	exitFailure = 1
	// exitUsage means that the arguments or an input file were refused, and nothing was done.
	exitUsage = 2
	// exitOpen means that nothing failed, but an instruction has not settled yet.
	exitOpen = 3
	// exitUnsettled means that a valid receipt proves a failure, and exitDoublePayment that two prove a double payment.
	exitUnsettled, exitDoublePayment = 4, 5
)

func newRootCommand() *cobra.Command {
	root := newCommandGroup("zuvaro", "A replicated settlement ledger whose receipts and fork evidence anyone can verify",
		newAccountCommand(),
		newBenchCommand(),
		newCheckpointCommand(),
		newDemoCommand(),
		newDevnetCommand(),
		newFeedCommand(),
		newFollowerCommand(),
		newGatewayCommand(),
		newEvidenceCommand(),
		newAssetCommand(), newBondCommand(), newFirmCommand(), newFoundingCommand(),
		newGovernanceCommand(), newGroupCommand(), newKeyCommand(), newValidatorCommand(),
		newCycleCommand(), newInstructionCommand(), newMandateCommand(), newTradeCommand(),
		newNodeCommand(),
		newReceiptCommand(),
		newStatusCommand(),
		newTransferCommand(),
		newVerifyCommand(),
		newArchiveCommand(),
	)
	root.Version = buildinfo.GetBuild().String()
	root.SilenceErrors, root.SilenceUsage = true, true
	return root
}

// Run executes the command line in arguments and returns the exit code.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	output := &standardOutput{writer: stdout}
	root.SetOut(output)
	root.SetErr(stderr)
	wrapRunErrors(root)
	command, err := root.ExecuteContextC(ctx)
	if queue, isQueued := command.ErrOrStderr().(*logqueue.Writer); isQueued {
		stderr = queue
		defer queue.Flush()
	}
	if err == nil && output.err != nil {
		err = &exitError{exitFailure, fmt.Errorf("write standard output: %w", output.err)}
	}
	if err == nil {
		return 0
	}
	exit, isFromCommand := errors.AsType[*exitError](err)
	if !isFromCommand {
		fmt.Fprintf(stderr, "Error: %v\nRun '%s --help' for usage.\n", err, command.CommandPath())
		return exitUsage
	}
	if exit.code == exitOpen && exit.cause != nil {
		fmt.Fprintf(stderr, "Not settled: %v\n", err)
	} else if exit.cause != nil {
		fmt.Fprintf(stderr, "Error: %v\n", err)
	}
	if errors.Is(err, client.ErrTimeout) {
		fmt.Fprintln(stderr, "Run 'zuvaro status' to see whether a node or the network is stalled.")
	}
	return exit.code
}

// exitError selects an exit code. With a nil cause the command has printed its result already.
type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string { return fmt.Sprint(e.cause) }

func (e *exitError) Unwrap() error { return e.cause }

// newUsageError marks a non-nil err as a refusal of the arguments or of an input file.
func newUsageError(err error) error {
	if err == nil {
		return nil
	}
	return &exitError{exitUsage, err}
}

// wrapRunErrors gives exitFailure to the plain errors of every command, so that Run can tell them from
// cobra's usage errors.
func wrapRunErrors(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if err := checkEmptyFlags(command); err != nil {
				return newUsageError(err)
			}
			err := run(command, arguments)
			if _, hasCode := errors.AsType[*exitError](err); err != nil && !hasCode {
				if errors.Is(err, outputfile.ErrOtherContent) {
					return newUsageError(err)
				}
				return &exitError{exitFailure, err}
			}
			return err
		}
	}
	for _, child := range command.Commands() {
		wrapRunErrors(child)
	}
}

// checkEmptyFlags refuses an empty value, as from an unset shell variable, where it would have the effect of omitting the flag.
func checkEmptyFlags(command *cobra.Command) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.Type() == "string" && flag.DefValue == "" && flag.Value.String() == "" {
			err = fmt.Errorf("--%s is empty, expected a value; nothing was done", flag.Name)
		}
	})
	return err
}

// newCommandGroup returns a command that only holds subcommands, and refuses an unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

// requireFlags marks flags that the command has defined as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// addDirectoryFlag defines a flag that completes to directories.
func addDirectoryFlag(command *cobra.Command, target *string, name, usage string) {
	command.Flags().StringVar(target, name, *target, usage)
	_ = command.MarkFlagDirname(name) // Fails only for an undefined flag.
}

// addFileFlag defines a flag that completes to files with the extension.
func addFileFlag(command *cobra.Command, target *string, name, extension, usage string) {
	command.Flags().StringVar(target, name, *target, usage)
	_ = command.MarkFlagFilename(name, extension) // Fails only for an undefined flag.
}

// printJSON writes value to the command's standard output.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
