package main

import (
	"bufio"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simulator"
)

const (
	progressInterval = 10 * time.Second
	// A run keeps a few MB alive, so the default garbage collector setting would collect constantly.
	heapBytesPerWorker = 96 << 20
)

type simulateOptions struct {
	seedCount, firstSeed uint64
	workerCount          int
	isTraced             bool
}

func newSimulateCommand() *cobra.Command {
	var options simulateOptions
	command := &cobra.Command{
		Use: "simulate", Args: cobra.NoArgs,
		Short: "Run the production replica under seeded faults and check every promise",
		RunE:  func(command *cobra.Command, _ []string) error { return runSimulation(command, options) },
	}
	flags := command.Flags()
	flags.Uint64Var(&options.seedCount, "seeds", 1000, "number of consecutive seeds to run")
	flags.Uint64Var(&options.firstSeed, "first-seed", 1, "first seed")
	flags.IntVar(&options.workerCount, "workers", runtime.GOMAXPROCS(0), "number of seeds to run in parallel")
	flags.BoolVar(&options.isTraced, "trace", false, "print every message, fault and log line (needs --seeds 1)")
	return command
}

func runSimulation(command *cobra.Command, options simulateOptions) error {
	if options.seedCount < 1 || options.workerCount < 1 || (options.isTraced && options.seedCount != 1) {
		return errors.New("--seeds and --workers must be at least 1, and --trace needs --seeds 1")
	}
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(options.workerCount+2) * heapBytesPerWorker)
	output := bufio.NewWriter(command.OutOrStdout())
	summary := &simulator.Summary{Counts: map[string]int{}}
	if options.isTraced {
		summary.Add(simulator.Run(options.firstSeed, output))
	} else {
		lastReportTime := time.Now()
		summary = simulator.RunSeeds(command.Context(), options.firstSeed, options.seedCount, options.workerCount, func(partial *simulator.Summary) {
			if time.Since(lastReportTime) >= progressInterval {
				lastReportTime = time.Now()
				command.PrintErrf("%d of %d seeds, %d failed\n", partial.SeedCount, options.seedCount, len(partial.Failures))
			}
		})
	}
	if err := errors.Join(summary.WriteText(output), output.Flush()); err != nil {
		return err
	}
	if len(summary.Failures) > 0 {
		return fmt.Errorf("%d seeds broke a promise", len(summary.Failures))
	}
	return command.Context().Err()
}
