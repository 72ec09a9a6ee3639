package cli

import (
	"errors"
	"fmt"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/bench"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newBenchCommand() *cobra.Command {
	return newCommandGroup("bench", "Generate, replay and check benchmark workloads",
		newBenchGenerateCommand(), newBenchRunCommand(), newBenchCheckCommand())
}

func newBenchGenerateCommand() *cobra.Command {
	var directory string
	options := bench.NewGenerateOptions()
	command := &cobra.Command{
		Use:   "generate --out DIR",
		Short: "Write a skewed workload with unequal power",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return newUsageError(err)
			}
			rowCount, err := bench.Generate(directory, options)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %d validators, %d accounts and %d transfers to %s.\n",
				options.ValidatorCount, options.AccountCount, rowCount, directory)
			return nil
		},
	}
	flags := command.Flags()
	addDirectoryFlag(command, &directory, "out", "`DIR` for the workload")
	flags.IntVar(&options.ValidatorCount, "validators", options.ValidatorCount, "number of validators, in up to 40 firms")
	flags.IntVar(&options.AccountCount, "accounts", options.AccountCount, "number of accounts")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the random choices")
	flags.Float64Var(&options.Rate, "rate", options.Rate, "mean transfers a second")
	flags.Var((*secondsFlag)(&options.Duration), "duration", "length of the workload, such as 60s or 30m")
	flags.Float64Var(&options.GroupShare, "group-share", options.GroupShare, "share of the rows that are in atomic groups")
	flags.Float64Var(&options.FailureShare, "failure-share", options.FailureShare, "share of the rows that are made to fail")
	flags.Float64Var(&options.WaitShare, "wait-share", 0, "share of the rows that precede their funding, and wait in a queue")
	flags.Float64Var(&options.TopFirmShare, "top-firm-share", 0, "share of the rows that the first firm sends (default: Zipf, 23% of 40 firms)")
	flags.Float64Var(&options.LastFirmShare, "last-firm-share", 0, "share of the rows that the last firm sends (default: Zipf)")
	flags.Float64Var(&options.BurstRate, "burst-rate", 0, "transfers a second during a burst (default: no burst)")
	flags.Var((*secondsFlag)(&options.BurstStart), "burst-start", "start of the burst")
	flags.Var((*secondsFlag)(&options.BurstDuration), "burst-duration", "length of the burst")
	requireFlags(command, "out")
	return command
}

