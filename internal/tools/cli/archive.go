package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// archiveProgressInterval separates the progress lines of a long verification.
const archiveProgressInterval = 5 * time.Second

func newArchiveCommand() *cobra.Command {
	return newCommandGroup("archive", "Verify or repair an archive of the history, or rebuild a node from one",
		newArchiveVerifyCommand(), newArchiveRepairCommand(), newArchiveRestoreCommand())
}

func openArchiveSource(settings archive.Settings, genesisPath string) (archive.Source, error) {
	if err := config.ValidateArchiveLocation(settings); err != nil {
		return archive.Source{}, err
	}
	genesis, err := config.ReadGenesis(genesisPath)
	if err != nil {
		return archive.Source{}, err
	}
	bucket, err := archive.OpenBucket(settings)
	return archive.Source{Bucket: bucket, Genesis: genesis, Scheme: types.BLSScheme{}}, err
}

// archiveVerdict is the output of "archive verify".
type archiveVerdict struct {
	// Verdict is valid, invalid or stale.
	Verdict string `json:"verdict"`
	archive.Report
	// AgeSeconds is the time since block LastHeight.
	AgeSeconds     int64        `json:"age_seconds"`
	FirstBadHeight types.Height `json:"first_bad_height,omitempty"`
	Problem        string       `json:"problem,omitempty"`
}

