package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// clusterFlags are the settings of a new cluster that devnet and bench run share.
type clusterFlags struct {
	basePort        int
	blockInterval   time.Duration
	epochLength     uint64
	referenceWindow uint64
	parameters      []string
	assets          []string
	overrides       []string
	archive         devnet.ArchiveOptions
}

func (f *clusterFlags) registerFlags(flags *pflag.FlagSet) {
	defaults := types.NewDefaultParameters()
	flags.IntVar(&f.basePort, "base-port", 0, "first of three `PORT`s for each node (default: a free range; 7400 with --hosts)")
	flags.DurationVar(&f.blockInterval, "block-interval", defaults.GetBlockInterval(), "time between blocks")
	flags.Uint64Var(&f.epochLength, "epoch-length", uint64(defaults.EpochLength), "`HEIGHTS` for which one validator set lasts")
	flags.Uint64Var(&f.referenceWindow, "reference-window", defaults.ReferenceWindow, "`HEIGHTS` for which a signed batch can execute")
	flags.StringArrayVar(&f.parameters, "parameter", nil, "set any genesis parameter, as `NAME=INTEGER` (repeatable)")
	registerAssetsFlag(flags, &f.assets)
	flags.StringVar(&f.archive.Location, "archive", "", "give each firm the archive `LOCATION`/FIRM, a directory or s3://BUCKET/PREFIX, which its first validator writes")
	registerS3Flags(flags, "", &f.archive.S3Endpoint, &f.archive.S3Region)
	flags.Uint64Var(&f.archive.RetainHeights, "retain-heights", 0, "with --archive, prune after `HEIGHTS`, and scale the evidence age, segments and snapshots to that")
	flags.StringArrayVar(&f.overrides, "set", nil, "set a key of every node's config.toml, as `KEY=VALUE` (repeatable)")
}

// buildInitOptions returns the options without validators and accounts.
func (f *clusterFlags) buildInitOptions() (options devnet.InitOptions, err error) {
	options = devnet.InitOptions{BasePort: f.basePort, Overrides: f.overrides, Parameters: types.NewDefaultParameters()}
	options.Parameters.BlockIntervalMs = uint64(max(0, f.blockInterval.Milliseconds()))
	options.Parameters.EpochLength, options.Parameters.ReferenceWindow = types.EpochLength(f.epochLength), f.referenceWindow
	if options.Archive = f.archive; f.archive.Location == "" && f.archive != (devnet.ArchiveOptions{}) {
		return options, errors.New("--retain-heights, --s3-endpoint and --s3-region need --archive")
	}
	f.archive.ShortenEvidenceAge(&options.Parameters)
	if err := applyParameterFlags(&options.Parameters, f.parameters); err != nil {
		return options, err
	}
	if options.Assets, err = parseAssets(f.assets); err != nil {
		return options, err
	}
	return options, options.Parameters.Validate()
}

func applyParameterFlags(parameters *types.Parameters, assignments []string) error {
	for _, assignment := range assignments {
		name, text, _ := strings.Cut(assignment, "=")
		value, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return fmt.Errorf("--parameter %q is not NAME=INTEGER", assignment)
		}
		if err := parameters.SetValue(name, value); err != nil {
			return fmt.Errorf("--parameter: %w", err)
		}
	}
	return nil
}

func registerAssetsFlag(flags *pflag.FlagSet, target *[]string) {
	flags.StringSliceVar(target, "assets", nil, "assets with other than 2 decimal places, as `CODE/DECIMALS`, such as JPY/0,KWD/3")
}

func parseAssets(texts []string) ([]types.Asset, error) {
	assets := make([]types.Asset, len(texts))
	for index, text := range texts {
		if err := assets[index].UnmarshalText([]byte(strings.ToUpper(text))); err != nil {
			return nil, fmt.Errorf("--assets: %w", err)
		}
	}
	return assets, nil
}

func registerEnvironmentFlag(flags *pflag.FlagSet, target *[]string) {
	flags.StringArrayVar(target, "node-env", nil, "environment entry for the nodes, as `NAME=VALUE`, such as GOMAXPROCS=1 (repeatable)")
}

// parseDecimalSeparator parses the --decimal-separator flag; "" gives 0.
func parseDecimalSeparator(text string) (byte, error) {
	separator, isValid := map[string]byte{"": 0, ".": '.', "point": '.', ",": ',', "comma": ','}[text]
	if !isValid {
		return 0, fmt.Errorf("--decimal-separator is %q, expected point or comma", text)
	}
	return separator, nil
}

func registerDecimalSeparatorFlag(flags *pflag.FlagSet, target *string) {
	flags.StringVar(target, "decimal-separator", "", "`point|comma`, for a file whose numbers are ambiguous, such as 1,234")
}
