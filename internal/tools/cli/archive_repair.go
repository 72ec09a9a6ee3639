package cli

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
)

// sourceEnvironmentPrefix precedes the names of the variables with the S3 keys of the sources.
const sourceEnvironmentPrefix = "SOURCE_"

// archiveRepair is one run of archive repair.
type archiveRepair struct {
	target, source  archive.Settings
	sourceLocations []string
	genesisPath     string
	isJSON          bool
}

func newArchiveRepairCommand() *cobra.Command {
	r := new(archiveRepair)
	command := &cobra.Command{
		Use:   "repair --genesis FILE --from LOCATION... LOCATION",
		Short: "Write the missing and damaged objects of an archive, or a new one, from other firms' archives",
		Long: `Completes the archive at LOCATION, a directory or s3://BUCKET/PREFIX, from the archives that --from names.
It checks every height against the genesis file before it writes it, reads each object back, and keeps the valid ones.
The firm's nodes can keep running. Run it again to continue after an interruption, or with further sources.

The S3 keys are the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. If the sources need other
keys, set ` + sourceEnvironmentPrefix + `AWS_ACCESS_KEY_ID and ` + sourceEnvironmentPrefix + `AWS_SECRET_ACCESS_KEY too.

Exit status 0: the archive is complete up to the last height of any source.
Exit status 1: a height or a damaged reference shard is in no source, or the storage has failed.
Exit status 2: usage error.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return r.repairArchive(command, arguments[0]) },
	}
	addFileFlag(command, &r.genesisPath, "genesis", "json", "trusted genesis `FILE`")
	flags := command.Flags()
	flags.StringArrayVar(&r.sourceLocations, "from", nil, "`LOCATION` of another archive of the chain (repeatable)")
	registerS3Flags(flags, "", &r.target.S3Endpoint, &r.target.S3Region)
	flags.StringVar(&r.source.S3Endpoint, "from-s3-endpoint", "", "`URL` of the S3 service of the sources (default: --s3-endpoint)")
	flags.StringVar(&r.source.S3Region, "from-s3-region", "", "S3 `REGION` of the sources")
	flags.BoolVar(&r.isJSON, "json", false, "print the result as JSON")
	requireFlags(command, "genesis", "from")
	return command
}

func (r *archiveRepair) openSources() (sources []archive.Source, err error) {
	settings := r.source
	if settings.S3Endpoint == "" {
		settings.S3Endpoint, settings.S3Region = r.target.S3Endpoint, cmp.Or(settings.S3Region, r.target.S3Region)
	}
	if os.Getenv(sourceEnvironmentPrefix+"AWS_ACCESS_KEY_ID") != "" {
		settings.EnvironmentPrefix = sourceEnvironmentPrefix
	}
	for _, settings.Location = range r.sourceLocations {
		source, err := openArchiveSource(settings, r.genesisPath)
		if err != nil {
			return nil, fmt.Errorf("--from %s: %w", settings.Location, err)
		}
		sources = append(sources, source)
	}
	return sources, nil
}

func (r *archiveRepair) repairArchive(command *cobra.Command, location string) error {
	if r.target.Location = location; location == "" {
		return newUsageError(fmt.Errorf("LOCATION is empty, expected a directory or %sBUCKET/PREFIX", archive.S3Scheme))
	}
	target, err := openArchiveSource(r.target, r.genesisPath)
	if err != nil {
		return newUsageError(err)
	}
	sources, err := r.openSources()
	if err != nil {
		return newUsageError(err)
	}
	progressTime := time.Now()
	report, err := archive.Rebuild(command.Context(), target, sources, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)), func(report archive.RebuildReport) {
		if time.Since(progressTime) >= archiveProgressInterval {
			progressTime = time.Now()
			fmt.Fprintf(command.ErrOrStderr(), "repaired up to height %d of %d\n", report.LastHeight, report.TargetHeight)
		}
	})
	if err != nil {
		return fmt.Errorf("the repair has reached height %d: %w", report.LastHeight, err)
	}
	if r.isJSON {
		return printJSON(command, report)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "repaired: heights 1 to %d, %d segments written, %d intact, %d snapshots; the last block is %s\n",
		report.LastHeight, report.WrittenSegmentCount, report.IntactSegmentCount, report.SnapshotCount, report.LastBlockHash)
	return err
}