func newArchiveVerifyCommand() *cobra.Command {
	var settings archive.Settings
	var genesisPath string
	var fromHeight, toHeight uint64
	var parallelism int
	var maxAge time.Duration
	var isJSON bool
	command := &cobra.Command{
		Use:   "verify --genesis FILE LOCATION",
		Short: "Check every certificate of an archive and execute its blocks again",
		Long: `Checks the archive at LOCATION, a directory or s3://BUCKET/PREFIX, against the genesis file alone:
every checksum, certificate and batch signature, and the state and results after every block.
The S3 keys are the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.

Exit status 0: valid.
Exit status 1: invalid, and the output names the first bad height and its object; or stale: intact, but it ends
too long ago, as after a rollback. For the archive of a chain that has stopped, give its last height with --to-height.
Exit status 2: usage error, or the storage could not be read.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings.Location = arguments[0]
			source, err := openArchiveSource(settings, genesisPath)
			if err != nil {
				return newUsageError(err)
			}
			if parallelism < 0 {
				return newUsageError(fmt.Errorf("--parallelism %d is negative", parallelism))
			}
			if maxAge < 0 {
				return newUsageError(fmt.Errorf("--max-age %v is negative", maxAge))
			}
			if toHeight > 0 && fromHeight > toHeight {
				return newUsageError(fmt.Errorf("--from-height %d is above --to-height %d", fromHeight, toHeight))
			}
			report, err := archive.Verify(command.Context(), source, archive.VerifyOptions{
				FromHeight: types.Height(fromHeight), ToHeight: types.Height(toHeight), Parallelism: parallelism,
				ReportProgress: newArchiveProgress(command.ErrOrStderr()),
			})
			if err != nil && !errors.Is(err, archive.ErrInvalid) {
				return newUsageError(err)
			}
			if toHeight == 0 && !command.Flags().Changed("max-age") {
				maxAge = report.MaxExpectedAge
			}
			return printArchiveVerdict(command, report, err, maxAge, isJSON)
		},
	}
	addFileFlag(command, &genesisPath, "genesis", "json", "trusted genesis `FILE`")
	flags := command.Flags()
	flags.Uint64Var(&fromHeight, "from-height", 0, "start at the newest archived snapshot below `HEIGHT` instead of the genesis")
	flags.Uint64Var(&toHeight, "to-height", 0, "stop at `HEIGHT`, which the archive must reach")
	flags.DurationVar(&maxAge, "max-age", 0, "fail if the last verified block is older than `DURATION`; 0 accepts any age (default without --to-height: an hour plus two segments)")
	flags.IntVar(&parallelism, "parallelism", 0, "replay `COUNT` spans between snapshots at once, each with its own state in memory (default: half the cores)")
	registerS3Flags(flags, "", &settings.S3Endpoint, &settings.S3Region)
	flags.BoolVar(&isJSON, "json", false, "print the verdict as JSON")
	requireFlags(command, "genesis")
	return command
}

func newArchiveProgress(output io.Writer) func(archive.Report) {
	lastTime := time.Now()
	return func(report archive.Report) {
		if time.Since(lastTime) >= archiveProgressInterval {
			lastTime = time.Now()
			fmt.Fprintf(output, "verified height %d of %d, %d transfers\n", report.LastHeight, report.TargetHeight, report.TransferCount)
		}
	}
}

func printArchiveVerdict(command *cobra.Command, report archive.Report, problem error, maxAge time.Duration, isJSON bool) (err error) {
	verdict := archiveVerdict{Verdict: "valid", Report: report}
	text := fmt.Sprintf("valid: heights %d to %d, %d transfers, %d snapshots, %d ended instructions; the last block is %s",
		report.FirstHeight, report.LastHeight, report.TransferCount, report.SnapshotCount, report.InstructionCount, report.LastBlockHash)
	if report.LastHeight == 0 {
		text = "valid: the archive holds no height yet"
	} else {
		blockTime := report.LastBlockTime.ToTime()
		verdict.AgeSeconds = int64(time.Since(blockTime).Seconds())
		text += fmt.Sprintf("\nThe archive ends at height %d. Block %d is of %s, %v ago. If the chain is further on, the archive lags or was rolled back.",
			report.ArchivedHeight, report.LastHeight, blockTime.UTC().Format(time.RFC3339), time.Since(blockTime).Round(time.Second))
	}
	if heights := report.InvalidEvidenceHeights; len(heights) > 0 {
		text += fmt.Sprintf("\nINVALID EVIDENCE ALARM: the blocks %v hold evidence whose signatures do not verify, which before protocol 5 records false convictions.", heights)
	}
	if problem != nil {
		verdict.Verdict, verdict.Problem, text = "invalid", problem.Error(), "invalid: "+problem.Error()
	} else if maxAge > 0 && time.Since(report.LastBlockTime.ToTime()) > maxAge {
		problem = fmt.Errorf("the last verified height, %d, is older than --max-age %v; if the chain has stopped, give the height that the archive must reach with --to-height, or --max-age 0",
			report.LastHeight, maxAge)
		verdict.Verdict, verdict.Problem, text = "stale", problem.Error(), "stale: "+problem.Error()+"\nIntact"+strings.TrimPrefix(text, "valid")
	}
	if failure, hasHeight := errors.AsType[*archive.HeightError](problem); hasHeight {
		verdict.FirstBadHeight = failure.Height
	}
	if isJSON {
		err = printJSON(command, verdict)
	} else {
		_, err = fmt.Fprintln(command.OutOrStdout(), text)
	}
	if err == nil && problem != nil {
		return &exitError{code: exitFailure}
	}
	return err
}

func newArchiveRestoreCommand() *cobra.Command {
	var homeDirectory string
	var overrides []string
	var isJSON bool
	command := &cobra.Command{
		Use:   "restore --home DIR",
		Short: "Rebuild the data directory of a stopped node from its archive",
		Long: `Fills the node's data directory from the archive that its config.toml names, checking everything
against the node's genesis file. It needs no peer. Run it again to continue after an interruption.

It creates no signer record: a restored validator signs nothing until it has caught up with its peers.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.LoadConfig(homeDirectory, overrides...)
			if err != nil {
				return newUsageError(err)
			}
			if settings.Archive.Location == "" {
				return newUsageError(errors.New("archive.location is empty; set it in config.toml or with --set archive.location=LOCATION"))
			}
			source, err := openArchiveSource(settings.Archive, settings.GenesisFile)
			if err != nil {
				return newUsageError(err)
			}
			report, err := restoreNode(command.Context(), source, homeDirectory, &settings, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
			if err != nil {
				return err
			}
			if isJSON {
				return printJSON(command, report)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "restored heights %d to %d into %s; the node replays from height %d\n",
				report.FirstHeight, report.LastHeight, settings.DataDirectory, report.SnapshotHeight+1)
			return err
		},
	}
	addDirectoryFlag(command, &homeDirectory, "home", "home `DIR` of the node")
	command.Flags().StringArrayVar(&overrides, "set", nil, "override a key of config.toml, as `KEY=VALUE`")
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as JSON")
	requireFlags(command, "home")
	return command
}

func restoreNode(ctx context.Context, source archive.Source, homeDirectory string, settings *config.Config, logger *slog.Logger) (archive.RestoreReport, error) {
	options := settings.Storage.GetStoreOptions()
	options.Logger = logger
	blockStore, err := store.Open(vfs.OS{}, settings.DataDirectory, options)
	if err != nil {
		return archive.RestoreReport{}, err
	}
	err = archive.RecordRestoredLocation(ctx, archive.ArchiverConfig{
		Source: source, Settings: settings.Archive, FileSystem: vfs.OS{}, DataDirectory: settings.DataDirectory, HomeDirectory: homeDirectory,
	})
	if err != nil {
		return archive.RestoreReport{}, errors.Join(err, blockStore.Close())
	}
	report, err := archive.Restore(ctx, source, blockStore, settings.Archive.GetRetainHeights(), logger)
	if _, statErr := os.Stat(settings.AccountsFile); err == nil && errors.Is(statErr, fs.ErrNotExist) {
		err = vfs.WriteAtomically(vfs.OS{}, settings.AccountsFile, func(writer io.Writer) error { return archive.CopyAccountsFile(ctx, source, writer) })
	}
	return report, errors.Join(err, blockStore.Close())
}
