package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/blackbox"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func newRecordCommand() *cobra.Command {
	var devnetDirectory, outputPath string
	var duration time.Duration
	options := blackbox.NewRecordOptions()
	command := &cobra.Command{
		Use: "record --devnet DIR --out FILE", Args: cobra.NoArgs,
		Short: "Put a running devnet under load, and record all that the clients send and receive",
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := devnet.Open(devnetDirectory, devnet.LaunchOptions{})
			if err != nil {
				return err
			}
			if err := os.WriteFile(outputPath, nil, 0o644); err != nil { // Fails before the run instead of after it.
				return err
			}
			recorder, err := blackbox.NewRecorder(command.Context(), cluster, options)
			if err != nil {
				return err
			}
			command.PrintErrf("recording for %v; a signal ends the load early\n", duration)
			load, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			record, err := recorder.Run(context.WithoutCancel(command.Context()), load.Done())
			command.PrintErrf("recorded %d submissions and %d reads; writing %s\n", len(record.Submissions), len(record.Reads), outputPath)
			return errors.Join(err, blackbox.WriteFile(outputPath, record))
		},
	}
	flags := command.Flags()
	flags.StringVar(&devnetDirectory, "devnet", "", "devnet `DIR`; nothing else may submit to it during the run")
	flags.StringVar(&outputPath, "out", "", "record `FILE` to write")
	flags.DurationVar(&duration, "duration", time.Minute, "duration of the load")
	flags.Float64Var(&options.Rate, "rate", options.Rate, "new rows a second")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the workload")
	flags.IntVar(&options.MaxBatch, "max-batch", 0, "most transfers under one signature (default: the SDK's)")
	flags.BoolVar(&options.HasClientFaults, "client-faults", false,
		"add a lying API, slow own nodes, key rotations, unchecked and lookalike references, and noisy callers")
	flags.IntVar(&options.ReaderCount, "readers", options.ReaderCount, "number of concurrent readers")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", options.DrainTimeout, "longest wait for the outcomes after the load")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("devnet"), command.MarkFlagRequired("out")))
	return command
}

func newAuditCommand() *cobra.Command {
	var devnetDirectory, host, label, outputPath string
	command := &cobra.Command{
		Use: "audit --devnet DIR --label LABEL --out FILE", Args: cobra.NoArgs,
		Short: "Describe the disks and logs of this machine's stopped validators, without changing them",
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := devnet.Open(devnetDirectory, devnet.LaunchOptions{})
			if err != nil {
				return err
			}
			names := cluster.ListNames(host)
			if len(names) == 0 || (host == "" && len(cluster.ListNames(cluster.Nodes[0].Host)) < len(names)) {
				return fmt.Errorf("--host is %q, expected this machine's name among the devnet's hosts", host)
			}
			audit, err := blackbox.AuditDisks(cluster, label, names)
			if err != nil {
				return err
			}
			for _, disk := range audit.Disks {
				fmt.Fprintf(command.OutOrStdout(), "%s stores %d blocks\n", disk.Validator, len(disk.Blocks))
			}
			return blackbox.WriteFile(outputPath, audit)
		},
	}
	flags := command.Flags()
	flags.StringVar(&devnetDirectory, "devnet", "", "devnet `DIR`")
	flags.StringVar(&host, "host", "", "this machine's `NAME` in a devnet with several hosts")
	flags.StringVar(&label, "label", "", "`LABEL` of this cluster-wide stop, equal on all machines")
	flags.StringVar(&outputPath, "out", "", "audit `FILE` to write")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("devnet"), command.MarkFlagRequired("label"), command.MarkFlagRequired("out")))
	return command
}

func newCheckCommand() *cobra.Command {
	var outputPath string
	var outageTexts []string
	command := &cobra.Command{
		Use: "check RECORD AUDIT...", Args: cobra.MinimumNArgs(2),
		Short: "Check a record and its audits against every promise, and report stalls and restart times",
		RunE: func(command *cobra.Command, paths []string) error {
			outages, err := parseOutages(outageTexts)
			if err != nil {
				return err
			}
			report, err := blackbox.CheckFiles(paths[0], paths[1:], outages)
			if err != nil {
				return err
			}
			fmt.Fprint(command.OutOrStdout(), report.FormatSummary())
			if outputPath != "" {
				var text []byte
				if text, err = json.MarshalIndent(report, "", "  "); err == nil {
					err = os.WriteFile(outputPath, text, 0o644)
				}
			}
			if err = errors.Join(report.GetError(), err); err == nil {
				fmt.Fprintln(command.OutOrStdout(), "no promise is broken")
			}
			return err
		},
	}
	command.Flags().StringVar(&outputPath, "out", "", "also write the report as JSON to `FILE`")
	command.Flags().StringArrayVar(&outageTexts, "outage", nil, "`START-END` in Unix milliseconds, in which no quorum could communicate (repeatable)")
	return command
}

func parseOutages(texts []string) (outages [][2]time.Time, err error) {
	for _, text := range texts {
		var startMs, endMs int64
		if _, err := fmt.Sscanf(text+"\n", "%d-%d\n", &startMs, &endMs); err != nil || startMs >= endMs {
			return nil, fmt.Errorf("--outage is %q, expected START-END in Unix milliseconds with START below END", text)
		}
		outages = append(outages, [2]time.Time{time.UnixMilli(startMs), time.UnixMilli(endMs)})
	}
	return outages, nil
}
