package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
)

// noArchive is the value of --archive for a node that keeps every block.
const noArchive = "none"

func registerS3Flags(flags *pflag.FlagSet, prefix string, endpoint, region *string) {
	flags.StringVar(endpoint, prefix+"s3-endpoint", "", "`URL` of the S3 service")
	flags.StringVar(region, prefix+"s3-region", "", "S3 `REGION` (default: that of an Amazon endpoint, or us-east-1)")
}

// nodeArchiveFlags give a new node the archive of its firm.
type nodeArchiveFlags struct{ location, writer, s3Endpoint, s3Region string }

func (f *nodeArchiveFlags) registerFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.location, "archive", "", "`LOCATION` of the firm's archive: s3://BUCKET/PREFIX, a directory, or "+noArchive+" to keep every block on this node")
	flags.StringVar(&f.writer, "archive-writer", "", "`NAME` of the firm's one node that writes the archive; its other nodes only read it")
	registerS3Flags(flags, "", &f.s3Endpoint, &f.s3Region)
}

// prependOverrides returns the flags as assignments for config.Config.ApplyOverride, followed by overrides.
func (f *nodeArchiveFlags) prependOverrides(overrides []string) ([]string, error) {
	if f.location == "" || f.location == noArchive {
		if f.writer+f.s3Endpoint+f.s3Region != "" {
			return nil, errors.New("--archive-writer, --s3-endpoint and --s3-region need the location of an archive in --archive")
		}
		return overrides, nil
	}
	if f.writer == "" {
		return nil, errors.New("--archive needs --archive-writer: the name of the one node that writes it, which is the same on all nodes of the firm")
	}
	return append([]string{
		"archive.location=" + strconv.Quote(f.location), "archive.writer=" + strconv.Quote(f.writer),
		"archive.s3_endpoint=" + strconv.Quote(f.s3Endpoint), "archive.s3_region=" + strconv.Quote(f.s3Region),
	}, overrides...), nil
}

// requireChoice fails unless the operator has given an archive or declined one.
func (f *nodeArchiveFlags) requireChoice(overrides []string) error {
	if f.location != "" || slices.ContainsFunc(overrides, func(override string) bool { return strings.HasPrefix(override, "archive.location") }) {
		return nil
	}
	return errors.New("give the firm's archive with --archive s3://BUCKET/PREFIX --s3-endpoint URL --archive-writer NAME, so that the node's disk " +
		"holds only recent blocks; or give --archive " + noArchive + " to keep every block, which takes 2.4 TB a month at 15,000 transfers a second")
}

// printArchiveRole says what the node of a new home directory does with its archive, if it has one.
func printArchiveRole(command *cobra.Command, homeDirectory string) error {
	settings, err := config.LoadConfig(homeDirectory)
	if err != nil || settings.Archive.Location == "" {
		return err
	}
	role, retention := "writes", "keeps every block, because the archive may be on this machine; if it is not, set archive.retain_heights"
	if !settings.Archive.IsWrittenBy(settings.Name) {
		role = "only reads"
	}
	if retainHeights := settings.Archive.GetRetainHeights(); retainHeights > 0 {
		retention = fmt.Sprintf("keeps at least the last %d heights", retainHeights)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "The node %s the archive %s, and %s.\n", role, settings.Archive.Location, retention)
	return err
}