func newBenchRunCommand() *cobra.Command {
	var options bench.RunOptions
	var cluster clusterFlags
	var profilePath string
	command := &cobra.Command{
		Use:   "run --workload DIR --out DIR",
		Short: "Replay a workload open loop through the SDK, and check every answer",
		Long: `Replays a workload open loop through the public API and the SDK, verifying every receipt.
Without --devnet it starts a local cluster, applies faults.csv, and stops the cluster.
It exits with 1 unless every row has an answer and the ledger model agrees with all of them.

To load a devnet from several machines, give each its --firms. One takes --listen and --out: it starts the
others, which take --join, and checks all results.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Init, err = cluster.buildInitOptions(); err != nil {
				return newUsageError(err)
			}
			if maxBatch := options.Client.MaxBatch; maxBatch < 1 || maxBatch > types.MaxBatchTransfers {
				return newUsageError(fmt.Errorf("--max-batch is %d, expected 1 to %d", maxBatch, types.MaxBatchTransfers))
			}
			if options.PrefillCount < 0 {
				return newUsageError(fmt.Errorf("--prefill is %d, expected at least 0", options.PrefillCount))
			}
			if hasPeers := options.ListenAddress != "" || options.JoinAddress != ""; hasPeers != (len(options.Firms) > 0) || (hasPeers && options.DevnetDirectory == "") {
				return newUsageError(errors.New("a run from several machines needs --devnet, --firms, and either --listen or --join"))
			}
			return runBenchmark(command, options, profilePath)
		},
	}
	flags := command.Flags()
	addDirectoryFlag(command, &options.WorkloadDirectory, "workload", "`DIR` that bench generate wrote")
	addDirectoryFlag(command, &options.OutputDirectory, "out", "`DIR` for the results")
	addDirectoryFlag(command, &options.DevnetDirectory, "devnet", "use the running devnet in `DIR`; the cluster flags are then ignored")
	flags.IntVar(&options.Client.MaxBatch, "max-batch", bench.DefaultMaxBatch, "most transfers under one signature")
	flags.DurationVar(&options.Client.Linger, "linger", 0, "wait for transfers to share a signature (default: the SDK's)")
	flags.DurationVar(&options.Client.MaxLinger, "max-linger", 0, "the same while the next block is far off (default: the SDK's)")
	flags.DurationVar(&options.Client.Timeout, "timeout", 3*time.Minute, "wait for a row's receipt before it is unknown")
	flags.StringVar(&options.ReferencePrefix, "reference-prefix", "", "put `TEXT` before every reference, to rerun a workload on a used devnet")
	flags.IntVar(&options.PrefillCount, "prefill", 0, "first execute `COUNT` transfers with new references, to age the index")
	flags.BoolVar(&options.KeepDevnet, "keep-devnet", false, "keep the local cluster's data in the output directory")
	flags.StringVar(&profilePath, "cpu-profile", "", "write a CPU profile of this process to `FILE`")
	flags.StringSliceVar(&options.Firms, "firms", nil, "submit only the rows of the firms with these `NAMES`; other machines submit the rest")
	flags.StringVar(&options.ListenAddress, "listen", "", "wait at this unauthenticated `HOST:PORT` for the other firms' machines, and check all results")
	flags.StringVar(&options.JoinAddress, "join", "", "send the results to the machine that listens at `HOST:PORT`")
	cluster.registerFlags(flags)
	registerEnvironmentFlag(flags, &options.Launch.Environment)
	requireFlags(command, "workload")
	command.MarkFlagsOneRequired("out", "join")
	command.MarkFlagsMutuallyExclusive("out", "join")
	command.MarkFlagsMutuallyExclusive("listen", "join")
	command.MarkFlagsMutuallyExclusive("prefill", "join")
	return command
}

func runBenchmark(command *cobra.Command, options bench.RunOptions, profilePath string) error {
	if profilePath != "" {
		const gzipPrefix = "\x1f\x8b"
		profile, err := outputfile.Open(profilePath, 0o644, outputfile.MatchPrefix(gzipPrefix))
		if err != nil {
			return newUsageError(err)
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	options.Log = command.ErrOrStderr()
	options.TrackProgress = func(rowCount int, getResultCount func() int64) func() {
		return trackProgress(command.ErrOrStderr(), "Answered", rowCount, getResultCount)
	}
	summary, err := bench.Run(command.Context(), options)
	if summary != nil {
		summary.WriteText(command.OutOrStdout())
	}
	if errors.Is(err, bench.ErrInvalidWorkload) {
		return newUsageError(err)
	}
	return err
}

func newBenchCheckCommand() *cobra.Command {
	var workloadDirectory, outputDirectory string
	var assetTexts []string
	command := &cobra.Command{
		Use:   "check --workload DIR --out DIR",
		Short: "Compare every status and final balance of a run with an independent ledger model",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			assets, err := parseAssets(assetTexts)
			if err != nil {
				return newUsageError(err)
			}
			rowCount, accountCount, err := bench.Check(workloadDirectory, outputDirectory, assets)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The model agrees with all %d statuses and %d balances.\n", rowCount, accountCount)
			return nil
		},
	}
	addDirectoryFlag(command, &workloadDirectory, "workload", "`DIR` that bench generate wrote")
	addDirectoryFlag(command, &outputDirectory, "out", "`DIR` that bench run wrote")
	registerAssetsFlag(command.Flags(), &assetTexts)
	requireFlags(command, "workload", "out")
	return command
}

// secondsFlag is a duration flag that also accepts a bare number of seconds.
type secondsFlag time.Duration

func (f *secondsFlag) String() string { return time.Duration(*f).String() }

func (f *secondsFlag) Type() string { return "duration" }

func (f *secondsFlag) Set(text string) error {
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	duration, err := time.ParseDuration(text)
	*f = secondsFlag(duration)
	return err
}
